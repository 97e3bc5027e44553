#pragma once

#include <set>

#include "pod/gossip.h"

namespace tenure::pod {

// Tells other processes what this one knows: of its own cell or, as a hub, of the whole pod. A
// subscriber gets a summary at every beat, and at once when there is a new leader.
class Herald {
 public:
  Herald(Context& context, Gossip& gossip);

  void on_signal(ServerId from, const Signal& signal);
  void beat();
  void pulse();
  // As a hub: tells whoever should rescue a cell, without waiting for the next summary.
  void call_for_rescue();
  // Cells that this process rescues and knows to be dead, or only cut off. It speaks for them too.
  void set_visited(std::vector<CellId> cells);
  // `complete`: those boards and its own have all of this period's beats. `sealing`: an epoch
  // waits for this process, so its death should not go unnoticed for a whole beat. Returns when to
  // call again.
  Instant advance(bool complete, bool sealing);

  bool has_subscribers() const { return !cell_.subscribers.empty() || is_hub(); }
  bool is_hub() const { return !pod_.subscribers.empty(); }

 private:
  struct Subscriber {
    Instant until;
    bool routes = false;
  };
  struct Edition {
    Scope scope;
    std::map<ServerId, Subscriber> subscribers;
    Instant due = kNever;
    Instant published_at = kLongAgo;
    bool was_complete = false;
    uint64_t leader_changes = 0;
    ServerId speaker;
    Bytes claims;
  };

  Instant publish(Edition& edition, bool complete);
  Summary summarise(Scope scope);
  std::vector<Sighting> sightings(Scope scope) const;
  CellView view_of(CellId cell) const;
  Duration ago(Instant then) const { return std::min(context_.now() - then, kOldestNews); }

  Context& context_;
  Gossip& gossip_;
  std::vector<CellId> visited_;
  bool sealing_ = false;
  bool owes_summary_ = false;                     // Of its cell, at the next pulse.
  std::set<std::pair<CellId, ServerId>> helped_;  // In this beat: cells, and who was called.
  Edition cell_{Scope::kCell};
  Edition pod_{Scope::kPod};
};

}  // namespace tenure::pod
