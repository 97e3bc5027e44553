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
  // The machine's newest mark that it has led with, and since when.
  uint64_t mark = 0;
  Instant mark_since;
  // As in PastFailures. A rescuer has a new campaign at each visit.
  Ballot failed_to_load;

  void note_mark(uint64_t reached, Instant now) {
    if (std::exchange(mark, reached) != reached) mark_since = now;
  }
};

// What the newest of these records says that the group's leaders have waited for.
Waited waited_by(const Settings& settings, Findings findings);
Duration length_of(const Waited& waited, ServerId memory);

}  // namespace tenure::consensus
