#pragma once

#include <grpcpp/support/status.h>

#include <memory>

#include "base/result.h"
#include "client/options.h"

namespace tenure::client {

struct KeepAliveOptions {
  uint32_t server = 0;  // The one that this daemon runs on.
  // The server loses its shards once no request has come for this long. From 10 ms to a minute.
  Duration ttl = 100ms;
  // Asked before each request, on the helper's thread. While it blocks or says no, none is sent.
  // It should pass through whatever serves the data: the helper's own thread outlives a deadlock.
  std::function<bool()> is_healthy;
  // "host:port" of that server's process. Empty: Options::servers[server].
  std::string address;
};

// Tells a server's process that its storage daemon is well, four times in each `ttl`, from a thread
// and over a connection of its own. Each KeepAlive is a new run of the daemon: the server's shards
// get new tokens. It is no lease, so the data path must still fence.
class KeepAlive {
 public:
  // Fails only on bad options. It does not wait for the process. The token must allow writes.
  static Result<std::unique_ptr<KeepAlive>> start(const Options& pod, KeepAliveOptions options);
  KeepAlive(const KeepAlive&) = delete;
  KeepAlive& operator=(const KeepAlive&) = delete;
  // Leaves.
  ~KeepAlive();

  // Fails the server's shards over now, and calls no more. It waits for `is_healthy`, and up to a
  // second for the process. From `is_healthy`, which may also drop this, it waits for nothing.
  void leave();
  // From any thread. OK if the last request was answered. It tries again after any error but
  // INVALID_ARGUMENT, which says that this is the wrong server, or that a newer run has called.
  grpc::Status status() const;

 private:
  class Caller;
  explicit KeepAlive(std::shared_ptr<Caller> caller);
  std::shared_ptr<Caller> caller_;
};

}  // namespace tenure::client
