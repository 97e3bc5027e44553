#pragma once

#include <set>

#include "lab/sim/clients.h"

namespace tenure::sim {

// Reads from a pod that has come to rest, and fails the run with a stall if an answer is not the
// one due.
class ReadBack {
 public:
  ReadBack(Pod& pod, const Auditor& auditor, Clients& clients)
      : pod_(pod), harness_(pod.harness), auditor_(auditor), clients_(clients) {}

  // A group that settles on time, and has reached this epoch, must have live primaries and give old
  // epochs back. Any other must be unavailable.
  void check(GroupId group, std::optional<Epoch> settled);
  // Runs the pod until all is answered.
  void await_answers();

 private:
  void read(GroupId group, Epoch epoch, pod::Outcome expected);
  void check_primaries(const std::vector<uint32_t>& shards, const pod::Answers& answers);
  void check_standing(Instance instance, ServerId primary);
  bool may_await_release(Instance instance, ServerId primary) const;

  Pod& pod_;
  Harness& harness_;
  const Auditor& auditor_;
  Clients& clients_;
  uint64_t reads_open_ = 0;
  std::set<GroupId> handing_over_;  // These are read again in the next epoch.
};

}  // namespace tenure::sim
