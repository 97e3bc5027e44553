#pragma once

#include "lab/etcd/datagrams.h"

namespace tenure::etcd {

// In a mass fault the dead time out one after another, so one that is late gains no shard.
enum class Health : uint8_t { kPunctual, kLate, kDead };

// Who is alive, as one controller hears it. etcd's own leases last a second at the least, which is
// five epochs, so this goes by beats instead, with a Tenure pod's timeout.
class Detector {
 public:
  Detector(const Plan& plan, ServerId self, WallTime now);

  void hear(const Beat& beat);
  // By server. Empty while this controller does not hear even itself.
  std::optional<std::vector<Health>> health(WallTime now) const;

 private:
  Duration timeout_;
  Duration late_after_;
  ServerId self_;
  std::vector<WallTime> heard_;
  // A gap in its own beats means that this controller was deaf, not that the others were silent.
  WallTime listening_since_;
};

}  // namespace tenure::etcd
