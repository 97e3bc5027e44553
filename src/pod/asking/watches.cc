#include "pod/asking/watches.h"

#include "base/check.h"
#include "base/planted.h"

namespace tenure::pod {
namespace {

// In entries, like a leader's.
constexpr size_t kMostWatchEffortInStep = 1 << 15;
constexpr size_t kEffortOfTurn = 64;
constexpr size_t kEffortOfTopic = 32;
// Nothing tells the Node when the sinks have caught up.
constexpr Duration kPauseWhileBehind = 1ms;
// A watch asks for the tables of about so many shards at once, and then gives its watcher the time
// to say that it is full. So no process holds the table of a large pod.
constexpr uint32_t kShardsAskedAtOnce = 1 << 19;

// Beyond this many, all shares are cheaper than a request for each filter.
constexpr size_t kMostFilters = 8;
// A filter counts for as long as leaders may hold requests that have it.
constexpr uint64_t kEpochsOfDroppedFilter = 3;

constexpr Epoch kInNoTenure{UINT64_MAX};

constexpr Topic kNewest{Topic::Stage::kNewest};
constexpr Topic kUntold{Topic::Stage::kUntold};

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
  const auto first_topic = [&](size_t place) {
    const bool resumes = !call.resume_after.empty();
    const Epoch epoch = resumes ? call.resume_after[place] : call.from_epoch;
    if (epoch == Epoch(0)) return kNewest;
    return resumes ? Topic::changes(std::max(epoch, epoch + 1)) : Topic::whole(epoch);
  };
  Watch watch{
      std::move(sink), {call.primary, call.fold, call.early, call.skips}, call.life.has_value()};
  watch.form.has_tenures = watch.sink.tenures != nullptr;
  if (Accepted admitted = admit(watch, call.groups, first_topic); !admitted) return admitted;
  if (call.life) {
    if (Accepted admitted = admit_run(call, watch.idle); !admitted) return admitted;
    runs_.note_watch(watch.form.has_tenures);
  } else if (is_own(watch) && has_fanout_caches(context_) && context_.tuning.fails_over_early) {
    begin_after_restart(watch);
  }
  start(id, std::move(watch));
  return {};
}

Accepted Watches::begin(CallId id, const FollowCall& call, WatchSink sink) {
  if (!call.cursors.empty() && call.cursors.size() != call.groups.size()) {
    return invalid("cursors must have one entry for each of groups");
  }
  const auto first_topic = [&](size_t place) {
    const bool resumes = !call.cursors.empty() && call.cursors[place].epoch != Epoch(0);
    return resumes ? Topic::after(call.cursors[place]) : kNewest;
  };
  Watch watch{std::move(sink), {.has_records = true}};
  return admit(watch, call.groups, first_topic).map([&] { start(id, std::move(watch)); });
}

Accepted Watches::admit(Watch& watch, const std::vector<GroupId>& groups,
                        const std::function<Topic(size_t)>& first_topic) const {
  if (watches_.size() >= kMaxWatches) return overloaded("watches");
  const uint32_t all = context_.layout.groups();
  for (size_t place = 0; place < (groups.empty() ? all : groups.size()); ++place) {
    const GroupId group = groups.empty() ? GroupId(place) : groups[place];
    if (group.value >= all) return invalid("there is no group {}: the last is {}", group, all - 1);
    if (!watch.unanswered.has(group)) watch.idle[first_topic(place)].add(group);
    watch.unanswered.add(group);
  }
  watch.topics = watch.form.has_records ? watch.unanswered.list().size() : watch.idle.size();
  if (topics_ + watch.topics > kMaxTopics) return overloaded("watches");
  return {};
}

void Watches::start(CallId id, Watch watch) {
  topics_ += watch.topics;
  watch.reader = std::make_unique<Feeds::Reader>(feeds_, [this, id] { wake(id); });
  for (const auto& [topic, groups] : watch.idle) {
    if (topic.stage != Topic::Stage::kChanges) watch.unlisted |= groups;
  }
  std::swap(watch.idle, watch.far);
  take_near(id, watch);
  watches_.emplace(id, std::move(watch));
  wake(id);
}

// It also moves the groups that begin, from their newest epochs to those of the run's seals.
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
    const Topic new_run{.stage = Topic::Stage::kNewRuns, .branch = context_.tuning.machine};
    first[planted(Bug::kBeginAtNewest) ? kNewest : new_run] = beginning.mapped();
  }
  return {};
}

Accepted Watches::admit_change(SetCandidatesCall& call) const {
  if (!call.primary || !call.life || call.is_interim) return {};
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
  watch.idle[kUntold] = watch.awaits_untold;
  newest->second = newest->second & past_restart_;
  if (newest->second.empty()) watch.idle.erase(newest);
}

bool Watches::is_own(const Watch& watch) const {
  return watch.form.primary == static_cast<int32_t>(context_.self.value);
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
}

// Only a watch's first epochs can be far. Any other follows one that has settled.
void Watches::take_near(CallId id, Watch& watch) {
  if (watch.far.empty()) return;
  far_.erase({std::exchange(watch.first_far, Epoch(UINT64_MAX)), id});
  effort_in_step_ += watch.far.size() * kEffortOfTopic;
  for (const auto& [topic, groups] : std::exchange(watch.far, {})) {
    const GroupSet near =
        planted(Bug::kAskForFarEpochs) ? groups : horizon_.near(topic.epoch, groups);
    if (!near.empty()) watch.idle[topic] |= near;
    if (groups.is_within(near)) continue;
    watch.far[topic] = groups - near;
    watch.first_far = std::min(watch.first_far, topic.epoch);
  }
  if (!watch.far.empty()) far_.emplace(watch.first_far, id);
}

