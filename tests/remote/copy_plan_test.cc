#include "cli/remote/copy_plan.h"

#include <gmock/gmock.h>

#include <numeric>

namespace tenure::cli {
namespace {

using ownership::HomePicker;
using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

// Server i stands in rack i % racks, and rack r in zone r % zones. Each shard has three drawn
// homes.
class CopyPlans : public testing::Test {
 protected:
  void draw(uint32_t count, uint32_t racks, uint32_t zones, uint32_t shards) {
    std::vector<RackId> rack_of;
    Labels labels;
    for (ServerId id; id.value < count; ++id) {
      servers_.push_back({RackId(id.value % racks), {ZoneId(id.value % racks % zones)}});
      rack_of.push_back(servers_.back().rack);
      labels.set(id, servers_.back().label);
    }
    const ownership::Candidates drawn(rack_of, 3, 7, labels, ownership::Candidates::kNewestRule);
    for (uint32_t shard = 0; shard < shards; ++shard) homes_.add(shard, drawn.of(shard));
    for (const ServerId id : homes_.servers) ++servers_[id.value].homes;
  }
  void add(uint32_t count, uint32_t rack, Label label = {}) {
    servers_.insert(servers_.end(), count, {RackId(rack), label});
  }
  // Returns how many moves that took.
  size_t rebalance() {
    const std::vector<HomeMove> moves = plan_home_moves(homes_, servers_);
    for (const auto [shard, from, to] : moves) {
      const auto homes = std::span(homes_.servers).subspan(3 * size_t{shard}, 3);
      EXPECT_EQ(std::ranges::count(homes, from), 1);
      EXPECT_EQ(std::ranges::count(homes, to), 0);
      std::ranges::replace(homes, from, to);
      --servers_[from.value].homes;
      ++servers_[to.value].homes;
    }
    return moves.size();
  }
  std::vector<uint32_t> loads(auto counts) const {
    std::vector<uint32_t> found;
    for (const HomePicker::Server& server : servers_) {
      if (counts(server)) found.push_back(server.homes);
    }
    return found;
  }
  std::vector<uint32_t> loads() const { return loads(std::mem_fn(&HomePicker::Server::stays)); }
  size_t shards_that_share(auto domain) const {
    size_t count = 0;
    for (size_t place = 0; place < homes_.size(); ++place) {
      std::set<uint32_t> domains;
      for (const ServerId id : homes_.at(place)) domains.insert(domain(servers_[id.value]).value);
      count += domains.size() < 3;
    }
    return count;
  }
  size_t shards_that_share_a_rack() const {
    return shards_that_share(std::mem_fn(&HomePicker::Server::rack));
  }

  std::vector<HomePicker::Server> servers_;
  ownership::Lists homes_;
};

TEST_F(CopyPlans, ANewRackGetsItsShareAndNothingElseMoves) {
  draw(48, 6, 1, 28'000);
  add(8, 6);
  EXPECT_EQ(rebalance(), 8 * 1500);
  EXPECT_THAT(loads(), Each(1500));
  EXPECT_EQ(shards_that_share_a_rack(), 0);
  EXPECT_EQ(rebalance(), 0);
  const auto is_new = [](ServerId id) { return id.value >= 48; };
  const auto upper_half = std::span(homes_.servers).subspan(homes_.servers.size() / 2);
  EXPECT_THAT(std::ranges::count_if(upper_half, is_new), AllOf(Ge(5500), Le(6500)));
}

TEST_F(CopyPlans, OnlyTheHomesAboveTheMeanMove) {
  draw(48, 6, 1, 16'000);
  const std::vector<uint32_t> before = loads();
  const auto add_excess = [](size_t sum, uint32_t load) {
    return sum + std::max(load, 1000U) - 1000;
  };
  EXPECT_EQ(rebalance(), std::accumulate(before.begin(), before.end(), size_t{0}, add_excess));
  EXPECT_THAT(loads(), Each(1000));
}

TEST_F(CopyPlans, HeavierServersGetMore) {
  draw(12, 6, 1, 6000);
  add(2, 6, {.weight = 3});
  rebalance();
  EXPECT_THAT(loads([](const auto& server) { return server.label.weight == 1; }),
              Each(AllOf(Ge(1000), Le(1001))));
  EXPECT_THAT(loads([](const auto& server) { return server.label.weight == 3; }),
              Each(AllOf(Ge(2997), Le(3000))));
}

TEST_F(CopyPlans, EachZoneKeepsItsCopyAndIsEvenedOutByItself) {
  draw(24, 6, 3, 12'000);
  add(4, 6, {ZoneId(0)});
  rebalance();
  EXPECT_EQ(shards_that_share([](const auto& server) { return server.label.zone; }), 0);
  EXPECT_THAT(loads([](const auto& server) { return server.label.zone == ZoneId(0); }), Each(1000));
  EXPECT_THAT(loads([](const auto& server) { return server.label.zone != ZoneId(0); }), Each(1500));
}

TEST_F(CopyPlans, AServerThatIsGoneLosesEveryHomeAndOneThatIsDrainedNone) {
  draw(12, 6, 1, 4000);
  servers_[3].stays = false;
  servers_[4].is_ready = false;
  const uint32_t of_drained = servers_[4].homes;
  rebalance();
  EXPECT_EQ(servers_[3].homes, 0);
  EXPECT_EQ(servers_[4].homes, of_drained);
  const auto even = loads([](const auto& server) { return server.stays && server.is_ready; });
  EXPECT_LE(std::ranges::max(even) - std::ranges::min(even), 1);
  EXPECT_EQ(shards_that_share_a_rack(), 0);
}

TEST_F(CopyPlans, AHomeStaysIfNoServerIsLeftForIt) {
  draw(3, 3, 1, 10);
  servers_[0].stays = false;
  EXPECT_EQ(rebalance(), 0);
}

}  // namespace
}  // namespace tenure::cli
