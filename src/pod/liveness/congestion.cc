#include "pod/liveness/congestion.h"

#include "consensus/quorum.h"
#include "pod/liveness/partners.h"

namespace tenure::pod {

void Congestion::look_at(CellId cell) {
  const Pace& pace = context_.pace;
  const Instant now = context_.now();
  size_t steady = 0;
  for (const ServerId memory : context_.layout.servers_in(cell)) {
    Streak& streak = prompt_[memory];
    const bool has_been_away = std::exchange(streak.seen, now) < now - pace.forgiving;
    if (has_been_away || !memories_.answers_within(memory, pace.suspicion)) streak.began = now;
    steady += now >= streak.began + pace.forgiving;
  }
  if (steady >= consensus::majority_of(context_.layout.shape().replicas)) board_steady_at_ = now;
}

// One hiccup leaves no path steady for as long as a new streak takes, and that is not enough. Where
// every cell is a hub, the pod is too small to need a brake. The brakes come off one by one, after
// the news of the recovery has gone round, or that would bring the congestion back.
void Congestion::conclude() {
  const Pace& pace = context_.pace;
  const Instant now = context_.now();
  const Instant steady_at = std::max(board_steady_at_, prober_.steady_at());
  const Duration excused = is_likely() ? pace.suspicion : pace.forgiving + pace.operation;
  if (context_.layout.cells() <= Partners::kMostArcs || now <= steady_at + excused) return;
  until_ = now + pace.forgiving + pace.forgiving * context_.home.value / context_.layout.cells();
}

}  // namespace tenure::pod
