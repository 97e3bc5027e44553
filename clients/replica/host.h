#pragma once

#include "actions.h"
#include "link.h"
#include "pod_caller.h"
#include "replica/replica.h"

namespace tenure::replica {

// A Replica with its clock, its Serve stream and its other calls of the pod. tenure/replica.h
// states the contract. A step is always open for the user's inputs, and `next` ends it.
class Host {
 public:
  explicit Host(const tenure_replica_options& options);

  ServerId server() const { return server_; }
  int descriptor() const { return poller_.descriptor(); }
  const char* error() const { return error_.empty() ? link_.error() : error_.c_str(); }

  // For an input, which the next call of `next` then acts on.
  Replica& core() {
    has_input_ = true;
    return core_;
  }
  void load(uint32_t shard, const Stamp& stamp) { end_unless(core().load(shard, stamp)); }
  void finish(uint64_t job, Data result, bool is_last);
  int next(tenure_action& action);
  void leave() { link_.leave(); }

 private:
  serve::Tried<> open(const tenure_replica_options& options);
  void end_unless(const Result<>& may_go_on);
  void hear_pod(serve::Clock::time_point now);
  void take_events();
  void take_step(serve::Clock::time_point now);
  void ask(const StreamRequest& request);

  const ServerId server_;
  const bool tells_events_;
  Replica core_;
  Actions actions_;
  serve::Poller poller_;  // It has those of the next two.
  serve::Link link_;
  PodCaller caller_;

  std::vector<Event> events_;  // Only to keep the room.
  bool has_input_ = true;
  bool is_at_rest_ = true;  // The last call of `next` had no action.
  bool has_ended_ = false;
  bool step_has_tick_ = false;
  struct Turn {
    int steps = 0;
    int actions = 0;
  } turn_;
  size_t actions_left_ = 0;  // Of the last step. What the pod adds meanwhile is the next's.
  serve::Clock::time_point tick_due_;
  serve::Clock::time_point heard_at_;
  std::string error_;  // Why it has ended, unless its link has.
};

}  // namespace tenure::replica
