#include "consensus/quorum.h"

#include <fmt/format.h>

#include "base/planted.h"
#include "base/recovery_words.h"

namespace tenure::consensus {
namespace {

enum class Standing { kVotes, kHeir, kLost, kSilent };

const Finding* finding_of(Findings findings, ServerId memory) {
  const auto found = std::find_if(findings.begin(), findings.end(), [&](const Finding* finding) {
    return finding->memory == memory;
  });
  return found == findings.end() ? nullptr : *found;
}

bool has_accepted(Findings findings, const Member& member, Ballot ballot, const Record& record) {
  const Finding* finding = finding_of(findings, member.memory);
  if (!finding || !finding->newest) return false;
  const Accepted& held = *finding->newest;
  return held.written_for == member.incarnation && held.ballot == ballot &&
         held.record.position == record.position && held.record.entry == record.entry;
}

bool is_removed(const Settings& settings, const Member& member) {
  return std::ranges::count(settings.removed, member.memory) > 0;
}

// A server that the pod has yet to tell this process of may be anywhere.
bool is_gone(const Settings& settings, const Member& member) {
  return is_removed(settings, member) ||
         (member.memory.value < settings.servers &&
          !std::ranges::count(settings.cell, member.memory, &Site::memory));
}

// A memory that holds a fork cannot tell whether that was decided, and ballots, which a recovery
// takes from clocks, need not tell either. So it has no say in any other branch.
bool is_on_another_branch(const Finding& finding, const Record& record) {
  return finding.newest && finding.newest->record.forks != record.forks &&
         !record.starts_branch() && !planted(Bug::kVoteAcrossBranches);
}

Standing standing_of(Findings findings, const Record& record, const Member& member) {
  const Finding* finding = finding_of(findings, member.memory);
  if (!finding) return Standing::kSilent;
  if (planted(Bug::kIgnoreIncarnation)) return Standing::kVotes;
  const bool itself = finding->info.incarnation == member.incarnation;
  // Only an operator's recovery makes a member of a memory without a record. Any other is damaged.
  const bool damaged = !finding->newest && !(itself && !record.forks.empty());
  if (damaged || !finding->descends_from(member.incarnation)) return Standing::kLost;
  if (is_on_another_branch(*finding, record)) return Standing::kLost;
  return itself ? Standing::kVotes : Standing::kHeir;
}

bool has_most_members(Findings findings, const Record& record) {
  return majority(record.after, [&](const Member& member) {
    return standing_of(findings, record, member) <= Standing::kHeir;
  });
}

template <typename Condition>
const Accepted* newest_where(Findings findings, Condition holds) {
  const Accepted* newest = nullptr;
  for (const Finding* finding : findings) {
    if (finding->newest && holds(finding->newest->record) &&
        (!newest || outranks(*finding->newest, *newest))) {
      newest = &*finding->newest;
    }
  }
  return newest;
}

// Whether the record's members make quorums, if each silent one turns out as given.
bool has_quorums(const Settings& settings, Findings findings, const Record& record,
                 const Trust& given, Standing silent) {
  const auto voter_for = [&](const Member& member) -> std::optional<Incarnation> {
    Standing standing = standing_of(findings, record, member);
    if (standing == Standing::kSilent && !is_gone(settings, member)) standing = silent;
    if (standing == Standing::kVotes) return member.incarnation;
    if (standing == Standing::kHeir) return finding_of(findings, member.memory)->info.incarnation;
    return std::nullopt;
  };
  const Trust& trust = planted(Bug::kTakeOverOnMajority) ? given.allowing(0) : given;
  const bool needs_all = record.starts_branch() || planted(Bug::kWaitForAll);
  return (trust.is_quorum(record.before, voter_for, needs_all) || planted(Bug::kOneSetOfMembers)) &&
         trust.is_quorum(record.after, voter_for, needs_all);
}

// Enough silent memories could be a majority of members that none of the others has heard of.
bool are_few_silent(const Settings& settings, size_t answered) {
  return settings.cell.size() - answered < majority_of(settings.replicas);
}

// The mark after a record takes decoding, so it is worked out only where it can matter.
bool is_below(const Watermark& watermark, const Settings& settings, const Record& record) {
  const uint64_t mark = record.mark < watermark.mark ? settings.mark_after(record) : record.mark;
  return watermark.is_above(record, mark) && !planted(Bug::kIgnoreWatermark);
}

std::string_view describe(memory::Origin origin) {
  switch (origin) {
    case memory::Origin::kUnsynced:
      return "lost power with writes unsynced";
    case memory::Origin::kEmpty:
      return "came back empty";
    case memory::Origin::kOld:
      return "came back with old files";
    case memory::Origin::kDamaged:
      return "came back damaged";
    default:
      return "has lost its data";
  }
}

std::string_view describe(Findings findings, const Record& record, const Member& member) {
  switch (standing_of(findings, record, member)) {
    case Standing::kVotes:
      return "votes";
    case Standing::kHeir:
      return "lost its witness";
    case Standing::kLost: {
      const Finding& finding = *finding_of(findings, member.memory);
      return finding.descends_from(member.incarnation) && is_on_another_branch(finding, record)
                 ? "holds another branch of the log"
                 : describe(finding.info.origin);
    }
    case Standing::kSilent:
      break;
  }
  return "does not answer";
}

}  // namespace

std::vector<ServerId> memories_of(const Record& record) {
  std::vector<ServerId> memories;
  for (const Members* members : {&record.after, &record.before}) {
    for (const Member& member : *members) {
      if (std::find(memories.begin(), memories.end(), member.memory) == memories.end()) {
        memories.push_back(member.memory);
      }
    }
  }
  return memories;
}

Members members_of(const Record& record) {
  Members members = record.after;
  std::ranges::copy_if(record.before, std::back_inserter(members),
                       [&](const Member& old) { return !std::ranges::count(record.after, old); });
  return members;
}

std::vector<ServerId> voters_of(const Record& record, Findings findings) {
  std::vector<ServerId> voters;
  for (const Member& member : record.after) {
    if (standing_of(findings, record, member) == Standing::kVotes) voters.push_back(member.memory);
  }
  return voters;
}

const Accepted* newest_in(Findings findings) {
  // A record counts wherever it is found: some leader proposed it, so its value is safe.
  const Accepted* newest = newest_where(findings, [](const Record&) { return true; });
  if (!newest) return nullptr;
  // A recovery that found no trace of a branch may have replaced it under a lower ballot. Had it
  // been the other way round, most members of this rival would have been given the other's fork.
  const auto is_of_rival = [&](const Record& record) {
    return !record.forks.empty() && !std::ranges::count(newest->record.forks, record.forks.back());
  };
  const Accepted* rival = newest_where(findings, is_of_rival);
  const bool has_replaced_it = rival && !rival->record.starts_branch() &&
                               has_most_members(findings, rival->record) &&
                               !has_most_members(findings, newest->record);
  return has_replaced_it ? rival : newest;
}

BallotProgress::BallotProgress(Findings findings) {
  for (const Finding* finding : findings) {
    if (!finding->newest) continue;
    note(finding->newest->ballot, finding->newest->record.position);
    for (const auto& [ballot, position] : finding->newest->earlier) note(ballot, position);
  }
}

void BallotProgress::note(Ballot ballot, Position position) {
  furthest_[ballot] = std::max(furthest_[ballot], position);
}

bool BallotProgress::went_beyond(const Accepted& accepted) const {
  const auto found = furthest_.find(accepted.ballot);
  return found != furthest_.end() && found->second > accepted.record.position;
}

// The oldest are those of the member that has been away for longest.
std::vector<Reach> BallotProgress::to_pass_on(Ballot own) const {
  constexpr ptrdiff_t kMostAtEachEnd = 16;
  std::vector<Reach> reaches;
  for (const auto& [ballot, position] : furthest_) {
    if (ballot >= needed_from_ && ballot != own) reaches.push_back({ballot, position});
  }
  if (std::ssize(reaches) > 2 * kMostAtEachEnd) {
    reaches.erase(reaches.begin() + kMostAtEachEnd, reaches.end() - kMostAtEachEnd);
  }
  return reaches;
}

bool is_shown_decided(const Record& record, Findings findings) {
  const BallotProgress ballots(findings);
  return std::ranges::any_of(findings, [&](const Finding* one) {
    if (!one->newest) return false;
    if (ballots.went_beyond(*one->newest) && one->newest->record.entry == record.entry) return true;
    const auto holds = [&](const Member& member) {
      return has_accepted(findings, member, one->newest->ballot, record);
    };
    return majority(record.before, holds) && majority(record.after, holds);
  });
}

bool is_held_by_all(const Accepted& accepted, Findings findings) {
  return std::ranges::all_of(members_of(accepted.record), [&](const Member& member) {
    return has_accepted(findings, member, accepted.ballot, accepted.record);
  });
}

void Missing::note(const Member& member, std::optional<Incarnation> voter) {
  if (!voter) return absent.push_back(member);
  const Member heir{member.memory, *voter};
  if (heir != member && !std::ranges::count(heirs, heir)) heirs.push_back(heir);
}

Missing missing_from(Findings findings) {
  Missing missing;
  const Accepted* newest = newest_in(findings);
  if (!newest) return missing;
  missing.position = newest->record.position;
  for (const Member& member : members_of(newest->record)) {
    const Standing standing = standing_of(findings, newest->record, member);
    if (standing == Standing::kHeir) {
      missing.note(member, finding_of(findings, member.memory)->info.incarnation);
    } else if (standing != Standing::kVotes) {
      missing.note(member, std::nullopt);
    }
  }
  return missing;
}

Verdict judge(const Settings& settings, Findings findings, const Trust& trust) {
  const Accepted* newest = newest_in(findings);
  const auto suffices = [&](Standing silent) {
    return newest && has_quorums(settings, findings, newest->record, trust, silent);
  };
  if (suffices(Standing::kSilent)) {
    if (!is_below(trust.watermark, settings, newest->record)) {
      return {Verdict::Kind::kQuorum, newest};
    }
    // A member that is silent may still hold what the others have forgotten.
    const auto is_heard = [&](const Member& member) {
      return finding_of(findings, member.memory) || is_gone(settings, member);
    };
    const bool is_lost = are_few_silent(settings, findings.size()) &&
                         std::ranges::all_of(members_of(newest->record), is_heard);
    return {is_lost ? Verdict::Kind::kHopeless : Verdict::Kind::kTooFew, newest, true};
  }
  // A fork waits for all its memories, but another may take its place as safely as it began.
  const bool hopeless = are_few_silent(settings, findings.size()) &&
                        (!suffices(Standing::kVotes) || newest->record.starts_branch());
  return {hopeless ? Verdict::Kind::kHopeless : Verdict::Kind::kTooFew, newest};
}

std::string explain(const Settings& settings, Findings findings) {
  const Accepted* newest = newest_in(findings);
  if (!newest) {
    return fmt::format("{} of the cell's {} memories answer, and none holds the group",
                       findings.size(), settings.cell.size());
  }
  std::vector<std::string> parts;
  for (const Member& member : members_of(newest->record)) {
    std::string_view state = describe(findings, newest->record, member);
    if (is_gone(settings, member)) state = "lies in another cell";
    if (is_removed(settings, member)) state = "was removed from the pod";
    parts.push_back(fmt::format("memory {} {}", member.memory, state));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

bool are_enough_to_fork(const Settings& settings, size_t answered) {
  return answered >= settings.replicas && are_few_silent(settings, answered);
}

std::string bar_to_recovery(const Settings& settings, Findings findings, const Trust& trust,
                            bool log_lost) {
  const Verdict verdict = judge(settings, findings, trust);
  if (verdict.may_lead() && !log_lost) return "it has a memory majority, and needs no recovery";
  if (verdict.kind == Verdict::Kind::kTooFew || findings.size() < settings.replicas) {
    return fmt::format("{} answer. Start them, with empty disks if need be",
                       kRecoveryLacksMemories);
  }
  return {};
}

}  // namespace tenure::consensus
