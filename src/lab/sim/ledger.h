#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "lab/sim/stage.h"
#include "ownership/value.h"

namespace tenure::sim {

struct Instance {
  Epoch epoch;
  uint32_t shard = 0;
};

// Everything that clients have asked and been told. It fails the run on an answer that no correct
// pod could give, and knows nothing of how a pod works.
class Ledger {
 public:
  // Orders what happens within one instant too.
  using Moment = uint64_t;

  explicit Ledger(Stage& stage) : stage_(stage), settled_(stage.layout.groups()) {}

  Moment moment() { return ++moment_; }

  // The tag must be fresh, and not 0.
  void proposed(Instance instance, ownership::Value value, bool at_once);
  void refused(Instance instance, ownership::Value value);
  void decided(Instance instance, ownership::Value value);
  void settled(GroupId group, Epoch epoch);
  // Answers to a read that began at that moment. The newest epoch is 0 if none has settled.
  void undecided(Instance instance, Moment began);
  void newest(GroupId group, Epoch epoch, Moment began);

  bool was_proposed_at_once(Instance instance) const;

 private:
  struct Proposal {
    Instance instance;
    int32_t primary;
    bool refused = false;
  };
  struct Entry {
    std::optional<ownership::Value> value;
    Moment told = 0;
    bool at_once = false;
  };
  struct Settling {
    Moment told;
    Epoch epoch;
  };

  Entry& entry(Instance instance) { return entries_[{instance.epoch, instance.shard}]; }
  const Entry* find(Instance instance) const;
  Epoch settled_by(GroupId group, Moment moment) const;
  void check_origin(Instance instance, ownership::Value value);
  void check_inheritance(Instance instance);

  Stage& stage_;
  Moment moment_ = 0;
  absl::flat_hash_map<std::pair<Epoch, uint32_t>, Entry> entries_;
  absl::flat_hash_map<uint32_t, Proposal> proposals_;  // By tag.
  std::vector<std::vector<Settling>> settled_;         // By group, with epochs rising.
};

}  // namespace tenure::sim

template <>
struct fmt::formatter<tenure::sim::Instance> : fmt::formatter<std::string_view> {
  auto format(tenure::sim::Instance instance, format_context& context) const {
    return fmt::format_to(context.out(), "shard {} in epoch {}", instance.shard, instance.epoch);
  }
};

template <>
struct fmt::formatter<tenure::ownership::Value> : fmt::formatter<std::string_view> {
  auto format(tenure::ownership::Value value, format_context& context) const {
    return fmt::format_to(context.out(), "(primary {}, tag {})", value.primary, value.tag);
  }
};
