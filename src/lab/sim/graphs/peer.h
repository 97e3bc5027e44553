#pragma once

#include <map>

#include "consensus/campaign.h"
#include "lab/sim/graphs/graph.h"
#include "lab/sim/scheduler.h"
#include "ownership/ledger.h"

namespace tenure::sim::graphs {

// A process that runs the real consensus over any graph. A pod::Node cannot, for it knows only
// cells. A Peer judges nobody's life: it is told which groups to lead, and seals one epoch in each.
class Peer {
 public:
  using Post = std::function<void(ServerId memory, memory::Request)>;
  // With the values of the epoch before.
  using Sealed = std::function<void(GroupId, std::span<const ownership::Value>)>;

  Peer(ServerId id, Scheduler& scheduler, const pod::Layout& layout, Post post);
  ~Peer();

  void attach(ServerId memory);
  bool is_attached(ServerId memory) const;
  // Takes over once it is attached to a majority of these, and makes itself every shard's primary.
  void lead(GroupId group, const Servers& members, Sealed sealed);
  // Keeps its places, and asks again for any that it was refused.
  void beat();
  void receive(ServerId memory, memory::Reply reply);
  void die() { dead_ = true; }

 private:
  class GroupState;
  struct Link {
    std::optional<memory::HostInfo> info;  // While attached.
    bool attaching = false;
  };

  void post(ServerId memory, memory::Verb verb, consensus::OnAnswer done);
  void step_soon();
  void step();

  ServerId id_;
  Scheduler& scheduler_;
  const pod::Layout& layout_;
  Post post_;
  Random random_;
  bool dead_ = false;
  bool step_due_ = false;
  std::map<ServerId, Link> links_;
  std::map<ServerId, memory::Request> outgoing_;
  memory::OpId last_op_;
  std::map<memory::OpId, consensus::OnAnswer> pending_;
  std::vector<std::unique_ptr<GroupState>> group_states_;
};

}  // namespace tenure::sim::graphs
