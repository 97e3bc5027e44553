#pragma once

#include <grpcpp/client_context.h>

#include <atomic>

#include "base/time.h"

namespace tenure::client {

// How long an overloaded pod has asked to be spared one kind of call. Until then the client refuses
// them itself, which costs nobody a message.
class Pushback {
 public:
  // Takes the trailers of a call that has ended.
  void note(const grpc::ClientContext& context, Instant now);
  // From any thread.
  bool holds(Instant now) const { return now < until_.load(); }
  // Then UNAVAILABLE is likely to mean overload, and another server would ask the same leader.
  bool is_recent(Instant now) const { return now - 1s < until_.load(); }

 private:
  std::atomic<Instant> until_ = kLongAgo;
};

}  // namespace tenure::client
