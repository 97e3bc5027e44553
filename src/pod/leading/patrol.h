#pragma once

#include "pod/core/context.h"
#include "pod/core/membership.h"
#include "pod/core/messages.h"
#include "pod/liveness/prober.h"

namespace tenure::pod {

// Judges the rescue of other cells by its result. The ring says who should act for a cell, and is
// quick, but goes by signs: that process may not reach the cell, or may not be heard.
//
// So every process also keeps track of when each group last had a leader and each server was last
// heard of. If that is too long ago it asks, and if that changes nothing it goes and looks itself.
// Processes take turns, since a memory has few places. All times here are counted in timeouts.
class Patrol {
 public:
  // The ring, and then the cell's own processes, have so long before the first turn.
  static constexpr int kHeadStart = 5;

  // Whether this process is about to find out that it can lead a group there, or that it cannot.
  using IsTrying = std::function<bool(CellId)>;

  Patrol(const Context& context, const Membership& membership, const Routes& routes, Prober& prober)
      : context_(context), membership_(membership), routes_(routes), prober_(prober) {}

  // `leads`: any group, so that it needs to know who is dead.
  void beat(bool leads, const IsTrying& is_trying);
  // Any bytes may have been decoded into it.
  void take(CallForHelp call);
  // The cells that it is looking at.
  std::vector<CellId> visits() const;
  // On a visit that was called for: it is of use only if it reaches one of these memories.
  std::vector<ServerId> needed_in(CellId cell) const { return cells_[cell.value].needed; }
  bool is_long_unheard(ServerId server) const;

 private:
  struct GroupWatch {
    std::optional<Ballot> claim;
    uint32_t incarnation = 0;  // Of the process that it names.
    Instant counts_from = kNever;
    Instant led_at = kLongAgo;
  };
  struct CellWatch {
    bool has_asked = false;
    bool is_visited = false;
    Instant came_at = kLongAgo;
    Instant tried_at = kLongAgo;
    Instant left_at = kLongAgo;
    std::vector<ServerId> needed;
  };

  void watch(GroupId group);
  // When this process is to visit, given its place in the queue and the queue's length.
  Instant due(CellId cell, int place, int length, bool leads) const;
  bool is_over(CellId cell) const;
  // For each of its groups and live servers, when it was last known to be in order.
  std::vector<Instant> good_news_of(CellId cell) const;
  void ask(CellId cell);
  bool has_live_server(CellId cell) const;

  const Context& context_;
  const Membership& membership_;
  const Routes& routes_;
  Prober& prober_;
  std::vector<GroupWatch> groups_{context_.layout.groups()};
  std::vector<CellWatch> cells_;
  Instant began_ = context_.now();
  Instant next_round_ = began_;
};

}  // namespace tenure::pod
