// What is kept of a log that has holes: by a recovery, and by a reader of old history.

#include <gmock/gmock.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

using memory::Region;
using testing::HasSubstr;

class Holes : public testing::Test {
 protected:
  explicit Holes(uint32_t memories = 3) : cell(memories) {}
  void SetUp() override { ASSERT_TRUE(a.take_over()); }

  // Ends with two words after the last checkpoint, of which the second is only in the buffers.
  void write_checkpoints(size_t count, size_t bytes_each = 4096) {
    while (checkpoints.size() < count) {
      // Only a change of twice a checkpoint's size earns the next. The machine need not keep it.
      ASSERT_TRUE(a.append(Bytes(bytes_each, '.')));
      a.machine.words.back() = std::to_string(a.machine.words.size());
      ASSERT_TRUE(a.leader->keep_house());
      cell.run();
      checkpoints.push_back(a.leader->log().tail_start);
      if (a.leader->keep_house()) cell.run();
    }
    ASSERT_TRUE(a.append("logged"));
    ASSERT_TRUE(a.append("perhaps the last"));
    kept = a.machine.words;
    kept.back() = "(lost)";
  }
  void rot(Position at, std::initializer_list<uint32_t> memories = {0, 1, 2}) {
    for (const uint32_t id : memories) cell.store(id).flip({kSpace, Region::kLog, at.value + 2});
  }
  void lose_all_but_memory_2() {
    a.leader.reset();
    cell.wipe(0);
    cell.wipe(1);
  }
  // As a host that finds no journal: its logs are all that it has.
  void lose_journal(uint32_t id) {
    const Bytes log(cell.store(id).view(kSpace, Region::kLog));
    cell.wipe(id);
    cell.store(id).write({kSpace, Region::kLog}, log);
  }
  // Under a ballot above this round, as a clock gives it.
  bool recover_at(Process& process, uint64_t round, Consent consent = {}) {
    a.leader.reset();
    b.leader.reset();
    process.take_over();
    TakeoverPlan plan = process.pre_vote->plan_to_recover(make_ballot(round, {}), Vouch::kDeclined);
    plan.consent = std::move(consent);
    return process.lead(plan);
  }
  Preview preview() {
    b.take_over();
    Preview shown;
    const Lifetime caller;
    salvage(b, b.machine, b.pre_vote->findings(), caller.watch(),
            [&](const Remains& remains) { shown = remains.preview; });
    cell.run();
    return shown;
  }
  Archive::Segment segment(Process& process, uint64_t number) {
    for (;; cell.run()) {
      const Archive::Segment found = process.leader->archive().segment_reaching(number + 1);
      if (found.state != Archive::State::kPending) return found;
    }
  }
  bool has_segment(Process& process, uint64_t number) {
    const ByteView entries = segment(process, number).entries;
    return entries.size() == checkpoints[number + 1] - checkpoints[number] &&
           sound_prefix({kPod}, checkpoints[number], entries) == entries.size();
  }

  Cell cell;
  Process& a = cell.process(0);
  Process& b = cell.process(1);
  std::vector<Position> checkpoints{Position(0)};
  std::vector<Bytes> kept;  // By a recovery from one sound disk.
};

TEST_F(Holes, ALostCheckpointHidesNoSegmentBeforeIt) {
  write_checkpoints(300);
  rot(checkpoints[256]);
  rot(checkpoints[16]);
  for (const uint64_t number : {0, 7, 15, 17, 100, 240, 255, 257}) {
    EXPECT_TRUE(has_segment(a, number)) << number;
  }
  EXPECT_EQ(segment(a, 16).state, Archive::State::kLost);
  EXPECT_EQ(segment(a, 256).state, Archive::State::kLost);
}

TEST_F(Holes, NorDoSeveralInARow) {
  write_checkpoints(40);
  for (const uint64_t number : {3, 14, 15, 16}) rot(checkpoints[number]);
  for (const uint64_t number : {2, 4, 13}) EXPECT_TRUE(has_segment(a, number)) << number;
  for (const uint64_t number : {3, 14, 15}) {
    EXPECT_EQ(segment(a, number).state, Archive::State::kLost) << number;
  }
}

