// How a Leader comes to lead: take, adopt, load, and write the adopted record again.

#include <fmt/format.h>

#include "base/check.h"
#include "base/planted.h"
#include "consensus/leader.h"
#include "consensus/tail.h"
#include "consensus/waits.h"

namespace tenure::consensus {
namespace {

constexpr int kRetriesBeforeFork = 4;

}  // namespace

void Leader::take() {
  const Settings& settings = environment_.settings();
  const auto findings = tracker_.findings();
  const Verdict verdict = judge(settings, findings, plan_.trust);
  if (verdict.newest && verdict.newest->ballot >= ballot()) {
    return end("a record has a ballot as high", verdict.newest->ballot);
  }
  if (verdict.may_lead() && !plan_.recovery) return adopt(verdict);

  // The newest record may name members that the pre-vote did not know of.
  if (verdict.newest && !plan_.recovery) {
    for (const ServerId memory : memories_of(verdict.newest->record)) {
      if (!std::ranges::count(plan_.excluded, memory)) tracker_.add(memory);
    }
    if (const auto higher = tracker_.tend(false)) return end("outbid", *higher);
  }
  // A recovery cannot be undone, so it gives a memory the time to be heard if that has only just
  // started, or if one late answer has only just cost it its link.
  const auto is_recent = [&](Instant time) {
    return plan_.recovery && time > environment_.now() - settings.retry_after * kRetriesBeforeFork;
  };
  const auto is_awaited = [&](const ReplicaProgress& progress) {
    if (plan_.recovery && environment_.last_info(progress.memory).disk_hangs) return false;
    if (progress.replica) return !progress.replica->finding();
    return is_recent(started_) || (is_recent(progress.failed_at) &&
                                   environment_.contact(progress.memory) == Contact::kSilent);
  };
  if (std::any_of(tracker_.begin(), tracker_.end(), is_awaited)) return;
  // Nor does it go without one that has only missed a request: the next attempt will hear it.
  // Whether the log is lost shows only when it is loaded.
  if (plan_.recovery && !has_missed_a_memory() &&
      bar_to_recovery(settings, findings, plan_.trust, true).empty()) {
    const std::vector<ServerId> disks = disks_that_hold_up_fork(verdict);
    return disks.empty() ? adopt(verdict) : end(explain_wait_for(disks));
  }
  if (may_read()) return begin_reading();
  end("too few memories gave their permission");
}

// One that hangs would miss the next request too.
bool Leader::has_missed_a_memory() const {
  return std::any_of(tracker_.begin(), tracker_.end(), [&](const ReplicaProgress& progress) {
    return !progress.replica && !is_absent(environment_, progress.memory);
  });
}

void Leader::adopt(const Verdict& verdict) {
  TENURE_CHECK(phase_ == Phase::kTaking);
  TENURE_CHECK(verdict.may_lead() || plan_.recovery);
  TENURE_CHECK(!verdict.newest || verdict.newest->ballot < ballot());
  const Settings& settings = environment_.settings();
  tracker_.recognise_heirs();
  had_quorum_ = verdict.may_lead();
  if (plan_.recovery) members_ = all_that_answered(tracker_.findings());
  if (verdict.newest) log_.newest = verdict.newest->record;
  log_.id = {settings.pod, settings.group, log_.newest.forks};
  log_.tail_start = log_.newest.checkpoint;
  phase_ = Phase::kLoading;

  const auto findings = tracker_.findings();
  // A pod that allows for no rollbacks has chosen to trust its disks, and needs no alarm.
  if (!plan_.recovery && settings.rollbacks > 0 &&
      !judge(settings, findings, {.vouched = plan_.trust.vouched}).may_lead()) {
    taken_on_trust_ = fmt::format("{}. That is safe if at most {} of those disks was an old copy",
                                  explain(settings, findings), settings.rollbacks);
  }
  adopted_from_ = holders_of(log_.newest, findings);
  fetch_tail();
}

void Leader::fetch_tail() {
  const auto findings = tracker_.findings();
  const FetchRequest request = request_for_tail(environment_.settings(), log_.newest, findings);
  fetch(environment_, log_.id, request, lifetime_.watch(),
        [this, bytes = request.range.size(), heard = findings.size()](Fetched fetched) {
          // A memory that has answered since may have the missing entry in a buffer.
          const bool may_find_more =
              !ending_ && fetched.entries.size() < bytes && tracker_.findings().size() > heard;
          may_find_more ? fetch_tail() : load(std::move(fetched));
        });
}

void Leader::load(Fetched fetched) {
  if (ending_) return;
  TENURE_CHECK(phase_ == Phase::kLoading);
  log_.tail = std::move(fetched.entries);
  log_.ballots = BallotProgress(tracker_.findings());
  std::vector<const Finding*> findings = tracker_.findings();
  if (plan_.lagging) findings.push_back(&*plan_.lagging);
  const bool complete = complete_tail(log_.tail, log_.newest, findings);
  const bool lost = !complete && log_.is_lost(fetched);
  if (plan_.recovery && had_quorum_ && !lost) return end("it needs no recovery after all");
  if (plan_.recovery) {
    return salvage(environment_, machine_, tracker_.findings(), lifetime_.watch(),
                   [this](Remains remains) { take_remains(std::move(remains)); });
  }
  machine_.expect(log_.newest.mark);
  replay_then(log_.tail_start, log_.tail, [this, complete] {
    if (complete) return rewrite();
    end("the log since the last checkpoint could not be read");
    ending_->log = Ending::Log::kNotLoaded;
  });
}

void Leader::replay_then(Position from, ByteView entries, std::function<void()> then,
                         std::span<const Run> beyond) {
  is_replaying_ = true;
  replay_in_slices(environment_, from, entries, beyond, machine_, log_.index, lifetime_.watch(),
                   [this, then = std::move(then)](bool made_sense) {
                     is_replaying_ = !made_sense;
                     if (!ending_) made_sense ? then() : end_at_unreadable_log();
                   });
}

void Leader::rewrite() {
  TENURE_CHECK(log_.tail_end() == log_.newest.position);
  phase_ = Phase::kRewriting;
  in_flight_ = true;
  members_ = log_.newest.before;
  log_.waited = plan_.waited.value_or(waited_by(environment_.settings(), tracker_.findings()));
  track_members();
  tracker_.go_on_from(log_.waited, /*is_fresh=*/plan_.waited.has_value());
  environment_.note(Event::kRecordPosted, {});
  if (planted(Bug::kReportFromNeighbour)) decide();
}

void Leader::take_remains(Remains remains) {
  if (ending_) return;
  // Only an operator may give decisions up.
  TENURE_CHECK(plan_.recovery && phase_ == Phase::kLoading);
  if (std::string bar = remains.bar(plan_.consent); !bar.empty()) return end(std::move(bar));
  if (remains.highest >= ballot()) return end("its past has a ballot as high", remains.highest);
  const auto kept = std::make_shared<Remains>(std::move(remains));
  const auto go_on = [this, kept] { fork(std::move(*kept).into_log()); };
  replay_then(kept->log.tail_start, kept->entries(), go_on, kept->beyond);
}

void Leader::fork(Log kept) {
  started_ = environment_.now();
  log_.id = std::move(kept.id);
  log_.tail_start = kept.tail_start;
  log_.tail = std::move(kept.tail);
  log_.salvaged = std::move(kept.salvaged);
  // The fork would name a record that ends where it starts, though another may have won there.
  if (!log_.tail.ends_with(log_.newest.entry)) log_.newest = {};
  const Position position = log_.tail_end();
  std::erase_if(log_.id.forks, [&](const Fork& fork) { return fork.position >= position; });
  log_.id.forks.push_back({position, ballot()});
  machine_.write_off();
  phase_ = Phase::kRewriting;
  Members chosen = choose_afresh(environment_.settings(), tracker_.findings());
  if (planted(Bug::kForkOnMembersOnly) || chosen.size() == members_.size()) members_ = chosen;
  propose(EntryKind::kCheckpoint, next_checkpoint(), std::move(chosen));
  track_members();
}

}  // namespace tenure::consensus
