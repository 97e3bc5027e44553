#include "sim/blank_run_scripts.h"

namespace tenure::sim {
namespace {

class WaitingBlankRun : public BlankRun {
 protected:
  // The wait must end: the daemon hears of the shard once it has been given a copy.
  void expect_it_to_serve_once_it_is_named() {
    ASSERT_EQ(primary(), y_);
    ASSERT_EQ(set({x_}, y_), SetVerdict::kConflict) << "that version is older than the machine";
    ASSERT_EQ(set({x_}, y_), SetVerdict::kDecided);
    EXPECT_TRUE(run_until([&] { return run_->held.contains(kShard); }));
  }
};

TEST_F(WaitingBlankRun, HearsOfNoTenureOfTheOldMachine) {
  EXPECT_EQ(seal_before_the_map_has_come(), 0);
  expect_it_to_serve_once_it_is_named();
}

TEST_F(WaitingBlankRun, HearsOfNoValueThatWasDecidedAtOnceForTheOldMachine) {
  EXPECT_EQ(wake_before_a_value_that_was_decided_at_once(), 0);
  EXPECT_EQ(ServerId(simulation_->auditor.values_in(GroupId(0), promised_in_)[0].primary), x_)
      << "such a value is final";
  expect_it_to_serve_once_it_is_named();
}

class BlankRunBehindCaches : public WaitingBlankRun {
 protected:
  Plan plan() const override {
    Plan plan = WaitingBlankRun::plan();
    plan.tuning.most_cells_without_fanout_cache = 0;
    return plan;
  }
};

TEST_F(BlankRunBehindCaches, HearsOfNoTenureOfTheOldMachine) {
  EXPECT_EQ(seal_before_the_map_has_come(), 0);
  expect_it_to_serve_once_it_is_named();
}

TEST_F(BlankRunBehindCaches, HoldsUpNoRunThatBeginsWithIt) {
  promised_in_ = harness().epoch() + 60;
  simulation_->clients.propose(pod().processes[0], promised_in_, {kShard}, /*at_once=*/true,
                               /*strays=*/0, x_);
  ASSERT_TRUE(run_until([&] { return simulation_->auditor.is_decided_ahead(kShard); }));
  replace_x_while_the_cell_sleeps();
  ASSERT_TRUE(run_until([&] { return primary() == y_; }));

  std::deque<RunWatchers> servers;
  for (const ServerId id : harness().layout.servers_in(CellId(1)))
    servers.emplace_back(pod(), simulation_->auditor, id).start_run();
  run_for(1s);
  ASSERT_LT(harness().epoch(), promised_in_);
  // X is the cell's last server.
  for (const RunWatchers& runs : servers)
    EXPECT_EQ(runs.reached(GroupId(0)) == Epoch(0), &runs == &servers.back());
}

}  // namespace
}  // namespace tenure::sim
