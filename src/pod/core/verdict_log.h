#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "ownership/roster.h"
#include "pod/health.h"

namespace tenure::pod {

// The newest deaths in a process's membership view, whoever found them. Only operators read it.
class VerdictLog {
 public:
  // Since this process started.
  struct Counts {
    std::array<uint64_t, Death::kCauseNames.size()> by_cause{};  // Those that it has given itself.
    // Whoever gave them. One stall may have one judge or several, so no sum of the judges' own
    // counts would say how many stalls there have been.
    uint64_t undone = 0;
  };

  VerdictLog(ServerId self, Duration timeout, WallTime now)
      : self_(self), timeout_(timeout), began_(now) {}

  // The view of a pod of that many servers has replaced one report by another. A server that is
  // joining or has been removed is not expected to run, so it has no deaths.
  void note(const Report& before, const Report& after, ownership::Standing standing, WallTime now,
            size_t servers);

  std::vector<Death> newest() const { return {verdicts_.begin(), verdicts_.end()}; }
  const Counts& counts() const { return counts_; }
  // Since this was last asked: its verdicts on its own daemon, and any of its own that were undone.
  std::vector<Death> take_news() { return std::exchange(news_, {}); }

 private:
  void note_process(const Report& before, const Report& after, WallTime now);
  void note_daemon(ServerId server, const Sign& before, const Sign& after, WallTime now);
  WallTime date_of(WallTime due, WallTime now) const;
  void open(const Death& death);
  void close(ServerId server, bool is_daemon, uint32_t run, WallTime when);
  void tell(const Death& death);

  const ServerId self_;
  const Duration timeout_;
  const WallTime began_;
  std::deque<Death> verdicts_;  // The oldest first.
  std::vector<Death> news_;
  Counts counts_;
};

}  // namespace tenure::pod
