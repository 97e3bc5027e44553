// How far a log is known to be decided.
//
// Memories that were all put back from old copies form a quorum as if nothing had happened. Only
// knowledge from outside their buffers can expose them, so a process keeps a watermark for each
// log, and there is one rule: no takeover adopts a record that lies below it.
#pragma once

#include "consensus/record.h"

namespace tenure::consensus {

// Its two parts rise independently, so a source that knows only a mark can give just that.
struct Watermark {
  // The last record that is known to be decided.
  Ballot branch;  // That of the last fork before it, if there is one.
  Position position;
  uint64_t checksum = 0;  // Of its entry, or 0 if no record is known.
  // The state machine has come this far by decisions. What a recovery wrote off does not count.
  uint64_t mark = 0;
  friend bool operator==(const Watermark&, const Watermark&) = default;
  TENURE_FIELDS(branch, position, checksum, mark)

  // For a decided entry on the branch that has these forks.
  static Watermark at(const std::vector<Fork>& forks, Position position, ByteView entry);

  // The higher of each part. A recovery forks above the watermark that it knows, so whoever still
  // knows only the old branch changes nothing.
  Watermark raised_to(const Watermark& other) const;
  // Whether this is the very record that it knows to be decided.
  bool names(const Record& record) const;
  // Whether a log that ends with this record lacks a decision. `mark_after` includes its entry.
  bool is_above(const Record& newest, uint64_t mark_after) const;
};

}  // namespace tenure::consensus
