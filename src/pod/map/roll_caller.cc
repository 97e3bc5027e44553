#include "pod/map/roll_caller.h"

#include <fmt/format.h>

namespace tenure::pod {
namespace {

// All of a new pod's processes ask, and so they take turns.
constexpr Duration kSpreadPerServer = 20ms;
constexpr Duration kLongestPause = 1min;
constexpr size_t kMostServersNamed = 16;

}  // namespace

RollCaller::RollCaller(const Context& context, const Membership& membership, const Routes& routes,
                       MapCheck& map_check, MapCache& map_cache, Batcher& batcher,
                       Observer& observer)
    : context_(context),
      membership_(membership),
      routes_(routes),
      map_check_(map_check),
      map_cache_(map_cache),
      batcher_(batcher),
      observer_(observer),
      remembers_(context.tuning.remembered_map == context.layout.map().version &&
                 context.tuning.witnessed_map <= context.layout.map().version) {
  put_off_own_check();
}

std::optional<std::string> RollCaller::doubt(Instant since, uint64_t known_map) {
  if (known_map > std::max(known_to_callers_, context_.layout.map().version)) {
    known_to_callers_ = known_map;
    last_.reset();
  }
  const bool is_recent = context_.clock.monotonic() < last_is_recent_until_;
  if (last_ && (since <= last_->first || is_recent)) return last_->second;
  if (!check_ || !check_->calls_roll) begin(/*calls_roll=*/true);
  return std::nullopt;
}

void RollCaller::begin(bool calls_roll) {
  check_ = Check{.began = context_.now(), .id = random_.next(), .calls_roll = calls_roll};
  for (ServerId id; id.value < context_.layout.servers(); ++id) {
    if (!context_.layout.is_removed(id)) check_->unsure.insert(id);
  }
  call_roll();
  map_check_.confirm([this, id = check_->id](bool is_newest) {
    if (!check_ || check_->id != id) return;
    check_->log_confirms = is_newest;
    check_->traces = map_check_.traces();
  });
}

void RollCaller::call_roll() {
  if (!check_->calls_roll) return;
  for (const ServerId id : check_->unsure) batcher_.send({id}, encode(Item(RollCall{check_->id})));
}

void RollCaller::take(const Path& from, const RollCall& roll_call) {
  const uint64_t version = context_.layout.map().version;
  if (!roll_call.version) {
    const bool is_sure = remembers_ && !is_contradicted();
    return batcher_.send(from, encode(Item(RollCall{roll_call.id, version, is_sure})));
  }
  map_cache_.hear_of(*roll_call.version, from.to);
  if (!check_ || check_->id != roll_call.id) return;
  if (roll_call.remembers && roll_call.version <= version) {
    check_->unsure.erase(from.to);
  } else {
    check_->has_forgetful = true;
  }
}

void RollCaller::note_company() {
  const Instant now = context_.now();
  const Instant at = context_.clock.monotonic();
  const Duration longest_gap = std::max(context_.tuning.patience, context_.tuning.timeout);
  if (at - in_touch_until_ > longest_gap) in_touch_since_ = now;
  const auto is_missed = [&](ServerId id) {
    return id != context_.self && membership_.heard(id) + context_.tuning.timeout <= now;
  };
  const size_t missed = std::ranges::count_if(context_.layout.map().map_replicas, is_missed);
  if (missed < consensus::majority_of(context_.layout.shape().replicas)) in_touch_until_ = at;
}

// Routes lie only in RAM, and only a quorum of memories gives rise to one. So either the pod has
// worked since those who passed it on were started, or some group still has its disks.
void RollCaller::keep_witness() {
  const uint64_t version = context_.layout.map().version;
  if (witnessed_ == version || (witnessed_ > version && !remembers_)) return;
  if (!witnessed_ && routes_.version() == 0) return;
  witnessed_ = version;
  observer_.on_map_witnessed(version);
}

void RollCaller::beat() {
  note_company();
  keep_witness();
  if (check_) {
    call_roll();
  } else if (!remembers_ && context_.now() >= own_check_at_) {
    begin(/*calls_roll=*/false);
  }
}

void RollCaller::advance() {
  if (!check_) return;
  const std::set<ServerId>& unsure = check_->unsure;
  const bool is_unanimous = unsure.empty() && is_borne_out() && !is_contradicted();
  if (is_unanimous || check_->log_confirms == true) return end({});
  if (!check_->log_confirms || context_.now() - check_->began < context_.tuning.timeout) return;

  if (is_contradicted()) {
    end(doubt_because("a newer one is known to have been decided"));
  } else if (!unsure.empty() && !are_the_silent_excused()) {
    const auto last = std::next(unsure.begin(), std::min(unsure.size(), kMostServersNamed));
    end(doubt_because(fmt::format("these servers are down, cut off or reinstalled: {}{}",
                                  fmt::join(unsure.begin(), last, ", "),
                                  last == unsure.end() ? "" : " and more")));
  } else if (!is_borne_out()) {
    end(doubt_because("nothing shows that the servers were not all put back from old images"));
  } else {
    end({});
  }
}

std::string RollCaller::doubt_because(std::string_view reason) const {
  return fmt::format(
      "the pod map (version {}, of {} servers) may be an old one, so groups may have moved "
      "unseen. Its log has no quorum to confirm it, and {}. Start every server that is off, also "
      "any that was added later",
      context_.layout.map().version, context_.layout.servers(), reason);
}

bool RollCaller::is_borne_out() const { return witnessed_ || check_->traces.on_a_true_disk; }

bool RollCaller::is_contradicted() const {
  return map_cache_.has_heard_of_newer() || known_to_callers_ > context_.layout.map().version;
}

bool RollCaller::are_the_silent_excused() const {
  const auto was_heard = [&](ServerId id) {
    return membership_.incarnation_of(id) != 0 && membership_.heard(id) > in_touch_since_;
  };
  return check_->calls_roll && !check_->has_forgetful &&
         check_->unsure.size() < consensus::majority_of(context_.layout.shape().replicas) &&
         (check_->traces.on_most_disks || std::ranges::all_of(check_->unsure, was_heard));
}

void RollCaller::end(std::string doubt) {
  if (doubt.empty() && !std::exchange(remembers_, true)) {
    observer_.on_map_remembered(context_.layout.map().version);
  }
  if (check_->calls_roll) {
    last_ = {check_->began, std::move(doubt)};
    // It takes long to wait for the silent, and an operator asks about one group after another.
    const Duration timeout = context_.tuning.timeout;
    const bool was_slow = context_.now() - check_->began >= timeout;
    last_is_recent_until_ = was_slow ? context_.clock.monotonic() + timeout : kLongAgo;
  }
  check_.reset();
  pause_ = std::clamp<Duration>(pause_ * 2, context_.tuning.timeout, kLongestPause);
  put_off_own_check();
}

void RollCaller::rearrange() {
  if (remembers_) observer_.on_map_remembered(context_.layout.map().version);
  check_.reset();
  last_.reset();
  known_to_callers_ = 0;
  pause_ = {};
  put_off_own_check();
}

void RollCaller::put_off_own_check() {
  const auto spread = kSpreadPerServer * context_.layout.servers() * random_.fraction();
  own_check_at_ = context_.now() + pause_ + std::chrono::duration_cast<Duration>(spread);
}

}  // namespace tenure::pod
