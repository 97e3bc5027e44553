#include "server/diagnosis/diagnosis.h"

#include <gmock/gmock.h>

#include "server/diagnosis/zones.h"

namespace tenure::cli {
namespace {

using testing::HasSubstr;
using Severity = Finding::Severity;

// Five servers in three racks, and one group, in epoch 100. The first `down` memories are dead.
v1::StatusResponse pod(uint32_t down) {
  v1::StatusResponse status;
  status.set_epoch_ms(200);
  status.set_memories_time_unix_ns(20'000'000'000);
  auto& group = *status.add_groups();
  group.set_settled_epoch(100);
  group.set_whole_memories(5 - down);
  for (uint32_t id = 0; id < 5; ++id) {
    auto& server = *status.add_servers();
    server.set_id(id);
    server.set_rack(id % 3);
    server.set_process_up(true);
    server.set_memory_up(id >= down);
    group.add_memories(id);
    if (id >= down) group.add_voting(id);
  }
  return status;
}

TEST(Diagnosis, FindsNothingInAHealthyPod) { EXPECT_TRUE(diagnose(pod(0)).empty()); }

TEST(Diagnosis, PromisesNoRefillOfWhatARecoveryHasPassedOver) {
  v1::StatusResponse status = pod(0);
  status.mutable_groups(0)->set_trouble("some history is lost: no member has the log at byte 9");
  EXPECT_THAT(diagnose(status).at(0).remedy, HasSubstr("A backup from before"));
}

TEST(Diagnosis, SaysWhyARemovalWaitsWhileNoMemoryIsWhole) {
  v1::StatusResponse status = pod(0);
  status.mutable_groups(0)->set_led(true);
  status.mutable_groups(0)->add_holds_removal_of(4);
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("has no whole memory"));
}

TEST(Diagnosis, SaysThatNoShardCanBeCreatedAfterALoss) {
  v1::StatusResponse status = pod(0);
  status.mutable_groups(0)->set_numbers_lost_through(90);
  EXPECT_THAT(diagnose(status).at(0).remedy, HasSubstr("`tenure resume`"));
}

TEST(Diagnosis, SaysThatNobodyKnowsWhereAShardWithoutMembersHasItsData) {
  v1::StatusResponse status = pod(0);
  auto& group = *status.mutable_groups(0);
  group.set_shards_without_primary(1);
  group.mutable_copy_moves()->set_shards_without_members(1);
  group.mutable_copy_moves()->set_shard_without_members(7);
  ASSERT_EQ(diagnose(status).size(), 1) << "the usual advice would give its copies up";
  EXPECT_THAT(diagnose(status)[0].what, HasSubstr("such as shard 7"));
  EXPECT_THAT(diagnose(status)[0].remedy, HasSubstr("on all servers"));
  group.set_shards_without_primary(2);
  EXPECT_EQ(diagnose(status).size(), 2);
}

TEST(Diagnosis, CountsTheShardsWhoseCopiesAllLieInAZone) {
  v1::StatusResponse status = pod(0);
  for (auto& server : *status.mutable_servers()) server.set_zone(server.rack());
  auto& last = *status.mutable_groups(0)->add_last_zones();
  last.set_zone(1);
  last.set_shards(9);
  last.set_shard(17);
  EXPECT_EQ(zone_losses(status).at(0).stopped_shards, 0);
  EXPECT_EQ(zone_losses(status).at(1).stopped_shards, 9);
  EXPECT_THAT(name_stopped(zone_losses(status).at(1)), HasSubstr("such as 17"));
}

TEST(Diagnosis, NamesTheServerThatAMoveWaitsFor) {
  v1::StatusResponse status = pod(0);
  status.mutable_groups(0)->set_goal_cell(1);
  for (uint32_t id = 5; id < 10; ++id) {
    auto& server = *status.add_servers() = status.servers(0);
    server.set_id(id);
    server.set_cell(1);
  }
  EXPECT_TRUE(diagnose(status).empty());
  status.mutable_servers(9)->set_memory_up(false);
  EXPECT_THAT(diagnose(status).at(0).remedy, HasSubstr("`tenure server remove 9`"));
}

TEST(Diagnosis, SaysWhyARemovalWaitsForAServerThatIsDown) {
  v1::StatusResponse status = pod(1);
  status.mutable_groups(0)->add_holds_removal_of(1);
  EXPECT_FALSE(find_removal_held_by_history(status));
  status.mutable_groups(0)->add_holds_removal_of(0);
  EXPECT_THAT(find_removal_held_by_history(status).value().remedy, HasSubstr("undrain 0`"));
}

TEST(Diagnosis, SaysWhyARemovalWaitsForAServerThatCannotRead) {
  v1::StatusResponse status = pod(0);
  auto& group = *status.mutable_groups(0);
  group.add_holds_removal_of(1);
  group.add_memories(0);
  *group.mutable_filled() = group.memories();
  EXPECT_THAT(find_removal_held_by_history(status).value().remedy, HasSubstr("undrain 1`, stop"));
}

TEST(Diagnosis, NamesAServerThatAwaitsItsSwap) {
  v1::StatusResponse status = pod(0);
  status.mutable_servers(4)->set_awaits_swap(true);
  ASSERT_EQ(diagnose(status).size(), 1);
  EXPECT_THAT(diagnose(status)[0].what, HasSubstr("server 4: replaced"));
  EXPECT_THAT(diagnose(status)[0].remedy, HasSubstr("`tenure server undrain`"));
}

TEST(Diagnosis, NamesTheLastCopyThatARemovalWaitsFor) {
  v1::StatusResponse status = pod(0);
  status.mutable_servers(3)->set_standing(v1::STANDING_LEAVING);
  status.mutable_groups(0)->set_stranded_shard(7);
  ASSERT_EQ(diagnose(status).size(), 1);
  EXPECT_THAT(diagnose(status)[0].what, HasSubstr("last live copy in sync of shard 7"));
}

TEST(Diagnosis, BlamesNoPrimaryForARemovalThatWaitsForAShardInDoubt) {
  v1::StatusResponse status = pod(0);
  auto& group = *status.mutable_groups(0);
  group.mutable_copy_moves()->set_unfilled_shards(1);
  group.mutable_copy_moves()->set_unfilled_home(2);
  group.set_withheld_shard(16);
  EXPECT_THAT(find_removal_held_by_copies(status).value().remedy,
              HasSubstr("Shard 16 is in doubt"));
}

TEST(Diagnosis, NamesAClockThatIsWrong) {
  v1::StatusResponse status = pod(0);
  status.mutable_servers(3)->set_memory_skew_ms(-4000);
  const auto findings = diagnose(status);
  ASSERT_EQ(findings.size(), 1);
  EXPECT_THAT(findings[0].what, HasSubstr("server 3: the clock is wrong, by up to 4.0 s"));
}

TEST(Diagnosis, TellsALogThatIsAheadFromOneThatWasRecovered) {
  v1::StatusResponse status = pod(0);
  status.mutable_groups(0)->set_settled_epoch(168);
  ASSERT_EQ(diagnose(status).size(), 1);
  EXPECT_EQ(diagnose(status)[0].severity, Severity::kWarning);
  EXPECT_THAT(diagnose(status)[0].what, HasSubstr("written off have passed, in at most 13.8 s"));
  EXPECT_FALSE(is_deciding(status, status.groups(0)));
  status.mutable_groups(0)->set_sealed(true);
  ASSERT_EQ(diagnose(status).size(), 1);
  EXPECT_EQ(diagnose(status)[0].severity, Severity::kCritical);
}

TEST(Diagnosis, GivesOneVouchForAllThatWait) {
  v1::StatusResponse status = pod(2);
  status.mutable_groups(0)->add_awaiting_vouch(2);
  status.mutable_map_log()->add_awaiting_vouch(4);
  status.mutable_map_log()->set_trouble("it waits");
  std::string advice;
  for (const Finding& finding : diagnose(status)) advice += finding.what + finding.remedy;
  EXPECT_THAT(advice, HasSubstr("`tenure vouch 2,4`"));
  EXPECT_EQ(advice.find("tenure vouch"), advice.rfind("tenure vouch"));
}

TEST(Diagnosis, CountsTheWorstRacks) {
  EXPECT_EQ(memories_to_spare(pod(0).groups(0)), 2);
  EXPECT_EQ(racks_to_spare(pod(0), pod(0).groups(0)), 1);
  EXPECT_EQ(memories_to_spare(pod(1).groups(0)), 1);
  EXPECT_EQ(racks_to_spare(pod(1), pod(1).groups(0)), 0);
}

TEST(Diagnosis, NamesTheMemoriesThatAGroupNeeds) {
  EXPECT_EQ(diagnose(pod(2)).front().severity, Severity::kWarning);
  const Finding worst = diagnose(pod(3)).front();
  EXPECT_EQ(worst.severity, Severity::kCritical);
  EXPECT_THAT(worst.remedy, HasSubstr("servers 0-2"));
}

TEST(Diagnosis, NoticesAGroupThatHasItsMemoriesAndDoesNotSettle) {
  v1::StatusResponse status = pod(0);
  status.mutable_groups(0)->set_settled_epoch(50);
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("not settling"));
}

TEST(Diagnosis, JudgesAGroupByTheTimeOfItsOwnCell) {
  v1::StatusResponse status = pod(0);
  status.mutable_groups(0)->set_time_unix_ns(status.memories_time_unix_ns());
  status.set_memories_time_unix_ns(40'000'000'000);
  EXPECT_TRUE(is_deciding(status, status.groups(0)));
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("clocks are 20.0 s behind"));
  status.mutable_groups(0)->set_settled_epoch(50);
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("not settling"));
}

