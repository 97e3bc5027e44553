// The map's own log loses memories, and a process starts alone with an old map.

#include "sim/pod_map_scripts.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

class MapRepair : public PodMap {
 protected:
  static Plan replacing_after(Duration wait, uint32_t servers) {
    Plan plan = calm_plan(1, servers, 5, servers);
    plan.tuning.replace_after = wait;
    return plan;
  }
  // As the simulator has seen them decided.
  std::vector<ServerId> members() {
    std::vector<ServerId> ids;
    for (const auto& member : simulation_->map_auditor.log_oracle().last_decided().record.after) {
      ids.push_back(member.memory);
    }
    return ids;
  }
  void kill_server(ServerId id) {
    pod().process(id).crash();
    pod().memory(id).die(Death::kKilled);
  }
  bool is_replaced(ServerId id) {
    return run_until([&] { return !std::ranges::count(members(), id); });
  }
  bool settles_everywhere() {
    const Epoch epoch = harness().epoch() + 1;
    return run_until([&] {
      for (GroupId group; group.value < harness().layout.groups(); ++group) {
        if (simulation_->auditor.settled(group) < epoch) return false;
      }
      return true;
    });
  }
};

// More of them than the map ever has map replicas, and the reconciler among them.
TEST_F(MapRepair, OutlivesNineOfItsMemoriesDyingOneAtATime) {
  start(replacing_after(1s, 32));
  std::map<CellId, int> deaths;
  for (int death = 0; death < 9; ++death) {
    // Groups can spare three in a cell.
    const ServerId victim = std::ranges::min(
        members(), {}, [&](ServerId id) { return deaths[harness().layout.cell_of(id)]; });
    ASSERT_LE(++deaths[harness().layout.cell_of(victim)], 3);
    kill_server(victim);
    ASSERT_TRUE(is_replaced(victim)) << "death " << death;
  }
  EXPECT_EQ(decide(pod().any_process().id().value, pod::Reshard{40}).verdict, kDecided);
  EXPECT_FALSE(harness().map_was_restarted);
}

TEST_F(MapRepair, ReplacesAMemberWhoseWholeCellIsGone) {
  start(replacing_after(1s, 48));
  const ServerId victim = members()[2];
  const auto cell = harness().layout.servers_in(harness().layout.cell_of(victim));
  for (const ServerId id : std::vector(cell.begin(), cell.end())) kill_server(id);
  EXPECT_TRUE(is_replaced(victim));
}

