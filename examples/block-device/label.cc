#include "label.h"

#include <tenure/replica.h>

#include <algorithm>
#include <utility>

namespace block {

uint64_t Label::token_of_last_write() const { return write_token & TENURE_WRITE_TOKEN_BITS; }

// Two forks can always be made one that leaves behind all that either did. That may set a file
// aside needlessly, and never overwrites one.
void Label::note_fork(uint64_t next_epoch) {
  auto* unused = std::ranges::find(forks, 0, &Fork::next_epoch);
  if (unused != forks.begin()) {
    Fork& last = *std::prev(unused);
    if (last.write_token == token_of_last_write() && last.writes == version.writes) {
      last.next_epoch = next_epoch;
      return;
    }
  }
  if (unused == forks.end()) {
    forks[0].next_epoch = forks[1].next_epoch;
    unused = std::shift_left(forks.begin() + 1, forks.end(), 1);
  }
  *unused = {version.epoch, token_of_last_write(), version.writes, next_epoch};
}

// A copy with an older token than the fork's had been replaced before, by a primary that had every
// acknowledged write.
bool Label::has_forked_from(const Label& other) const {
  return std::ranges::any_of(forks, [&](const Fork& fork) {
    return other.version.epoch >= fork.epoch && other.token_of_last_write() < fork.next_epoch &&
           std::pair(other.token_of_last_write(), other.version.writes) >
               std::pair(fork.write_token, fork.writes);
  });
}

}  // namespace block
