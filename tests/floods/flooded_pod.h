// One cell of the brief's pod, in the simulator, with the work of its steps counted. The count is
// the compiler's, so no part of the protocol can leave its work out.
#pragma once

#include <gtest/gtest.h>

#include "floods/steps.h"
#include "lab/sim/pod.h"

namespace tenure::sim {

// A process is dead after 56 ms, at the shortest timeout that is shipped. The worst steps, which
// are takeovers, take three quarters of this. Those about lists take half, at twice the time a
// block.
inline constexpr uint64_t kMostBlocksInStep = 30'000'000;

class FloodedPod {
 public:
  static constexpr uint32_t kServers = 8;
  static constexpr uint32_t kShards = 42'000;
  static constexpr ServerId kVia{7};

  // The epochs are short only so that a long past is soon made.
  explicit FloodedPod(Duration epoch = 20ms) : harness(plan(epoch)), pod(harness) {
    nudge();
    run_for(500ms);
  }

  void call(Process::Call call) { pod.process(kVia).call(std::move(call)); }

  // A process's steps are further apart than this looks. Those of two may count as one.
  void run_for(Duration length) {
    for (const Instant end = harness.now() + length; harness.now() < end;) {
      const uint64_t before = blocks_run;
      harness.scheduler.run_for(5us);
      longest_step_ = std::max(longest_step_, blocks_run - before);
      if (harness.failure()) throw std::runtime_error(harness.failure()->detail);
    }
  }
  uint64_t take_longest_step() { return std::exchange(longest_step_, 0); }

  Process& leader() {
    return *std::ranges::find_if(pod.processes, [](const Process& process) {
      return process.running() && !process.node().led_groups().empty();
    });
  }

  // The first so many shards of group 0.
  std::vector<uint32_t> first_shards(uint32_t count) const {
    std::vector<uint32_t> shards(count);
    for (uint32_t i = 0; i < count; ++i) shards[i] = harness.layout.shard_at(GroupId(0), i);
    return shards;
  }

  // Gives these shards to kVia at once, with a new tag in each of so many coming epochs.
  void promise(const std::vector<uint32_t>& shards, uint32_t epochs) {
    const Epoch first = harness.epoch() + 2;
    for (Epoch epoch = first; epoch < first + epochs; ++epoch) {
      while (epoch > harness.epoch() + pod::kMaxTicksAhead) run_for(1ms);
      call([call = pod::ProposeCall{epoch, shards, std::vector<int32_t>(shards.size(), kVia.value),
                                    std::vector<uint32_t>(shards.size(), epoch.value), true}](
               pod::Node& node) { ASSERT_TRUE(node.propose(call, [](const auto&) {})); });
      run_for(100us);
    }
  }

  Harness harness;
  Pod pod;

 private:
  static Plan plan(Duration epoch) {
    Plan plan = calm_plan(1, kServers, 5, kShards);
    plan.shape.epoch = epoch;
    return plan;
  }

  // The simulator takes a process that works off a long queue, and gets no input, for one that
  // spins.
  void nudge() {
    for (Process& process : pod.processes) process.call([](pod::Node&) {});
    harness.scheduler.after(4ms, [this] { nudge(); });
  }

  uint64_t longest_step_ = 0;
};

}  // namespace tenure::sim
