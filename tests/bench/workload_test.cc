#include "lab/bench/load/workload.h"

#include <gtest/gtest.h>

#include <set>

#include "bench/story.h"

namespace tenure::bench {
namespace {

// 1,000 shards on the tiny pod's 4 servers, for one second from epoch 50.
class Workload : public ::testing::Test {
 protected:
  struct Sent {
    Instant due;
    std::vector<pod::ProposeCall> calls;
  };

  Workload() {
    geometry.shards = 1000;
    while (geometry.candidates.size() < 2000) {
      geometry.candidates.push_back(geometry.candidates[geometry.candidates.size() - 8]);
    }
  }

  void use(std::string_view text) {
    scenario = scenario::parse(text, "test", std::array<std::string, 1>{"pod.shards=1000"}).value();
    phases.emplace(scenario, geometry);
  }

  std::vector<Sent> all_moves(std::vector<bool> live = {true, true, true, true}) {
    std::vector<Sent> all;
    for (Moves moves(geometry, *phases, window, 1); moves.next_due() != kNever;) {
      all.push_back({moves.next_due(), moves.take(live)});
    }
    return all;
  }

  std::vector<pod::ReadCall> all_reads() {
    std::vector<pod::ReadCall> all;
    for (Reads reads(geometry, *phases, window, 1); reads.next_due() != kNever;) {
      all.push_back(reads.take());
    }
    return all;
  }

  // Fails if a shard moves twice in an epoch.
  std::vector<size_t> shards_moved_by_epoch() {
    std::vector<std::set<uint32_t>> moved(window.epochs);
    for (const auto& [due, calls] : all_moves()) {
      for (const uint32_t shard : calls.at(0).shards) {
        EXPECT_TRUE(moved.at(calls[0].epoch - window.first).insert(shard).second);
      }
    }
    std::vector<size_t> counts;
    for (const auto& shards : moved) counts.push_back(shards.size());
    return counts;
  }

  Geometry geometry = tiny_pod();
  Window window = Window::of(geometry, Epoch(50), 1s);
  scenario::Scenario scenario;
  std::optional<Phases> phases;
};

TEST_F(Workload, MovesAreSpreadOverTheEpochBeforeTheirs) {
  use("[load]\nmoves_per_epoch = 250\nbatch = 64");
  const std::vector<Sent> all = all_moves();
  ASSERT_EQ(all.size(), 20);
  for (size_t i = 0; i < all.size(); ++i) {
    EXPECT_EQ(all[i].due, window.start - 200ms + 50ms * i);
    EXPECT_EQ(all[i].calls.at(0).epoch, window.first + i / 4);
    EXPECT_EQ(all[i].calls.at(0).shards.size(), i % 4 == 3 ? 58 : 64);
  }
}

TEST_F(Workload, MovesAreDistinctHoweverManyAndHoweverSkewed) {
  for (const size_t moves : {100, 999, 1000}) {
    use(fmt::format("[load]\nmoves_per_epoch = {}\nzipf = 2", moves));
    EXPECT_EQ(shards_moved_by_epoch(), std::vector(5, moves));
  }
}

TEST_F(Workload, APhaseTakesEffectWithinAnEpoch) {
  use("[load]\nmoves_per_epoch = 100\n[[phase]]\nat_ms = 250\nmoves_per_epoch = 0\n"
      "[[phase]]\nat_ms = 600\nmoves_per_epoch = 1000\nhot_shards = 'adjacent'");
  EXPECT_EQ(shards_moved_by_epoch(), (std::vector<size_t>{100, 100, 25, 0, 1000}));
}

TEST_F(Workload, ContendersNameLiveCandidatesWithFreshTags) {
  use("[load]\nmoves_per_epoch = 100\ncontenders = 3");
  const std::vector<bool> live = {false, false, true, true};
  std::set<uint32_t> tags = {0};
  for (const auto& [due, calls] : all_moves(live)) {
    ASSERT_EQ(calls.size(), 3);
    for (const pod::ProposeCall& call : calls) {
      ASSERT_EQ(call.shards, calls[0].shards);
      for (size_t i = 0; i < call.shards.size(); ++i) {
        EXPECT_TRUE(live[call.primaries[i]]);
        EXPECT_EQ(std::ranges::count(geometry.candidates_of(call.shards[i]), call.primaries[i]), 1);
        tags.insert(call.tags[i]);
      }
    }
  }
  EXPECT_EQ(tags.size(), 1 + 5 * 100 * 3);
}

TEST_F(Workload, ReadsKeepTheirRateTheirShareOfOldEpochsAndTheirSkew) {
  use("[load]\nreads_per_second = 100000\nbatch = 10\nold_read_share = 0.3\nzipf = 1\n"
      "hot_shards = 'adjacent'");
  const std::vector<pod::ReadCall> all = all_reads();
  ASSERT_EQ(all.size(), 10'000);
  std::vector<double> reads_of(geometry.shards);
  std::multiset<Epoch> old;
  for (const pod::ReadCall& call : all) {
    if (call.epoch != Epoch(0)) old.insert(call.epoch);
    for (const uint32_t shard : call.shards) ++reads_of.at(shard);
  }
  EXPECT_NEAR(old.size(), 3000, 200);
  EXPECT_EQ(*old.begin(), Epoch(1));
  EXPECT_LT(*old.rbegin(), window.last());
  // The weights 1/1 to 1/1000 add up to 7.485.
  EXPECT_NEAR(reads_of[0], 100'000 / 7.485, 400);
  EXPECT_NEAR(reads_of[9], 10'000 / 7.485, 150);
}

TEST_F(Workload, APhaseStartsAndStopsReads) {
  use("[load]\nreads_per_second = 0\nbatch = 1\n[[phase]]\nat_ms = 500\nreads_per_second = 100\n"
      "[[phase]]\nat_ms = 700\nreads_per_second = 0");
  EXPECT_EQ(all_reads().size(), 20);
}

}  // namespace
}  // namespace tenure::bench