TEST(Diagnosis, NamesTheSlowDisksThatAGroupWaitsFor) {
  v1::StatusResponse status = pod(0);
  for (const int id : {1, 2, 3}) status.mutable_servers(id)->set_disk_sync_ms(500);
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("servers 1-3: the disk is slow"));
  status.mutable_groups(0)->clear_voting();
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("waiting for slow disks"));
  EXPECT_THAT(diagnose(status).at(0).remedy, HasSubstr("disk of servers 1-3"));
}

TEST(Diagnosis, NamesTheVersionsOfAMixedPod) {
  v1::StatusResponse status = pod(0);
  status.mutable_servers(1)->set_process_version("0.2.0+a");
  status.mutable_servers(2)->set_process_version("0.2.0+a");
  EXPECT_TRUE(diagnose(status).empty());
  status.mutable_servers(2)->set_memory_version("0.2.0+b");
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("; 0.2.0+b on server 2"));
}

TEST(Diagnosis, CountsTheDaysUntilADiskIsFull) {
  v1::StatusResponse status = pod(0);
  auto& server = *status.mutable_servers(2);
  server.set_disk_free_bytes(1000);
  server.set_history_bytes_per_day(400);
  EXPECT_TRUE(diagnose(status).empty()) << "a pod that has just begun";
  server.set_history_bytes(800);
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("server 2: history will fill the disk"));
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("2.5 days"));
  server.set_history_bytes_per_day(40);
  EXPECT_TRUE(diagnose(status).empty());
}