TEST_F(Holes, NorDoesOneThatOnlyADeadMemoryHas) {
  write_checkpoints(40);
  rot(checkpoints[15], {0, 1});
  rot(checkpoints[16], {0, 1});
  cell.stop(2);
  EXPECT_TRUE(has_segment(a, 7));
  EXPECT_EQ(segment(a, 15).state, Archive::State::kUnavailable);
  cell.restart(2);
  EXPECT_TRUE(has_segment(a, 15));
}

TEST_F(Holes, AMemoryThatIsFilledGoesWithoutNoMoreThanWhatIsLost) {
  write_checkpoints(40);
  rot(checkpoints[2]);
  rot(checkpoints[16]);
  cell.wipe(2);
  a.keep_house();
  const ByteView log = cell.store(2).view(kSpace, Region::kLog);
  EXPECT_EQ(sound_prefix({kPod}, checkpoints[3], log.substr(checkpoints[3].value)),
            checkpoints[16] - checkpoints[3]);
}

TEST_F(Holes, ARecoveryReadsPastThem) {
  write_checkpoints(40);
  const Position last = checkpoints.back();
  lose_all_but_memory_2();
  rot(checkpoints[1], {2});
  rot(last, {2});
  const Position end(cell.store(2).view(kSpace, Region::kLog).size());
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.leader->log().id.forks.back().position, end);
  b.keep_house();
  for (const uint64_t number : {0, 2, 20, 38}) EXPECT_TRUE(has_segment(b, number)) << number;
}

class LostCheckpoint : public Holes {
 protected:
  void SetUp() override {
    Holes::SetUp();
    for (int word = 0; word < 40; ++word) {
      ASSERT_TRUE(a.append("word " + std::to_string(word)));
      a.leader->keep_house();
      cell.run();
    }
    write_checkpoints(0);
    position = a.leader->log().tail_start;
    size = claimed_entry_size(a.leader->log().tail);
    lose_all_but_memory_2();
  }

  Position position;
  uint64_t size = 0;
};

