// What a crowd of readers at one process costs the leaders, in bytes that they send.
#pragma once

#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {

class GreedyReaders {
 public:
  static constexpr uint32_t kShards = 42'000;
  static constexpr uint32_t kServers = 3;
  static constexpr uint32_t kGroups = kServers;
  // The least that a table of the whole pod takes on the wire.
  static constexpr uint64_t kTableBytes = uint64_t{kShards} * 3;

  GreedyReaders() : simulation(calm_plan(1, kServers, 3, kShards)) {
    harness.scheduler.run_for(harness.layout.tick_of(Epoch(kOldEpochs + 3)) + 20ms -
                              harness.wall());
    for (Process& process : simulation.pod.processes) {
      if (process.node().led_groups().empty()) via_ = &process;
    }
    simulation.pod.hooks.sending = [this](Traffic traffic, ServerId from, ServerId, ByteView sent) {
      if (traffic != Traffic::kMessage || from == via_->id()) return;
      if (std::exchange(step_, harness.now()) != harness.now()) in_step_ = 0;
      most_in_step = std::max(most_in_step, in_step_ += sent.size());
      bytes += sent.size();
    };
  }

  // They all begin at the same moment. Returns how many shards each has been told of so far.
  template <typename CallFor>
  const std::vector<uint64_t>& watch(uint32_t count, CallFor call_for) {
    told_.resize(count);
    for (uint32_t i = 0; i < count; ++i) {
      const auto settled = [this, i](const pod::SharedEpochs& epochs) {
        for (const pod::SharedSettled& one : epochs) told_[i] += one->shards.size();
        return true;
      };
      via_->call([settled, call = pod::WatchCall(call_for(i))](pod::Node& node) {
        ASSERT_TRUE(node.watch(call, {settled, {}}));
      });
    }
    return told_;
  }

  // In whole tables: what the leaders send for 250 watches of the pod as it is now.
  double cost_of_a_crowd() {
    const auto& told = watch(250, [](uint32_t) { return pod::WatchCall{}; });
    harness.scheduler.run_for(100ms);
    EXPECT_EQ(std::ranges::count(told, kShards), 250);
    return static_cast<double>(bytes) / kTableBytes;
  }

  // Likewise for a watch from each old epoch, which can share nothing, while no answer gets back.
  double cost_of_old_tables_unheard() {
    watch(kOldEpochs, [](uint32_t i) { return pod::WatchCall{.from_epoch = Epoch(i + 1)}; });
    while (bytes == 0) harness.scheduler.run_for(1us);
    via_->pause();
    harness.scheduler.run_for(10ms);
    via_->resume();
    const uint64_t unheard = bytes;
    harness.scheduler.run_for(100ms);
    EXPECT_EQ(std::ranges::count(told_, kShards), kOldEpochs);
    return static_cast<double>(unheard) / kTableBytes;
  }

  // The most whole tables that a leader sends in one step, when 40 reads of every shard arrive.
  double longest_step_of_big_reads(Epoch epoch) {
    pod::ReadCall call{epoch, std::vector<uint32_t>(kShards)};
    std::iota(call.shards.begin(), call.shards.end(), 0);
    auto decided = std::make_shared<uint64_t>();
    for (int i = 0; i < 40; ++i) {
      via_->call([call, decided](pod::Node& node) {
        ASSERT_TRUE(node.read(call, [decided](const pod::Answers& answers) {
          *decided += std::ranges::count(answers.outcomes, pod::Outcome::kDecided);
        }));
      });
    }
    harness.scheduler.run_for(100ms);
    EXPECT_EQ(*decided, 40 * kShards);
    return static_cast<double>(most_in_step) / (bytes / 40);
  }

  // How many bytes a process sends the leaders for a stream of watches that are cancelled at once.
  template <typename CallFor>
  uint64_t cost_of_cancelled_watches(CallFor call_for, uint32_t count = 1000) {
    uint64_t sent = 0;
    simulation.pod.hooks.sending = [&](Traffic traffic, ServerId from, ServerId, ByteView message) {
      if (traffic == Traffic::kMessage && from == via_->id()) sent += message.size();
    };
    pod::CallId last;
    for (uint32_t i = 0; i < count; ++i) {
      via_->call([&last, call = pod::WatchCall(call_for(i))](pod::Node& node) {
        node.cancel(last);
        last = node.watch(call, {[](const auto&) { return true; }, {}}).value();
      });
      harness.scheduler.run_for(100us);
    }
    simulation.pod.hooks.sending = [](auto&&...) {};
    return sent;
  }

  uint64_t cost_of_cancelled_watches_ahead(uint32_t epochs) {
    return cost_of_cancelled_watches([&](uint32_t i) {
      return pod::WatchCall{.from_epoch = harness.epoch() + 1 + i % epochs,
                            .primary = i / epochs % kServers};
    });
  }

  Process& via() { return *via_; }

  Simulation simulation;
  Harness& harness = simulation.harness;
  uint64_t bytes = 0;
  uint64_t most_in_step = 0;

 private:
  static constexpr uint32_t kOldEpochs = 60;

  Process* via_ = nullptr;  // It leads nothing.
  std::vector<uint64_t> told_;
  Instant step_;
  uint64_t in_step_ = 0;
};

// What one watch costs, with room to spare.
inline constexpr double kMostTablesForACrowd = 6;
inline constexpr double kMostTablesUnheard = 5 * kMostTablesForACrowd;
inline constexpr double kMostReadsInStep = 3;
// Of requests, for a thousand watches. One that asks for itself takes about 70.
inline constexpr uint64_t kMostBytesForCancelled = 4000;

}  // namespace tenure::sim
