// How Options become a gRPC connection.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>
#include <grpcpp/security/credentials.h>

#include "base/result.h"
#include "client/options.h"

namespace tenure::client {

Result<> check(const Options& options);

std::shared_ptr<grpc::ChannelCredentials> credentials_for(const Options& options);
std::shared_ptr<grpc::Channel> open_channel(
    const std::string& address, const std::shared_ptr<grpc::ChannelCredentials>& credentials,
    const Options& options);
// Servers of any pod but `pod_id` refuse the call, unless that is empty.
void authorize(grpc::ClientContext& context, const Options& options, const std::string& pod_id);

}  // namespace tenure::client
