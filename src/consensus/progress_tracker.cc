#include "consensus/progress_tracker.h"

#include "base/check.h"
#include "consensus/waits.h"

namespace tenure::consensus {
namespace {

constexpr int kRetriesToAnswer = 16;
constexpr int kRetriesWorthNoting = 4;

// The refill that follows leaves no other trace, and may be why a group on old copies goes on.
void note_if_gone_back(Environment& environment, ReplicaProgress& progress) {
  const Finding* finding = progress.replica->finding();
  if (!finding || !progress.accepted_before) return;
  const Position had = *std::exchange(progress.accepted_before, std::nullopt);
  const Position has = finding->newest ? finding->newest->record.position : Position(0);
  if (has >= had) return;
  environment.note(Event::kMemoryWentBack,
                   fmt::format("memory {} has gone back from byte {} to {}, and is refilled",
                               progress.memory, had, has));
}

}  // namespace

const ReplicaProgress* ProgressTracker::find(ServerId memory) const {
  const auto found = std::ranges::find(progress_, memory, &ReplicaProgress::memory);
  return found == progress_.end() ? nullptr : &*found;
}

const Replica* ProgressTracker::replica_of(ServerId memory) const {
  const ReplicaProgress* progress = find(memory);
  return progress ? progress->replica.get() : nullptr;
}

std::vector<const Finding*> ProgressTracker::findings() const {
  std::vector<const Finding*> findings;
  for (const ReplicaProgress& progress : progress_) {
    if (progress.replica && progress.replica->finding())
      findings.push_back(progress.replica->finding());
  }
  return findings;
}

std::vector<ServerId> ProgressTracker::gone() const {
  std::vector<ServerId> memories;
  for (const ReplicaProgress& progress : progress_) {
    if (environment_.now() - progress.useless_since() > environment_.settings().replace_after &&
        !environment_.is_kept(progress.memory)) {
      memories.push_back(progress.memory);
    }
  }
  return memories;
}

void ProgressTracker::add(ServerId memory) {
  if (find(memory) || !std::ranges::count(environment_.settings().cell, memory, &Site::memory)) {
    return;
  }
  progress_.push_back({.memory = memory, .useful_at = environment_.ailing_since(memory)});
}

void ProgressTracker::keep_only(std::span<const ServerId> memories) {
  std::erase_if(progress_, [&](const ReplicaProgress& progress) {
    return !std::ranges::count(memories, progress.memory);
  });
}

void ProgressTracker::go_on_from(const Waited& waited, bool is_fresh) {
  const Settings& settings = environment_.settings();
  const Duration time_to_answer = is_fresh ? 0ns : settings.retry_after * kRetriesToAnswer;
  const Duration most = std::max(settings.replace_after - time_to_answer, 0ns);
  for (ReplicaProgress& progress : progress_) {
    const Duration length = length_of(waited, progress.memory);
    if (length == 0ns) continue;
    progress.useful_at =
        std::clamp(environment_.now() - length, progress.useful_at - most, progress.useful_at);
  }
}

Waited ProgressTracker::waited() const {
  Waited waited;
  for (const ReplicaProgress& progress : progress_) {
    const Duration length = environment_.now() - progress.useless_since();
    if (length >= environment_.settings().retry_after * kRetriesWorthNoting) {
      waited.push_back({progress.memory, length});
    }
  }
  return waited;
}

std::optional<Ballot> ProgressTracker::tend(bool won) {
  const Instant now = environment_.now();
  for (ReplicaProgress& progress : progress_) {
    const Incarnation incarnation = environment_.last_info(progress.memory).incarnation;
    const bool is_stuck = environment_.contact(progress.memory) == Contact::kStuck;
    progress.stuck_since =
        is_stuck ? std::min(progress.stuck_since, environment_.ailing_since(progress.memory))
                 : kNever;
    bool is_due = (won || progress.attempt == 0) && now >= progress.take_after;
    if (progress.replica && progress.replica->failure()) {
      const Answer& failure = *progress.replica->failure();
      const Ballot highest(failure.highest_key.major);
      if (highest > ballot_) return highest;
      if (highest == ballot_)
        progress.attempt = std::max(progress.attempt, failure.highest_key.minor + 1);
      progress.failed_at = now;
      // A disk that is full will not have mended in a moment.
      const bool disk_failed = failure.status == memory::Status::kDiskFailed;
      progress.take_after = now + environment_.settings().retry_after * (disk_failed ? 16 : 1);
      is_due = progress.replica->was_flushed() && progress.replica->incarnation() == incarnation;
      progress.accepted_before = std::max(progress.accepted_before, progress.replica->accepted());
      progress.scrub.reset();
      progress.replica.reset();
    }
    if (progress.replica) {
      note_if_gone_back(environment_, progress);
      if (progress.replica->accepted()) progress.useful_at = progress.replica->kept_up_until();
    } else if (is_due && environment_.contact(progress.memory) != Contact::kSilent) {
      TENURE_CHECK(!progress.scrub);
      const bool just_back = progress.attempt > 0;
      const memory::Key key{ballot_.value, progress.attempt++, environment_.settings().generation};
      progress.replica = std::make_unique<Replica>(environment_, progress.memory, incarnation, key);
      progress.scrub =
          std::make_unique<Scrub>(environment_, *progress.replica, progress.memory, just_back);
    }
  }
  return std::nullopt;
}

void ProgressTracker::recognise_heirs() {
  TENURE_CHECK(heirs_.empty());
  for (const Finding* finding : findings()) {
    if (!finding->newest) continue;  // It is damaged, or was copied before it joined the group.
    for (const Incarnation forebear : finding->info.forebears) {
      heirs_.emplace_back(Member{finding->memory, forebear}, finding->info.incarnation);
    }
  }
}

bool ProgressTracker::stands_for(const Member& member, Incarnation incarnation) const {
  if (planted(Bug::kCountUnreadHeirs) &&
      std::ranges::count(environment_.last_info(member.memory).forebears, member.incarnation) > 0) {
    return true;
  }
  return member.incarnation == incarnation || planted(Bug::kIgnoreIncarnation) ||
         std::ranges::count(heirs_, std::pair(member, incarnation)) > 0;
}

const Replica* ProgressTracker::voter(const Member& member) const {
  const Replica* replica = replica_of(member.memory);
  return replica && stands_for(member, replica->incarnation()) ? replica : nullptr;
}

}  // namespace tenure::consensus
