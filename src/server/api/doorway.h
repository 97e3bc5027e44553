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

  // On a thread of its own, which sleeps until someone connects.
  [[noreturn]] void run(grpc::experimental::ExternalConnectionAcceptor& grpc);

 private:
  explicit Doorway(Descriptor listening) : listening_(std::move(listening)) {}

  Descriptor listening_;
};

}  // namespace tenure::server
