#pragma once

#include <deque>
#include <set>

#include "pod/liveness/gossip.h"

namespace tenure::pod {

// Tells other processes what this one knows: of its own cell or, as a hub, of the whole pod. A
// subscriber gets a summary at every beat, and one who may care gets another when there is a new
// leader.
class Herald {
 public:
  Herald(Context& context, Gossip& gossip) : context_(context), gossip_(gossip) {}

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
  // A summary waits a little for the period's beats, and goes again when the last one is in.
  struct Edition {
    // Whether to publish now. If so, that counts as done.
    bool take_if_due(Instant now, bool complete);

    std::map<ServerId, Subscriber> subscribers;
    Instant due = kNever;
    bool was_complete = false;
    uint64_t leader_changes = 0;
  };

  Instant publish_cell(bool complete);
  Instant publish_pod();
  Instant publish_routes();
  Summary summarise(Scope scope);
  std::vector<Sighting> sightings(Scope scope) const;
  CellView view_of(CellId cell) const;
  Duration ago(Instant then) const { return std::min(context_.now() - then, kOldestNews); }

  Context& context_;
  Gossip& gossip_;

  Edition cell_;
  std::vector<CellId> visited_;
  Bytes leaders_told_;
  ServerId speaker_told_;
  bool sealing_ = false;
  bool owes_summary_ = false;  // At the next pulse.

  Edition pod_;
  std::deque<ServerId> untold_;  // Of this edition.
  Instant told_at_ = kLongAgo;
  Instant routes_told_at_ = kLongAgo;
  std::set<std::pair<CellId, ServerId>> called_;  // In this beat: cells, and their rescuers.
};

}  // namespace tenure::pod
