#pragma once

#include <grpcpp/server_builder.h>

#include "base/descriptor.h"
#include "base/result.h"
#include "server/config/address.h"

namespace tenure::server {

// Accepts clients' connections on gRPC's behalf. Left to itself, gRPC would accept until the
// program had no descriptor left for the fabric, and would then stop listening for good.
class Doorway {
 public:
  static Result<Doorway> listen(const Address& address);

  // Before the builder starts its server.
  void lead_to(grpc::ServerBuilder& builder, std::shared_ptr<grpc::ServerCredentials> credentials);

  // It has input while someone waits to be let in.
  const Descriptor& socket() const { return listening_; }
  // From any one thread. Never blocks. False if nobody can be let in for a while.
  bool let_one_in();

 private:
  explicit Doorway(Descriptor listening) : listening_(std::move(listening)) {}

  Descriptor listening_;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> grpc_;
};

}  // namespace tenure::server
