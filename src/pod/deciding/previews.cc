#include "pod/deciding/previews.h"

#include <fmt/format.h>

#include "pod/deciding/recovery.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostWaitingForPreview = 64;
// A reading that outlasts a call must serve the next ones, or none would ever get an answer.
constexpr Duration kSlowReadingLasts = 10min;

const RecoverCall& call_in(const Incoming& incoming) {
  return std::get<RecoverRequest>(incoming.query.request).call;
}

}  // namespace

void Previews::take(Incoming incoming, const consensus::PreVote& refusal) {
  const Recovery recovery = weigh_recovery(context_, refusal, call_in(incoming));
  if (!recovery.possible) return services_.batcher.respond(incoming, recovery);
  const auto is_same = [&](const Waiting& old) {
    return old.incoming.query.id == incoming.query.id;
  };
  // Whoever is left out asks again.
  if (waiting_.size() == kMostWaitingForPreview || std::ranges::any_of(waiting_, is_same)) return;
  if (waiting_.empty() && !is_current(refusal)) {
    reading_.reset();
    former_.look();
  }
  waiting_.push_back({std::move(incoming), context_.now()});
}

bool Previews::is_current(const consensus::PreVote& refusal) const {
  if (!reading_ || !reading_->remains) return reading_ != nullptr;
  const consensus::Preview now = preview_of(environment_.settings().group, refusal.findings());
  const consensus::Preview& then = reading_->remains->preview;
  return context_.now() < reading_->good_until && now.covers(then) &&
         std::ranges::is_permutation(now.heard, then.heard);
}

void Previews::read(const consensus::PreVote& refusal) {
  const GroupId group = environment_.settings().group;
  reading_ = std::make_unique<Reading>(context_.now(), context_.layout, group);
  salvage(environment_, reading_->ledger, refusal.findings(), reading_->lifetime.watch(),
          [this](consensus::Remains remains) { replay(std::move(remains)); });
}

void Previews::replay(consensus::Remains remains) {
  const auto kept = std::make_shared<consensus::Remains>(std::move(remains));
  const auto conclude = [this, kept](bool made_sense) {
    // A log from before the group last moved may be a spare's, and the group elsewhere since.
    const uint64_t moved_in = context_.layout.map().last_move_of(environment_.settings().group);
    if (reading_->ledger.table().map_version() < moved_in) {
      for (const ServerId memory : kept->passed_over) {
        if (!std::ranges::count(kept->unreadable, memory)) kept->unreadable.push_back(memory);
      }
    }
    if (made_sense) {
      reading_->ledger.write_off();
      reading_->known_through = reading_->ledger.table().last_loss()->known_through;
    }
    reading_->remains = std::move(*kept);
    if (context_.now() - reading_->began > context_.tuning.patience) {
      reading_->good_until = context_.now() + kSlowReadingLasts;
    }
  };
  replay_in_slices(environment_, kept->log.tail_start, kept->entries(), kept->beyond,
                   reading_->ledger, reading_->index, reading_->lifetime.watch(), conclude);
}

std::optional<Previews::Confirmation> Previews::advance(const consensus::PreVote& refusal) {
  if (!waiting_.empty() && !reading_ && !former_.is_looking()) read(refusal);
  for (; !waiting_.empty(); waiting_.pop_front()) {
    auto& [incoming, since] = waiting_.front();
    if (!reading_ || !reading_->remains) {
      if (context_.now() - since < context_.tuning.patience * 2) break;
      services_.batcher.respond(
          incoming, Recovery{.detail = "its disks are still being read. Try again in a while"});
      continue;
    }
    const RecoverCall& call = call_in(incoming);
    const Recovery recovery = weigh(call, refusal);
    if (recovery.possible && call.confirmed) {
      Confirmation confirmation{std::move(incoming),
                                {reading_->remains->preview, call.without_unreadable}};
      waiting_.clear();
      reading_.reset();
      return confirmation;
    }
    if (recovery.possible) last_shown_ = recovery;
    // Whatever is in the way may be mended before the next call.
    if (!recovery.possible) reading_->good_until = kLongAgo;
    services_.batcher.respond(incoming, recovery);
  }
  if (reading_ && reading_->remains && context_.now() >= reading_->good_until) reading_.reset();
  return std::nullopt;
}

