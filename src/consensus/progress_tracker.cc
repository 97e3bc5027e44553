#include "consensus/progress_tracker.h"

#include "base/check.h"
#include "consensus/waits.h"

namespace tenure::consensus {
namespace {

constexpr int kRetriesToAnswer = 16;

// The memory may have mended since, so a ballot gives it time to answer. And once every process of
// the cell could have had a whole wait of its own, an old one is no longer needed.
Duration waited_before(Environment& environment, ServerId memory) {
  const Settings& settings = environment.settings();
  const auto [length, as_of] = environment.waits().useless_for[memory];
  if (environment.now() - as_of > settings.replace_after * std::ssize(settings.cell)) return 0ns;
  const Duration time_to_answer = settings.retry_after * kRetriesToAnswer;
  return std::min(length, std::max(settings.replace_after - time_to_answer, 0ns));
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
    const Instant since = std::min(progress.useful_at, progress.stuck_since);
    if (environment_.now() - since > environment_.settings().replace_after &&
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
  const Duration before = waited_before(environment_, memory);
  progress_.push_back({.memory = memory, .useful_at = environment_.ailing_since(memory) - before});
}

void ProgressTracker::keep_only(std::span<const ServerId> memories) {
  std::erase_if(progress_, [&](const ReplicaProgress& progress) {
    return !std::ranges::count(memories, progress.memory);
  });
  std::erase_if(environment_.waits().useless_for,
                [&](const auto& entry) { return !std::ranges::count(memories, entry.first); });
}

void ProgressTracker::note_waits() {
  for (const ReplicaProgress& progress : progress_) {
    environment_.waits().useless_for[progress.memory] = {
        std::max(environment_.ailing_since(progress.memory) - progress.useful_at, 0ns),
        environment_.now()};
  }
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
      progress.scrub.reset();
      progress.replica.reset();
    }
    if (progress.replica) {
      if (progress.replica->accepted()) progress.useful_at = progress.replica->kept_up_until();
    } else if (is_due && environment_.contact(progress.memory) != Contact::kSilent) {
      TENURE_CHECK(!progress.scrub);
      const bool just_back = progress.attempt > 0;
      const memory::Key key{ballot_.value, progress.attempt++};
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
