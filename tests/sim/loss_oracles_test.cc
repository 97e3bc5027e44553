// The oracles must not believe what a pod says after a loss, so each is shown a false record.

#include <gtest/gtest.h>

#include "lab/sim/roster_oracle.h"

namespace tenure::sim {
namespace {

using Fate = SetOracle::Fate;

class OraclesAfterALoss : public testing::Test {
 protected:
  static constexpr uint32_t kRows = 2;

  static Plan plan_with_sets() {
    Plan plan = calm_plan(1, 3, 3, 6);
    plan.shape.keeps_sets = true;
    return plan;
  }
  std::string failed() const { return harness_.failure() ? harness_.failure()->check : "nothing"; }

  void lose() {
    table_.write_off(table_.settled() + 5, /*withholds_all=*/true);
    servers_.check(table_, /*restarts_log=*/true);
  }
  void end_doubts(std::vector<uint32_t> indexes) {
    servers_.decided(ownership::EndedDoubts{std::move(indexes)}, kRows, record_);
  }
  void grow_beyond_doubt() { servers_.decided(ownership::Growth{kRows + 1, true}, kRows, record_); }

  // The log gave shard 0 one list, as version 1. The recovery has that list in this version.
  void resume_with_list_of_version(uint64_t version) {
    ownership::NewLists lists{1, {{0, {ServerId(1)}}}, /*binds_primaries=*/true};
    sets_.lists.asked(lists.lists);
    sets_.lists.decided(GroupId(0), lists);
    sets_.put_list(0, record_);
    ASSERT_TRUE(table_.apply(
        encode(ownership::Change(ownership::Seal{.epoch = Epoch(1), .new_runs = {ServerId(0)}}))));
    for (; lists.ticket <= version; ++lists.ticket) {
      ASSERT_TRUE(table_.apply(encode(ownership::Change(lists))));
    }
    ASSERT_EQ(table_.set_of(0).version, version);
    sets_.go_back(0, table_, record_, [](const Proposal&) { return Fate::kRead; });
  }

  // The log gave shard 0 two sets. The recovery has only the second, and so as version 1.
  void resume_with_second_set(Fate of_first, Fate of_second) {
    const ownership::ServerList second{ServerId(1)};
    const Proposal first_record;
    sets_.put(0, {ServerId(1), ServerId(2)}, first_record);
    sets_.put(0, second, record_);
    ASSERT_TRUE(table_.apply(encode(ownership::Change(ownership::Seal{.epoch = Epoch(1)}))));
    ASSERT_TRUE(
        table_.apply(encode(ownership::Change(std::vector<ownership::NewSet>{{0, second}}))));
    sets_.go_back(0, table_, record_,
                  [&](const Proposal& by) { return &by == &record_ ? of_second : of_first; });
  }

  // A shard was created and given a second set. The recovery has that set, and a later shard's
  // birth.
  void resume_without_birth(Fate of_birth) {
    const uint32_t index = harness_.plan.shape.shards;
    const uint32_t shard = harness_.layout.shard_at(GroupId(0), index);
    const ownership::ServerList second{ServerId(1)};
    const Proposal birth;
    sets_.put(shard, {ServerId(1), ServerId(2)}, birth);
    sets_.put(shard, second, record_);
    for (const ownership::Change& change : std::vector<ownership::Change>{
             ownership::Births{{index + 1, ownership::RequestId(1), second, 1}},
             std::vector<ownership::NewSet>{{index, second}}})
      table_.apply_after_hole(encode(change));
    ASSERT_TRUE(table_.is_vacant(index));
    ASSERT_EQ(table_.set_of(index), (ownership::CandidateSet{1, {}}));
    ASSERT_FALSE(table_.allows({index, {1}}));
    sets_.go_back(shard, table_, record_,
                  [&](const Proposal& by) { return &by == &birth ? of_birth : Fate::kRead; });
  }

 private:
  Harness harness_{plan_with_sets()};
  SetOracle sets_{harness_};
  RosterOracle servers_{harness_, sets_, GroupId(0)};
  ownership::Table table_{kRows};
  Proposal record_;
};

TEST_F(OraclesAfterALoss, AcceptAListInItsOwnVersion) {
  resume_with_list_of_version(1);
  EXPECT_EQ(failed(), "nothing");
}

TEST_F(OraclesAfterALoss, CatchAListInAVersionThatItNeverHad) {
  resume_with_list_of_version(2);
  EXPECT_EQ(failed(), "recovery");
}

TEST_F(OraclesAfterALoss, AcceptASetFromABufferBeyondAHole) {
  resume_with_second_set(Fate::kLost, Fate::kEither);
  EXPECT_EQ(failed(), "nothing");
}

TEST_F(OraclesAfterALoss, CatchALowVersionWithoutAHole) {
  resume_with_second_set(Fate::kRead, Fate::kEither);
  EXPECT_EQ(failed(), "recovery");
}

TEST_F(OraclesAfterALoss, CatchASetThatNoDiskHad) {
  resume_with_second_set(Fate::kLost, Fate::kLost);
  EXPECT_EQ(failed(), "recovery");
}

TEST_F(OraclesAfterALoss, AcceptAVacantRowWhoseBirthLiesInAHole) {
  resume_without_birth(Fate::kLost);
  EXPECT_EQ(failed(), "nothing");
}

TEST_F(OraclesAfterALoss, CatchAVacantRowWhoseBirthWasRead) {
  resume_without_birth(Fate::kRead);
  EXPECT_EQ(failed(), "recovery");
}

TEST_F(OraclesAfterALoss, CatchAGrowthBeyondDoubtWhileAShardIsInDoubt) {
  lose();
  end_doubts({0});
  grow_beyond_doubt();
  EXPECT_EQ(failed(), "recovery");
}

TEST_F(OraclesAfterALoss, HoldAnOperatorsWordToItsOwnLoss) {
  lose();
  end_doubts({0, 1});
  grow_beyond_doubt();
  EXPECT_EQ(failed(), "nothing");
  lose();
  grow_beyond_doubt();
  EXPECT_EQ(failed(), "recovery");
}

}  // namespace
}  // namespace tenure::sim
