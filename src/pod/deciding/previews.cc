#include "pod/deciding/previews.h"

#include <fmt/format.h>

#include "pod/map_records.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostWaitingForPreview = 64;
constexpr ptrdiff_t kMostNamed = 16;
// A reading that outlasts a call must serve the next ones, or none would ever get an answer.
constexpr Duration kSlowReadingLasts = 10min;

const RecoverCall& call_in(const Incoming& incoming) {
  return std::get<RecoverRequest>(incoming.query.request).call;
}

}  // namespace

void Previews::take(Incoming incoming, const consensus::PreVote& refusal) {
  const Recovery recovery =
      weigh_recovery(context_, refusal, call_in(incoming), Clocks::kOfEveryMemory);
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
  if (!asking_) {
    services_.watermarks.forget_answers(environment_.settings().group);
    // With the operator's word their answers only save time, so a silent one gets a single round.
    ask_processes(context_.now() +
                  (answers_for_clocks(call_in(incoming)) ? 0ns : context_.tuning.patience));
  }
  waiting_.push_back({std::move(incoming), context_.now()});
}

// Machines that have all just started may share a time that is behind, which an operator can hardly
// see. That does the same harm as clocks that were ahead.
bool Previews::answers_for_clocks(const RecoverCall& call) const {
  return call.answers_for_clocks ||
         (call.clocks_were_never_ahead && services_.watermarks.has_kept_time(call.group));
}

// Whoever led the lost epochs, from whichever cell, knew how far they went. That may have been a
// server which has been removed since the last record that is left.
std::set<ServerId> Previews::unaccounted() const {
  const GroupId group = environment_.settings().group;
  auto [servers, forgetful] = services_.watermarks.unaccounted_for(group);
  servers.merge(forgetful);
  if (services_.watermarks.removals_covered(group) == roster_of(context_.layout.map()).removals())
    return servers;
  const ownership::Roster& roster = reading_->ledger.table().roster();
  for (ServerId id; id.value < context_.layout.servers(); ++id) {
    if (context_.layout.is_removed(id) && !roster.is_removed(id)) servers.insert(id);
  }
  return servers;
}

Clocks Previews::clocks() const {
  return unaccounted().empty() ? Clocks::kOfThePod : Clocks::kOfEveryMemory;
}

// With the operator's word, they can only show that a clock which is ahead need not be waited for.
bool Previews::needs_answers(const RecoverCall& call, const consensus::PreVote& refusal) const {
  const auto is_ahead = [&](const consensus::Finding* finding) {
    return finding->info.time - context_.clock.time() > context_.tuning.patience;
  };
  return !answers_for_clocks(call) || std::ranges::any_of(refusal.findings(), is_ahead);
}

void Previews::ask_processes(Instant until) {
  environment_.ask_peers(asking_.emplace().watch(), [this, until] {
    const bool have_all_answered =
        services_.watermarks.unaccounted_for(environment_.settings().group).silent.empty();
    if (have_all_answered || context_.now() >= until) return asking_.reset();
    ask_processes(until);
  });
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
      const ownership::Table& table = reading_->ledger.table();
      reading_->has_settled = table.is_decision() || table.map_before_hole().has_value();
      reading_->lacks_lists = has_lost_old_lists(context_.layout, reading_->ledger.table());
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
    RecoverCall& call = std::get<RecoverRequest>(incoming.query.request).call;
    if (asking_ && needs_answers(call, refusal)) break;
    // The pod's time covers the reaches now, but may be set back before the takeover ends.
    call.after_epoch = std::max({call.after_epoch, Epoch(environment_.watermark().mark),
                                 services_.watermarks.accounted_reach(call.group)});
    const Recovery recovery = weigh(call, refusal);
    if (recovery.possible && call.confirmed) {
      Confirmation confirmation{
          std::move(incoming), {reading_->remains->preview, call.without_unreadable}, clocks()};
      waiting_.clear();
      reading_.reset();
      return confirmation;
    }
    if (recovery.possible && !call.unseen) last_shown_ = recovery.preview;
    // Whatever is in the way may be mended before the next call.
    if (!recovery.possible) reading_->good_until = kLongAgo;
    services_.batcher.respond(incoming, recovery);
  }
  if (waiting_.empty() && reading_ && reading_->remains && context_.now() >= reading_->good_until)
    reading_.reset();
  return std::nullopt;
}

