// A table's sweep against the plain rule, on histories that no leader would write as well.

#include <gmock/gmock.h>

#include "base/random.h"
#include "lab/sim/plain_rule.h"
#include "ownership/seal.h"

namespace tenure::sim::views {
namespace {

using namespace ownership;

// A random history of one group, and a model of it that has no columns.
class History {
 public:
  History(uint64_t seed, uint32_t rule)
      : rule_(rule), random_(seed), servers_(2 + random_.below(12)), table_(0, some_draw()) {
    // Some groups have several blocks of rows, and in some no shard is unusual.
    grow(seed % 16 == 0 ? 2100 : 1 + random_.below(40));
    if (random_.chance(0.5)) table_.draw().draw_ahead(random_.below(table_.size() + 1));
  }

  const Table& table() const { return table_; }
  void allow_announced_restarts() { has_announced_restarts_ = true; }

  void step() {
    const uint64_t choice = random_.below(is_plain_ ? 6 : 10);
    if (choice < 3) return fail_over();
    if (choice < 5) return seal();
    if (choice == 5) return checkpoint();
    if (choice == 6) return decide_at_once();
    if (choice == 7) return choose_candidates();
    if (choice == 8) return grow(table_.size() + random_.below(3));
    if (random_.chance(0.2)) lose();
  }

  void check() const {
    std::map<int32_t, uint32_t> held;
    for (const Modelled& shard : shards_) {
      const PlainShard plain = in_force(shard);
      const Row row{plain.epoch, plain.value, static_cast<uint8_t>(shard.hops.size()),
                    plain.is_of_old_run};
      ASSERT_EQ(table_.row_at(shard.index), row) << "shard " << shard.index;
      ASSERT_EQ(table_.values()[shard.index], shard.value);
      ASSERT_EQ(table_.tenure_began(shard.index), shard.token);
      ++held[plain.value.primary];
    }
    for (const auto& [primary, count] : held) ASSERT_EQ(table_.held_in_force(primary), count);
  }

 private:
  // Its epoch and value are the settled ones.
  struct Modelled : PlainShard {
    std::map<Epoch, Value> hops;
    Epoch token;
    bool has_set = false;
  };

  static PlainShard in_force(const Modelled& shard) {
    PlainShard plain = shard;
    if (!shard.hops.empty()) std::tie(plain.epoch, plain.value) = *shard.hops.rbegin();
    plain.unsettled_failovers = shard.hops.size();
    return plain;
  }
  static void begin_tenure(Modelled& shard, Epoch epoch) {
    shard.token = epoch;
    shard.is_of_old_run = shard.is_withheld = false;
  }
  static void settle(Modelled& shard, Epoch epoch, Value value) {
    const bool moves = std::exchange(shard.value, value).primary != value.primary;
    if (moves && shard.hops.lower_bound(epoch) == shard.hops.end()) begin_tenure(shard, epoch);
  }

  GroupDraw some_draw() {
    std::vector<RackId> racks;
    for (uint32_t server = 0; server < servers_; ++server) racks.emplace_back(server % 4);
    const auto count =
        static_cast<uint32_t>(random_.chance(0.5) ? 0 : 1 + random_.below(std::min(servers_, 4U)));
    return {Candidates(racks, count, random_.next()), GroupId(2), 5};
  }
  // Once in a while, it is beyond the pod.
  int32_t some_server() { return static_cast<int32_t>(random_.below(servers_ + 1)); }
  Value some_value() { return {some_server(), static_cast<uint32_t>(random_.below(3))}; }
  Epoch some_epoch() { return table_.settled() + 1 + random_.below(3); }

  View some_view() {
    View view{.furthest = table_.settled() + (random_.chance(0.2) ? random_.below(3) : 64),
              .fills_vacancies = random_.chance(0.9),
              .turn = static_cast<uint32_t>(random_.below(50))};
    view.rule = rule_;
    view.keeps_primaries = has_announced_restarts_ && random_.chance(0.5);
    const double alive = random_.fraction();
    const uint64_t most_weight = 1 + random_.below(table_.size());
    for (uint32_t server = 0; server < servers_; ++server) {
      const Life life = random_.chance(alive) ? Life::kAlive
                        : random_.chance(0.6) ? Life::kDead
                                              : static_cast<Life>(1 + random_.below(3));
      view.servers.push_back({life, life == Life::kDead && random_.chance(0.9),
                              static_cast<uint32_t>(random_.below(most_weight))});
    }
    return view;
  }

