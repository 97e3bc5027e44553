#pragma once

#include <map>

#include "lab/sim/chronicle.h"

namespace tenure::sim {

// Holds the pod map's log to the same rules as a group's, whatever way its writes came, and checks
// that no process goes by a map that was not decided there.
class MapAuditor {
 public:
  explicit MapAuditor(Pod& pod) : stage_(pod.stage), chronicle_(pod, pod::kMapGroup) {}

  const Proposal* posted(const memory::Write& write) { return chronicle_.posted(write); }
  void asked(const memory::Grant& grant);
  void acknowledged(ServerId memory, const memory::Write& write);
  void check_adopted(ServerId process, const pod::PodMap& map);

  uint64_t newest_version() const { return decided_.empty() ? 0 : decided_.rbegin()->first; }
  const Chronicle& chronicle() const { return chronicle_; }
  Prognosis prognosis() const { return chronicle_.prognosis(); }

 private:
  Stage& stage_;
  Chronicle chronicle_;
  std::map<uint64_t, pod::PodMap> decided_;  // By version.
  std::set<consensus::Ballot> ballots_;
};

}  // namespace tenure::sim