TEST_F(LostCheckpoint, IsRebuiltWhereItsRemnantShowsIt) {
  rot(position + size / 2, {2});
  lose_journal(2);
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(LostCheckpoint, IsRebuiltWhereARecordNamesIt) {
  cell.store(2).write({kSpace, Region::kLog, position.value}, Bytes(size, '\0'));
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(Holes, ARecoveryReadsPastTheNewestRecord) {
  write_checkpoints(3);
  const Bytes buffer0(cell.store(2).view(kSpace, Region::kBuffer0));
  const Bytes buffer1(cell.store(2).view(kSpace, Region::kBuffer1));
  write_checkpoints(6);
  lose_all_but_memory_2();
  cell.store(2).write({kSpace, Region::kBuffer0}, buffer0);
  cell.store(2).write({kSpace, Region::kBuffer1}, buffer1);
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(Holes, ARecoveryNeedsNoRecordNorTheStartOfTheLog) {
  write_checkpoints(40);
  lose_all_but_memory_2();
  cell.store(2).write({kSpace, Region::kLog}, Bytes(checkpoints[35].value, '\0'));
  lose_journal(2);
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(Holes, ARecoveryThatFindsNoCheckpointHidesNoneThatComesBack) {
  write_checkpoints(4);
  lose_all_but_memory_2();
  const Bytes log(cell.store(2).view(kSpace, Region::kLog));
  const uint64_t lost = checkpoints[3].value + claimed_entry_size(log.substr(checkpoints[3].value));
  cell.store(2).write({kSpace, Region::kLog}, Bytes(lost, '\0'));
  lose_journal(2);
  ASSERT_TRUE(b.recover());
  ASSERT_THAT(b.leader->log().index, testing::SizeIs(1));
  EXPECT_EQ(segment(b, 0).state, Archive::State::kLost);
  cell.store(0).write({kSpace, Region::kLog}, log);
  b.leader.reset();
  ASSERT_TRUE(a.take_over());
  for (const uint64_t number : {0, 1}) EXPECT_TRUE(has_segment(a, number)) << number;
}

TEST_F(Holes, ARecoveryFindsTheBranchOfAnEarlierOneWithoutAnyRecord) {
  write_checkpoints(3);
  lose_all_but_memory_2();
  ASSERT_TRUE(a.recover());
  a.keep_house();
  write_checkpoints(6);
  lose_all_but_memory_2();
  lose_journal(2);
  ASSERT_FALSE(b.take_over());
  ASSERT_TRUE(b.lead(b.pre_vote->plan_to_recover(make_ballot(100, {}), Vouch::kDeclined)));
  EXPECT_EQ(b.machine.words, kept);
  EXPECT_THAT(b.leader->log().id.forks, testing::SizeIs(2));
}

TEST_F(Holes, AlsoIfTheStartOfThatBranchIsLost) {
  write_checkpoints(3);
  lose_all_but_memory_2();
  ASSERT_TRUE(a.recover());
  a.keep_house();
  write_checkpoints(6);
  lose_all_but_memory_2();
  cell.store(2).write({kSpace, Region::kLog}, Bytes(checkpoints[4].value, '\0'));
  lose_journal(2);
  ASSERT_TRUE(recover_at(b, 100));
  EXPECT_EQ(b.machine.words, kept);
}

// Without housekeeping no change of members names the forks, as none of 0.2.0 does.
class UnnamedFork : public Holes {};

TEST_F(UnnamedFork, IsFoundWithoutAnyRecord) {
  lose_all_but_memory_2();
  ASSERT_TRUE(a.recover());
  write_checkpoints(0);
  lose_all_but_memory_2();
  lose_journal(2);
  ASSERT_TRUE(recover_at(b, 100));
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(UnnamedFork, IsFoundByTheWatermarkIfItsCheckpointShowsAnotherTime) {
  lose_all_but_memory_2();
  ASSERT_TRUE(recover_at(a, 5000));
  write_checkpoints(0);
  b.remembered_branch = a.leader->log().id.forks.back().ballot;
  lose_all_but_memory_2();
  lose_journal(2);
  ASSERT_TRUE(recover_at(b, 6000));
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(UnnamedFork, AndSoAreSeveralInARow) {
  for (const uint64_t round : {50, 70}) {
    lose_all_but_memory_2();
    ASSERT_TRUE(recover_at(a, round));
    write_checkpoints(0);
  }
  const std::vector<Fork> forks = a.leader->log().id.forks;
  lose_all_but_memory_2();
  lose_journal(2);
  ASSERT_TRUE(recover_at(b, 100));
  EXPECT_EQ(b.machine.words, kept);
  EXPECT_THAT(b.leader->log().id.forks, testing::IsSupersetOf(forks));
}

class HoleInLastSegment : public Holes {};

TEST_F(HoleInLastSegment, CostsNoEntryAfterIt) {
  ASSERT_TRUE(a.append("before"));
  const Position hole = a.leader->log().tail_end();
  for (const char* word : {"damaged", "after"}) ASSERT_TRUE(a.append(word));
  write_checkpoints(0);
  lose_all_but_memory_2();
  rot(hole, {2});
  ASSERT_TRUE(b.recover());
  EXPECT_THAT(b.machine.words, testing::IsSupersetOf({"before", "after", "logged"}));
}

TEST_F(HoleInLastSegment, NorDoSeveralAndWhatIsKeptGoesToEveryMemory) {
  std::vector<Record> wiped;
  const Bytes longer_than_a_read(2 << 20, 'l');
  for (const Bytes& word : {Bytes("alone"), longer_than_a_read}) {
    ASSERT_TRUE(a.append("wiped"));
    wiped.push_back(a.leader->log().newest);
    ASSERT_TRUE(a.append(word));
  }
  write_checkpoints(0);
  lose_all_but_memory_2();
  for (const Record& record : wiped) {
    cell.store(2).write({kSpace, Region::kLog, record.position.value},
                        Bytes(record.entry.size(), '\0'));
  }
  ASSERT_TRUE(b.recover());
  std::erase(kept, "wiped");
  EXPECT_TRUE(b.machine.words == kept);
  b.keep_house();
  EXPECT_TRUE(cell.store(0).view(kSpace, Region::kLog) == cell.store(2).view(kSpace, Region::kLog));
  EXPECT_THAT(segment(b, 0).beyond, HasSubstr("alone"));

  // As from a disk that can be read again.
  for (const Record& record : wiped) {
    cell.store(2).write({kSpace, Region::kLog, record.position.value}, record.entry);
  }
  cell.pass(1s);
  EXPECT_EQ(segment(b, 0).state, Archive::State::kFound);
}

TEST_F(HoleInLastSegment, WhatIsKeptOutlastsTheMemoriesThatTheRecoveryGaveItTo) {
  const Position hole = a.leader->log().tail_end();
  for (const char* word : {"damaged", "after"}) ASSERT_TRUE(a.append(word));
  write_checkpoints(0);
  lose_all_but_memory_2();
  rot(hole, {2});
  ASSERT_TRUE(b.recover());
  b.keep_house();
  b.leader.reset();
  ASSERT_TRUE(a.take_over());
  for (const uint32_t id : {0, 1, 2}) {
    cell.wipe(id);
    a.keep_house();
    ASSERT_EQ(a.leader->health().filled.size(), 3);
  }
  EXPECT_THAT(segment(a, 0).beyond, HasSubstr("after"));
}

// As in a restored log, which does not name the forks of the original.
TEST_F(Holes, AreReadBeyondThoughNoRecoveryHasPassedThem) {
  const Position hole = a.leader->log().tail_end();
  for (const char* word : {"damaged", "after"}) ASSERT_TRUE(a.append(word));
  write_checkpoints(3);
  rot(hole);
  EXPECT_EQ(segment(a, 0).state, Archive::State::kLost);
  EXPECT_THAT(segment(a, 0).beyond, HasSubstr("after"));
}

TEST_F(Holes, TheFirstCheckpointIsRebuiltToo) {
  write_checkpoints(0);
  lose_all_but_memory_2();
  rot(Position(0), {2});
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(Holes, AForkDoesNotNameARecordThatLost) {
  ASSERT_TRUE(a.append("first"));
  a.unreachable = {0, 1};
  a.leader->append("loser!");
  a.leader->flush();
  cell.run();
  a.leader.reset();
  b.unreachable = {2};
  ASSERT_TRUE(b.take_over());
  ASSERT_TRUE(b.append("winner"));
  ASSERT_TRUE(b.append("perhaps the last"));
  b.leader.reset();
  b.unreachable = {};
  cell.wipe(0);
  lose_journal(1);
  ASSERT_TRUE(recover_at(b, 100));
  ASSERT_THAT(b.machine.words, testing::ElementsAre("first", "winner", "(lost)"));
  const Record* loser = b.pre_vote->newest();
  ASSERT_THAT(loser->entry, testing::EndsWith("loser!"));
  EXPECT_FALSE(b.leader->log().newest.names(*loser));
}

TEST_F(Holes, ASlowTakeoverIsNotGivenUpForAHostThatHangs) {
  a.leader.reset();
  ASSERT_TRUE(b.take_over());
  TakeoverPlan plan = *b.pre_vote->plan(b.leader->ballot());
  b.stuck = {0};
  b.delayed = {1, 2};
  ASSERT_FALSE(b.lead(std::move(plan)));
  cell.pass(b.settings().takeover_limit * 2);
  cell.run();
  b.delayed = {};
  cell.run();
  EXPECT_TRUE(b.leader->leading());
}

class WithSpare : public Holes {
 protected:
  WithSpare() : Holes(4) {}
};

TEST_F(WithSpare, OneThatHangsBarsNoRecovery) {
  write_checkpoints(3);
  lose_all_but_memory_2();
  b.stuck = {3};
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(WithSpare, OneThatHangsAndShowsNothingMayHoldAnything) {
  write_checkpoints(3);
  lose_all_but_memory_2();
  b.stuck = {3};
  ASSERT_FALSE(b.take_over());
  b.losing = {3};
  const Lifetime caller;
  std::vector<ServerId> unreadable;
  salvage(b, b.machine, b.pre_vote->findings(), caller.watch(),
          [&](const Remains& remains) { unreadable = remains.unreadable; });
  cell.run();
  EXPECT_THAT(unreadable, testing::ElementsAre(ServerId(3)));
}

TEST_F(WithSpare, AHostThatHangsMayBeTheLastMember) {
  write_checkpoints(3);
  lose_all_but_memory_2();
  b.stuck = {2};
  ASSERT_FALSE(b.recover());
  EXPECT_THAT(b.leader->ending()->reason, HasSubstr("memory 2 cannot be read now"));
  EXPECT_TRUE(recover_at(b, 100, {.without_unreadable = true}));
}

// The recovery takes all history from memory 3, which is leaving, and makes members of the others.
class FormerMember : public WithSpare {
 protected:
  void SetUp() override {
    WithSpare::SetUp();
    write_checkpoints(3);
    cell.store(3).write({kSpace, Region::kLog}, Bytes(cell.store(2).view(kSpace, Region::kLog)));
    lose_all_but_memory_2();
    cell.wipe(2);
    set_short_of_room(true);
    b.hear_of_removal(3);
    ASSERT_TRUE(b.recover());
    b.keep_house();
    ASSERT_THAT(b.leader->members(), testing::Not(testing::Contains(cell.member(3))));
  }
  void set_short_of_room(bool is_short) {
    for (const uint32_t id : {0, 1, 2}) {
      cell.store(id).set_short_of_room(is_short);
      cell.refresh_info(id);
    }
  }
  void stop_it_and_make_room() {
    cell.stop(3);
    set_short_of_room(false);
    b.keep_house();
  }
};

TEST_F(FormerMember, IsNeededUntilTheMembersHaveItsHistory) {
  EXPECT_TRUE(b.leader->needs_old_members());
  set_short_of_room(false);
  b.keep_house();
  EXPECT_FALSE(b.leader->needs_old_members());
  cell.stop(3);
  EXPECT_TRUE(has_segment(b, 0));
}

TEST_F(FormerMember, IsWaitedForWhileItRestarts) {
  stop_it_and_make_room();
  EXPECT_TRUE(b.leader->needs_old_members());
  cell.restart(3);
  b.keep_house();
  EXPECT_FALSE(b.leader->needs_old_members());
  cell.stop(3);
  EXPECT_TRUE(has_segment(b, 0));
}

TEST_F(FormerMember, ButNoLongerThanAMember) {
  stop_it_and_make_room();
  cell.pass(b.settings().replace_after);
  b.keep_house();
  EXPECT_FALSE(b.leader->needs_old_members());
}

// The only record that can be read is from before memory 3 took the place of memory 2.
class HungMember : public WithSpare {};

TEST_F(HungMember, IsNotTakenForASpareOnAnOldRecord) {
  write_checkpoints(3);
  const auto go_back = cell.copy_disk(2);
  cell.stop(2);
  ASSERT_TRUE(a.append("missed"));
  a.keep_house();
  cell.pass(a.settings().replace_after * 2);
  a.keep_house();
  ASSERT_THAT(a.leader->log().newest.after, testing::Contains(cell.member(3)));
  write_checkpoints(6);
  lose_all_but_memory_2();
  go_back();
  b.stuck = {3};
  EXPECT_FALSE(b.recover()) << b.machine.words.size() << " words are kept of " << kept.size();
  EXPECT_THAT(b.leader->ending()->reason, HasSubstr("memory 3 cannot be read now"));
  b.stuck = {};
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.machine.words, kept);
}

// Memory 2 is off with the longest log, while the others start a branch from an older one.
class DeadBranch : public WithSpare {
 protected:
  explicit DeadBranch(size_t segment_bytes = 4096) : segment_bytes_(segment_bytes) {}
  void SetUp() override {
    WithSpare::SetUp();
    write_checkpoints(2);
    const auto go_back = cell.copy_disk(1);
    write_checkpoints(40, segment_bytes_);
    a.leader.reset();
    cell.stop(2);
    cell.wipe(0);
    go_back();
    ASSERT_TRUE(recover_at(a, 100));
    a.keep_house();
    write_checkpoints(42);
  }
  // The only disk left has the live branch written over the start of the dead one, and no journal.
  void leave_both_in_one_log() {
    const Bytes live(cell.store(1).view(kSpace, Region::kLog));
    cell.store(2).write({kSpace, Region::kLog}, live);
    a.leader.reset();
    for (const uint32_t id : {0, 1, 3}) cell.wipe(id);
    lose_journal(2);
  }

 private:
  size_t segment_bytes_;
};

TEST_F(DeadBranch, StaysDeadThoughOnlyItHasARecord) {
  a.leader.reset();
  for (const uint32_t id : {0, 3}) cell.wipe(id);
  lose_journal(1);
  cell.restart(2);
  ASSERT_TRUE(recover_at(b, 200));
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(DeadBranch, StaysDeadThoughItSticksOutFromUnderTheOther) {
  leave_both_in_one_log();
  ASSERT_TRUE(recover_at(b, 200));
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(DeadBranch, StaysDeadThoughAnOldJournalStillNamesIt) {
  const Bytes buffer0(cell.store(2).view(kSpace, Region::kBuffer0));
  const Bytes buffer1(cell.store(2).view(kSpace, Region::kBuffer1));
  leave_both_in_one_log();
  cell.store(2).write({kSpace, Region::kBuffer0}, buffer0);
  cell.store(2).write({kSpace, Region::kBuffer1}, buffer1);
  cell.restart_as(2, memory::Origin::kOld);
  ASSERT_TRUE(recover_at(b, 200));
  EXPECT_EQ(b.machine.words, kept);
}

class LongDeadBranch : public DeadBranch {
 protected:
  LongDeadBranch() : DeadBranch(2 << 20) {}
};

TEST_F(LongDeadBranch, StaysDeadHoweverFarItSticksOut) {
  leave_both_in_one_log();
  ASSERT_TRUE(recover_at(b, 200));
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(DeadBranch, IsNotWhatThePreviewOfTheOtherShowed) {
  a.leader.reset();
  for (const uint32_t id : {0, 3}) cell.wipe(id);
  for (const uint32_t id : {1, 2}) lose_journal(id);
  b.unreachable = {2};
  const Preview shown = preview();
  b.unreachable = {1};
  ASSERT_FALSE(recover_at(b, 200, {shown}));
  EXPECT_THAT(b.leader->ending()->reason, HasSubstr("no longer the one that was shown"));
}

TEST_F(WithSpare, ABranchThatALowerBallotHasReplacedStaysDead) {
  lose_all_but_memory_2();
  ASSERT_TRUE(recover_at(a, 100));
  a.keep_house();
  write_checkpoints(3);
  a.leader.reset();
  cell.stop(2);
  for (const uint32_t id : {0, 1, 3}) cell.wipe(id);
  ASSERT_TRUE(recover_at(a, 50));
  a.keep_house();
  ASSERT_TRUE(a.append("live"));
  const Position damaged = a.leader->log().tail_end();
  write_checkpoints(0);
  rot(damaged + 4, {0, 1, 3});
  cell.restart(2);
  ASSERT_TRUE(recover_at(b, 200));
  EXPECT_THAT(b.machine.words,
              testing::ElementsAre("(lost)", "live", "perhaps the last", "(lost)"));
}

TEST_F(Holes, ARecoveryWaitsForADiskThatCannotBeReadNow) {
  write_checkpoints(3);
  lose_all_but_memory_2();
  cell.store(2).set_unreadable(true);
  ASSERT_FALSE(b.recover());
  EXPECT_THAT(b.leader->ending()->reason, HasSubstr("memory 2 cannot be read now"));
  cell.store(2).set_unreadable(false);
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(Holes, ButNotForOneThatCanHoldNoMoreThanAnother) {
  write_checkpoints(3);
  a.leader.reset();
  cell.wipe(0);
  lose_journal(1);
  cell.store(2).set_unreadable(true);
  ASSERT_TRUE(b.recover());
  EXPECT_EQ(b.machine.words, kept);
}

TEST_F(Holes, AnOperatorMayGiveUpJustWhatStaysUnreadable) {
  write_checkpoints(6);
  lose_all_but_memory_2();
  cell.store(2).fail_reads_of(kSpace, checkpoints.back().value + 2);
  ASSERT_FALSE(b.recover());
  TakeoverPlan plan = b.pre_vote->plan_to_recover(b.leader->ballot(), Vouch::kDeclined);
  plan.consent.without_unreadable = true;
  ASSERT_TRUE(b.lead(plan));
  EXPECT_EQ(b.leader->log().id.forks.back().position, checkpoints.back());
  EXPECT_TRUE(b.append("more"));
}

TEST_F(Holes, ARecoveryKeepsNoLessThanItsPreview) {
  write_checkpoints(6);
  lose_all_but_memory_2();
  ASSERT_FALSE(b.take_over());
  TakeoverPlan plan = b.pre_vote->plan_to_recover({}, Vouch::kDeclined);
  const Lifetime caller;
  salvage(b, b.machine, b.pre_vote->findings(), caller.watch(),
          [&](const Remains& remains) { plan.consent.shown = remains.preview; });
  cell.run();
  rot(checkpoints.back(), {2});
  ASSERT_FALSE(b.lead(plan));
  EXPECT_THAT(b.leader->ending()->reason, HasSubstr("no longer the one that was shown"));
}

class LostHistory : public Holes {
 protected:
  static constexpr size_t kLong = 100'000;  // A hundred of these are more than is ever read.

  std::vector<Marks> shown() { return preview().also_lost; }
  // It gets the tail from the leader's RAM, and nothing else before the others are lost.
  void leave_only_memory_2(size_t checkpoints_missed, size_t bytes_each, bool is_blank) {
    cell.stop(2);
    write_checkpoints(checkpoints.size() + checkpoints_missed, bytes_each);
    for (const uint32_t id : {0, 1}) cell.store(id).set_unreadable(true);
    is_blank ? cell.wipe(2) : cell.restart(2);
    a.keep_house();
    ASSERT_TRUE(a.append("after"));
    lose_all_but_memory_2();
  }
  void set_short_of_room(bool is_short) {
    for (const uint32_t id : {0, 1, 2}) {
      cell.store(id).set_short_of_room(is_short);
      cell.refresh_info(id);
    }
  }
  void recover_without_copying() {
    set_short_of_room(true);
    ASSERT_TRUE(recover_at(b, 50));
    ASSERT_FALSE(b.leader->is_filled());
  }
  uint64_t mark_at(size_t checkpoint) {
    const Position at = checkpoints[checkpoint];
    return index_in(at, cell.store(2).view(kSpace, Region::kLog).substr(at.value))->back().mark;
  }
};

TEST_F(LostHistory, IsNoneIfASurvivorIsWhole) {
  write_checkpoints(100, kLong);
  lose_all_but_memory_2();
  EXPECT_THAT(shown(), testing::IsEmpty());
}

TEST_F(LostHistory, IsAllThatABlankSurvivorHadYetToCopy) {
  leave_only_memory_2(100, kLong, /*is_blank=*/true);
  EXPECT_EQ(shown(), (std::vector<Marks>{{1, mark_at(100)}}));
}

TEST_F(LostHistory, IsWhatASurvivorHadMissed) {
  write_checkpoints(60, kLong);
  // The last word is only in its buffer.
  const uint64_t first = a.machine.mark();
  leave_only_memory_2(100, kLong, /*is_blank=*/false);
  const std::vector<Marks> lost = shown();
  ASSERT_EQ(lost.size(), 1U);
  EXPECT_THAT(lost[0].first, testing::AnyOf(first, first + 1));
  EXPECT_EQ(lost[0].last, mark_at(159));
}

TEST_F(LostHistory, IsEachHoleInTheNewestPart) {
  write_checkpoints(40);
  for (const uint64_t number : {3, 15, 16}) rot(checkpoints[number]);
  rot(checkpoints[31] - 100);
  lose_all_but_memory_2();
  EXPECT_EQ(shown(), (std::vector<Marks>{{4, 4}, {16, 17}, {31, 31}}));
}

TEST_F(LostHistory, IsAnyHoleThatAHostKnowsOf) {
  write_checkpoints(100, kLong);
  lose_all_but_memory_2();
  for (const uint64_t number : {3, 20})
    cell.store(2).lose(kSpace, checkpoints[number].value + 5000);
  cell.refresh_info(2);
  EXPECT_EQ(shown(), (std::vector<Marks>{{4, 4}, {21, 21}}));
}

TEST_F(LostHistory, IsWhatOnlyAnArchiveThatIsAwayMayHave) {
  write_checkpoints(100, kLong);
  lose_all_but_memory_2();
  cell.store(2).set_in_doubt(true);
  for (uint64_t number = 0; number < 50; ++number) {
    cell.store(2).fail_reads_of(kSpace, checkpoints[number].value);
  }
  cell.refresh_info(2);
  const Preview before = preview();
  EXPECT_TRUE(are_within({{1, 50}}, before.also_lost));
  EXPECT_FALSE(are_within({{70, 70}}, before.also_lost));
  ASSERT_TRUE(recover_at(b, 50, {before}));

  cell.store(2).end_failed_reads();
  cell.store(2).set_in_doubt(false);
  cell.refresh_info(2);
  EXPECT_TRUE(has_segment(b, 20));
}

TEST_F(LostHistory, IsAHoleAtTheEndOfALongSegment) {
  write_checkpoints(3);
  for (int word = 0; word < 50; ++word) {
    ASSERT_TRUE(a.append(Bytes(kLong, '.')));
    a.machine.words.back() = ".";
  }
  write_checkpoints(4, kLong);
  ASSERT_GT(checkpoints[3] - checkpoints[2], 4U << 20);
  rot(checkpoints[3] - 100);
  lose_all_but_memory_2();
  EXPECT_EQ(shown(), (std::vector<Marks>{{mark_at(3), mark_at(3)}}));
}

TEST_F(LostHistory, BindsTheRecovery) {
  write_checkpoints(6);
  lose_all_but_memory_2();
  const Preview before = preview();
  rot(checkpoints[2], {2});
  ASSERT_FALSE(recover_at(b, 50, {before}));
  EXPECT_THAT(b.leader->ending()->reason, HasSubstr("no longer the one that was shown"));
  EXPECT_TRUE(recover_at(b, 60, {preview()}));
}

TEST_F(LostHistory, IsNoneThatTheSurvivorOfAnEarlierRecoveryStillHas) {
  write_checkpoints(150, kLong);
  lose_all_but_memory_2();
  recover_without_copying();
  lose_all_but_memory_2();
  EXPECT_THAT(shown(), testing::IsEmpty());
}

TEST_F(LostHistory, IsStillWhatThatSurvivorHadMissed) {
  write_checkpoints(60, kLong);
  leave_only_memory_2(100, kLong, /*is_blank=*/false);
  const std::vector<Marks> first = shown();
  recover_without_copying();
  lose_all_but_memory_2();
  EXPECT_EQ(shown(), first);
}

TEST_F(LostHistory, IsAllIfThatSurvivorIsLostToo) {
  write_checkpoints(150, kLong);
  lose_all_but_memory_2();
  recover_without_copying();
  b.leader.reset();
  for (const uint32_t id : {1, 2}) cell.wipe(id);
  EXPECT_TRUE(are_within({{1, 149}}, shown()));
}

// Most disks claim all of the history, so their records confess to no gap.
TEST_F(LostHistory, IsReadAfterTheForkThoughTheLeaderChanges) {
  write_checkpoints(100, kLong);
  rot(checkpoints[30]);
  a.leader.reset();
  cell.wipe(0);
  for (const uint32_t id : {1, 2}) cell.lose_witness(id);
  ASSERT_GT(preview().unread_through, 31U);
  recover_without_copying();
  ASSERT_TRUE(b.append("after"));
  b.leader.reset();

  ASSERT_TRUE(a.take_over());
  a.keep_house();
  EXPECT_FALSE(a.leader->is_filled());
  set_short_of_room(false);
  a.keep_house();
  EXPECT_TRUE(a.leader->is_filled());
  EXPECT_TRUE(a.leader->has_lost_history());
}

TEST_F(LostHistory, LeavesTheMembersFilledWhileTheScrubMeetsItAgain) {
  write_checkpoints(6);
  lose_all_but_memory_2();
  rot(checkpoints[2], {2});
  ASSERT_TRUE(recover_at(b, 50));
  b.keep_house();
  ASSERT_TRUE(b.leader->is_filled());
  set_short_of_room(true);
  b.keep_house();
  ASSERT_THAT(b.leader->health().trouble, HasSubstr("waits for room"));
  EXPECT_TRUE(b.leader->is_filled());
}

TEST_F(LostHistory, IsEveryHoleAfterWhatItCallsUnread) {
  write_checkpoints(100, kLong);
  lose_all_but_memory_2();
  for (const uint64_t number : {3, 30, 47, 48, 60, 90}) {
    rot(checkpoints[number], {2});
    const Preview seen = preview();
    EXPECT_TRUE(number < seen.unread_through ||
                are_within({{number + 1, number + 1}}, seen.also_lost))
        << number;
    EXPECT_LT(seen.unread_through, 60U);
    rot(checkpoints[number], {2});
  }
}

TEST_F(LostHistory, LeavesNothingOfAShortOneUnread) {
  write_checkpoints(40);
  lose_all_but_memory_2();
  EXPECT_EQ(preview().unread_through, 0U);
}

TEST_F(Holes, CheckpointsThatCannotBeReadNowAreNotCalledLost) {
  write_checkpoints(40);
  const auto around = [&](Position position) {
    for (;; cell.run()) {
      const Archive::Bracket bracket = a.leader->archive().checkpoints_around(position);
      if (bracket.state != Archive::State::kPending) return bracket;
    }
  };
  for (const uint32_t id : {0, 1, 2}) cell.store(id).set_unreadable(true);
  EXPECT_EQ(around(checkpoints[2]).state, Archive::State::kUnavailable);
  cell.pass(1ms);
  for (const uint32_t id : {0, 1, 2}) cell.store(id).set_unreadable(false);
  EXPECT_EQ(around(checkpoints[2]).range.to, checkpoints[3]);
}

}  // namespace
}  // namespace tenure::consensus