Recovery Previews::weigh(const RecoverCall& call, const consensus::PreVote& refusal) const {
  if (!reading_->known_through) return {.detail = std::string(consensus::kMakesNoSense)};
  const consensus::Remains& remains = *reading_->remains;
  // The logs may show that more has settled than any record does.
  RecoverCall informed = call;
  informed.after_epoch = std::max(call.after_epoch, *reading_->known_through);
  Recovery recovery = weigh_recovery(context_, refusal, informed);
  recovery.known_through = *reading_->known_through;
  recovery.also_lost = remains.preview.also_lost;
  recovery.unread_through = Epoch(remains.preview.unread_through);
  recovery.unreadable = remains.unreadable;
  for (const ServerId memory : remains.in_doubt) {
    if (!std::ranges::count(remains.unreadable, memory)) recovery.unreadable.push_back(memory);
  }
  if (!recovery.possible) return recovery;

  std::string bar = remains.bar({.without_unreadable = call.without_unreadable});
  if (!bar.empty()) bar += ". Or give up what cannot be read, with --without-unreadable";
  if (bar.empty() && call.confirmed) bar = bar_to_confirming(call, refusal);
  recovery.possible = bar.empty();
  if (recovery.possible) recovery.preview = encode(remains.preview);
  if (!recovery.possible) recovery.detail = fmt::format("{} ({})", bar, recovery.detail);
  return recovery;
}

// One that names no preview can be bound to two things: the moment at which it was given, and the
// last preview that anyone was shown.
std::string Previews::bar_to_confirming(const RecoverCall& call,
                                        const consensus::PreVote& refusal) const {
  if (!call.preview.empty()) {
    const auto shown = decode<consensus::Preview>(call.preview);
    if (!shown) return "the confirmation names no preview that a pod gave. Ask for one";
    return reading_->remains->bar({shown, call.without_unreadable});
  }
  // The hosts' clocks, since this process may just have woken with the time at which it froze.
  const auto findings = refusal.findings();
  const auto finds_it_old = [&](const consensus::Finding* finding) {
    return std::chrono::abs(finding->info.time - *call.given_at) > context_.tuning.patience * 2;
  };
  if (call.given_at && 2 * std::ranges::count_if(findings, finds_it_old) > std::ssize(findings)) {
    return "the confirmation names no preview, and by the memories' clocks it was not given just "
           "now. Look at the loss again, and confirm that preview";
  }
  if (call.given_at && has_gone_on_since(*call.given_at)) {
    return "the confirmation names no preview, and is older than this loss. Look at the loss "
           "again, and confirm that";
  }
  const Recovery shown = last_shown_.value_or(
      Recovery{.known_through = call.last_shown, .also_lost = call.last_shown_lost});
  if (*reading_->known_through >= shown.known_through &&
      are_within(reading_->remains->preview.also_lost, shown.also_lost)) {
    return {};
  }
  return fmt::format(
      "it was shown as known through epoch {}, and less can be read now. Look at the loss again, "
      "and confirm that",
      shown.known_through);
}

// A fork's ballot says when it was made. A log that is ahead of time says nothing.
bool Previews::has_gone_on_since(WallTime time) const {
  WallTime last = context_.layout.tick_of(*reading_->known_through);
  for (const consensus::Fork& fork : reading_->remains->log.id.forks) {
    const WallTime made = context_.layout.shape().genesis +
                          1ms * static_cast<int64_t>(consensus::round_of(fork.ballot));
    last = std::max(last, made);
  }
  return time < last && last <= context_.clock.time();
}

void Previews::forget() {
  waiting_.clear();
  last_shown_.reset();
}

}  // namespace tenure::pod
