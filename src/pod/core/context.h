#pragma once

#include "base/random.h"
#include "pod/core/clock.h"
#include "pod/layout.h"
#include "pod/world.h"

namespace tenure::pod {

// Who this process is, where it is and what time it is. Every part may read this, and none can
// write it. Whatever else a part needs is in its constructor.
struct Context {
  Instant now() const { return clock.now(); }
  Epoch current_epoch() const { return layout.epoch_at(clock.time()); }
  uint16_t protocol() const { return protocol_of(tuning.generation, layout.shape().protocol); }
  // A stream of its own for a part that is made now. `salt` tells apart those made together.
  Random random_for(uint64_t salt) const {
    return Random(mix(seed + salt) + now().time_since_epoch().count());
  }

  const Layout& layout;  // Replaced when a newer map is adopted, and only between the parts' turns.
  const Tuning& tuning;
  const Clock& clock;
  const ServerId self;
  const uint64_t seed;
  const Stopwatch stopwatch = stopped_watch;
  const Cores cores{};
  const CellId home = layout.cell_of(self);
  const uint32_t incarnation = std::max<uint32_t>(mix(seed), 1);  // Of this run of the process.
  const Pace pace{tuning};
};

}  // namespace tenure::pod
