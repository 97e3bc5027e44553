#pragma once

#include "consensus/leader.h"
#include "consensus/waits.h"
#include "ownership/table.h"
#include "pod/core/clock.h"
#include "pod/layout.h"

namespace tenure::pod {

// When a group's epochs tick, for one term of its leader (journal/clocks.md).
//
// A seal is for ever, so a tick has come only once the clocks of a majority of the group's memories
// say so. But if those were once ahead, so is the log, and to wait for them would stop the group.
// So an epoch also ticks when twice its length has passed since the last one settled. That is never
// before its time unless the last one was, and it lets the clocks catch up.
//
// While some memories are down, one clock that is behind can deny a tick its majority. But a time
// that has been reached stays reached, and goes on. So the group keeps its pace by dead reckoning,
// as far as the pod's time bears that out. What it has lost between two terms it cannot make up.
class Ticks {
 public:
  Ticks(const Layout& layout, const Clock& clock, const consensus::Leader& leader,
        const ownership::Table& table, const consensus::Waits& waits)
      : layout_(layout),
        clock_(clock),
        leader_(leader),
        table_(table),
        waits_(waits),
        settled_at_(clock.now()) {}

  void note_settled();
  Instant settled_at() const { return settled_at_; }

  // The newest epoch that has ticked or settled.
  Epoch current() const;
  // The last epoch that may be decided ahead of its seal. A recovery counts on this.
  Epoch furthest() const;
  // Whether only awaited_lag() and the skew of two sound clocks keep the epoch beyond that.
  bool is_all_but_near(Epoch epoch) const;
  // As much of log_behind() as a call waits out. Proposers go by the pod's time.
  Duration awaited_lag() const;
  // When the first epoch that has not settled ticks.
  Instant next() const;
  // By how much the tick of the last settled epoch is still to come.
  Duration log_ahead() const;
  // By how much its epochs tick later than the pod's time says, if that is over an epoch.
  Duration log_behind() const;
  // By which its epochs tick. Empty while too few of its memories answer.
  std::optional<WallTime> time() const;

 private:
  WallTime reckoning() const;
  Instant overdue_at() const;

  const Layout& layout_;
  const Clock& clock_;
  const consensus::Leader& leader_;
  const ownership::Table& table_;
  const consensus::Waits& waits_;
  Instant settled_at_;          // Or when the term began.
  std::optional<Now> reached_;  // The time as of the last seal, beside the monotonic clock.
};

}  // namespace tenure::pod
