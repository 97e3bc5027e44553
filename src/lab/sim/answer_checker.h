#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <set>
#include <vector>

#include "lab/sim/harness.h"
#include "ownership/value.h"

namespace tenure::sim {

struct Instance {
  Epoch epoch;
  uint32_t shard = 0;
};

// Everything that clients have asked and been told. It fails the run on an answer that no correct
// pod could give, and knows nothing of how a pod works.
class AnswerChecker {
 public:
  // Orders what happens within one instant too.
  using Moment = uint64_t;

  explicit AnswerChecker(Harness& harness) : harness_(harness), settled_(harness.layout.groups()) {}

  Moment moment() { return ++moment_; }

  // The tag must be fresh, and not 0.
  void proposed(Instance instance, ownership::Value value, bool at_once);
  // Somebody has asked that the server be a candidate.
  void listed(uint32_t shard, ServerId server) { listed_.emplace(shard, server); }
  void listed_any(uint32_t shard) { listed_any_.insert(shard); }
  void refused(Instance instance, ownership::Value value);
  void decided(Instance instance, ownership::Value value);
  void settled(GroupId group, Epoch epoch);
  void failed_over(Instance instance);
  // Answers to a read that began at that moment. The newest epoch is 0 if none has settled.
  void undecided(Instance instance, Moment began);
  void newest(GroupId group, Epoch epoch, Moment began);
  void in_force(Instance instance, Moment began);

  // The data path fences by epoch. A primary begins to act with a token, and must not be refused in
  // any epoch in which it still believes, with nothing newer on its way, that it holds the shard.
  void took_token(Instance token, int32_t primary);
  void still_acts(Instance token, int32_t primary, Epoch in);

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
  static Epoch last_by(std::span<const Settling> history, Moment moment);
  Epoch settled_by(GroupId group, Moment moment) const;
  void check_origin(Instance instance, ownership::Value value);
  void check_inheritance(Instance instance);

  Harness& harness_;
  Moment moment_ = 0;
  absl::flat_hash_map<std::pair<Epoch, uint32_t>, Entry> entries_;
  absl::flat_hash_map<uint32_t, Proposal> proposals_;               // By tag.
  std::vector<std::vector<Settling>> settled_;                      // By group, with epochs rising.
  absl::flat_hash_map<uint32_t, std::vector<Settling>> failovers_;  // Likewise, by shard.
  std::set<std::pair<uint32_t, ServerId>> listed_;
  std::set<uint32_t> listed_any_;
  absl::btree_map<std::pair<uint32_t, Epoch>, int32_t> tokens_;  // Who took each.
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
