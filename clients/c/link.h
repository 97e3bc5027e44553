#pragma once

#include <utility>

#include "grpc_call.h"
#include "messages.h"
#include "poller.h"

namespace tenure::serve {

// One run of a daemon, over however many calls. tenure/serve.h states the contract. It keeps no
// table and applies no rule about tenures: it only gives the process back what a Hello needs.
class Link {
 public:
  explicit Link(const tenure_options& options);

  int descriptor() const { return poller_.descriptor(); }
  const Endpoint& endpoint() const { return endpoint_; }
  int next(tenure_event& event);
  const char* error() const { return error_.empty() ? nullptr : error_.c_str(); }
  // Once for each stream that has been answered.
  std::optional<Place> take_place() { return std::exchange(place_, std::nullopt); }

  uint64_t change_set(uint32_t shard, uint64_t token, const tenure_set& set);
  void taken_over(uint32_t shard, uint64_t token);
  void out_of_sync(uint32_t server);
  void release(uint32_t shard, uint64_t token);
  void resign(uint32_t shard, uint64_t token);
  // Keeps the descriptor readable, for a caller that stops before `next` has returned 0.
  void wake() { poller_.set_timer({}); }
  void leave();

 private:
  Requests& requests_due_now();
  Tried<> dial();
  void say_farewell(Clock::time_point deadline);
  // Returns whether a response has come.
  bool exchange();
  Tried<> send();
  Tried<bool> receive();
  void hang_up(const Trouble& trouble);

  const uint32_t server_;
  const bool keeps_sets_;
  const std::chrono::milliseconds ttl_;
  const Clock::duration period_;  // Between two requests.
  Poller poller_;
  Endpoint endpoint_;
  uint64_t nonce_ = 0;

  std::optional<GrpcCall> call_;
  Clock::time_point dialed_at_;
  std::string dialed_with_;  // The token.
  size_t attempts_ = 0;
  bool is_answered_ = false;  // On this call.
  Clock::time_point due_;     // Of the next request, or of the next attempt.
  bool has_ended_ = false;
  std::string error_ = "the process has not answered yet";

  Requests requests_;
  std::string resume_;
  std::optional<Place> place_;
  Events events_;
};

}  // namespace tenure::serve
