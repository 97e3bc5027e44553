#pragma once

#include <map>

#include "lab/sim/log_oracle.h"

namespace tenure::sim {

// Holds the pod map's log to the same rules as a group's, whatever way its writes came, and checks
// that no process goes by a map that was not decided there.
class MapAuditor {
 public:
  explicit MapAuditor(Pod& pod)
      : pod_(pod), harness_(pod.harness), log_oracle_(pod, pod::kMapGroup) {}

  const Proposal* posted(const memory::Write& write);
  void asked(const memory::Grant& grant);
  void acknowledged(ServerId memory, const memory::Write& write);
  void check_adopted(ServerId process, const pod::PodMap& map);
  // That a map has decided its generation, and that the program which posts it has that protocol.
  void check_generation(ServerId process, const memory::Grant& grant);

  uint64_t newest_version() const { return decided_.empty() ? 0 : decided_.rbegin()->first; }
  const LogOracle& log_oracle() const { return log_oracle_; }
  Recoverability recoverability() const { return log_oracle_.recoverability(); }

 private:
  void interpret(const Proposal& decided);

  Pod& pod_;
  Harness& harness_;
  LogOracle log_oracle_;
  std::map<uint64_t, pod::PodMap> decided_;  // By version.
  std::set<consensus::Ballot> ballots_;
  std::set<pod::Generation> generations_{pod::Generation()};
};

}  // namespace tenure::sim
