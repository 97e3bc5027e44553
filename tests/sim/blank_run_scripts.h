// A server is replaced by force while the cell of its shard's group is frozen, and the daemon of
// the blank machine is waiting when that cell wakes. tests/planted runs these without their guard.
#pragma once

#include "sim/last_copy_scripts.h"

namespace tenure::sim {

class BlankRun : public LastCopies {
 protected:
  virtual Plan plan() const { return calm_plan(1, 24, 3, 24); }
  // X is the primary of the shard, whose set is X and Y. Neither lies in the group's cell.
  void SetUp() override {
    start(plan());
    x_ = harness().layout.servers_in(CellId(1)).back();
    y_ = harness().layout.servers_in(CellId(2)).back();
    ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
    ASSERT_TRUE(run_until([&] { return primary() == x_; }));
  }
  ServerId primary() {
    return ServerId(simulation_->auditor.values_in_force(GroupId(0))[0].primary);
  }

  void replace_x_while_the_cell_sleeps() {
    const auto cell = harness().layout.servers_in(CellId(0));
    const std::vector<ServerId> sleepers(cell.begin(), cell.end());
    for (const ServerId id : sleepers) {
      pod().process(id).pause();
      pod().memory(id).pause();
    }
    pod().process(x_).crash();
    run_for(1s);
    ASSERT_EQ(decide(y_.value, pod::Replace{.server = x_, .is_disk_lost = true}).verdict, kDecided);
    ASSERT_TRUE(run_until([&] { return map().machine_of(x_) > 0 && !map().awaits_swap(x_); }));
    daemon_.emplace(pod(), simulation_->auditor, simulation_->clients, x_);
    run_ = &daemon_->start_run();
    run_for(500ms);
    for (const ServerId id : sleepers) {
      pod().memory(id).resume();
      pod().process(id).resume();
    }
  }

  // Each of these returns how many tokens of the shard the blank machine's daemon was given.
  int64_t seal_before_the_map_has_come() {
    // In an announced restart, a seal keeps a primary that is away.
    EXPECT_EQ(decide(y_.value, pod::Restart{2min}).verdict, kDecided);
    run_for(500ms);
    replace_x_while_the_cell_sleeps();
    pod().hooks.loses = [newest = encode(map())](ByteView message) {
      return message.find(newest) != ByteView::npos;
    };
    run_for(1s);
    pod().hooks.loses = [](ByteView) { return false; };
    run_for(2s);
    return tokens_told();
  }
  int64_t wake_before_a_value_that_was_decided_at_once() {
    promised_in_ = harness().epoch() + 60;
    simulation_->clients.propose(pod().processes[0], promised_in_, {kShard}, /*at_once=*/true,
                                 /*strays=*/0, x_);
    EXPECT_TRUE(run_until([&] { return simulation_->auditor.is_decided_ahead(kShard); }));
    replace_x_while_the_cell_sleeps();
    EXPECT_TRUE(run_until([&] { return primary() == y_; }));
    EXPECT_LT(harness().epoch(), promised_in_);
    harness().run_until(promised_in_ + 5, 0ns);
    return tokens_told();
  }

  int64_t tokens_told() const {
    return std::ranges::count_if(run_->events, [](const pod::ServeEvent& event) {
      return event.kind == pod::ServeEvent::Kind::kGained && event.shard == kShard;
    });
  }

  std::optional<ServedDaemons> daemon_;
  ServedDaemons::Run* run_ = nullptr;
  Epoch promised_in_;
};

}  // namespace tenure::sim