  void apply(const Change& change) { ASSERT_TRUE(table_.apply(encode(change))); }

  void fail_over() {
    View view = some_view();
    for (ServerId id; id.value < servers_ && !is_plain_ && table_.is_decision(); ++id) {
      if (random_.chance(0.1)) view.runs.push_back({id, 7});
    }
    std::vector<PlainShard> before;
    for (Modelled& shard : shards_) {
      if (!is_plain_ && random_.chance(0.1))
        view.pins.push_back({shard.index, some_epoch(), some_value()});
      shard.is_of_old_run |= view.has_restarted(in_force(shard).value.primary);
      before.push_back(in_force(shard));
    }
    const std::vector<Early> failovers = plain_failovers(view, before);
    ASSERT_EQ(table_.would_fail_over(view), !failovers.empty());
    size_t number = table_.failovers().size();
    apply(view);
    ASSERT_EQ(table_.failovers().size(), number + failovers.size());
    for (const auto& [epoch, moves] : failovers) {
      ASSERT_EQ(table_.failover(number++).values, moves);
      for (const auto& [index, value] : moves) {
        ASSERT_TRUE(is_among(shards_[index].candidates, value.primary));
        ASSERT_GE(epoch, shards_[index].token);
        shards_[index].hops[epoch] = value;
        begin_tenure(shards_[index], epoch);
      }
    }
  }

  void seal() {
    Seal seal{.epoch = random_.chance(0.7) ? table_.settled() + 1 : some_epoch(),
              .view = some_view()};
    std::vector<PlainShard> open;
    for (Modelled& shard : shards_) {
      bool is_open = true;
      while (shard.epoch < seal.epoch) {
        const Epoch epoch = ++shard.epoch;
        if (shard.hops.contains(epoch)) settle(shard, epoch, shard.hops[epoch]);
        if (shard.at_once.contains(epoch)) settle(shard, epoch, shard.at_once[epoch]);
        is_open = shard.hops.erase(epoch) + shard.at_once.erase(epoch) == 0;
      }
      if (is_open && !is_plain_ && random_.chance(0.1)) {
        settle(shard, seal.epoch, some_value());
        seal.changes.push_back({shard.index, shard.value});
      } else if (is_open) {
        open.push_back(shard);
      }
    }
    for (const auto& [index, value] : plain_placements(*seal.view, open)) {
      settle(shards_[index], seal.epoch, value);
    }
    apply(seal);
  }

  void checkpoint() { ASSERT_TRUE(table_.restore(table_.snapshot())); }

  void decide_at_once() {
    Early early{some_epoch()};
    for (Modelled& shard : shards_) {
      if (!random_.chance(0.3)) continue;
      early.values.push_back({shard.index, some_value()});
      if (in_force(shard).epoch < early.epoch)
        shard.at_once.emplace(early.epoch, early.values.back().value);
    }
    apply(std::vector{early});
  }

  void choose_candidates() {
    std::vector<NewSet> sets;
    for (Modelled& shard : shards_) {
      if (!random_.chance(0.3)) continue;
      shard.candidates.resize(random_.below(4));
      for (ServerId& server : shard.candidates) server = ServerId(some_server());
      shard.is_chosen = shard.has_set = true;
      shard.is_withheld = false;
      sets.push_back({shard.index, {shard.candidates.begin(), shard.candidates.end()}});
    }
    apply(sets);
  }

  void grow(uint32_t size) {
    apply(Growth{size});
    for (auto index = static_cast<uint32_t>(shards_.size()); index < size; ++index) {
      const Candidates::List drawn = table_.draw().candidates.of(index * 5 + 2);
      shards_.push_back({{.index = index,
                          .epoch = table_.settled(),
                          .candidates = {drawn.begin(), drawn.end()}}});
    }
  }

