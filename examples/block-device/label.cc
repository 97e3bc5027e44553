#include "label.h"

#include <algorithm>

namespace block {

// Two forks can always be made one that leaves behind all that either did. That may set a file
// aside needlessly, and never overwrites one.
void Label::note_fork(uint64_t next_epoch) {
  auto* unused = std::ranges::find(forks, 0, &Fork::next_epoch);
  if (unused != forks.begin()) {
    Fork& last = *std::prev(unused);
    if (last.write_token == write_token && last.writes == version.writes) {
      last.next_epoch = next_epoch;
      return;
    }
  }
  if (unused == forks.end()) {
    forks[0].next_epoch = forks[1].next_epoch;
    unused = std::shift_left(forks.begin() + 1, forks.end(), 1);
  }
  *unused = {version.epoch, write_token, version.writes, next_epoch};
}

// A copy with an older token than the fork's had been replaced before, by a primary that had every
// acknowledged write.
bool Label::has_forked_from(const Label& other) const {
  return std::ranges::any_of(forks, [&](const Fork& fork) {
    return other.version.epoch >= fork.epoch && other.write_token < fork.next_epoch &&
           std::tie(other.write_token, other.version.writes) >
               std::tie(fork.write_token, fork.writes);
  });
}

}  // namespace block
