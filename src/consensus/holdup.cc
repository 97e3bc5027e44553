// How a Leader tells that members which answer, and do not work, keep it from a quorum.
//
// These are hints. They end a ballot and begin the heirs' wait, and no vote is counted by them.

#include <fmt/format.h>

#include "consensus/leader.h"

namespace tenure::consensus {
namespace {

// A disk that comes back within so many limits of a takeover keeps its place, and its history.
constexpr int kLimitsBeforeNextFork = 4;

bool makes_quorums(const Record& record, const Trust& trust, auto voter_for) {
  return trust.is_quorum(record.before, voter_for, record.starts_branch()) &&
         trust.is_quorum(record.after, voter_for, record.starts_branch());
}

std::vector<Marks> with_all_after(uint64_t mark, std::vector<Marks> marks) {
  if (marks.empty() || marks.back().last < mark) marks.push_back({.first = mark + 1});
  marks.back().last = kAllMarks.last;
  return marks;
}

}  // namespace

// A recovery has rules of its own.
const Record* Leader::record_at_stake() const {
  if (plan_.recovery && !leading()) return nullptr;
  if (!members_.empty()) return &log_.newest;
  return plan_.newest ? &*plan_.newest : nullptr;
}

// The member itself or its heir, unless that fails or has long done nothing that it was asked to.
std::optional<Incarnation> Leader::worker_for(const Member& member) const {
  const memory::HostInfo& info = environment_.last_info(member.memory);
  const ReplicaProgress* progress = tracker_.find(member.memory);
  // A host that hangs goes on taking writes under a grant that it has given.
  const bool serves = progress && progress->replica && progress->replica->finding() &&
                      environment_.contact(member.memory) == Contact::kStuck && !info.disk_hangs &&
                      !info.disk_failing;
  if (is_absent(environment_, member.memory) && !serves) return {};
  if (!is_or_succeeds(info, member.incarnation)) return {};
  const bool is_awaited =
      progress && (!members_.empty() || !progress->replica || !progress->replica->finding());
  const Instant overdue = environment_.now() - environment_.settings().takeover_limit / 2;
  if (is_awaited && std::max(progress->useful_at, started_) < overdue) return {};
  return info.incarnation;
}

bool Leader::has_working_quorum(const Trust& trust) const {
  const Record* record = record_at_stake();
  return !record || makes_quorums(*record, trust, [&](const Member& m) { return worker_for(m); });
}

std::optional<Missing> Leader::holdup() const {
  // An heir that has turned up since the takeover can vote only under another ballot.
  const auto voter_for = [&](const Member& member) {
    const std::optional<Incarnation> worker = worker_for(member);
    return worker && (members_.empty() || tracker_.stands_for(member, *worker)) ? worker
                                                                                : std::nullopt;
  };
  const Record* record = record_at_stake();
  if (!record || makes_quorums(*record, plan_.trust, voter_for)) return std::nullopt;
  Missing missing{.position = record->position};
  for (const Member& member : members_of(*record)) missing.note(member, worker_for(member));
  return missing;
}

std::array<Members, 2> Leader::members_at_stake() const {
  const Record* record = record_at_stake();
  return record ? std::array{record->before, record->after} : std::array<Members, 2>();
}

std::vector<ServerId> Leader::awaiting_vouch() const {
  const std::optional<Missing> missing = holdup();
  if (!missing || !has_working_quorum(plan_.trust.allowing(0))) return {};
  return plan_.trust.doubted_among(missing->heirs);
}

std::string Leader::explain_holdup() const {
  std::vector<std::string> parts;
  for (const Member& member : holdup().value_or(Missing()).absent) {
    parts.push_back(fmt::format("memory {} takes no write", member.memory));
  }
  const bool only_waits =
      has_working_quorum(plan_.trust.allowing(environment_.settings().rollbacks));
  return fmt::format("it waits for memories that do not work: {}. {}{}", fmt::join(parts, ", "),
                     only_waits ? "It resumes without them after replace_after_ms" : "Mend them",
                     kVouchResumes);
}

// A fork needs every memory that gave its grant, even if that one's disk then fills or hangs.
// Empty unless some have long been late, and others have not.
std::vector<ServerId> Leader::late_for_fork() const {
  const bool forks = plan_.recovery || (plan_.newest && plan_.newest->starts_branch());
  if (!forks || leading() ||
      environment_.now() - started_ < environment_.settings().takeover_limit / 2) {
    return {};
  }
  std::vector<ServerId> late;
  bool has_any_worked = false;
  for (const ReplicaProgress& progress : tracker_) {
    const Replica* replica = progress.replica.get();
    const bool is_needed = std::ranges::count(members_, progress.memory, &Member::memory) > 0;
    if (!replica && is_needed && phase_ == Phase::kRewriting) late.push_back(progress.memory);
    if (!replica) continue;
    const bool has_worked =
        replica->finding() && (phase_ != Phase::kRewriting || replica->accepted());
    has_any_worked |= has_worked;
    if (!has_worked) late.push_back(progress.memory);
  }
  return has_any_worked ? late : std::vector<ServerId>();
}

// Another fork may take its place as safely as it began, if those that failed can count as silent.
bool Leader::can_fork_without(const std::vector<ServerId>& late) const {
  const auto has_failed = [&](ServerId memory) { return is_absent(environment_, memory); };
  const auto is_left = [&](const Member& one) { return !std::ranges::count(late, one.memory); };
  return plan_.recovery && phase_ == Phase::kRewriting && !late.empty() &&
         std::ranges::all_of(late, has_failed) &&
         are_enough_to_fork(environment_.settings(), std::ranges::count_if(members_, is_left));
}

// Those that give no grant for their disks, if the newest record is a fork that lacks nothing else.
// A pre-vote that hears them calls for no recovery, so only a plan that leaves them out, after the
// wait, replaces that fork.
std::vector<ServerId> Leader::disks_that_hold_up_fork(const Verdict& verdict) const {
  if (!verdict.newest || !verdict.newest->record.starts_branch()) return {};
  std::vector<ServerId> disks;
  for (const Member& member : missing_from(tracker_.findings()).absent) {
    const memory::HostInfo& info = environment_.last_info(member.memory);
    const ReplicaProgress* progress = tracker_.find(member.memory);
    const bool gave_no_grant = progress && !(progress->replica && progress->replica->finding());
    const bool is_there = environment_.contact(member.memory) != Contact::kSilent &&
                          is_or_succeeds(info, member.incarnation);
    if (!gave_no_grant || !is_there || !(info.disk_failing || info.disk_hangs)) return {};
    disks.push_back(member.memory);
  }
  const auto voter_for = [&](const Member& member) {
    return std::optional(environment_.last_info(member.memory).incarnation);
  };
  if (!makes_quorums(verdict.newest->record, plan_.trust, voter_for)) return {};
  return disks;
}

std::string Leader::explain_wait_for(const std::vector<ServerId>& disks) const {
  return fmt::format(
      "its recovery waits for the disk of memory {}. If that hangs, stop its memory host, and run "
      "`tenure recover` again{}",
      fmt::join(disks, ", "),
      can_fork_without(disks) ? ". Or wait: it will go on without it, unless that loses more" : "");
}

// For one that can only read since the newest record is a fork, which needs even those.
std::vector<ServerId> Leader::few_disks_failing_fork() const {
  if (!plan_.newest || !plan_.newest->starts_branch()) return {};
  const auto works = [&](const Member& member) {
    return !environment_.last_info(member.memory).disk_failing;
  };
  if (!majority(plan_.newest->after, works)) return {};
  std::vector<ServerId> disks;
  for (const Member& member : members_of(*plan_.newest)) {
    if (!works(member)) disks.push_back(member.memory);
  }
  return disks;
}

std::string Leader::explain_stalled_fork() const {
  std::vector<ServerId> late = late_for_fork();
  if (late.empty() && phase_ == Phase::kReading) late = few_disks_failing_fork();
  return late.empty() ? std::string() : explain_wait_for(late);
}

std::optional<TakeoverPlan> Leader::plan_to_fork_again() const {
  const Settings& settings = environment_.settings();
  if (environment_.now() - started_ < settings.takeover_limit * kLimitsBeforeNextFork) return {};
  const std::vector<ServerId> late = late_for_fork();
  if (!can_fork_without(late)) return {};
  TakeoverPlan plan = plan_;
  plan.ballot = make_ballot(round_of(ballot()) + 1, settings.self);
  std::erase_if(plan.memories, [&](ServerId memory) { return std::ranges::count(late, memory); });
  // The operator's consent passes only to a fork that finds this one the newest record, and keeps
  // all of it. What the failed disks hold since the last checkpoint has been read for this one, but
  // they may have the only copy of what came before.
  const Record& fork = log_.newest;
  Preview shown{settings.group, checksum_in(fork.entry), members_, ballot(), fork.position};
  if (plan_.consent.shown) {
    const uint64_t last_checkpoint = log_.index.empty() ? 0 : log_.index.back().mark;
    shown.also_lost = with_all_after(last_checkpoint, plan_.consent.shown->also_lost);
  }
  plan.consent = {.shown = std::move(shown), .without_unreadable = true};
  return plan;
}

}  // namespace tenure::consensus
