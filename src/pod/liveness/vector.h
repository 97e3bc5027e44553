#pragma once

#include <functional>
#include <span>
#include <vector>

#include "pod/core/context.h"
#include "pod/core/membership.h"
#include "pod/core/round_messages.h"
#include "pod/core/routes.h"

namespace tenure::pod {

// The liveness vector: the newest row of each cell. It turns the rows of other judges into the
// membership view and the routes, and those into this process's own rows.
//
// A judge that reads the board numbers its row by the time. Any other writes one above the row that
// it has, so the word of a process that is cut off loses to all that has been written since.
class LivenessVector {
 public:
  // Counts the changes to the vector, from 1.
  using Edition = uint64_t;

  // The editions in which something last changed.
  struct Editions {
    Edition row = 0;
    Edition news = 0;     // What a leader acts on: any finding or claim, or who is vouched for.
    Edition outline = 0;  // What a follower acts on: deaths, runs, leaders and routes.
    Edition claims = 0;
    Edition details = 0;
  };

  struct Entry {
    CellRow row;  // With its details. It has no members if there is none yet.
    Editions editions;
    ServerId source;  // Who has sent it.
    Instant changed_at = kLongAgo;
    uint32_t gist = 0;  // A hash that leaves out the times.
    uint32_t outline = 0;
    WallTime vouches_for;  // All whom it calls alive have shown life since.
    WallTime vouched_for;  // The same, of the last row that was news.
  };

  LivenessVector(const Context& context, Membership& membership, Routes& routes);
  // Follows the layout.
  void rearrange();

  enum class Outcome {
    kTaken,
    kOutdated,      // The row on record is newer, and says something else.
    kLacksDetails,  // It was dropped.
  };
  // Any bytes may have been decoded into it. `has_sight`: this process reads that cell's board.
  Outcome take(CellRow row, ServerId from, bool has_sight);
  // Writes this process's view of the cell as a new row, if that says something else than the row
  // on record, or vouches for more, or that one was written before `renew_before`.
  // Returns whether it has.
  bool write(CellId cell, bool has_sight, WallTime renew_before);
  // Finds the rows that have become news, since a failover may be waiting for their survivors.
  void review();

  // Whether a failover may be waiting for a newer row of the cell.
  bool is_awaited(CellId cell) const;
  // Those whom the row suspects, each with its judge's last sign. Any bytes may have been decoded.
  std::vector<Report> suspects_in(const CellRow& row) const;
  std::span<const Entry> entries() const { return entries_; }
  const Editions& editions() const { return editions_; }
  // Equal for two vectors that differ only in their times.
  uint32_t digest() const { return digest_; }
  Bytes hashes() const;
  // Calls back for each cell in which another vector's hashes differ.
  void compare(ByteView hashes, const std::function<void(CellId, bool in_details)>& differs) const;

 private:
  bool is_valid(const CellRow& row) const;
  CellRow view_of(CellId cell) const;
  void take_members(const CellRow& row, bool is_newest);
  void take_claims(const CellRow& row, bool has_sight);
  bool needs_followers(const CellRow& row) const;
  void store(CellRow row, ServerId source);
  void review(Entry& entry);

  const Context& context_;
  Membership& membership_;
  Routes& routes_;
  std::vector<Entry> entries_;
  Editions editions_;  // The highest of any entry.
  Edition last_edition_ = 0;
  uint32_t digest_ = 0;
  WallTime reviewed_for_;
};

}  // namespace tenure::pod
