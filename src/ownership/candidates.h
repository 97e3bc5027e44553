#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "ownership/lists.h"

namespace tenure::ownership {

// The candidates that an operator wants for one shard. None: any server.
struct Choice {
  uint32_t shard = 0;
  std::vector<ServerId> servers;
};

// Many of them, packed.
struct Choices {
  static constexpr size_t kMostShards = 1 << 18;

  std::vector<uint32_t> shards;  // Rising.
  std::vector<uint32_t> ends;    // Of each shard's run of `servers`.
  std::vector<ServerId> servers;
  friend bool operator==(const Choices&, const Choices&) = default;
  TENURE_FIELDS(shards, ends, servers)

  bool is_sound(uint32_t server_count) const;
  std::optional<std::span<const ServerId>> find(uint32_t shard) const;
  // Of two choices for one shard, the later holds.
  Choices with(std::span<const Choice> later) const;
};

// The servers that may be each shard's primary. Unless an operator has chosen them, they are drawn
// from a seed, so they take no memory.
class Candidates {
 public:
  struct List : absl::InlinedVector<ServerId, kMaxCandidates> {
    using InlinedVector::InlinedVector;
    static List chosen(std::span<const ServerId> servers) {
      List list(servers.begin(), servers.end());
      list.is_chosen = true;
      return list;
    }

    bool is_chosen = false;  // By somebody, who then meant its order too.
  };

  // With `count` 0, any server may hold any shard.
  Candidates(std::span<const RackId> racks, uint32_t count, uint64_t seed);

  // In order of preference, and each in another rack. Empty: any server.
  List of(uint32_t shard) const;
  // The same, whatever an operator has chosen.
  List drawn_for(uint32_t shard) const;
  bool allows(uint32_t shard, ServerId server) const;

  void choose(std::shared_ptr<const Choices> choices) { choices_ = std::move(choices); }
  bool any_chosen() const { return choices_ && !choices_->shards.empty(); }
  std::optional<std::span<const ServerId>> chosen(uint32_t shard) const {
    return any_chosen() ? choices_->find(shard) : std::nullopt;
  }

 private:
  // Draws them in order, until one is wanted.
  template <typename Wanted>
  bool any_of(uint32_t shard, Wanted wanted) const;

  std::shared_ptr<const Choices> choices_;
  std::vector<RackId> racks_;
  uint32_t count_;
  uint64_t seed_;
};

}  // namespace tenure::ownership
