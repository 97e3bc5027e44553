#pragma once

#include "ownership/home_picker.h"
#include "ownership/table.h"
#include "pod/layout.h"
#include "pod/status.h"

namespace tenure::pod {

// Moves one group's copies off the servers that are leaving or removed. It gives their shards other
// homes, which the primaries then fill, and takes removed servers out of the sets.
//
// It keeps nothing that the table and the pod map do not show. So a new leader goes on where the
// last one stopped, and whatever a recovery brings back is mended like the rest.
class CopyMover {
 public:
  // A slice takes about half a millisecond.
  static constexpr uint32_t kRowsInSlice = 1 << 12;

  CopyMover(const Layout& layout, const Tuning& tuning, const ownership::Table& table,
            uint64_t& effort)
      : layout_(layout), tuning_(tuning), table_(table), effort_(effort) {}

  // Looks at one more slice of the table, if that is due, and returns the next record, if any. No
  // record may be in flight, and the roster must say what the map does. `lives` are by server.
  std::optional<ownership::Change> next_record(std::span<const ownership::Life> lives);
  // Whether it has more to do before the next seal.
  bool is_busy() const { return pass_ || !with_removed_.empty(); }
  // By its last pass. Empty until it has made one under the servers' present standings.
  std::optional<CopyMoves> moves() const;

 private:
  // What one pass over the table has found so far.
  struct Pass {
    uint32_t next = 0;
    std::vector<ownership::HomePicker::Server> servers;
    std::vector<uint32_t> fills;         // By server: the homes there that their sets lack.
    std::vector<uint32_t> homeless;      // The first rows that have a home which goes.
    std::vector<uint32_t> with_removed;  // The first rows whose sets should lose a server.
    CopyMoves moves;
  };
  // A pass holds only while the servers and the number of shards stay as they are.
  using Conditions = std::pair<uint64_t, uint32_t>;

  Conditions conditions() const;
  void begin_pass();
  void look_at(uint32_t index, Pass& pass) const;
  std::optional<ownership::Change> end_pass(std::span<const ownership::Life> lives);
  ownership::NewHomes new_homes(Pass& pass) const;
  std::optional<ServerId> removed_member_of(uint32_t index) const;
  std::optional<ownership::Change> next_evictions();

  const Layout& layout_;
  const Tuning& tuning_;
  const ownership::Table& table_;
  uint64_t& effort_;
  std::optional<Conditions> conditions_;  // Under which the rest was found.
  std::optional<Pass> pass_;
  std::optional<CopyMoves> moves_;
  std::vector<uint32_t> fills_;         // As the last pass found them.
  std::vector<uint32_t> with_removed_;  // Of the last pass, until their records have been made.
  std::optional<Epoch> next_pass_in_;   // Empty if nothing is left to do.
  uint32_t rest_ = 1;                   // In epochs. It grows while the passes find no progress.
};

}  // namespace tenure::pod
