// Decides, when a host starts, whether it is still the memory that it was.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "memory/store.h"

namespace tenure::memory {

// Forgetting a forebear is safe, but costs the memory its vote in a group that still names it.
inline constexpr size_t kMaxForebears = 32;

// As in HostInfo.
struct Identity {
  Incarnation incarnation;
  std::vector<Incarnation> forebears;  // Oldest first.
  Origin origin{};
  friend bool operator==(const Identity&, const Identity&) = default;
  TENURE_FIELDS(incarnation, forebears, origin)
};

// Of files that exist, a later one is worse.
enum class Condition : uint8_t {
  kMissing,  // There are no files.
  kSound,
  kTorn,     // They fail their checksums, but only where they had not been synced.
  kMixed,    // Each is sound, but some are older than others.
  kDamaged,  // They fail their checksums where they had been synced.
};

struct Evidence {
  struct Files {
    Condition condition = Condition::kMissing;
    Identity identity;
    Mark mark;  // They hold every change before this.
    // They say that no acknowledged write was left unsynced: a clean stop, or Durability::kDisk.
    bool complete = false;
  };
  struct Witness {
    Incarnation incarnation;
    Mark mark;  // Just after that incarnation's last change.
  };

  Files files;
  std::optional<Witness> witness;  // A power cut takes it.
};

Origin origin_of(const Evidence& evidence);

// The identity to start with: that of the files, or else one with the incarnation `fresh`.
// `buffers` are all that the files hold, as a hint of which forebears still matter.
Identity judge(const Evidence& evidence, Incarnation fresh, std::span<const ByteView> buffers = {});

}  // namespace tenure::memory
