// A process misses changes of the pod map, and then takes calls or leads.
#pragma once

#include "sim/refusal_scripts.h"

namespace tenure::sim {

class OldMap : public Refusals {
 protected:
  static constexpr uint32_t kLate = 5;

  // Until the cut is healed, that process hears nothing and reads no notice.
  Wire::CutId cut_off() {
    std::vector<bool> picked(harness().layout.servers());
    picked[kLate] = true;
    return pod().wire.cut({picked});
  }

  // It was the shard's last candidate to be taken out. Every trace of the new map but the log's is
  // spoilt, and it is the only process left.
  void lead_with_a_map_that_cannot_be_found() {
    set_candidates({ServerId(1), ServerId(kLate)});
    const Wire::CutId cut = cut_off();
    set_candidates(ids(1, 2));
    lose_the_map(cut);
  }
  void lose_the_map(Wire::CutId cut) {
    run_for(1s);
    for (Process& process : pod().processes) {
      if (process.id() != ServerId(kLate)) process.crash();
    }
    spoil(pod::kNoticeSpace, pod().servers());
    spoil(memory::Space(pod::kMapGroup.value), pod().servers());
    pod().wire.heal(cut);
    run_for(5s);
  }

  // The drained server's process is dead by then, so only a value decided at once can name it.
  void propose_at_once_to_a_leader_that_missed_the_drain() {
    const Wire::CutId cut = cut_off();
    EXPECT_EQ(decide(0, pod::Drain{ids(3, 3)}).verdict, kDecided);
    lose_the_map(cut);
    await(propose(kLate, harness().epoch() + 10, true));
  }

  // The call comes to that process after the change has been carried out.
  std::optional<pod::Outcome> propose_at_once_after(pod::Change change) {
    const Wire::CutId cut = cut_off();
    EXPECT_EQ(decide(0, std::move(change)).verdict, kDecided);
    run_for(500ms);
    const Answer answer = propose(kLate, harness().epoch() + 10, true);
    run_for(10ms);
    pod().wire.heal(cut);
    return await(answer);
  }

  int32_t primary() {
    const pod::Layout& layout = harness().layout;
    const auto values = simulation_->auditor.values_in_force(layout.group_of_shard(kShard));
    return values[layout.index_of_shard(kShard)].primary;
  }
};

}  // namespace tenure::sim
