#include "pod/asking/watches.h"

#include "base/check.h"
#include "base/planted.h"

namespace tenure::pod {
namespace {

// In entries, like a leader's.
constexpr size_t kMostWatchEffortInStep = 1 << 15;
constexpr size_t kEffortOfTurn = 64;
constexpr size_t kEffortOfCursor = 32;
// Nothing tells the Node when the sinks have caught up.
constexpr Duration kPauseWhileBehind = 1ms;
// Beyond this many, every shard from the leaders is cheaper than a subscription for each filter.
constexpr size_t kMostFiltersForFanoutCache = 4 * kCellSize;

// Likewise than a request for each. After a mass fault, the watches of the dead move in.
constexpr size_t kMostFiltersForLeaders = 8;

constexpr uint64_t kEpochsOfDroppedFilter = 3;

constexpr Epoch kInNoTenure{UINT64_MAX};

constexpr Topic kNewest{Epoch(0), true};

// A fan-out cache fetches one epoch at a time, and for every primary. Leaders are better at
// catching up. The shorter the epochs, the less a watch gains on them with each round.
uint64_t most_epochs_behind_for_fanout_cache(const Layout& layout) {
  return std::clamp<int64_t>(layout.shape().epoch / 1ms, 16, 128);
}

}  // namespace

Accepted Watches::begin(CallId id, const WatchCall& call, WatchSink sink) {
  const Layout& layout = context_.layout;
  if (call.primary && (*call.primary < ownership::kNoPrimary ||
                       *call.primary >= static_cast<int32_t>(layout.servers()))) {
    return unknown_server(layout, *call.primary);
  }
  if (!call.resume_after.empty() && call.resume_after.size() != call.groups.size()) {
    return invalid("resume_after must have one entry for each of groups");
  }
  if (watches_.size() >= kMaxWatches) return overloaded("watches");

  Watch watch{std::move(sink), call.primary,          call.fold,
              call.early,      call.life.has_value(), call.skips};
  GroupSet listed;
  for (size_t i = 0; i < (call.groups.empty() ? layout.groups() : call.groups.size()); ++i) {
    const GroupId group = call.groups.empty() ? GroupId(i) : call.groups[i];
    if (group.value >= layout.groups()) {
      return invalid("there is no group {}: the last is {}", group, layout.groups() - 1);
    }
    Topic first{call.from_epoch, true};
    if (!call.resume_after.empty()) {
      first.whole = call.resume_after[i] == Epoch(0);
      first.epoch =
          first.whole ? Epoch(0) : std::max(call.resume_after[i], call.resume_after[i] + 1);
    }
    if (!listed.has(group)) watch.idle[first].add(group);
    listed.add(group);
  }
  watch.topics = watch.idle.size();
  if (topics_ + watch.topics > kMaxTopics) return overloaded("watches");
  if (call.life) {
    if (Accepted admitted = admit_run(call, watch.idle); !admitted) return admitted;
  } else if (is_own(watch) && is_large() && context_.tuning.fails_over_early) {
    begin_after_restart(watch);
  }
  topics_ += watch.topics;
  ++filters_[call.primary].watches;
  std::swap(watch.idle, watch.far);
  take_near(id, watch);
  watches_.emplace(id, std::move(watch));
  wake(id);
  return {};
}

// It also moves the groups that begin, from their newest epochs to their first untold ones.
Accepted Watches::admit_run(const WatchCall& call, Needs& first) {
  if (call.primary != static_cast<int32_t>(context_.self.value) || call.from_epoch != Epoch(0)) {
    return invalid(
        "this is the process of server {}; a watch with a life must have that as its primary, and "
        "no from_epoch",
        context_.self);
  }
  bool resumes = false;
  bool has_begun = true;  // In every group that it resumes, if it is the current run.
  for (const auto& [topic, groups] : first) {
    if (topic == kNewest || planted(Bug::kAnyRunResumes)) continue;
    resumes = true;
    has_begun &= (groups - begun_by_run_).empty();
  }
  const DaemonRun run{DaemonRun::Call::kWatch, *call.life};
  const DaemonRuns::Age age =
      resumes ? runs_.meet_again(run, std::ranges::max(call.resume_after).value) : runs_.meet(run);
  if (age == DaemonRuns::Age::kOld) return invalid(kOldRunMessage);
  // Before this process restarted, another run may have been told of the epochs that follow.
  if (resumes && (age == DaemonRuns::Age::kNew || !has_begun)) {
    return tl::unexpected(
        Rejection{Rejection::Kind::kForgotten,
                  "this process has not seen that run begin; watch from epoch 0"});
  }
  if (age == DaemonRuns::Age::kNew) end_last_run();
  life_ = call.life;
  if (auto beginning = first.extract(kNewest)) {
    begun_by_run_ |= beginning.mapped();
    first[planted(Bug::kBeginAtNewest) ? kNewest : Topic::first_untold()] = beginning.mapped();
  }
  return {};
}

Accepted Watches::admit_change(SetCandidatesCall& call) const {
  if (!call.primary || !call.life) return {};
  if (*call.primary != context_.self) {
    return invalid(
        "this is the process of server {}; send the changes of server {} to its own process, which "
        "alone knows its runs",
        context_.self, *call.primary);
  }
  const DaemonRuns::Age age = runs_.age_on_list({DaemonRun::Call::kWatch, *call.life});
  if (age == DaemonRuns::Age::kNew) {
    return tl::unexpected(Rejection{
        Rejection::Kind::kForgotten,
        "this process has not seen that run begin; begin a Watch with that `life` and `primary`, "
        "and take the tokens from it"});
  }
  if (age == DaemonRuns::Age::kOld && !planted(Bug::kOldRunChangesSets)) {
    for (SetCandidatesCall::Entry& entry : call.entries) entry.epoch = kInNoTenure;
  }
  return {};
}

// A fan-out cache cannot ask leaders about one server's restart. But an epoch that nobody had been
// told of when this process asked is no token from before it started, and nor is any later one.
void Watches::begin_after_restart(Watch& watch) const {
  const auto newest = watch.idle.find(kNewest);
  const Instant first_tick = context_.clock.instant_of(context_.layout.tick_of(Epoch(1)));
  if (newest == watch.idle.end() || started_at_ < first_tick) return;
  watch.awaits_untold = newest->second - past_restart_;
  if (watch.awaits_untold.empty()) return;
  watch.idle[Topic::first_untold()] = watch.awaits_untold;
  newest->second = newest->second & past_restart_;
  if (newest->second.empty()) watch.idle.erase(newest);
}

bool Watches::is_own(const Watch& watch) const {
  return watch.primary == static_cast<int32_t>(context_.self.value);
}

bool Watches::is_large() const {
  return context_.layout.cells() > context_.tuning.most_cells_without_fanout_cache;
}

void Watches::end_run_if_replaced() {
  if (life_ && runs_.age_on_list({DaemonRun::Call::kWatch, *life_}) == DaemonRuns::Age::kOld)
    end_last_run();
}

void Watches::end_last_run() {
  life_.reset();
  begun_by_run_ = {};
  for (auto next = watches_.begin(); next != watches_.end();) {
    const auto& [id, watch] = *next++;
    if (!watch.has_life || planted(Bug::kOldRunWatchesOn)) continue;
    watch.sink.superseded({Rejection::Kind::kInvalid, kOldRunMessage});
    cancel(id);
  }
}

void Watches::follow_horizon() {
  if (far_.empty()) horizon_.rest();
  if (!horizon_.advance()) return;
  for (const auto& [epoch, id] : far_) {
    if (epoch > horizon_.furthest()) break;
    wake(id);
  }
  std::erase_if(filters_, [&](const auto& entry) {
    const auto& [watches, dropped_in] = entry.second;
    return watches == 0 && context_.current_epoch() >= dropped_in + kEpochsOfDroppedFilter;
  });
}

// Only a watch's first epochs can be far. Any other follows one that has settled.
void Watches::take_near(CallId id, Watch& watch) {
  if (watch.far.empty()) return;
  far_.erase({watch.far.begin()->first.epoch, id});
  effort_in_step_ += watch.far.size() * kEffortOfCursor;
  for (const auto& [topic, groups] : std::exchange(watch.far, {})) {
    const GroupSet near =
        planted(Bug::kAskForFarEpochs) ? groups : horizon_.near(topic.epoch, groups);
    if (!near.empty()) watch.idle[topic] |= near;
    if (!(groups - near).empty()) watch.far[topic] = groups - near;
  }
  if (!watch.far.empty()) far_.emplace(watch.far.begin()->first.epoch, id);
}

void Watches::wake(CallId id) {
  const auto found = watches_.find(id);
  if (found != watches_.end() && !std::exchange(found->second.queued, true)) turns_.push_back(id);
}

Instant Watches::deliver() {
  follow_horizon();
  for (const CallId id : feeds_.take_woken()) wake(id);
  while (!turns_.empty() && effort_in_step_ < kMostWatchEffortInStep) {
    const auto found = watches_.find(turns_.front());
    turns_.pop_front();
    if (found != watches_.end()) take_turn(found->first, found->second);
  }
  Instant due = feeds_.advance();
  if (are_sinks_behind()) {
    due = std::min(due, context_.now() + kPauseWhileBehind);
  } else {
    feeds_.ask_queued();
  }
  return turns_.empty() ? due : context_.now();
}

// Each watch has a backlog of its own, but thousands of those together would fill the machine.
bool Watches::are_sinks_behind() const {
  if (watches_.empty()) return false;
  const WatchSink& any = watches_.begin()->second.sink;
  return any.is_behind && any.is_behind();
}

void Watches::take_turn(CallId id, Watch& watch) {
  watch.queued = false;
  Feed::Reading reading{watch.primary, watch.fold, watch.skips, watch.idle, effort_in_step_};
  std::optional<std::pair<GroupId, Epoch>> lost;
  for (auto& [key, cursor] : watch.cursors) {
    Feed& feed = Feeds::feed_of(cursor.feed);
    if (watch.early) {
      feed.read_failovers(cursor.groups, cursor.failovers, reading, kMostWatchEffortInStep);
    }
    const GroupSet read = feed.read(cursor.groups, reading, kMostWatchEffortInStep);
    cursor.groups = cursor.groups - read;
    if (key.topic.whole && !key.topic.is_newest()) past_restart_ |= read & watch.awaits_untold;
    if (const GroupSet gone = cursor.groups & feed.lost(); !gone.empty()) {
      lost = {gone.list().front(), key.topic.epoch};
    }
  }
  if (!reading.failovers.empty())
    watch.paused |= !watch.sink.failovers(std::move(reading.failovers));
  if (!reading.epochs.empty()) watch.paused |= !watch.sink.settled(std::move(reading.epochs));
  if (lost) {
    watch.sink.lost(lost->first, lost->second);
    return cancel(id);
  }
  take_near(id, watch);
  follow(id, watch);
  effort_in_step_ += kEffortOfTurn + watch.cursors.size() * kEffortOfCursor;
}

void Watches::follow(CallId id, Watch& watch) {
  std::erase_if(watch.cursors, [&](const auto& entry) {
    const auto& [key, cursor] = entry;
    if (!cursor.groups.empty()) {
      if (!key.from_fanout_cache || key_for(watch, key.topic, cursor.groups).from_fanout_cache)
        return false;
      watch.idle[key.topic] |= cursor.groups;
    }
    Feeds::feed_of(cursor.feed).waiting.erase(id);
    return true;
  });
  if (!watch.paused) {
    for (const auto& [topic, groups] : std::exchange(watch.idle, {})) {
      const Feed::Key key = key_for(watch, topic, groups);
      Cursor& cursor = watch.cursors[key];
      if (!cursor.feed) cursor.feed = feeds_.open(key);
      cursor.groups |= groups;
    }
  }
  for (const auto& [key, cursor] : watch.cursors) {
    Feed& feed = Feeds::feed_of(cursor.feed);
    effort_in_step_ += feeds_.want(cursor.feed, cursor.groups) * kEffortOfCursor;
    feed.waiting.insert(id);
    const bool has_failovers =
        watch.early && feed.failovers.has_news(cursor.groups, cursor.failovers);
    if (has_failovers || !(cursor.groups & feed.known()).empty()) wake(id);
  }
}

// A leader filters for a process whose watches have only a few filters, which is the usual case.
// It goes through an epoch once for each, so otherwise it sends the process everything.
Feed::Key Watches::key_for(const Watch& watch, Topic topic, const GroupSet& groups) const {
  const Epoch current = feeds_.newest_among(groups);
  const bool is_recent =
      topic.is_newest() || topic.epoch >= current ||
      current - topic.epoch <= most_epochs_behind_for_fanout_cache(context_.layout);
  // Leaders must know that it is the server's own. In a large pod only a new run is worth that.
  if (topic.is_newest() && is_own(watch) && (watch.has_life || !is_large()))
    return {topic, watch.primary};
  if (watch.primary && is_large() && is_recent && filters_.size() <= kMostFiltersForFanoutCache) {
    return {topic, watch.primary, true};
  }
  const bool are_few =
      filters_.size() <= kMostFiltersForLeaders && !filters_.contains(std::nullopt);
  return {topic, are_few ? watch.primary : std::nullopt};
}

void Watches::resume(CallId id) {
  const auto found = watches_.find(id);
  if (found == watches_.end()) return;
  found->second.paused = false;
  wake(id);
}

void Watches::cancel(CallId id) {
  const auto node = watches_.extract(id);
  if (!node) return;
  const Watch& watch = node.mapped();
  for (const auto& [key, cursor] : watch.cursors) Feeds::feed_of(cursor.feed).waiting.erase(id);
  if (!watch.far.empty()) far_.erase({watch.far.begin()->first.epoch, id});
  Filter& filter = filters_.at(watch.primary);
  filter.dropped_in = context_.current_epoch();
  if (--filter.watches == 0 && !watch.primary) filters_.erase(watch.primary);
  topics_ -= watch.topics;
  TENURE_CHECK(!watches_.empty() || (topics_ == 0 && far_.empty()));
}

}  // namespace tenure::pod
