// A failover is a record of who may serve. What it does to each shard is worked out by every reader
// of the log, by the rules of docs/protocol.md. So a rule is part of the stored format: once
// released it never changes, and a better one gets the next number.
#pragma once

#include "base/random.h"
#include "ownership/placer.h"

namespace tenure::ownership {

// Each costs its shard an epoch in which no client can move it, and a watcher more to read.
inline constexpr uint8_t kMostHops = 2;

struct View {
  static constexpr uint32_t kRule = 1;

  struct Server {
    Life life = Life::kDead;  // As one that may gain shards.
    bool is_gone = true;      // Whether it loses those that it holds.
    uint8_t weight = 0;       // Its share of the orphans that any server may hold.
    friend bool operator==(Server, Server) = default;
  };
  // By id. Any beyond the end is gone.
  struct Servers : std::vector<Server> {
    using vector::vector;
  };
  // The server has restarted, or is new to the group. Every tenure that it has so far is ended.
  struct Run {
    ServerId server;
    uint32_t run = 0;
    friend bool operator==(Run, Run) = default;
    TENURE_FIELDS(server, run)
  };
  // A client's proposal, which wins if the view gives that instance to an orphan.
  struct Pin {
    uint32_t index = 0;
    Epoch epoch;
    Value value;
    friend bool operator==(Pin, Pin) = default;
    TENURE_FIELDS(index, epoch, value)
  };

  uint32_t rule = kRule;
  Epoch furthest;  // Nothing is decided beyond it.
  Servers servers;
  bool fills_vacancies = true;  // Otherwise a shard whose primary is gone, or none, waits.
  // Each server has as many slots as its weight. A hash of a shard's index and the salt picks its
  // slot. If the shards are dealt, they take the slots in turn instead, starting at the salt.
  uint32_t salt = 0;
  bool is_dealt = false;
  std::vector<Run> runs;  // Rising.
  std::vector<Pin> pins;  // Rising, by index and then by epoch.
  friend bool operator==(const View&, const View&) = default;
  TENURE_FIELDS(rule, furthest, servers, fills_vacancies, salt, is_dealt, runs, pins)

  // A view from a peer or a disk must pass this before a Rule is made of it.
  bool is_sound() const;
  Server of(int32_t primary) const {
    return static_cast<uint32_t>(primary) < servers.size() ? servers[primary] : Server();
  }
  bool has_restarted(int32_t primary) const;
};

// What a view may change of one shard.
struct Row {
  Epoch epoch;  // Of the value in force.
  Value value;
  uint8_t hops = 0;       // How many of its failovers have yet to settle.
  bool is_ended = false;  // The run of the server that was given this tenure is over.
  friend bool operator==(Row, Row) = default;
};

// What a view only reads of one shard.
struct Shard {
  struct AtOnce {
    Epoch epoch;
    Value value;
  };

  uint32_t index = 0;  // In its group.
  Candidates::List candidates;
  bool is_withheld = false;
  absl::InlinedVector<AtOnce, 2> at_once;  // Values that were decided at once, and are unsettled.
};

// One view, made ready to be applied to shards. The view must outlive it.
class Rule {
 public:
  explicit Rule(const View& view);

  // The whole of a failover. No shard depends on another, so one can be replayed without the rest.
  Row next_row(Row row, const Shard& shard) const;
  // Likewise for the view in a seal: the shard's value in that epoch, where nothing else decides
  // it.
  Value sealed_value(Value before, const Shard& shard) const;

  // The best life among the candidates. Those that have it are eligible.
  Life best_life(std::span<const ServerId> candidates) const;
  // The first eligible candidate, or else heir_of_all(). None if all are dead.
  int32_t heir(uint32_t index, std::span<const ServerId> candidates) const;
  // For a shard that any server may hold: the eligible server that has its slot.
  int32_t heir_of_all(uint32_t index) const {
    const auto count = static_cast<uint32_t>(slots_.size());
    const uint64_t hash = mix(uint64_t{view_.salt} << 32 | index) >> 32;
    return slots_[view_.is_dealt ? (index + view_.salt) % count : (hash * count) >> 32];
  }

 private:
  bool is_orphan(Row row, const Shard& shard) const;
  std::optional<Value> pin(uint32_t index, Epoch epoch) const;

  const View& view_;
  Life best_of_all_ = Life::kDead;
  std::vector<int16_t> slots_;  // Rising, and never empty.
};

}  // namespace tenure::ownership

// A count, and then each server's three fields in one varint. Its lowest bit says that a count of
// further servers follows, which have the same.
template <>
struct tenure::Codec<tenure::ownership::View::Servers> {
  static void put(Bytes& out, const ownership::View::Servers& servers);
  static void get(Reader& in, ownership::View::Servers& servers);
};