void Watches::wake(CallId id) {
  const auto found = watches_.find(id);
  if (found == watches_.end() || std::exchange(found->second.queued, true)) return;
  const Watch& watch = found->second;
  (watch.unlisted.empty() || watch.has_life ? turns_ : first_turns_).push_back(id);
}

Instant Watches::deliver() {
  follow_horizon();
  if (context_.now() >= rest_ends_) {
    rest_ends_ = kNever;
    for (const CallId id : std::exchange(resting_, {})) wake(id);
  }
  while (!turns_.empty() || (!first_turns_.empty() && !are_sinks_behind())) {
    if (effort_in_step_ >= kMostWatchEffortInStep) return context_.now();
    std::deque<CallId>& queue = turns_.empty() ? first_turns_ : turns_;
    const auto found = watches_.find(queue.front());
    queue.pop_front();
    if (found != watches_.end()) take_turn(found->first, found->second);
  }
  return std::min(rest_ends_, are_sinks_behind() ? context_.now() + kPauseWhileBehind : kNever);
}

// All sinks that can tell say the same, and at most one, that of a Serve call, cannot.
bool Watches::are_sinks_behind() const {
  const auto is_behind = [](const Watch& watch) {
    return watch.sink.is_behind && watch.sink.is_behind();
  };
  return !watches_.empty() &&
         (is_behind(watches_.begin()->second) || is_behind(watches_.rbegin()->second));
}

void Watches::take_turn(CallId id, Watch& watch) {
  watch.queued = false;
  WatchBatch batch(context_.layout, watch.form, effort_in_step_);
  std::optional<std::pair<GroupId, Epoch>> lost;
  const auto visit = [&](Topic topic, Topic next, const GroupSet& groups, const SharedPage& page) {
    if (next.stage == Topic::Stage::kLost) {
      lost = {groups.list().front(), topic.epoch};
      return;
    }
    if (topic.stage == Topic::Stage::kNewRuns) topic = Topic::whole(next.epoch - 1);
    watch.idle[batch.add(topic, next, groups, page)] |= groups;
    watch.unanswered = std::move(watch.unanswered) - groups;
    if (topic.stage != Topic::Stage::kWhole) return;
    watch.unlisted = std::move(watch.unlisted) - groups;
    past_restart_ |= groups & watch.awaits_untold;
  };
  watch.reader->read(effort_in_step_, kMostWatchEffortInStep, visit);
  watch.paused |= !batch.hand_to(watch.sink);
  if (lost) {
    watch.sink.lost(lost->first, lost->second);
    return cancel(id);
  }
  take_near(id, watch);
  if (!watch.paused) follow(id, watch);
  effort_in_step_ += kEffortOfTurn;
}

void Watches::follow(CallId id, Watch& watch) {
  const Layout& layout = context_.layout;
  uint32_t shards = resting_.contains(id) ? kShardsAskedAtOnce : 0;
  for (auto& [topic, groups] : std::exchange(watch.idle, {})) {
    if (topic.stage == Topic::Stage::kWhole && !watch.form.primary) {
      for (const GroupId group : groups.list()) {
        if (shards < kShardsAskedAtOnce) {
          shards += layout.shards_in(group);
          continue;
        }
        groups.remove(group);
        watch.idle[topic].add(group);
      }
    }
    if (topic.stage == Topic::Stage::kNewRuns) {
      watch.reader->begin_runs(key_for(watch, topic), {{context_.self, groups}});
    } else {
      watch.reader->want(key_for(watch, topic), groups, groups.meets(watch.unanswered));
    }
    effort_in_step_ += kEffortOfTopic;
  }
  if (watch.idle.empty() && shards < kShardsAskedAtOnce) return;
  resting_.insert(id);
  rest_ends_ = std::min(rest_ends_, context_.now() + context_.pace.between_deliveries);
}

// Every server may follow its own shards or the records, so in a large pod those go through the
// fan-out caches. The values of all shards are too many to pass through a cell's leader.
Feeds::Key Watches::key_for(const Watch& watch, Topic topic) {
  using enum Feeds::Source;
  const Feeds::Source nearest = has_fanout_caches(context_) ? kCell : kLeaders;
  if (watch.form.has_records) return {topic, {Channel::Kind::kRecords}, nearest};
  const std::optional<int32_t> primary = watch.form.primary;
  if (!primary) return {topic, {Channel::Kind::kValues}, kLeaders};
  if (!is_own(watch) && !has_own_channel(*primary))
    return {topic, {Channel::Kind::kShares}, kLeaders};
  const auto kind = watch.form.has_tenures ? Channel::Kind::kTenures : Channel::Kind::kShares;
  return {topic, {kind, {*primary}}, nearest};
}

bool Watches::has_own_channel(int32_t primary) {
  const Epoch now = context_.current_epoch();
  std::erase_if(filters_, [&](const auto& filter) {
    return filter.second > now || filter.second + kEpochsOfDroppedFilter <= now;
  });
  if (filters_.size() >= kMostFilters && !filters_.contains(primary)) return false;
  filters_[primary] = now;
  return true;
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
  far_.erase({watch.first_far, id});
  topics_ -= watch.topics;
  TENURE_CHECK(!watches_.empty() || (topics_ == 0 && far_.empty()));
}

}  // namespace tenure::pod
