#pragma once

#include <optional>
#include <vector>

#include "consensus/record.h"
#include "pod/core/membership.h"

namespace tenure::pod {

using consensus::Ballot;

// Where to send each group's requests, and how far each cell's groups have come. Both are only
// hints: the memories decide who leads. Whoever reads a cell's board learns them there, and all
// others from the cell's row.
class Routes {
 public:
  Routes(const Layout& layout, const Clock& clock, const Membership& membership)
      : clock_(clock), membership_(membership), routes_(layout.groups()) {}

  // The claim is being made now. It becomes the route unless a live process has a higher one.
  void note_claim(GroupId group, Ballot ballot);
  // The ballot names the process that leads, or is taking over. Zero: none.
  void set(GroupId group, Ballot ballot);
  void clear(GroupId group) { set(group, Ballot()); }

  Ballot of(GroupId group) const { return routes_[group.value].ballot; }
  // When the route was last set, or its claim seen.
  Instant confirmed_at(GroupId group) const { return routes_[group.value].confirmed_at; }
  // Empty if there is none, or its process is dead.
  std::optional<Ballot> claim_on(GroupId group) const;
  std::optional<ServerId> leader_of(GroupId group) const;
  // Rises whenever a route changes.
  uint64_t version() const { return version_; }

  // A count that the cell's leaders raise for as long as none of its groups is overdue.
  void note_progress(CellId cell, uint64_t count);
  uint64_t progress_in(CellId cell) const { return progress_of(cell).count; }
  // When this process last learnt that it had risen.
  Instant advanced_at(CellId cell) const { return progress_of(cell).advanced_at; }

 private:
  struct Route {
    Ballot ballot;
    Instant confirmed_at = kLongAgo;
  };
  struct Progress {
    uint64_t count = 0;
    Instant advanced_at = kLongAgo;
  };

  Progress progress_of(CellId cell) const {
    return cell.value < progress_.size() ? progress_[cell.value] : Progress();
  }

  const Clock& clock_;
  const Membership& membership_;
  std::vector<Route> routes_;
  std::vector<Progress> progress_;
  uint64_t version_ = 0;
};

}  // namespace tenure::pod
