#include "consensus/scrub.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/random.h"
#include "consensus/holes.h"

namespace tenure::consensus {
namespace {

constexpr uint64_t kCheckBytes = 128 << 10;
constexpr uint64_t kFillBytes = 1 << 20;
// Damage comes in patches, so this much after any is checked without a pause.
constexpr uint64_t kHurryBytes = 16 << 20;
// The rest of a round is slack, for times without a leader and for gaps that are filled first.
constexpr double kShareOfRoundAimedAt = 0.75;
// However late a round is, it must leave the network to the seals.
constexpr int kMostSpeedUp = 64;
// A host that cannot tell what it has lost has an archive that is away, and that takes its time.
constexpr int kRetriesBetweenAsks = 64;
// A memory whose last read failed is not whole, so the next does not wait for its turn.
constexpr int kRetriesBeforeNextRead = 16;

// A process takes over many groups at one tick. If all their scrubs kept step from then on, they
// would fill its network link with megabytes at once, again and again, and just at a tick.
double share_of_first_pause(const Settings& settings, ServerId memory) {
  Random random(mix(settings.group.value) ^ memory.value);
  return 0.5 + random.fraction();
}

}  // namespace

Scrub::Scrub(Environment& environment, Replica& replica, ServerId memory, bool just_back)
    : environment_(environment),
      replica_(replica),
      memory_(memory),
      throttle_(environment, memory),
      progress_(replica.scrubbed()),
      hurry_bytes_(just_back ? kHurryBytes : 0),
      checked_at_(environment.now()),
      share_of_pause_(share_of_first_pause(environment.settings(), memory)) {}

void Scrub::advance(const Log& log, Archive& archive) {
  if (!replica_.accepted() || replica_.failure()) return;
  note_reachability(log);
  if (state_ == State::kFoundDamage) {
    const auto end = end_of_segment(progress_.checked, log, archive);
    if (!end) return;
    const Range damaged{progress_.checked, *end};
    unread_.contains(damaged.from) ? replica_.retry_hole(damaged) : replica_.widen_gap(damaged);
    hurry_bytes_ -= std::min(hurry_bytes_, damaged.size());
    progress_.checked = *end;
    mending_ = true;
    state_ = State::kIdle;
  } else if (state_ == State::kFoundLoss || state_ == State::kFoundOutOfReach) {
    pass_hole(log, archive);
  } else if (state_ == State::kToldOfLoss || state_ == State::kPlacedLoss) {
    make_gap_of_loss(log, archive);
  }
  if (state_ != State::kIdle) return;

  look_again_if_possible();
  // Files that were gone may also have come back.
  if (replica_.gap().empty() && inventory_ != replica_.latest_inventory()) {
    inventory_ = replica_.latest_inventory();
    loss_ = {};
    ask_after_ = kLongAgo;
    replica_.look_again();
  }
  if (!environment_.settings().needs_history) pass_over_history(log);
  const Instant now = environment_.now();
  if (!replica_.gap().empty()) {
    if (now >= fill_after_ && throttle_.admits(replica_.gap().size())) fill(log);
  } else if (inventory_ != 0 && now >= ask_after_) {
    ask_for_loss();
  } else if (is_check_due()) {
    check(log);
  }
}

// What is sound beyond a hole must be copied too, or it would go with the last member that has it.
void Scrub::pass_hole(const Log& log, Archive& archive) {
  const Position hole = replica_.gap().from;
  const std::optional<Position> end = end_of_segment(hole, log, archive);
  if (!end) return;
  if (state_ != State::kFoundLoss || !archive.checkpoints_around(hole).is_read_beyond(hole)) {
    return give_up_until(*end);
  }
  state_ = State::kBusy;
  read_beyond(environment_, log, {hole, *end}, lifetime_.watch(),
              [this, &log, end = *end](const std::vector<Run>& runs, const Fetched& shortfall) {
                if (!shortfall.heard_all(log.awaited()) ||
                    !shortfall.heard_all(awaited_former(environment_))) {
                  state_ = State::kIdle;
                  fill_after_ = environment_.now() + environment_.settings().retry_after;
                  return;
                }
                state_ = State::kFoundLoss;
                give_up_until(runs.empty() ? end : runs.front().position);
              });
}

void Scrub::give_up_until(Position end) {
  const Position from = replica_.gap().from;
  if (state_ == State::kFoundLoss) {
    environment_.note(Event::kHistoryLost,
                      fmt::format("no member has the log from byte {} to {}", from, end));
    lost_ = std::max(lost_, std::optional(from));
  }
  replica_.give_up_until(end, state_ == State::kFoundOutOfReach);
  mending_ = false;
  state_ = State::kIdle;
}

void Scrub::pass_over_history(const Log& log) {
  const Position end = std::min(log.tail_start, *replica_.accepted());
  progress_.checked = std::max(progress_.checked, end);
  const Range old{replica_.gap().from, std::min(replica_.gap().to, end)};
  if (!old.empty()) replica_.give_up_until(old.to, /*awaits_member=*/false);
}

Scrub::Reachability Scrub::reachability_now(const Log& log) const {
  return {reach_of(environment_), log.gone, log.departing, awaited_former(environment_)};
}

// A memory may be away for just as long as it is asked, so a change counts though it is undone.
void Scrub::note_reachability(const Log& log) {
  has_reachability_changed_ |= given_up_with_ && given_up_with_ != reachability_now(log);
}

// What was given up may be on a memory that has come back since, or on one that never will.
void Scrub::look_again_if_possible() {
  if (!replica_.gap().empty() || !std::exchange(has_reachability_changed_, false)) return;
  given_up_with_.reset();
  replica_.look_again();
}

void Scrub::ask_for_loss() {
  state_ = State::kBusy;
  const auto from = environment_.settings().address(memory::Region::kLosses, loss_.to.value);
  environment_.post(memory_, memory::Read{from, memory::kLossBytes}, lifetime_.watch(),
                    [this](Answer& answer) { take_loss(answer); });
}

void Scrub::take_loss(const Answer& answer) {
  state_ = State::kIdle;
  if (!answer.ok()) {
    ask_after_ = environment_.now() + environment_.settings().retry_after * kRetriesBetweenAsks;
    return;
  }
  Reader in(answer.data);
  const Range loss{std::max(loss_.to, Position(in.fixed<uint64_t>())),
                   std::min(*replica_.accepted(), Position(in.fixed<uint64_t>()))};
  if (loss.empty()) {
    replica_.account_for(inventory_);
    ask_after_ = kNever;
  } else {
    loss_ = loss;
    state_ = State::kToldOfLoss;
  }
}

// A host knows only bytes, and a gap is of whole entries.
void Scrub::make_gap_of_loss(const Log& log, Archive& archive) {
  if (state_ == State::kToldOfLoss) {
    const Archive::Bracket around =
        loss_.from < log.tail_start ? archive.checkpoints_around(loss_.from)
                                    : Archive::Bracket{Archive::State::kFound, {log.tail_start}};
    if (around.state == Archive::State::kPending) return;
    loss_.from = around.range.from <= loss_.from ? around.range.from : Position(0);
    state_ = State::kPlacedLoss;
  }
  const auto end = end_of_segment(loss_.to - 1, log, archive);
  if (!end) return;
  loss_.to = std::max(loss_.to, *end);
  replica_.widen_gap({loss_.from, *end});
  mending_ = true;
  state_ = State::kIdle;
}

// What is left of the log is spread over what is left of the round, so lost time is made up for.
bool Scrub::is_check_due() {
  const Settings& settings = environment_.settings();
  const WallTime time = environment_.last_info(memory_).time;
  WallTime& began = progress_.round_began;
  if (began <= WallTime() || began > time) began = time;
  const double seconds_left =
      in_seconds(settings.scrub_round) * kShareOfRoundAimedAt - in_seconds(time - began);
  const uint64_t steps_left =
      Range{progress_.checked, *replica_.accepted()}.size() / kCheckBytes + 1;
  const double longest = in_seconds(settings.scrub_pause);
  const double pause = std::clamp(seconds_left / steps_left, longest / kMostSpeedUp, longest);
  const Duration waited = environment_.now() - checked_at_;
  return hurry_bytes_ > 0 || in_seconds(waited) >= pause * share_of_pause_ ||
         (replica_.fails_reads() && waited >= settings.retry_after * kRetriesBeforeNextRead);
}

void Scrub::check(const Log& log) {
  TENURE_CHECK(state_ == State::kIdle && replica_.accepted());
  checked_at_ = environment_.now();
  share_of_pause_ = 1;
  // Once round the log is enough.
  hurry_bytes_ = std::min(hurry_bytes_, replica_.accepted()->value);
  const Range range{progress_.checked, *replica_.accepted()};
  state_ = State::kBusy;
  fetch(environment_, log.id, {range, {memory_}, kCheckBytes}, lifetime_.watch(),
        [this, range](Fetched fetched) {
          state_ = State::kIdle;
          progress_.checked = range.from + fetched.entries.size();
          forget_loss_in({range.from, progress_.checked});
          hurry_bytes_ -= std::min<uint64_t>(hurry_bytes_, fetched.entries.size());
          const bool has_answered = !range.empty() && fetched.silent == fetched.unreadable;
          if (has_answered) replica_.set_fails_reads(!fetched.unreadable.empty());
          if (progress_.checked >= range.to) {
            progress_ = {};
          } else if (!has_answered) {
            hurry_bytes_ = 0;
          } else if (fetched.entries.size() < kCheckBytes) {
            state_ = State::kFoundDamage;
          }
        });
}

void Scrub::fill(const Log& log) {
  state_ = State::kBusy;
  const Range gap = replica_.gap();
  if (gap.from >= log.tail_start) {
    return write(gap.from, Bytes(first_entries(log.slice(gap), kFillBytes)));
  }
  const FetchRequest request{gap, log.sources(environment_.settings(), gap.from), kFillBytes};
  const Reachability reachability = reachability_now(log);
  fetch(environment_, log.id, request, lifetime_.watch(),
        [this, gap, reachability, &log](Fetched fetched) {
          if (!fetched.entries.empty()) return write(gap.from, std::move(fetched.entries));
          // Nobody mends a former memory, so a bad sector there stays bad.
          std::vector<ServerId> former = reachability.former;
          for (const ServerId memory : fetched.unreadable) std::erase(former, memory);
          const bool lost = fetched.heard_all(log.awaited()) && fetched.heard_all(former);
          if (lost || fetched.is_out_of_reach(environment_)) {
            unread_[gap.from] = std::move(fetched.silent);
            if (!given_up_with_) given_up_with_ = reachability;
            note_reachability(log);
            state_ = lost ? State::kFoundLoss : State::kFoundOutOfReach;
            return;
          }
          state_ = State::kIdle;
          fill_after_ = environment_.now() + environment_.settings().retry_after;
        });
}

void Scrub::write(Position position, Bytes entries) {
  TENURE_CHECK(state_ == State::kBusy);
  const Position end = position + entries.size();
  replica_.write_log(position, std::move(entries), [this, position, end] {
    state_ = State::kIdle;
    forget_loss_in({position, end});
    replica_.shrink_gap(end);
    if (!replica_.gap().empty() || !replica_.lacks_nothing_known()) return;
    environment_.note(mending_ ? Event::kHistoryMended : Event::kMemoryWhole,
                      fmt::format("memory {}", memory_));
    if (std::exchange(mending_, false)) {
      hurry_bytes_ =
          std::max(hurry_bytes_, std::min(kHurryBytes, Range{end, *replica_.accepted()}.size()));
    }
  });
}

void Scrub::forget_loss_in(Range sound) {
  if (lost_ >= sound.from && lost_ < sound.to) lost_.reset();
  unread_.erase(unread_.lower_bound(sound.from), unread_.lower_bound(sound.to));
}

std::set<ServerId> Scrub::unread_former() const {
  std::set<ServerId> memories;
  for (const auto& [position, unread] : unread_) memories.insert(unread.begin(), unread.end());
  std::erase_if(memories, [&](ServerId memory) {
    return !std::ranges::count(environment_.settings().former, memory);
  });
  return memories;
}

std::optional<Position> Scrub::end_of_segment(Position position, const Log& log, Archive& archive) {
  if (position >= log.tail_start) return replica_.accepted();
  if (environment_.now() < fill_after_) return std::nullopt;
  const Archive::Bracket bracket = archive.checkpoints_around(position);
  if (bracket.state == Archive::State::kPending) return std::nullopt;
  // What lies beyond checkpoints that only failed to be read may well be sound.
  if (bracket.state == Archive::State::kUnavailable && !bracket.is_out_of_reach) {
    fill_after_ = environment_.now() + environment_.settings().retry_after;
    return std::nullopt;
  }
  return std::min(std::optional(bracket.range.to), replica_.accepted());
}

}  // namespace tenure::consensus
