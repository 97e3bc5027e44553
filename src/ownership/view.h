// A failover is a record of who may serve. What it does to each shard is worked out by every reader
// of the log, by the rules of docs/protocol.md. So a rule is part of the stored format: once
// released it never changes, and a better one gets the next number.
#pragma once

#include "ownership/excusal.h"
#include "ownership/life.h"

namespace tenure::ownership {

// Each costs its shard an epoch in which no client can move it, and a watcher more to read.
inline constexpr uint8_t kMostHops = 2;

struct View {
  static constexpr uint32_t kRule = 5;
  static constexpr uint32_t kFirstRuleThatExcuses = 5;

  struct Server {
    Life life = Life::kDead;  // As one that may gain shards.
    bool is_gone = true;      // Whether it loses those that it holds. Only a dead one can.
    uint32_t room = 0;        // For the orphans that any server may hold.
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

    std::pair<uint32_t, Epoch> instance() const { return {index, epoch}; }
  };

  uint32_t rule = kRule;
  Epoch furthest;  // Nothing is decided beyond it.
  Servers servers;
  bool fills_vacancies = true;  // Otherwise a shard whose primary is gone, or none, waits.
  uint32_t turn = 0;  // Of servers with equal room, this one comes first, and the others in a ring.
  std::vector<Run> runs;  // Rising.
  std::vector<Pin> pins;  // Rising, by index and then by epoch.
  // A tenure that a restart has ended waits for the same server, unless that is gone or no
  // candidate.
  bool keeps_primaries = false;
  std::optional<Excusal> excusal;  // It follows the failovers. A seal's view has none.
  friend bool operator==(const View&, const View&) = default;
  // The fields that every rule has.
  TENURE_FIELDS(rule, furthest, servers, fills_vacancies, turn, runs, pins, keeps_primaries)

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

// Deals out the orphans that any server may hold. Each goes to the eligible server that has the
// most room left, which is its room less what it has been dealt.
class Dealer {
 public:
  explicit Dealer(const View& view);

  // The best that any server has. Those that have it are eligible.
  Life life() const { return life_; }
  // None if all are dead.
  int32_t next() {
    if (dealt_ == round_.size()) begin_round();
    return static_cast<int16_t>(round_[dealt_++]);
  }
  // The same for many.
  void deal(std::span<uint16_t> takers);

 private:
  struct Eligible {
    uint16_t server;
    uint32_t room;
  };

  void begin_round();

  Life life_ = Life::kDead;
  std::vector<Eligible> eligible_;  // From the view's turn on.
  std::vector<uint16_t> round_;     // Those whose rooms reach the level. Each is dealt one shard.
  size_t dealt_ = 0;                // In this round.
  int64_t level_ = 0;               // It falls by one in each round.
  int64_t next_room_ = -1;          // The highest among the others, or -1 if there are none.
};

// One view, on its way through a group's shards. It is shown them with their indexes rising. A
// shard that has candidates depends on no other. One that any server may hold depends only on how
// many of those have been dealt out before it. The view must outlive this.
class Rule {
 public:
  explicit Rule(const View& view) : view_(view), dealer_(view) {}

  // The whole of a failover.
  Row next_row(Row row, const Shard& shard);

  // The best life among the candidates. Those that have it are eligible.
  Life best_life(std::span<const ServerId> candidates) const;
  // The first eligible candidate, or else the dealer's next. None if all are dead.
  int32_t taker(std::span<const ServerId> candidates);
  Dealer& dealer() { return dealer_; }

 private:
  bool is_orphan(Row row, const Shard& shard) const;
  std::optional<Value> pin(uint32_t index, Epoch epoch) const;

  const View& view_;
  Dealer dealer_;
};

}  // namespace tenure::ownership

// A count, and then each server's three fields in one varint. Its lowest bit says that a count of
// further servers follows, which have the same.
template <>
struct tenure::Codec<tenure::ownership::View::Servers> {
  static void put(Bytes& out, const ownership::View::Servers& servers);
  static void get(Reader& in, ownership::View::Servers& servers);
};

// Its fields in order. A view of an earlier rule ends before the excusal.
template <>
struct tenure::Codec<tenure::ownership::View> {
  static void put(Bytes& out, const ownership::View& view);
  static void get(Reader& in, ownership::View& view);
};
