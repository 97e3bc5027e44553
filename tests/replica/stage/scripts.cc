#include "replica/stage/scripts.h"

#include "base/check.h"
#include "replica/stage/stage.h"

namespace tenure::replica {
namespace {

const Options kOneCopyWillDo{.min_copies = 1};

bool has_every_write(Stage& stage, ServerId primary) {
  return stage.read(primary) == stage.acknowledged;
}

// The server may refuse or wait, but must not answer with older data.
bool reads_nothing_old(Stage& stage, ServerId server) {
  return stage.read(server).value_or(stage.acknowledged) == stage.acknowledged;
}

// The shard moves to each server that the takeovers choose.
ServerId give_to_a_member(Stage& stage) {
  do {
    stage.give_to(stage.members().front());
    stage.rest();
  } while (!has(stage.members(), *stage.row().primary));
  return *stage.row().primary;
}

// A write reaches only A and B, and is read from B. It must outlast B.
bool a_write_that_was_read_stays() {
  Stage stage({kA, kB, kC}, kOneCopyWillDo);
  stage.cut(kA, kC);
  stage.begin_write(kA);
  stage.pass(5ms);
  stage.crash(kA);
  stage.shrink({kB, kC});
  stage.give_to(kB);
  const auto first = stage.read(kB);
  stage.rest();
  stage.crash(kB);
  stage.shrink({kC});
  stage.give_to(kC);
  return first && stage.read(kC) == first;
}

// A's last write reaches only D. B and C are given it, but their disks are slow to say so. They
// must not count as lacking it, or it passes for B's first write.
bool a_write_that_lands_late_is_no_new_one() {
  Stage stage({kA, kB, kC, kD});
  stage.cut(kA, kB);
  stage.cut(kA, kC);
  stage.begin_write(kA);
  stage.pass(5ms);
  stage.crash(kA);
  stage.shrink({kB, kC, kD});
  stage[kB].has_hung_disk = stage[kC].has_hung_disk = true;
  stage.give_to(kB);
  const uint64_t write = stage.begin_write(kB);
  stage.pass(200ms);
  stage[kB].has_hung_disk = stage[kC].has_hung_disk = false;
  stage.rest();
  const auto list = stage.read(kB);
  return stage.outcome(write) == Outcome::kDone && list && list->back() == write;
}

bool members_that_differ_only_in_their_stamps_all_stay() {
  Stage stage;
  stage.write(kA);
  stage.give_to(kB);
  TENURE_CHECK(stage.until([&] { return stage[kB].replica->is_writable(0); }));
  stage.cut(kB, kC);
  stage.begin_read(kB);
  stage.pass(5ms);
  stage.heal();
  TENURE_CHECK(stage.copy(kA).stamp != stage.copy(kC).stamp);
  stage.give_to(kC);
  return has_every_write(stage, kC) && stage.records == 0;
}

bool a_set_that_was_reset_is_new_only_until_it_is_used() {
  Stage stage({kA}, kOneCopyWillDo);
  stage.reset_to(kA);
  TENURE_CHECK(stage.write(kA));
  stage.restart(kA, {});
  stage.give_to(kA);
  return reads_nothing_old(stage, kA);
}

// The set goes back to one whose members have run all along, and have missed a write.
bool a_set_in_doubt_is_compared_with_every_server() {
  Stage stage({kA, kB}, kOneCopyWillDo);
  const Set earlier = stage.row().set;
  stage.cut(kA, kB);
  stage.set_homes({kC});
  TENURE_CHECK(stage.until([&] { return stage.members() == Servers{kC}; }));
  stage[kA].is_paused = stage[kB].is_paused = true;
  stage.give_to(kC);
  TENURE_CHECK(stage.write(kC));
  stage.recover(earlier);
  stage.heal();
  stage.crash(kC);
  stage.pass(1s);
  stage[kA].is_paused = stage[kB].is_paused = false;
  stage.restart(kC);
  return has_every_write(stage, give_to_a_member(stage));
}

// The recovery makes the log use the version of A's snapshot again.
bool a_stamp_from_before_a_recovery_is_not_recent() {
  Stage stage({kA, kB}, kOneCopyWillDo);
  Set earlier = stage.row().set;
  while (stage.row().set.version < earlier.version + 3) stage.shrink({kA, kB});
  stage.rest();
  const sim::StoredCopy snapshot = stage.copy(kA);
  stage.recover(earlier);
  give_to_a_member(stage);
  TENURE_CHECK(stage.write(kA) && stage.members().size() == 2);
  stage.shrink({kA});
  TENURE_CHECK(stage.row().set.version == snapshot.stamp.version);
  stage.restart(kA, snapshot);
  return has_every_write(stage, give_to_a_member(stage));
}

// The power fails, and B has the stamp of a write but not its data.
bool restarted_copies_with_one_stamp_are_made_equal() {
  Stage stage({kA, kB}, kOneCopyWillDo);
  stage[kB].has_hung_disk = true;
  stage.begin_write(kA);
  stage.pass(5ms);
  stage.copy(kB).tear(stage[kB].jobs.at(0), /*keeps_stamp=*/true);
  stage.restart(kA);
  stage.restart(kB);
  const auto first = stage.read(give_to_a_member(stage));
  stage.give_to(kB);
  return first && stage.read(kB) == first;
}

bool a_new_shard_outlasts_the_primary_that_began_it() {
  Stage stage({kA, kB}, kOneCopyWillDo);
  stage.restart(kA, {});
  stage.restart(kB, {});
  stage.row().set.is_new = true;
  stage.give_to(kA);
  TENURE_CHECK(stage.until([&] { return stage.records == 1; }));
  stage.restart(kA);
  return stage.write(give_to_a_member(stage));
}

bool a_shard_with_a_used_number_begins_empty() {
  Stage stage;
  TENURE_CHECK(stage.write(kA));
  stage.lose_primary();
  Set& set = stage.row().set;
  set.born = stage.row().token;
  set.is_new = true;
  ++set.version;
  return stage.read(give_to_a_member(stage)) == Stage::WriteList();
}

// A hears nothing of its shard's deletion, and the new shard lies on D alone.
bool a_deleted_shards_primary_answers_nothing_for_the_next() {
  Stage stage;
  TENURE_CHECK(stage.write(kA));
  stage[kA].gets_lookups = false;
  stage.lose_primary();
  Set& set = stage.row().set;
  set = {set.version + 2, {kD}, {kD}, Epoch(), stage.row().token, /*is_new=*/true};
  stage.give_to(kD);
  return stage.write(kD) && !stage.read(kA) && !stage.write(kA);
}

// An operator gives up A's last write, and a client sees that it is gone.
bool a_reset_holds_once_a_client_has_seen_it() {
  Stage stage({kA, kB}, kOneCopyWillDo);
  stage.cut(kA, kB);
  TENURE_CHECK(stage.write(kA));
  stage.restart(kA);
  stage.reset_to(kB);
  const auto first = stage.read(kB);
  stage.heal();
  stage.restart(kB);
  return first && stage.read(give_to_a_member(stage)) == first;
}

bool a_deposed_primary_reads_nothing_old() {
  Stage stage;
  stage[kA].is_paused = true;
  stage.give_to(kB);
  stage.shrink({kB, kC});
  stage.cut(kA, kB);
  TENURE_CHECK(stage.write(kB));
  stage[kA].inbox.clear();
  stage[kA].is_paused = false;
  return reads_nothing_old(stage, kA);
}

// A has asked to add B, and has not heard that this was decided. B then goes on alone.
void add_copy_unheard(Stage& stage) {
  stage.set_homes({kA, kB});
  TENURE_CHECK(stage.until([&] { return stage.records == 1; }));
  stage[kA].is_deaf = true;
  stage.cut(kA, kB);
}

bool reads_ask_a_copy_that_is_being_added() {
  Stage stage({kA}, kOneCopyWillDo);
  add_copy_unheard(stage);
  stage.give_to(kB);
  stage.shrink({kB});
  TENURE_CHECK(stage.write(kB));
  return reads_nothing_old(stage, kA);
}

bool writes_reach_a_copy_that_is_being_added() {
  Stage stage({kA}, kOneCopyWillDo);
  add_copy_unheard(stage);
  stage.write(kA);
  stage.give_to(kB);
  stage.shrink({kB});
  return stage.read(kB).value().size() >= stage.acknowledged.size();
}

// A never learns that C has taken over and added B. Then B restarts blank, within A's reach.
bool a_deposed_primary_fills_nothing() {
  Stage stage({kA, kC}, kOneCopyWillDo);
  stage.cut(kA, kB);
  stage.cut(kA, kC);
  stage.set_homes({kA, kB, kC});
  stage.pass(5ms);
  stage[kA].is_paused = true;
  stage.give_to(kC);
  stage.shrink({kC});
  stage.rest();
  TENURE_CHECK(stage.write(kC) && has(stage.members(), kB));
  stage[kC].is_paused = true;
  stage.restart(kB, {});
  stage.heal();
  stage.cut(kA, kC);
  stage[kA].is_paused = false;
  stage.pass(200ms);
  stage.restart(kC);
  stage.give_to(kB);
  stage.lose_disk(kB);
  stage.rest();
  stage.rest();
  return has_every_write(stage, give_to_a_member(stage));
}

// A reads a set that was made after B's tenure, and B has yet to use the one before.
bool a_set_that_was_read_gets_into_no_stamp() {
  Stage stage({kA, kB}, kOneCopyWillDo);
  stage.tell(kA, Event::Kind::kLostAll);
  stage[kB].is_paused = true;
  stage[kB].gets_lookups = false;  // Only A is to read the later set.
  stage.refuses_claims = true;
  stage.cut(kA, kB);
  stage.give_to(kB);
  stage.shrink({kA});
  stage.lose_primary();
  stage.rest();
  const sim::StoredCopy snapshot = stage.copy(kA);
  stage.heal();
  stage[kB].is_paused = false;
  TENURE_CHECK(stage.write(kB));
  stage[kB].gets_lookups = true;
  stage.restart(kA, snapshot);
  return has_every_write(stage, give_to_a_member(stage));
}

// The pod calls C dead, but leaves it in the set.
bool a_death_changes_no_set() {
  Stage stage;
  stage.refuses_changes = true;
  stage.cut(kA, kC);
  stage.tell(kA, Event::Kind::kDead, kC);
  stage.write(kA);
  stage.crash(kA);
  stage.shrink({kC});
  stage.give_to(kC);
  return has_every_write(stage, kC);
}

// The pod forgets that A was dropped, and the others come back with their disks not yet mounted.
bool a_set_in_doubt_waits_for_unmounted_disks() {
  Stage stage;
  const Set earlier = stage.row().set;
  stage.shrink({kB, kC});
  stage.crash(kA);
  stage.give_to(kB);
  TENURE_CHECK(stage.write(kB));
  stage.restart(kB, {});
  stage.restart(kC, {});
  stage.restart(kA);
  stage.recover(earlier);
  stage.give_to(kA);
  return reads_nothing_old(stage, kA);
}

bool a_snapshot_beside_a_blank_member_is_not_served() {
  Stage stage;
  const sim::StoredCopy snapshot = stage.copy(kA);
  TENURE_CHECK(stage.write(kA));
  stage.restart(kA, snapshot);
  stage.restart(kB, snapshot);
  stage.restart(kC, {});
  stage.give_to(kA);
  return reads_nothing_old(stage, kA);
}

// The same, but the pod has seen C stop first.
bool snapshots_beside_a_blank_home_are_not_served() {
  Stage stage;
  const sim::StoredCopy snapshot = stage.copy(kA);
  TENURE_CHECK(stage.write(kA));
  stage.restart(kA, snapshot);
  stage.restart(kB, snapshot);
  stage.restart(kC, {});
  stage.shrink({kA, kB});
  stage.give_to(kA);
  return reads_nothing_old(stage, kA);
}

bool a_reset_to_an_unmounted_disk_waits_for_it() {
  Stage stage;
  TENURE_CHECK(stage.write(kA));
  const sim::StoredCopy unmounted = stage.copy(kB);
  stage.crash(kA);
  stage.restart(kB, {});
  stage.reset_to(kB);
  if (!reads_nothing_old(stage, kB)) return false;
  stage.restart(kB, unmounted);
  stage.give_to(kB);
  return has_every_write(stage, kB);
}

// A and B have no processes, so nothing but a fence can stop them. C is no member.
bool a_reset_outside_the_set_fences_the_last_primary() {
  Stage stage;
  stage.set_homes({kA, kB});
  stage[kC].gets_lookups = false;
  stage.rest();
  stage[kA].gets_lookups = stage[kB].gets_lookups = false;
  stage[kC].gets_lookups = true;
  stage.row().set.homes = {kC, kD};
  stage.reset_to(kC);
  TENURE_CHECK(stage.write(kC));
  return reads_nothing_old(stage, kA);
}

// The loss takes the shard's addition and its move, and an operator adds it again as it first was.
bool a_shard_that_is_added_again_does_not_begin_empty() {
  Stage stage({kA, kB});
  TENURE_CHECK(stage.write(kA));
  stage.recover({.members = {kC, kD}, .homes = {kC, kD}, .is_new = true});
  stage.row().set.is_in_doubt = false;
  stage.give_to(kC);
  return reads_nothing_old(stage, kC);
}

// B's first disk is lost. Its second is filled, has the only copy of a write, and is unmounted.
bool a_word_about_one_disk_does_not_cover_the_next() {
  Stage stage({kA, kB});
  stage.restart(kA);
  stage.restart(kB, {});
  stage.give_to(kA);
  stage.lose_disk(kB);
  TENURE_CHECK(stage.write(kA));
  const sim::StoredCopy snapshot = stage.copy(kA);
  TENURE_CHECK(stage.write(kA));
  stage.restart(kA, snapshot);
  stage.restart(kB, {});
  stage.give_to(kA);
  return reads_nothing_old(stage, kA);
}

// C has been dropped, and has run all along. It is the only member that the recovery brings back,
// and an operator ends the doubt before any daemon has compared the copies.
bool a_set_that_an_operator_has_confirmed_is_compared_all_the_same() {
  Stage stage;
  Set earlier = stage.row().set;
  earlier.members = {kC};
  stage.cut(kA, kC);
  TENURE_CHECK(stage.write(kA));
  stage.recover(earlier);
  stage.row().set.is_in_doubt = false;
  stage.heal();
  return has_every_write(stage, give_to_a_member(stage));
}

// The backup has neither D nor the move to it. A fills D, and dies before its set is stamped.
bool a_restored_pod_waits_for_a_server_that_was_added() {
  Stage stage({kA}, kOneCopyWillDo);
  const Set earlier = stage.row().set;
  TENURE_CHECK(stage.write(kA));
  stage.set_homes({kA, kD});
  TENURE_CHECK(stage.until([&] { return has(stage.members(), kD); }));
  stage.crash(kA);
  stage.shrink({kD});
  stage.give_to(kD);
  TENURE_CHECK(stage.write(kD));
  stage.crash(kD);
  stage.restart(kA);
  stage.in_service = {kA, kB, kC};
  stage.server_ids = 3;
  stage.recover(earlier);
  stage.give_to(kA);
  if (!reads_nothing_old(stage, kA)) return false;
  stage.in_service.push_back(kD);
  stage.server_ids = 4;
  stage.restart(kD);
  stage.rest();
  return has_every_write(stage, give_to_a_member(stage));
}

// Only B and C have a write. The shard goes on without them, writes on and changes its primary.
// Then B returns as a home and C as none.
bool writes_that_were_given_up_are_set_aside(bool is_reset) {
  Stage stage;
  const sim::StoredCopy snapshot = stage.copy(kA);
  stage.fills_in_pieces = is_reset;
  TENURE_CHECK(stage.write(kA));
  const Stage::WriteList given_up = stage.acknowledged;
  stage.crash(kB);
  stage.crash(kC);
  stage.restart(kA, snapshot);
  stage.row().set.homes = {kA, kD, kB};
  is_reset ? stage.reset_to(kA) : stage.give_to(kA);
  stage.lose_disk(kB);
  stage.lose_disk(kC);
  TENURE_CHECK(stage.write(kA) && stage.write(kA));
  stage.give_to(kD);
  TENURE_CHECK(stage.write(kD));
  stage.restart(kB);
  stage.restart(kC);
  TENURE_CHECK(stage.until([&] { return stage.copy(kC).stamp.is_blank(); }));
  return stage.set_aside == std::vector{given_up, given_up};
}

// A is cut off from everything, and is the only member. B has every write too.
bool a_lone_member_reads_nothing_old_after_a_reset() {
  Stage stage;
  TENURE_CHECK(stage.write(kA));
  for (const ServerId other : {kB, kC, kD}) stage.cut(kA, other);
  stage.shrink({kA});
  TENURE_CHECK(has_every_write(stage, kA));
  stage[kA].gets_lookups = false;
  stage.reset_to(kB);
  TENURE_CHECK(stage.write(kB));
  return reads_nothing_old(stage, kA);
}

// A silent member stays in the set while its primary goes on, and is then made the primary.
bool a_silent_member_leaves_the_set_before_a_write_is_answered() {
  Stage stage({kA, kB, kC}, kOneCopyWillDo);
  stage.cut(kA, kC);
  TENURE_CHECK(stage.write(kA));
  if (!has(stage.members(), kC)) return true;
  stage.crash(kA);
  stage.crash(kB);
  stage.give_to(kC);
  return reads_nothing_old(stage, kC);
}

constexpr Script kScripts[] = {
    {"ASetInDoubtWaitsForUnmountedDisks", a_set_in_doubt_waits_for_unmounted_disks,
     Bug::kBlankDiskIsAnAnswer},
    {"ASnapshotBesideABlankMemberIsNotServed", a_snapshot_beside_a_blank_member_is_not_served,
     Bug::kBlankDiskIsAnAnswer},
    {"SnapshotsBesideABlankHomeAreNotServed", snapshots_beside_a_blank_home_are_not_served,
     Bug::kBlankDiskIsAnAnswer},
    {"AResetToAnUnmountedDiskWaitsForIt", a_reset_to_an_unmounted_disk_waits_for_it,
     Bug::kResetAsksNobody},
    {"AResetOutsideTheSetFencesTheLastPrimary", a_reset_outside_the_set_fences_the_last_primary,
     Bug::kResetAsksNobody},
    {"AShardThatIsAddedAgainDoesNotBeginEmpty", a_shard_that_is_added_again_does_not_begin_empty,
     Bug::kAddedShardAsksNobody},
    {"AWordAboutOneDiskDoesNotCoverTheNext", a_word_about_one_disk_does_not_cover_the_next,
     Bug::kWordAboutDiskLasts},
    {"ASetThatAnOperatorHasConfirmedIsComparedAllTheSame",
     a_set_that_an_operator_has_confirmed_is_compared_all_the_same, Bug::kResumeSkipsComparing},
    {"ARestoredPodWaitsForAServerThatWasAdded", a_restored_pod_waits_for_a_server_that_was_added,
     Bug::kRestoreForgetsServers},
    {"WritesThatAResetGaveUpAreSetAside",
     [] { return writes_that_were_given_up_are_set_aside(true); }, Bug::kForkedCopyIsOverwritten},
    {"WritesOfDisksThatWereCalledLostAreSetAside",
     [] { return writes_that_were_given_up_are_set_aside(false); }, Bug::kForkedCopyIsOverwritten},
    {"ALoneMemberReadsNothingOldAfterAReset", a_lone_member_reads_nothing_old_after_a_reset,
     Bug::kShortSetReadsUnasked},
    {"ASilentMemberLeavesTheSetBeforeAWriteIsAnswered",
     a_silent_member_leaves_the_set_before_a_write_is_answered, Bug::kSilentMemberStaysInSet},
    {"ADeathChangesNoSet", a_death_changes_no_set, Bug::kDeriveSetFromDeath},
    {"AWriteThatWasReadStays", a_write_that_was_read_stays, Bug::kSkipComparingLastWrites},
    {"AWriteThatLandsLateIsNoNewOne", a_write_that_lands_late_is_no_new_one,
     Bug::kLateWriteOutlastsCatchUp},
    {"MembersThatDifferOnlyInTheirStampsAllStay", members_that_differ_only_in_their_stamps_all_stay,
     Bug::kCompareWholeStamps},
    {"ASetThatWasResetIsNewOnlyUntilItIsUsed", a_set_that_was_reset_is_new_only_until_it_is_used,
     Bug::kServeWhileSetIsNew},
    {"ASetInDoubtTrustsNoMember", a_set_in_doubt_is_compared_with_every_server,
     Bug::kDoubtTrustsMembers},
    {"ASetInDoubtIsComparedWithEveryServer", a_set_in_doubt_is_compared_with_every_server,
     Bug::kDoubtAsksOnlyHomes},
    {"AStampFromBeforeARecoveryIsNotRecent", a_stamp_from_before_a_recovery_is_not_recent,
     Bug::kStampFromBeforeLossCounts},
    {"RestartedCopiesWithOneStampAreMadeEqual", restarted_copies_with_one_stamp_are_made_equal,
     Bug::kKeepEqualRestartedCopies},
    {"ANewShardOutlastsThePrimaryThatBeganIt", a_new_shard_outlasts_the_primary_that_began_it,
     Bug::kRecordBeforeFirstStamp},
    {"AShardWithAUsedNumberBeginsEmpty", a_shard_with_a_used_number_begins_empty,
     Bug::kDeletedShardsDataStays},
    {"ADeletedShardsPrimaryAnswersNothingForTheNext",
     a_deleted_shards_primary_answers_nothing_for_the_next, Bug::kDeletedShardsPrimaryStays},
    {"AResetHoldsOnceAClientHasSeenIt", a_reset_holds_once_a_client_has_seen_it,
     Bug::kReadBeforeStamp},
    {"ADeposedPrimaryReadsNothingOld", a_deposed_primary_reads_nothing_old, Bug::kReadsAskNobody},
    {"ReadsAskACopyThatIsBeingAdded", reads_ask_a_copy_that_is_being_added,
     Bug::kReadsSkipAddedCopy},
    {"WritesReachACopyThatIsBeingAdded", writes_reach_a_copy_that_is_being_added,
     Bug::kWritesSkipAddedCopy},
    {"ADeposedPrimaryFillsNothing", a_deposed_primary_fills_nothing, Bug::kFillWithoutReadingSet},
    {"ASetThatWasReadGetsIntoNoStamp", a_set_that_was_read_gets_into_no_stamp,
     Bug::kAdoptSetThatWasRead},
};

}  // namespace

std::span<const Script> scripts() { return kScripts; }

}  // namespace tenure::replica
