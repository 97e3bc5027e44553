#pragma once

#include "pod/core/memories.h"
#include "pod/core/routes.h"
#include "pod/delivery/batcher.h"
#include "pod/liveness/ring.h"

namespace tenure::pod {

// Neighbour simulation: the way to memories where this process has no place. Each operation goes
// as a message to a process that has one, which performs it there: the memory's owner, or else any
// live neighbour, or the rescuer of its cell, or whoever visits it because its messages are cut.
//
// A relay keeps nothing and is trusted with nothing. It may die, or repeat or reorder what it
// carries, since the host applies only the next operation under the current key.
class Relays {
 public:
  Relays(const Context& context, const Routes& routes, Memories& memories, Batcher& batcher,
         PacketScheduler& scheduler, Ring& ring);

  // Keeps a way to the memory open for a few beats.
  void want(ServerId memory);
  void beat();
  // Once a beat. A cell that is too small for a group has too few clocks to outvote a wrong one, so
  // its processes also read those of the map's memories.
  void borrow_clocks();

  // As in consensus::Environment.
  void post(ServerId memory, memory::Verb verb, Lifetime::Watch caller, OnAnswer done);
  Contact contact(ServerId memory) const;
  const memory::HostInfo& last_info(ServerId memory) const;

  void take(const Path& from, RelayedOp relayed_op);
  void take(RelayedOpDone done);

 private:
  struct Way {
    Instant wanted_until;
    Instant wanted_since;
    std::optional<ServerId> relay;
    Instant answered = kLongAgo;  // By the memory, through that relay.
    memory::HostInfo info;
    bool is_stuck = false;
  };
  struct Pending {
    ServerId relay;
    ServerId memory;
    Instant sent;
    Lifetime::Watch caller;
    OnAnswer done;
  };

  void tend(ServerId memory, Way& way);
  void search(ServerId memory, ServerId neighbour, PacketScheduler::Urgency urgency);
  void probe(ServerId memory, ServerId neighbour);
  void send(ServerId relay, ServerId memory, memory::Verb verb, Lifetime::Watch caller,
            OnAnswer done);
  void give_up(const std::function<bool(const Pending&)>& is_hopeless);
  void drop_relay(ServerId memory, Way& way);
  bool is_at_hand(ServerId memory) const { return memories_.contact(memory) != Contact::kSilent; }

  const Context& context_;
  const Routes& routes_;
  Memories& memories_;
  Batcher& batcher_;
  PacketScheduler& scheduler_;
  Ring& ring_;
  std::map<ServerId, Way> ways_;
  std::set<ServerId> asked_in_beat_;
  Instant clocks_borrowed_ = kLongAgo;
  RelayedOpId last_id_;
  std::map<RelayedOpId, Pending> pending_;
  Lifetime lifetime_;
  std::shared_ptr<char> relayed_ops_in_hand_ = std::make_shared<char>();  // Counted by its copies.
};

}  // namespace tenure::pod
