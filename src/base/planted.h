// Bugs that tests can plant, to show that the simulator would catch them. Each removes one guard.
// Only code compiled with TENURE_PLANTED_BUGS has the switch; elsewhere planted() is constant.
#pragma once

namespace tenure {

enum class Bug {
  kNone,
  // These are in the replica library.
  kCopyObeysOldToken,          // A copy obeys whoever asks.
  kSessionOutlastsRun,         // A primary goes on using a copy that has restarted.
  kTrustRestartedCopy,         // A takeover counts such a copy as having run all along.
  kSkipComparingLastWrites,    // It keeps members whose last writes differ.
  kCompareWholeStamps,         // It drops members that the last primary had yet to stamp.
  kLateWriteOutlastsCatchUp,   // It judges a member while an old write may be on its way to it.
  kServeWhileSetIsNew,         // It needs no record though the set is new,
  kDoubtTrustsMembers,         // or in doubt.
  kFirstRecentMemberWins,      // Among restarted members, it waits for one with the set's version.
  kRestartedMembersSuffice,    // It never asks the other servers,
  kSearchAsksOnlyHomes,        // or asks only the homes,
  kDoubtAsksOnlyHomes,         // or does so for a set in doubt.
  kStampFromBeforeLossCounts,  // A stamp may have the set's version though a recovery lies between.
  kNewestMustBeMember,         // A shard waits if its newest copy is outside the set.
  kKeepEqualRestartedCopies,   // Restarted copies with one stamp count as having the same data.
  kBlankSetBeginsEmpty,        // A used shard begins anew if no copy can be found.
  kReadsShowLoneWrite,         // A read shows a write that is on fewer than `min_copies` copies.
  kBlankDiskIsAnAnswer,        // It goes on from an old copy while the others are blank.
  kResetAsksNobody,            // It takes a set that an operator has reset for that of a new shard,
  kAddedShardAsksNobody,       // or that of a shard which is added again after a loss.
  kWordAboutDiskLasts,         // An operator's word that a disk is lost holds for later tenures.
  kResumeSkipsComparing,       // It trusts the members once an operator has ended the doubt.
  kRestoreForgetsServers,      // It goes on though a stamp names a server that the pod lacks.
  kForkedCopyIsOverwritten,    // It sets no copy aside.
  kShortSetReadsUnasked,       // A set that is too small for writes is read without the pod's word.
  kRecordBeforeFirstStamp,     // A new set is recorded while its disks are still blank.
  kDeletedShardsDataStays,     // A shard takes over the data of the last one with its number.
  kDeletedShardsPrimaryStays,  // It does not fence that one's copies, unless they are its members.
  kCallPassesToNextShard,      // A call's `born` is not looked at.
  kReadBeforeStamp,            // A primary stamps the members only by its writes.
  kReadsAskNobody,             // A primary reads its own copy and asks no other.
  kReadsSkipAddedCopy,         // It does not ask a copy that it has asked to add,
  kWritesSkipAddedCopy,        // or does not wait for that copy's writes.
  kSilentMemberStaysInSet,     // It goes on without a silent member, and does not tell the pod.
  kAcknowledgeOnOneCopy,       // It ignores `min_copies`.
  kRejoinUnfilled,             // It puts a copy back as it is, if it has itself written nothing.
  kFillWithoutReadingSet,      // It fills a copy though it may have been deposed.
  kDeriveSetFromDeath,         // It works out for itself whom the pod has excused.
  kAdoptSetThatWasRead,        // It adopts a set that may be from after its tenure.
  kEraseWithoutPrimarysWord,   // A copy that is neither a home nor a member erases itself.
  // The rest are in the pod.
  kOverwriteOnlyCopy,      // A record is written over the newest one instead of beside it.
  kTrustLength,            // A record of the right length counts as complete.
  kGrantToProcess,         // A host checks who holds the grant, but not under which key.
  kIgnoreIncarnation,      // Quorums count memories, whatever they have forgotten.
  kOneSetOfMembers,        // A takeover hears a majority of only one side of a change of members.
  kKeepLoser,              // A lagging memory's last record is taken for decided.
  kUnguardedTakeoverRead,  // A takeover's reads do not fail with the grant.
  kReportFromNeighbour,    // A process reports a record because it saw it on a majority.
  kSkipConfirm,            // A leader answers "undecided" or "newest" without asking a majority.
  kDropAccepted,           // A takeover forgets a record that its own process proposed.
  kWaitForAll,             // A takeover waits for every member.
  kReportEarly,            // A record is reported one acknowledgement short of a majority.
  kGapIsUnchanged,         // Missing history is read as "nothing changed".
  kTrustOldFiles,          // A host keeps its incarnation without asking the witness.
  kRefuseWhilePending,     // A proposal is refused though the leader may hold an earlier try of it.
  kConfirmWithNoBytes,     // A leader confirms with a read of no bytes, which no card checks.
  kKeysComeRound,          // A host keeps a window whose keys are used up.
  kSealByOwnClock,         // A leader believes its own wall clock.
  kWaitForClocks,          // A group whose log is ahead of time waits for the clocks to get there.
  kLateFailover,           // One shard in 25 stays with a dead primary for up to five epochs.
  kFailoverOnlyOnVerdict,  // A leader looks for dead primaries only when it hears of a death.
  kIgnoreRestart,          // A server that is back before it is missed keeps its tokens.
  kNarrowFilter,           // A filter looks only at a failover's own primary and the settled one.
  kForgetFailovers,        // A checkpoint has their values as decided, but not as in force.
  kViewIgnoresSets,    // A view goes by the drawn candidates, though the shard has a set or a list.
  kViewIgnoresAtOnce,  // It takes an instance that was decided at once.
  kViewNamesDoubtful,  // It gives a shard to a server that has not been heard from.
  kThirdHop,           // A shard fails over however many of its failovers have yet to settle.
  kHopKeepsToken,      // A failover to the server that had the shard begins no new tenure.
  kViewGoesTooFar,     // A view may decide epochs that a recovery would not write off.
  kDrainInFailover,    // A view takes the shards of a drained server.
  kWaitingTenureGoesOn,         // A restart ends no tenure of a shard that has to wait.
  kForgetEndedTenures,          // Or a checkpoint forgets that it did.
  kSetWithoutTenure,            // Anyone may change a shard's candidates.
  kSetInOldTenure,              // A primary may do so with a token from before it lost the shard.
  kSetAnyVersion,               // A request to do so is taken however late it comes.
  kSetDespitePromise,           // A candidate is dropped though a value decided at once names it.
  kLossNamesShardsWithoutSets,  // After a loss, a shard whose first set may be lost has a primary.
  kAtOnceIgnoresSet,            // A value is decided at once for a server that has been dropped.
  kSetDespitePassedOver,   // Or though such a value, passed over by a failover, has yet to settle.
  kGoByOldMap,             // A leader's own map says who is drained, and not its group's roster.
  kAtOnceIgnoresList,      // A value is decided at once for a server that a list leaves out.
  kLateListWins,           // An operator's list takes the place of one with a later ticket.
  kHomesOutliveShard,      // Homes go to whichever shard has their number by then,
  kHomesReplaceAny,        // or replace other homes than their caller had seen.
  kResumeWithOldLists,     // A recovery that may have lost lists withholds no shard for that.
  kRetireLastCopy,         // A group lets a server be removed though it has a last copy.
  kRemoveUnfilled,         // A server is removed before its shards' sets are full without it.
  kRemoveBesideLoneCopy,   // Or while a shard whose set has dropped it is down to one copy.
  kReplaceBesideLoneCopy,  // A server is replaced in that case.
  kLiveMemberIsACopy,      // A member counts though it has no daemon, or nobody has taken over.
  kRestartedCopyCounts,    // Or though its daemon has restarted since its primary confirmed it.
  kRemovedStaysInSets,     // A removed server is taken out of no set.
  kDrainByStaleStatus,    // A drain is judged by what the groups said before its rival was decided.
  kRestartMovesShards,    // In an announced restart, a tenure that has ended goes to any candidate.
  kSetDespiteRetirement,  // A set may come to rely on a server that its group has let go.
  kEqualSetIsRepeat,      // A request is DECIDED since somebody else has made the same set.
  kBlankRunBeginsAtOnce,  // A blank machine's daemon hears of values meant for the old machine.
  kSetGainsReplaced,      // A set may gain a server whose blank machine is awaited.
  kOutOfSyncInOldTenure,  // A primary drops a server from sets that it has lost and gained since,
  kOutOfSyncAnyVersion,   // or that have taken the server back in,
  kOutOfSyncUnjudged,     // or that must keep it.
  kReleaseOfOldTenure,    // A late release ends the tenure that its server has now.
  kReleasedShardStays,    // A released shard whose move is called off gets no new tenure.
  kHandOverWaitsForEver,  // A planned move has no deadline.
  kResignerIsTaker,       // A resigned shard may go straight back to a server that has resigned it,
  kResignerIsHome,        // or a failback sends it there.
  kResignationsNeverLapse,  // Or it never goes to one, though no other member is alive.
  kResignationOutlastsSet,  // A resignation still counts when the set has changed.
  kResignationIsSentOnce,   // A process does not repeat a resignation for which there was no taker.
  kForgetResigners,         // A checkpoint leaves the resignations out.
  kForgetSets,              // A checkpoint leaves the shards' candidates out.
  kClientsValuesGoHome,     // Going home moves shards that clients placed.
  kGoHomeAtOnce,            // Shards go home to a server that has only just come back.
  kDaemonNeverLate,         // A server keeps its shards though its storage daemon has hung.
  kIgnoreDaemonRestart,     // A daemon that is back before it is missed keeps its tokens.
  kTrustSuspectDaemon,      // Shards go to a server whose daemon hung with their last primary's.
  kNoColdStart,             // The first daemon to call, or to come back, takes every shard.
  kBeginAtNewest,           // A daemon's new run is sent the epoch that its last run may have had,
  kBeginAtFailover,         // or one in which that was sent a failover.
  kOldRunWatchesOn,         // A daemon's old run goes on hearing what the new one does.
  kOldRunKeepsTenure,       // Or it can go on changing its shards' candidates.
  kOldRunChangesSets,       // Or it can do so with an epoch that it has read.
  kForgetRuns,              // A process that restarts takes any run for the newest.
  kAnyRunResumes,           // A run resumes its watch at a process that has not seen it begin.
  kServeResumesPastGap,     // A Serve stream goes on, though its daemon has missed events.
  kServeLastNewsWins,   // It gives a shard back on news of an epoch before the one that took it.
  kServeHidesRenewal,   // It gives no new token for a shard that its daemon holds already.
  kServeHidesOperator,  // It does not tell of a set that somebody else has changed.
  kServeDropsUnseen,    // A copy leaves the sets of shards that the daemon has not taken over.
  kServeTellsLaterSet,  // A primary is told of a set that was made after its tenure had ended.
  kExcuseKeepsVersion,  // A view takes a dead server out of a set, and the version stays.
  kExcuseForUnaware,  // It does so though a daemon that stays has not said that it keeps its sets,
  kExcuseTooMany,     // or fewer than `min_copies` stay,
  kExcuseInDoubt,     // or the set is in doubt,
  kExcuseDespitePromise,     // or a value that was decided at once names that server.
  kExcuseUntold,             // The shard's primary is not told of it.
  kListKeepsVersion,         // An operator's list voids no request that was built on the last.
  kHomesChangeSet,           // New homes become the set, though a storage daemon has begun.
  kHomesUntold,              // A primary is not told that its shard has new homes.
  kForgetHomes,              // A checkpoint leaves the homes out.
  kOperatorAddsCopy,         // An operator may add a server to a set.
  kShrinkEndsNew,            // A new set passes for a primary's once an operator has shrunk it.
  kShrinkBecomesReset,       // A shrink to one server that has been dropped resets the set to it.
  kResetKeepsTenure,         // A tenure goes on though an operator has reset its set.
  kOvertakenResetConflicts,  // A reset is answered CONFLICT once its new primary has changed the
                             // set.
  kDrainedIsLastResort,      // A drained server gains the shards that have no other live candidate.
  kUnsharedWatches,          // Each watch asks the leaders for itself.
  kUnrationedWatches,        // A process asks at once for every old table that its watches want.
  kAskForFarEpochs,          // A watch asks for its first epoch however far off that is.
  kCachedNewest,             // A watch begins at an epoch that was the newest for an earlier one.
  kBothRivalsCreate,         // A shard is created though another has its number.
  kDeathForgetsRequest,  // A late try of a creation makes a second shard once the first is deleted.
  kDeleteAnyBirth,       // A late try of a deletion takes the shard that has the number now.
  kDeleteDespitePromise,   // A shard is deleted though a value decided at once will name a primary.
  kViewFillsVacantRow,     // A view gives a primary to a number that is no shard.
  kProposalOutlivesShard,  // A proposal for a deleted shard may win for its successor.
  kFollowAcrossFork,  // A follower of records goes on across a recovery with the rows that it has.
  kAnswerAllAtOnce,   // A leader answers all that it can in one step.
  kResumeOnMajority,  // Heirs count as if no disk could have been rolled back,
  kTakeOverOnMajority,   // or do so only in a takeover,
  kDecideOnMajority,     // in deciding,
  kConfirmOnMajority,    // or in confirming.
  kCountUnreadHeirs,     // A leader counts heirs that its takeover did not read.
  kNoWaitForAbsent,      // Heirs are trusted as `rollbacks` says without waiting for the absent.
  kVouchIsInherited,     // A vouch holds for every later incarnation of the memory.
  kForkOnQuorum,         // A restart of the log is decided or adopted without all its members.
  kForkOnMembersOnly,    // It is kept from the memories that answered and were not chosen.
  kVoteAcrossBranches,   // A memory that holds a fork still votes for the branch before it.
  kForkKeepsLoser,       // A recovery keeps the newest record, though it may have lost.
  kWaitForAllHeirs,      // Heirs count only all together, however long one stays away.
  kAnyMapIsNewest,       // Without a quorum of its log, a pod map counts as the newest unasked.
  kMapKeepsItsDead,      // The pod map's log never replaces a memory that is gone.
  kSkipEmptyCells,       // A process looks for no groups in a cell that it knows to have none.
  kAnyRescuerKeepsCell,  // The first rank stays away while the routes name a rescuer that answers.
  kAnyClaimIsProgress,   // The ranks count from a group's last claim, and not its last decision.
  kOnlookerKeepsPlace,   // An outsider that leads nothing never yields the spare place.
  kSlowJudgeIsBlind,     // A judge whose own memories are slow gives no verdict on a dark cell.
  kSilenceInTime,        // A judge condemns a process whose probes it has had to leave out.
  kVerdictOutlastsCut,   // What a judge found behind a cut still counts when that has healed.
  kNoFence,              // A later generation in a key stops neither a grant nor an old process.
  kIgnoreKeptMap,        // A process starts from its first files, whatever map it has kept.
  kReadNewestRecord,     // Over full disks, the newest record that is found counts as decided.
  kIgnoreWatermark,      // A takeover adopts less than its process knows to be decided.
  kIgnorePeersWatermarks,  // A process believes only what it has seen decided itself.
  kConfirmPastRecord,  // A leader confirms while a change that it posted before is still uncounted.
  kNoInquiry,          // Heirs resume with no question to the other processes or the logs.
};

// It shows that the checks catch each of these. Off, since each breaks a promise: turn it on only
// in tests, as the `planted` preset does. journal/checks.md says what caught which.
#ifdef TENURE_PLANTED_BUGS
inline Bug planted_bug = Bug::kNone;
inline bool planted(Bug bug) { return planted_bug == bug; }
#else
constexpr bool planted(Bug) { return false; }
#endif

}  // namespace tenure
