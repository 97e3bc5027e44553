#pragma once

#include <map>
#include <utility>

#include "consensus/absences.h"

namespace tenure::consensus {

// What a process has waited for in one group. It outlasts campaigns and ballots, since those may
// change more often than a wait is long.
struct Waits {
  Absences absences;
  Members vouched;  // At most one for each memory.
  // For how long its ballots have had no use of a memory, beyond Environment::ailing_since. A disk
  // that hangs shows only to whoever writes to it.
  struct Wait {
    Duration length{};
    Instant as_of;
  };
  std::map<ServerId, Wait> useless_for;
  // The machine's newest mark that it has led with, and since when.
  uint64_t mark = 0;
  Instant mark_since;

  void note_mark(uint64_t reached, Instant now) {
    if (std::exchange(mark, reached) != reached) mark_since = now;
  }
};

}  // namespace tenure::consensus
