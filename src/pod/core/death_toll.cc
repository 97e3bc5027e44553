#include "pod/core/death_toll.h"

namespace tenure::pod {

void DeathToll::count() {
  if (!needs_hub(layout_.cells(), tuning_) && cadence_.head_start() == 0ns) return;
  size_t watched = 0;
  size_t dead = 0;
  for (CellId cell; cell.value < layout_.cells(); ++cell) {
    const Instant limit = roster_.dead_before(cell);
    if (limit < clock_.now() - tuning_.timeout * 2) continue;
    watched += layout_.servers_in(cell).size();
    for (const ServerId id : layout_.servers_in(cell)) dead += roster_.heard(id) < limit;
  }
  if (dead == 0 || dead * 4 < watched) return high_since_.reset();
  last_high_ = clock_.now();
  if (!high_since_) high_since_ = last_high_;
}

}  // namespace tenure::pod
