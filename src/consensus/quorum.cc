#include "consensus/quorum.h"

#include <fmt/format.h>

#include "base/planted.h"

namespace tenure::consensus {
namespace {

enum class Standing { kVotes, kHeir, kLost, kSilent };

const Finding* finding_of(Findings findings, ServerId memory) {
  const auto found = std::find_if(findings.begin(), findings.end(), [&](const Finding* finding) {
    return finding->memory == memory;
  });
  return found == findings.end() ? nullptr : *found;
}

bool is_removed(const Settings& settings, const Member& member) {
  return std::ranges::count(settings.removed, member.memory) > 0;
}

Standing standing_of(Findings findings, const Record& record, const Member& member) {
  const Finding* finding = finding_of(findings, member.memory);
  if (!finding) return Standing::kSilent;
  if (planted(Bug::kIgnoreIncarnation)) return Standing::kVotes;
  const bool itself = finding->info.incarnation == member.incarnation;
  // Only an operator's recovery makes a member of a memory without a record. Any other is damaged.
  const bool damaged = !finding->newest && !(itself && !record.forks.empty());
  if (damaged || !finding->descends_from(member.incarnation)) return Standing::kLost;
  return itself ? Standing::kVotes : Standing::kHeir;
}

// The best that the record's members come to, if each silent one turns out as given.
Verdict::Kind count(const Settings& settings, Findings findings, const Record& record,
                    Standing silent) {
  const auto standing = [&](const Member& member) {
    const Standing found = standing_of(findings, record, member);
    if (found != Standing::kSilent) return found;
    return is_removed(settings, member) ? Standing::kLost : silent;
  };
  const auto votes = [&](const Member& member) { return standing(member) == Standing::kVotes; };
  const auto present = [&](const Member& member) { return standing(member) <= Standing::kHeir; };
  const auto all_present = [&](const Members& members) {
    if (planted(Bug::kResumeOnMajority)) return majority(members, present);
    return std::all_of(members.begin(), members.end(), present);
  };

  const bool waits_for_all =
      record.starts_branch() || (planted(Bug::kWaitForAll) && !all_present(record.after));
  const bool before = majority(record.before, votes) || planted(Bug::kOneSetOfMembers);
  if (before && majority(record.after, votes) && !waits_for_all) return Verdict::Kind::kQuorum;
  // A disk may have been rolled back unseen. Only by hearing all is one that was not sure to be
  // heard.
  const auto suffices = [&](const Members& members) {
    return (majority(members, votes) && !waits_for_all) || all_present(members);
  };
  if (suffices(record.before) && suffices(record.after)) return Verdict::Kind::kHeirs;
  return Verdict::Kind::kTooFew;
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
    case Standing::kLost:
      return describe(finding_of(findings, member.memory)->info.origin);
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

std::vector<ServerId> voters_of(const Record& record, Findings findings) {
  std::vector<ServerId> voters;
  for (const Member& member : record.after) {
    if (standing_of(findings, record, member) == Standing::kVotes) voters.push_back(member.memory);
  }
  return voters;
}

Verdict judge(const Settings& settings, Findings findings) {
  // A record counts wherever it is found: some leader proposed it, so its value is safe.
  Verdict verdict;
  for (const Finding* finding : findings) {
    if (finding->newest && (!verdict.newest || outranks(*finding->newest, *verdict.newest))) {
      verdict.newest = &*finding->newest;
    }
  }
  // Enough silent memories could be a majority of members that none of the others has heard of.
  const bool heard_enough = settings.cell.size() - findings.size() < majority_of(settings.replicas);
  if (verdict.newest) {
    const Record& record = verdict.newest->record;
    verdict.kind = count(settings, findings, record, Standing::kSilent);
    if (count(settings, findings, record, Standing::kVotes) != Verdict::Kind::kTooFew)
      return verdict;
  }
  if (heard_enough) verdict.kind = Verdict::Kind::kHopeless;
  return verdict;
}

std::string explain(const Settings& settings, Findings findings) {
  const Verdict verdict = judge(settings, findings);
  std::vector<std::string> parts;
  if (verdict.newest) {
    const Record& record = verdict.newest->record;
    Members members = record.after;
    std::copy_if(record.before.begin(), record.before.end(), std::back_inserter(members),
                 [&](const Member& old) { return !std::ranges::count(record.after, old); });
    for (const Member& member : members) {
      const std::string_view state = is_removed(settings, member)
                                         ? "was removed from the pod"
                                         : describe(findings, record, member);
      parts.push_back(fmt::format("memory {} {}", member.memory, state));
    }
  } else {
    parts.push_back(fmt::format("{} of the cell's {} memories answer, and none holds the group",
                                findings.size(), settings.cell.size()));
  }
  const bool hopeless = verdict.kind == Verdict::Kind::kHopeless;
  return fmt::format("{}: {}. {}", hopeless ? "too many votes are lost" : "no memory majority",
                     fmt::join(parts, ", "),
                     hopeless ? "It stays unavailable until an operator runs `tenure recover`"
                              : "Bring back those that do not answer");
}

std::string bar_to_recovery(const Settings& settings, Findings findings, bool log_lost) {
  const Verdict verdict = judge(settings, findings);
  if (verdict.may_lead() && !log_lost) return "it has a memory majority, and needs no recovery";
  if (verdict.kind == Verdict::Kind::kTooFew || findings.size() < settings.replicas) {
    return "too few of its cell's memories answer. Start them, with empty disks if need be";
  }
  return {};
}

}  // namespace tenure::consensus
