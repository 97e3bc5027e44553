#include "pod/map/recovery_gate.h"

#include "pod/map/operators_word.h"
#include "pod/map/switching.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostRecoveriesWaiting = 4096;

}  // namespace

Accepted RecoveryGate::recover(CallId id, RecoverCall call, std::function<void(Recovery)> done) {
  // The splitter has the words for a group that is not there.
  if (call.group.value >= context_.layout.groups()) return splitter_.recover(id, call, done);
  if (waiting_.size() >= kMostRecoveriesWaiting) return overloaded("recoveries");
  call.given_at = earliest_arrival();
  if (const auto last = previews_.find(call.group); last != previews_.end())
    call.last_shown = last->second;
  auto noted = [this, group = call.group, is_seen = !call.unseen,
                done = std::move(done)](Recovery recovery) {
    if (recovery.possible && is_seen) previews_[group] = recovery.preview;
    if (recovery.done) previews_.erase(group);
    done(std::move(recovery));
  };
  Waiting waiting{std::move(call), std::move(noted), context_.now()};
  waiting.has_heard_groups = context_.now() < shown_until_;
  if (waiting.has_heard_groups) waiting.ask_at = kNever;
  waiting_.emplace(id, std::move(waiting));
  return {};
}

// A call may have lain unread in its socket for as long as the process was frozen.
WallTime RecoveryGate::earliest_arrival() {
  note_step();
  const Clock& clock = context_.clock;
  return clock.time() - (clock.now() < thawing_until_ ? clock.monotonic() - frozen_at_ : 0ns);
}

void RecoveryGate::note_step() {
  const Instant last = std::exchange(stepped_at_, context_.clock.monotonic());
  if (stepped_at_ - last <= context_.tuning.patience) return;
  if (context_.now() >= thawing_until_) frozen_at_ = last;
  thawing_until_ = context_.now() + context_.tuning.patience;
}

void RecoveryGate::advance() {
  note_step();
  if (waiting_.empty() && context_.now() >= shown_until_) shown_ = {};
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto at = next++;
    auto& [id, waiting] = *at;
    if (context_.now() >= waiting.ask_at) ask_groups(id, waiting);
    std::optional<std::string> doubt = doubt_about_map(waiting);
    if (!doubt || !waiting.has_heard_groups) continue;
    waiting.call.after_epoch = std::max(waiting.call.after_epoch, shown_);
    waiting.call.map_version = context_.layout.map().version;
    waiting.call.doubt_about_map = *std::move(doubt);
    if (splitter_.recover(id, waiting.call, waiting.done)) waiting_.erase(at);
  }
}

std::optional<std::string> RecoveryGate::doubt_about_map(const Waiting& waiting) {
  if (is_superseded_by(context_.layout.map(), context_)) return kSwitchIsUnderWay;
  const bool is_checked = checked_map_ && checked_map_->version == context_.layout.map().version &&
                          (waiting.since <= checked_map_->began ||
                           context_.clock.monotonic() < checked_map_->is_recent_until);
  if (!is_checked) {
    check_map();
    return std::nullopt;
  }
  if (checked_map_->outcome == MapCheck::Outcome::kNewest) return "";
  if (checked_map_->outcome == MapCheck::Outcome::kOutdated || map_cache_.has_heard_of_newer()) {
    return "a newer pod map is known than the one that this server has. Start every server that "
           "is off, and try again. If that map is gone for good, first run `tenure server undrain "
           "ID --restart-map`, for any server that is serving";
  }
  return ask_for_word(context_.layout, waiting.call.servers_in_newest_map);
}

void RecoveryGate::check_map() {
  if (std::exchange(is_checking_map_, true)) return;
  map_check_.confirm([this, version = context_.layout.map().version,
                      began = context_.now()](MapCheck::Outcome outcome) {
    // It takes long to wait for silent memories, and an operator asks about one group after
    // another.
    const Duration timeout = context_.tuning.timeout;
    const bool was_slow = context_.now() - began >= timeout;
    checked_map_ = {version, outcome, began,
                    was_slow ? context_.clock.monotonic() + timeout : kLongAgo};
    is_checking_map_ = false;
  });
}

// A group whose memories nobody has read yet, as just after a start, is given a while.
void RecoveryGate::ask_groups(CallId id, Waiting& waiting) {
  const auto heard = [this, id](const PodStatus& status) {
    const auto found = waiting_.find(id);
    if (found == waiting_.end()) return;
    bool all_have_shown = true;
    for (const GroupStatus& group : status.groups) {
      shown_ = std::max(shown_, group.shown_settled.value_or(Epoch(0)));
      all_have_shown &= group.shown_settled.has_value();
    }
    const Instant now = context_.now();
    Waiting& asker = found->second;
    const bool gives_up = !all_have_shown && now - asker.since >= context_.tuning.timeout * 4;
    if (gives_up) shown_until_ = now + context_.tuning.patience;
    asker.has_heard_groups = all_have_shown || gives_up;
    if (!asker.has_heard_groups) asker.ask_at = now + context_.pace.beat;
  };
  waiting.ask_at = kNever;
  if (!splitter_.status(call_ids_.next(), heard)) {
    waiting.ask_at = context_.now() + context_.pace.beat;
  }
}

}  // namespace tenure::pod
