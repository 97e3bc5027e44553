#pragma once

#include "pod/asking/splitter.h"

namespace tenure::pod {

// Clients' calls for the pod's status. Each would have every leader pass over all its shards, so
// those that come while the pod is being asked, or soon after, wait for a later beat, and share one
// answer. No answer is older than its call.
class SharedStatus {
 public:
  using Done = std::function<void(std::shared_ptr<const PodStatus>)>;

  SharedStatus(const Context& context, CallIds& call_ids, Splitter& splitter)
      : context_(context), call_ids_(call_ids), splitter_(splitter) {}

  Accepted take(CallId id, Done done);
  void cancel(CallId id) { calls_.erase(id); }
  void beat();

 private:
  Accepted ask_for_all();

  const Context& context_;
  CallIds& call_ids_;
  Splitter& splitter_;
  std::map<CallId, Done> calls_;
  CallId asked_through_;  // The pod has been asked since these came.
  size_t askings_ = 0;    // That are under way.
  Instant rests_until_ = kLongAgo;
};

}  // namespace tenure::pod