TEST_F(MapRepair, ReplacesAMemberHoweverLongTheLogAndSlowTheSpares) {
  Plan plan = replacing_after(1s, 8);
  plan.sync_writes = true;
  start(plan);
  // Every record holds a whole map, so these make the log as long as a large pod's.
  pod::PodMap large = map();
  for (auto& server : large.servers) server.address = std::string(20'000, 'a');
  harness().layout = harness().layout.with(large).value();
  for (Process& process : pod().processes) {
    process.crash();
    process.configure(harness().layout);
    process.start();
  }
  run_for(1s);
  for (int turn = 0; turn < 60; ++turn) {
    ASSERT_EQ(decide(0, pod::Drain{ids(7, 7), turn % 2 == 0}).verdict, kDecided);
  }
  ASSERT_GT(encode(map()).size(), 150'000);
  for (const ServerId id : ids(5, 7)) pod().memory(id).slow_disk(350ms);
  const ServerId victim = members().back();
  pod().memory(victim).die(Death::kKilled);
  EXPECT_TRUE(is_replaced(victim));
}

TEST_F(MapRepair, SpreadsOverCellsThatAreAddedAndThenRests) {
  start(replacing_after(60s, 8));
  ASSERT_EQ(decide(0, newcomers(16)).verdict, kDecided);
  finish_on_time();
  run_for(15s);
  for (const auto& [memories, most] : {std::pair(members(), 2), {map().map_replicas, 3}}) {
    std::map<CellId, int> in_cell;
    for (const ServerId id : memories) EXPECT_LE(++in_cell[harness().layout.cell_of(id)], most);
  }
  observe();
  run_for(5s);
  EXPECT_TRUE(grants_.empty());

  for (const ServerId id : ids(0, 7)) kill_server(id);
  EXPECT_EQ(decide(23, pod::Drain{ids(9, 9)}).verdict, kDecided);
  EXPECT_FALSE(harness().map_was_restarted);
}

TEST_F(MapRepair, ReplacesDeadSparesBeforeTheyAreNeeded) {
  start(replacing_after(1s, 16));
  const std::vector<ServerId> spares(map().map_replicas.begin() + 5, map().map_replicas.end());
  for (const ServerId id : spares) kill_server(id);
  EXPECT_TRUE(run_until([&] {
    return std::ranges::find_first_of(map().map_replicas, spares) == map().map_replicas.end();
  }));
  EXPECT_EQ(map().map_replicas.size(), 8);
}

TEST_F(MapRepair, LeavesAMemoryAloneThatIsAwayForLessThanTheWait) {
  start(replacing_after(60s, 16));
  observe();
  kill_server(members()[1]);
  run_for(8s);
  EXPECT_TRUE(grants_.empty());
  EXPECT_EQ(map().version, 0);
}

TEST_F(MapRepair, KeepsAMemberThroughChangesThatIsSlowOrAwayForLessThanTheWait) {
  Plan plan = replacing_after(60s, 8);
  plan.sync_writes = true;
  start(plan);
  const std::vector<ServerId> first = members();
  pod().memory(first[3]).slow_disk(700ms);
  pod().memory(first[4]).die(Death::kKilled);
  for (int turn = 0; turn < 6; ++turn) {
    ASSERT_EQ(decide(turn, pod::Drain{ids(7, 7), turn % 2 == 0}).verdict, kDecided);
    run_for(5s);
  }
  EXPECT_EQ(members(), first);
  run_for(30s);
  EXPECT_TRUE(is_replaced(first[4]));
  run_for(120s);
  EXPECT_THAT(members(), testing::Contains(first[3]));
}

class RestartingReconcilers : public MapRepair {
 protected:
  void keep_restarting(Duration length) {
    for (Duration spent{}; spent < length; spent += 400ms) {
      const auto leads = [](Process& process) {
        return process.live() && !process.node().led_groups().empty();
      };
      Process& reconciler = *std::ranges::find_if(pod().processes, leads);
      reconciler.crash();
      run_for(100ms);
      reconciler.start();
      run_for(300ms);
    }
  }
};

TEST_F(RestartingReconcilers, AndADeadMemberIsReportedAndReplaced) {
  start(replacing_after(4s, 8));
  const ServerId victim = members().back();
  pod().memory(victim).die(Death::kKilled);
  keep_restarting(3s);
  EXPECT_EQ(status_of(*simulation_, 300ms).map.value_or(pod::MapStatus{}).trouble,
            fmt::format("memory {} does not answer", victim));
  keep_restarting(6s);
  EXPECT_THAT(members(), testing::Not(testing::Contains(victim)));

  run_for(5s);
  observe();
  run_for(5s);
  EXPECT_TRUE(grants_.empty());
}

TEST_F(RestartingReconcilers, AndADeadSpareOfAnotherCellIsReplaced) {
  start(replacing_after(1s, 24));
  const ServerId victim = map().map_replicas.back();
  kill_server(victim);
  keep_restarting(10s);
  EXPECT_THAT(map().map_replicas, testing::Not(testing::Contains(victim)));
}

// As on a busy machine. `tenure vouch` waits for this report.
TEST_F(MapRepair, IsReportedOnThoughNoReconcilerLastsForASecond) {
  start(replacing_after(60s, 8));
  run_for(2s);
  bool is_reported = false;
  for (int turn = 0; turn < 10; ++turn) {
    hold_up_leaders(*simulation_, 35ms);
    run_for(500ms);
    is_reported |= status_of(*simulation_, 100ms).map.has_value();
  }
  EXPECT_TRUE(is_reported);
}

TEST_F(MapRepair, ALoneProcessFindsGroupsInACellThatHadNoneWhenItLastKnew) {
  start_alone_with_an_old_map();
  EXPECT_TRUE(settles_everywhere());
}

TEST_F(MapRepair, ALoneProcessFindsGroupsOnServersThatOnlyItsDiskNames) {
  start_alone_with_a_kept_map();
  EXPECT_TRUE(settles_everywhere());
}

TEST_F(MapRepair, ItsHealthShowsInTheStatusOfAnyProcess) {
  start(replacing_after(60s, 24));
  const auto health = [&] {
    run_for(3s);
    return status_of(*simulation_, 1s).map.value_or(pod::MapStatus{});
  };
  const std::vector<ServerId> first = members();
  EXPECT_EQ(health(),
            (pod::MapStatus{
                first, first, {map().map_replicas.begin() + 5, map().map_replicas.end()}, true}));

  kill_server(first[0]);
  EXPECT_EQ(health().trouble, fmt::format("memory {} does not answer", first[0]));
  EXPECT_TRUE(health().has_quorum);

  for (const ServerId id : {first[1], first[2]}) kill_server(id);
  EXPECT_EQ(health().voting, (std::vector{first[3], first[4]}));
  EXPECT_FALSE(health().has_quorum || health().needs_restart);

  for (const ServerId id : {first[0], first[1], first[2]}) pod().memory(id).start(Back::kEmpty);
  EXPECT_TRUE(health().needs_restart);
  EXPECT_THAT(health().trouble, HasSubstr("lost its vote"));

  ASSERT_EQ(decide(23, pod::Drain{}).verdict, kDecided);
  EXPECT_EQ(health().trouble, "");
  EXPECT_EQ(health().voting.size(), 5);
}

}  // namespace
}  // namespace tenure::sim
