// A leader that has lost its grants must give no stale read. It can also learn that it is deposed
// from the board, from a refused write and from its watermark, and random faults seldom keep all
// three away. So a script sets the scene, and the judge is the checker of every seed's answers.

#include "base/planted.h"
#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

class DeposedLeader : public PodMap {
 protected:
  static constexpr uint32_t kShard = 0;

  // Returns the check that fails, if any does.
  std::string read_through_it() {
    start(calm_plan(1, 5, 3, 1));
    const auto leader = std::ranges::find_if(pod().processes, [](const Process& process) {
      return !process.node().led_groups().empty();
    });
    if (leader == pod().processes.end()) return "no leader";
    Process& deposed = *leader;
    Process& other = pod().processes[(deposed.id().value + 1) % pod().processes.size()];
    harness().run_until(harness().epoch() + 1, 10ms);

    std::vector<bool> picked(pod().processes.size());
    picked[deposed.id().value] = true;
    const Wire::CutId from_processes = pod().wire.cut({.picked = picked, .memory = false});
    const Wire::CutId from_memories = pod().wire.cut({.picked = picked, .messages = false});
    deposed.pause();

    // Its successor fails the shard over, and a client hears of that. All this is within one epoch,
    // since at a tick the old leader would write, and learn from the refusal.
    const Epoch epoch = harness().epoch();
    run_for(2 * harness().plan.tuning.timeout);
    EXPECT_GT(await(ask_what_is_in_force(other)), epoch.value);
    EXPECT_EQ(harness().epoch(), epoch);

    // The heartbeat with which it wakes is lost, or the board would show it the higher ballot. So
    // only the refusal of its confirmation can tell it.
    deposed.resume();
    run_for(1ms);
    pod().wire.heal(from_memories);
    EXPECT_FALSE(deposed.node().led_groups().empty());
    const Newest answer = ask_what_is_in_force(deposed);
    run_for(1ms);
    pod().wire.heal(from_processes);
    if (!harness().failure()) {
      EXPECT_GT(await(answer), epoch.value);
    }
    return harness().failure() ? harness().failure()->check : "";
  }
  void TearDown() override { planted_bug = Bug::kNone; }

 private:
  using Newest = std::shared_ptr<std::optional<uint64_t>>;

  Newest ask_what_is_in_force(Process& via) {
    const auto newest = std::make_shared<std::optional<uint64_t>>();
    simulation_->clients.read_in_force(
        via, {kShard}, [newest](const pod::Answers& answers) { *newest = answers.epochs.front(); });
    return newest;
  }
  uint64_t await(const Newest& newest) {
    run_until([&] { return newest->has_value(); });
    return newest->value_or(0);
  }
};

TEST_F(DeposedLeader, GivesNoStaleRead) { EXPECT_EQ(read_through_it(), ""); }

TEST_F(DeposedLeader, PlantedConfirmWithNoBytesIsCaught) {
  planted_bug = Bug::kConfirmWithNoBytes;
  EXPECT_EQ(read_through_it(), "linearizability");
}

}  // namespace
}  // namespace tenure::sim
