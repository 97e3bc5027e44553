#pragma once

#include <map>

#include "pod/clock.h"

namespace tenure::pod {

// Decides what work a process takes on, so that its seals stay on time (journal/overload.md).
//
// A proposal costs little when it comes, and most at its tick. So as a leader the process has an
// allowance of weight for each epoch, which grows while its seals and beats are early, and shrinks
// when they are late. All other work is done as it comes, and is refused only in a backlog.
class Admission {
 public:
  // So light a load is not what makes a seal late, and is never refused for it.
  static constexpr size_t kLeastAllowance = 1 << 14;

  Admission(const Layout& layout, const Tuning& tuning, const Clock& clock);

  // For how long the process has left calls or messages waiting after every step.
  void note_arrears(Duration length) { arrears_ = length; }
  // A seal that is due, or an answer to one of its proposers, is not out yet or only just.
  void note_unfinished_epoch();
  void note_beat(Duration late);

  // These yield zero for "go ahead", and otherwise how long the asker should stay away.
  Duration admit_read() const;
  Duration admit_proposals(Epoch epoch, size_t weight);

 private:
  void follow_clock();
  Duration goal() const;
  size_t next_allowance() const;

  const Layout& layout_;
  const Tuning& tuning_;
  const Clock& clock_;
  Duration arrears_{};
  std::map<Epoch, size_t> admitted_;
  // The last epoch to have ticked, what it was allowed, and the worst lateness since its tick.
  Epoch current_;
  size_t allowance_;
  Duration seals_late_{};
  Duration beats_late_{};
};

}  // namespace tenure::pod