Recovery Previews::weigh(const RecoverCall& call, const consensus::PreVote& refusal) const {
  if (!reading_->known_through) return {.detail = std::string(consensus::kMakesNoSense)};
  const consensus::Remains& remains = *reading_->remains;
  // The logs may show that more has settled than any record does.
  RecoverCall informed = call;
  informed.after_epoch = std::max(call.after_epoch, *reading_->known_through);
  Recovery recovery = weigh_recovery(context_, refusal, informed, clocks());
  recovery.known_through = *reading_->known_through;
  recovery.also_lost = remains.preview.also_lost;
  recovery.unread_through = Epoch(remains.preview.unread_through);
  recovery.unreadable = remains.unreadable;
  for (const ServerId memory : remains.in_doubt) {
    if (!std::ranges::count(remains.unreadable, memory)) recovery.unreadable.push_back(memory);
  }
  if (!recovery.possible) return recovery;

  std::string bar = remains.bar({.without_unreadable = call.without_unreadable});
  if (bar.empty() && reading_->lacks_lists && !call.without_unreadable) {
    bar =
        "the log that is left is from before an upgrade, and has none of the lists of "
        "candidates. Bring back a newer memory. If there is none, every `tenure shards` that "
        "was ever run must be repeated before `tenure resume`";
  }
  if (!bar.empty()) bar += ". Or give up what cannot be read, with --without-unreadable";
  if (bar.empty()) bar = lack_of_word(call);
  if (bar.empty() && call.unseen && !call.confirmed) bar = bar_by_what_was_shown(call);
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
  return bar_by_what_was_shown(call);
}

// The caller may remember a preview, and so may the pod. This process has shown the newest, unless
// it is new here.
std::string Previews::bar_by_what_was_shown(const RecoverCall& call) const {
  for (const ByteView bytes :
       {ByteView(call.preview), ByteView(last_shown_.empty() ? call.last_shown : last_shown_)}) {
    const auto shown = decode<consensus::Preview>(bytes);
    if (!shown || shown->keeps_no_more_than(reading_->remains->preview)) continue;
    return fmt::format(
        "less can be read now than was shown: it is known only through epoch {}. Bring back the "
        "memories that are away. Look at the loss again, and confirm that",
        *reading_->known_through);
  }
  return {};
}

std::string Previews::lack_of_word(const RecoverCall& call) const {
  std::vector<std::string> asks;
  const std::set<ServerId> servers = unaccounted();
  if (!answers_for_clocks(call) && !servers.empty()) {
    const ptrdiff_t named = std::min(std::ssize(servers), kMostNamed);
    asks.push_back(fmt::format(
        "process {}{} is silent or has lost its files in RAM, as in a reboot, or has seen the "
        "clocks ahead. So nothing shows how far the lost epochs went. Start it if it is down, or "
        "add --after-epoch EPOCH: the highest that any client has seen{}. A false word can have an "
        "epoch decided twice",
        fmt::join(servers.begin(), std::next(servers.begin(), named), ", "),
        named < std::ssize(servers) ? fmt::format(" and {} more", std::ssize(servers) - named) : "",
        services_.watermarks.has_kept_time(call.group)
            ? ", or 0 if the clocks were never ahead"
            : ", and at least 1, since nothing shows that the clocks are not behind"));
  }
  if (!call.none_may_begin && !reading_->has_settled) {
    asks.emplace_back(
        "nothing shows that its servers have begun, and their first folders could be a second "
        "majority. Give the folder that `tenure init` or `restore` wrote as --dir, and not a copy. "
        "Or delete "
        "`unbegun` from every copy of it, and add --unbegun-is-gone. If one is left, the pod "
        "can begin again and decide its epochs twice");
  }
  return fmt::to_string(fmt::join(asks, ". Also, "));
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
  last_shown_.clear();
  asking_.reset();
}

}  // namespace tenure::pod