TEST(Diagnosis, DoesNotAskToStartTheMapsMemoriesWhenTheirDisksAreFull) {
  v1::StatusResponse status = pod(0);
  status.mutable_servers(2)->set_disk_failing(true);
  auto& log = *status.mutable_map_log();
  log.add_memories(2);
  log.set_has_quorum(true);
  log.set_trouble("memory 2 has a full or failing disk");
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("the pod map's log"));
  EXPECT_THAT(diagnose(status).at(0).remedy, HasSubstr("Free some space"));
}

TEST(Diagnosis, SaysToWaitForTheMapsMemoriesWhileTheirHostsRun) {
  for (const bool has_quorum : {false, true}) {
    v1::StatusResponse status = pod(0);
    auto& log = *status.mutable_map_log();
    log.add_memories(2);
    log.set_has_quorum(has_quorum);
    log.set_trouble("memory 2 lost its witness");
    EXPECT_THAT(diagnose(status).at(0).remedy, testing::StartsWith("Wait"));
    status.mutable_servers(2)->set_memory_up(false);
    EXPECT_THAT(diagnose(status).at(0).remedy, HasSubstr("Start"));
  }
}

TEST(Diagnosis, SaysToWaitForATakeoverThatNothingIsInTheWayOf) {
  for (const uint32_t down : {0, 2, 3}) {
    v1::StatusResponse status = pod(down);
    auto& group = *status.mutable_groups(0);
    group.set_leader(-1);
    group.clear_voting();
    group.set_trouble("a process is about to take it over");
    EXPECT_THAT(diagnose(status).at(0).remedy, testing::StartsWith(down < 3 ? "Wait" : "Start"));
    EXPECT_FALSE(is_deciding(status, group));
  }
}

TEST(Diagnosis, SendsTheOperatorToRecoverWithThePodsReason) {
  v1::StatusResponse status = pod(0);
  status.mutable_groups(0)->set_needs_recovery(true);
  status.mutable_groups(0)->set_trouble("three are blank");
  EXPECT_THAT(diagnose(status).at(0).what, HasSubstr("three are blank"));
  EXPECT_THAT(diagnose(status).at(0).remedy, HasSubstr("tenure recover"));
}

}  // namespace
}  // namespace tenure::cli
