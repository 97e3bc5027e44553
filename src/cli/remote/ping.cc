#include "cli/remote/ping.h"

#include "client/channel.h"
#include "tenure.grpc.pb.h"

namespace tenure::cli {

Pinged ping_server(const std::string& address, const client::Options& options,
                   const std::string& pod_id, Duration patience) {
  const auto channel = client::open_channel(address, client::credentials_for(options), options);
  grpc::ClientContext context;
  client::authorize(context, options, pod_id);
  context.set_deadline(std::chrono::system_clock::now() + std::min(patience, options.call_timeout));
  v1::PingRequest request;
  request.set_keys(true);
  v1::PingResponse response;
  const grpc::Status status = v1::Tenure::NewStub(channel)->Ping(&context, request, &response);
  if (!status.ok()) return tl::unexpected(status);
  return response;
}

}  // namespace tenure::cli