  void lose() {
    table_.write_off(table_.settled() + 70, /*withholds_all=*/false);
    for (Modelled& shard : shards_) {
      shard.epoch = table_.settled();
      shard.hops.clear();
      shard.at_once.clear();
      begin_tenure(shard, table_.settled() + 1);
      if (shard.has_set) shard.value = {};
      shard.is_withheld = shard.has_set;
    }
  }

  uint32_t rule_;
  Random random_;
  const uint32_t servers_;
  const bool is_plain_ = random_.chance(0.25);
  Table table_;
  std::vector<Modelled> shards_;
  bool has_announced_restarts_ = false;
};

TEST(Views, ATableDoesWhatThePlainRuleDoes) {
  for (uint64_t seed = 0; seed < 800; ++seed) {
    History history(seed, 1 + seed / 32 % View::kRule);
    if (seed >= 320) history.allow_announced_restarts();
    for (int step = 0; step < 25; ++step) {
      history.step();
      history.check();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
}

// Stored logs rest on this. If it fails, restore the rule, and give the new one another number.
TEST(Views, Rule1NeverChanges) {
  uint64_t digest = 0;
  for (uint64_t seed = 1; seed < 64; seed += 2) {
    History history(seed, 1);
    for (int step = 0; step < 40; ++step) {
      history.step();
      for (uint32_t index = 0; index < history.table().size(); ++index) {
        const Value value = history.table().in_force(index).value;
        digest = mix(mix(mix(digest + value.primary) + value.tag) +
                     history.table().tenure_began(index).value);
      }
    }
  }
  EXPECT_EQ(digest, 11201060720574889068U);
}

// Servers come back empty, and nothing goes home.
TEST(Views, KeepTheSurvivorsEvenThroughRepeatedFaults) {
  for (const uint32_t shards : {100, 5208, 104'167}) {
    Random random(shards);
    Table table(shards);
    ownership::Servers servers{.lives = std::vector(48, Life::kAlive)};
    for (int fault = 0; fault < 10; ++fault) {
      table.apply(make_seal(table, {.epoch = table.settled() + 1, .servers = servers}));
      std::ranges::fill(servers.lives, Life::kAlive);
      while (std::ranges::count(servers.lives, Life::kDead) < 25)
        servers.lives[random.below(48)] = Life::kDead;
      const View view = make_failover(
                            table, servers, [](Epoch) { return ownership::Proposals(); }, Epoch(99))
                            .value();
      EXPECT_LT(encode(view).size(), 128);
      table.apply(view);
      for (int32_t server = 0; server < 48; ++server) {
        ASSERT_LE(table.held_in_force(server), view.of(server).is_gone ? 0 : shards / 23 + 1);
      }
    }
  }
}

TEST(Views, ThatAreNotSoundCannotFollow) {
  const Table table(4);
  const View sound{
      .servers = {{}, {}}, .runs = {{ServerId(1), 5}}, .pins = {{3, Epoch(1), {0, 0}}}};
  const auto follows = [&](auto damage) {
    View view = sound;
    damage(view);
    return table.parse(encode(Change(view))).has_value();
  };
  EXPECT_TRUE(follows([](View&) {}));
  EXPECT_FALSE(follows([](View& view) { view.rule = View::kRule + 1; }));
  EXPECT_FALSE(follows([](View& view) { view.servers[0] = {Life::kAlive, true}; }));
  EXPECT_FALSE(follows([](View& view) { view.servers[0].life = static_cast<Life>(5); }));
  EXPECT_FALSE(follows([](View& view) { view.servers.resize(kMaxServers + 1); }));
  EXPECT_FALSE(follows([](View& view) { view.runs[0].server = ServerId(2); }));
  EXPECT_FALSE(follows([](View& view) { view.pins[0].index = 4; }));
  EXPECT_FALSE(follows([](View& view) { view.pins.push_back(view.pins[0]); }));
  EXPECT_FALSE(table.can_follow(Seal{.epoch = Epoch(1), .view = sound}));
}

}  // namespace
}  // namespace tenure::sim::views
