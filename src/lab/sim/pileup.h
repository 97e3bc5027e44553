#pragma once

#include <set>

#include "lab/sim/clients.h"
#include "lab/sim/operator.h"
#include "lab/sim/standoffs.h"

namespace tenure::sim {

// Deals a few faults that all stay, and judges the pod while they do: a group settles if any live
// process reaches a majority of its memories, no dead server stays primary, and leaders and shards
// come to rest.
class Pileup {
 public:
  Pileup(Pod& pod, const Auditor& auditor, Clients& clients, Operator& human)
      : pod_(pod), harness_(pod.harness), auditor_(auditor), clients_(clients), human_(human) {}

  void go_through();

 private:
  using Servers = std::vector<ServerId>;

  void deal(Burden burden);
  Servers some_servers(bool may_be_many);
  void cut(Burden burden);
  void grow();

  void await_rest();
  // Empty if there is nothing to complain of.
  std::string complain_of(GroupId group);
  bool must_settle(GroupId group) const;

  Pod& pod_;
  Harness& harness_;
  const Auditor& auditor_;
  Clients& clients_;
  Operator& human_;
  Standoffs standoffs_{pod_, auditor_};
  std::set<ServerId> useless_;  // Memories that run, and do not work.
  Duration slowest_sync_{};
  std::map<GroupId, std::vector<ownership::Value>> last_values_;
  std::map<GroupId, uint64_t> last_ballots_;
};

}  // namespace tenure::sim
