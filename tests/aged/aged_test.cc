// A pod that has lived through a day of epochs, beside the same pod when it was new.

#include <gtest/gtest.h>

#include <map>

#include "aged/heap.h"
#include "lab/sim/pod.h"

namespace tenure::sim {
namespace {

constexpr uint64_t kEpochsInADay = 432'000;
constexpr uint32_t kShards = 300;
constexpr uint32_t kMovesPerEpoch = 3;  // One shard in a hundred, as in the steady scenario.

Plan plan_for_ageing() {
  Plan plan = calm_plan(1, 3, 3, kShards);
  // Heartbeats would only make the day slow to simulate.
  plan.tuning = {.heartbeat = 1s, .timeout = 4s, .patience = 20s};
  plan.tuning.scrub_pause = 1h;
  // A read takes time in proportion to its size: about 10 Gbit/s.
  plan.conditions.piece_bytes = 1024;
  plan.conditions.piece_delay = 4us;
  return plan;
}

class AgeingPod {
 public:
  struct Costs {
    Duration takeover{};  // From the first ballot until every group has a leader.
    uint64_t takeover_bytes = 0;
    int64_t leader_heap_bytes = 0;
  };

  AgeingPod() {
    pod_.hooks.event = [this](ServerId process, Event event, GroupId) {
      if (event == Event::kBallot && !first_ballot_) first_ballot_ = reading();
      if (event != Event::kLeading) return;
      leader_ = process;
      last_leading_ = reading();
    };
  }

  void live(uint64_t epochs) {
    for (uint64_t i = 0; i < epochs; ++i) {
      move_shards();
      harness_.scheduler.run_for(harness_.plan.shape.epoch);
    }
  }

  // The worst of many takeovers, since their cost depends on how old the last checkpoint is.
  Costs measure() {
    Costs worst;
    for (int i = 0; i < 20; ++i) {
      live(100);
      Process& leader = pod_.process(leader_);
      const int64_t heap_with_leader = heap_bytes();
      leader.crash();
      worst.leader_heap_bytes = std::max(worst.leader_heap_bytes, heap_with_leader - heap_bytes());

      first_ballot_.reset();
      harness_.scheduler.run_for(2 * harness_.plan.tuning.timeout);
      EXPECT_NE(leader_, leader.id());
      worst.takeover = std::max(worst.takeover, last_leading_.time - first_ballot_.value().time);
      worst.takeover_bytes =
          std::max(worst.takeover_bytes, last_leading_.bytes - first_ballot_->bytes);
      leader.start();
    }
    return worst;
  }

  // Returns the most bytes that any one of the reads cost.
  uint64_t read_back_samples() {
    // The process that was last restarted is not ready yet.
    harness_.scheduler.run_for(2 * harness_.plan.tuning.timeout);
    uint64_t most_bytes = 0;
    for (const auto& [epoch, sample] : harness_.rng.sample(samples_, samples_.size())) {
      const uint64_t before = pod_.volume().reply_bytes;
      const auto answers = std::make_shared<pod::Answers>();
      pod_.any_process().call([answers, call = pod::ReadCall{epoch, sample.shards}](auto& node) {
        EXPECT_TRUE(node.read(call, [answers](pod::Answers got) { *answers = std::move(got); }));
      });
      harness_.scheduler.run_for(20ms);
      const pod::Answers& read = *answers;
      EXPECT_EQ(read.outcomes, std::vector(kMovesPerEpoch, pod::Outcome::kDecided));
      EXPECT_EQ(read.primaries, sample.answers.primaries) << "epoch " << epoch.value;
      EXPECT_EQ(read.tags, sample.answers.tags) << "epoch " << epoch.value;
      most_bytes = std::max(most_bytes, pod_.volume().reply_bytes - before);
    }
    return most_bytes;
  }

  size_t samples() const { return samples_.size(); }

  uint64_t history_bytes() const {
    uint64_t bytes = 0;
    for (const Memory& memory : pod_.memories) {
      for (const memory::Space space : memory.store().list_spaces()) {
        bytes += memory.store().size(space, memory::Region::kLog);
      }
    }
    return bytes;
  }

 private:
  struct Reading {
    Instant time;
    uint64_t bytes = 0;
  };
  struct Sample {
    std::vector<uint32_t> shards;
    pod::Answers answers;
  };

  Reading reading() const { return {harness_.now(), pod_.volume().reply_bytes}; }

  void move_shards() {
    pod::ProposeCall call{.epoch = harness_.epoch() + 1};
    for (uint32_t i = 0; i < kMovesPerEpoch; ++i) {
      call.shards.push_back(harness_.rng.below(kShards));
      call.primaries.push_back(harness_.rng.below(pod_.processes.size()));
      call.tags.push_back(++last_tag_);
    }
    pod_.process(leader_).call([this, call](pod::Node& node) {
      EXPECT_TRUE(node.propose(call, [this, call](pod::Answers answers) {
        if (call.epoch.value % 251 != 1) return;
        samples_.push_back({call.epoch, {call.shards, std::move(answers)}});
      }));
    });
  }

  Harness harness_{plan_for_ageing()};
  Pod pod_{harness_};
  ServerId leader_;
  std::optional<Reading> first_ballot_;
  Reading last_leading_;
  uint32_t last_tag_ = 0;
  std::vector<std::pair<Epoch, Sample>> samples_;
};

TEST(AgedPod, CostsNoMoreThanANewOneAndReadsAnyOldEpoch) {
  AgeingPod pod;
  const AgeingPod::Costs young = pod.measure();
  const uint64_t bytes_before = pod.history_bytes();
  pod.live(kEpochsInADay);
  const uint64_t bytes_in_a_day = pod.history_bytes() - bytes_before;
  const AgeingPod::Costs aged = pod.measure();
  const uint64_t read_bytes = pod.read_back_samples();

  for (const auto& [age, costs] : {std::pair("new", young), std::pair("aged", aged)}) {
    fmt::print("{:>4}: takeover {:.0f} us, reading {} bytes; leader's heap {} bytes\n", age,
               costs.takeover / 1.0us, costs.takeover_bytes, costs.leader_heap_bytes);
  }
  fmt::print("{} bytes of history a day, over all copies; an old epoch costs at most {} to read\n",
             bytes_in_a_day, read_bytes);

  EXPECT_LE(aged.takeover, young.takeover * 3 / 2);
  EXPECT_LE(aged.takeover_bytes, young.takeover_bytes * 3 / 2);
  EXPECT_LE(aged.leader_heap_bytes, young.leader_heap_bytes * 3 / 2);
  EXPECT_GT(pod.samples(), kEpochsInADay / 251);
  EXPECT_LT(read_bytes, bytes_in_a_day / 500) << "an old epoch must be found without a scan";
}

}  // namespace
}  // namespace tenure::sim
