#include "pod/asking/fanout_cache.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostSubscribers = 2 * kMaxServers;
constexpr size_t kEnoughBytesInDelivery = 256 << 10;
constexpr size_t kBytesOfAnswer = 32;
// In entries, like a leader's.
constexpr size_t kMostCacheEffortInStep = 1 << 16;
constexpr size_t kBytesPassedOnPerEffort = 16;
// On a full machine, the failovers of a mass fault take about so long to reach a cell.
constexpr int kCrowdingsToGather = 3;

// The failovers of a few deaths come promptly, and their primaries should not wait for more.
bool have_many_just_died(const Context& context, const Membership& membership) {
  uint32_t count = 0;
  for (ServerId id; id.value < context.layout.servers() && count < kCellSize; ++id) {
    if (membership.is_dead(id) && context.now() < membership.died_at(id) + context.pace.newly_dead)
      ++count;
  }
  return count == kCellSize;
}

}  // namespace

// A subscription that is dropped comes again, and in the end goes elsewhere.
void FanoutCache::take(const Path& from, Subscription subscription) {
  const Name name{from, subscription.line};
  if (!is_sound(subscription) ||
      (subscribers_.size() >= kMostSubscribers && !subscribers_.contains(name))) {
    return;
  }
  Subscriber& subscriber = subscribers_.try_emplace(name, feeds_).first->second;
  if (subscription.wants_receipt) batcher_.send(from, encode(Item(Receipt{subscription.line})));
  // Its sender will say again what it needs, once it has what was gathered for it.
  if (!subscriber.answers.empty()) return deliver(from, subscriber);

  Needs needs;
  subscriber.groups = {};
  std::vector<Subscription::Need> asked = std::exchange(subscription.needs, {});
  for (const Subscription::Need& need : asked) {
    needs[need.topic] |= need.groups;
    subscriber.groups |= need.groups;
  }
  subscriber.due =
      context_.now() + std::clamp(subscription.within, 0ns, context_.pace.long_patience());
  subscriber.is_answered = false;
  subscriber.arrived = context_.clock.monotonic();
  subscriber.subscription = std::move(subscription);
  const Channel channel = widen(name);
  const bool is_same = std::exchange(subscriber.channel, channel) == channel;
  repeat_beginnings(subscriber, needs);
  if (!subscriber.answers.empty()) subscriber.due = context_.now();
  subscriber.reader.keep_only(is_same ? needs : Needs());
  for (auto& [topic, groups, runs] : asked) {
    if (topic.stage != Topic::Stage::kNewRuns) continue;
    for (NewRun& run : runs) run.groups = needs[topic] & run.groups;
    subscriber.reader.begin_runs(key_for(subscriber, topic), runs);
    needs.erase(topic);
  }
  want(subscriber, needs);
}

// A subscription may cross the delivery that answers it. To ask the leaders again would begin its
// runs a second time, and end the tenures that they have just been given.
void FanoutCache::repeat_beginnings(Subscriber& subscriber, Needs& needs) {
  std::erase_if(subscriber.begun, [&](const Delivery::Answer& answer) {
    const auto need = needs.find(answer.topic);
    if (need == needs.end() || !need->second.meets(answer.groups)) return true;
    need->second = std::move(need->second) - answer.groups;
    subscriber.answers.push_back(answer);
    return false;
  });
}

bool FanoutCache::is_sound(const Subscription& subscription) const {
  const auto is_sound_need = [&](const Subscription::Need& need) {
    const auto is_server = [](const NewRun& run) { return run.server.value < kMaxServers; };
    return need.topic.stage < Topic::Stage::kLost && need.groups.fits(context_.layout.groups()) &&
           need.runs.size() <= kCellSize && std::ranges::all_of(need.runs, is_server);
  };
  return subscription.line.channel.primaries.size() <= kCellSize &&
         subscription.needs.size() <= kMaxTopics &&
         std::ranges::all_of(subscription.needs, is_sound_need);
}

// The cell-mates of a subscription's primary are about to ask for the same, and so are other cells.
// But no other cell comes to a process that is its own last resort, and hundreds may be so at once.
Channel FanoutCache::widen(const Name& name) const {
  const auto& [from, line] = name;
  const auto& [kind, primaries] = line.channel;
  if (line.slice)
    return from.to == context_.self && subscriptions_.avoids_any() ? line.channel : Channel{kind};
  const Layout& layout = context_.layout;
  const ServerId primary(primaries.size() == 1 ? primaries.front() : ownership::kNoPrimary);
  if (primary.value >= layout.servers() || layout.is_removed(primary)) return line.channel;
  Channel wide{kind};
  for (const ServerId mate : layout.servers_in(layout.cell_of(primary))) {
    wide.primaries.push_back(static_cast<int32_t>(mate.value));
  }
  std::ranges::sort(wide.primaries);
  return wide;
}

Feeds::Key FanoutCache::key_for(const Subscriber& subscriber, Topic topic) {
  const bool is_of_slice = subscriber.subscription.line.slice.has_value();
  return {topic, subscriber.channel,
          is_of_slice ? Feeds::Source::kLeaders : Feeds::Source::kSlices};
}

void FanoutCache::want(Subscriber& subscriber, const Needs& needs) {
  Feeds::Key key = key_for(subscriber, {});
  for (const auto& [topic, groups] : needs) {
    key.topic = topic;
    subscriber.reader.want(key, groups);
  }
}

Instant FanoutCache::advance() {
  const Instant now = context_.now();
  std::erase_if(subscribers_,
                [&](const auto& one) { return one.second.is_answered && one.second.due <= now; });
  Instant due = kNever;
  auto next = subscribers_.lower_bound(next_turn_);
  for (size_t turns = subscribers_.size(); turns > 0; --turns, ++next) {
    if (next == subscribers_.end()) next = subscribers_.begin();
    auto& [name, subscriber] = *next;
    if (subscriber.is_answered) {
      due = std::min(due, remind(name.first, subscriber));
      continue;
    }
    while (subscriber.has_news && subscriber.bytes < kEnoughBytesInDelivery) {
      if (effort_in_step_ >= kMostCacheEffortInStep) {
        next_turn_ = name;
        return now;
      }
      gather(subscriber);
    }
    if (subscriber.due <= now || subscriber.bytes >= kEnoughBytesInDelivery) {
      deliver(name.first, subscriber);
      due = std::min(due, now + context_.pace.beat);  // For a reminder.
    } else {
      due = std::min(due, subscriber.due);
    }
  }
  return due;
}

// A subscriber answers each delivery with a subscription. If none has come within a beat, one of
// the two may have been lost. An empty delivery draws another. Returns when to call again.
Instant FanoutCache::remind(const Path& path, Subscriber& subscriber) {
  if (subscriber.is_reminded) return kNever;
  const Instant overdue_at = subscriber.answered_at + context_.pace.beat;
  if (context_.now() < overdue_at) return overdue_at;
  subscriber.is_reminded = true;
  batcher_.send(path, encode(Item(Delivery{subscriber.subscription.line})));
  return kNever;
}

// An epoch's seals wait for each other, so that they take one message, but not for long after their
// tick. So do a death's failovers on their way to the servers of a crowded pod, since each of
// those deliveries wakes a process, its gRPC thread and its daemon. Other news waits only if a
// delivery has just left. Meanwhile the reader goes on, so that a failover which follows a seal is
// fetched at once.
void FanoutCache::gather(Subscriber& subscriber) {
  const Instant now = context_.now();
  const Pace& pace = context_.pace;
  const bool awaits_failovers =
      !subscriber.subscription.line.slice && now < membership_.death_heard_at() + pace.timeout;
  const bool awaits_many =
      awaits_failovers && pace.crowding > 0ns && have_many_just_died(context_, membership_);
  const Duration gap = subscriber.subscription.line.slice ? pace.between_deliveries
                                                          : pace.between_deliveries_in_cell;
  const Instant soonest = std::max(now, subscriber.answered_at + gap);
  std::vector<Delivery::Answer>& answers = subscriber.answers;
  const size_t first = answers.size();
  const auto visit = [&](Topic topic, Topic next, const GroupSet& groups, const SharedPage& page) {
    if (answers.size() == first || answers.back().topic != topic || answers.back().next != next) {
      answers.push_back({topic, next});
      subscriber.bytes += kBytesOfAnswer;
    }
    answers.back().groups |= groups;
    Bytes part = page ? page->part_for(subscriber.subscription.line.channel.primaries) : Bytes();
    subscriber.bytes += part.size();
    effort_in_step_ += part.size() / kBytesPassedOnPerEffort;
    if (!part.empty()) answers.back().pages.push_back({page->group(), std::move(part)});
  };
  subscriber.has_news = false;
  subscriber.reader.read(effort_in_step_, kMostCacheEffortInStep, visit);

  const std::span<const Delivery::Answer> gathered = std::span(answers).subspan(first);
  std::ranges::copy_if(gathered, std::back_inserter(subscriber.begun), [](const auto& answer) {
    return answer.topic.stage == Topic::Stage::kNewRuns;
  });
  Needs needs;
  for (const auto& [topic, next, groups, pages] : gathered) {
    // Whole tables are fetched only as fast as a watcher asks for them.
    if (next.stage == Topic::Stage::kChanges) needs[next] |= groups;
  }
  want(subscriber, needs);
  for (const auto& [topic, next, groups, pages] : gathered) {
    const bool is_change = topic.stage == Topic::Stage::kChanges && next.stage == topic.stage;
    Instant due = soonest;
    if (is_change && next.epoch == topic.epoch) {
      const auto has_page = [](const Delivery::Answer& any) { return !any.pages.empty(); };
      if (ends_burst(subscriber, groups) && std::ranges::any_of(answers, has_page)) {
        due = now;
      } else if (pages.empty()) {
        continue;
      } else if (awaits_failovers) {
        due = std::max(soonest, now + pace.crowding * (awaits_many ? kCrowdingsToGather : 1));
      }
    } else if (is_change) {
      const Instant tick = context_.clock.instant_of(context_.layout.tick_of(topic.epoch));
      Instant latest = std::max(soonest, std::min(tick, now) + linger(context_));
      // The first seal would take along the few failovers that have come so far.
      if (awaits_many && subscriber.channel.kind == Channel::Kind::kTenures)
        latest = std::max(latest, now + pace.crowding * kCrowdingsToGather);
      due = subscriber.reader.awaits(topic.epoch) ? latest : now;
    }
    subscriber.due = std::min(subscriber.due, due);
  }
}

// A death brings a failover in every group. Once the last has come, there is nothing to wait for.
bool FanoutCache::ends_burst(Subscriber& subscriber, const GroupSet& failed_over) const {
  const Instant now = context_.now();
  GroupSet& rest = subscriber.yet_to_fail_over;
  if (now >= std::exchange(subscriber.burst_ends, now + context_.pace.timeout) || rest.empty())
    rest = subscriber.groups;
  rest = std::move(rest) - failed_over;
  return rest.empty();
}

void FanoutCache::deliver(const Path& path, Subscriber& subscriber) {
  GroupSet groups;
  for (const Delivery::Answer& answer : subscriber.answers) groups |= answer.groups;
  Delivery delivery{subscriber.subscription.line, std::exchange(subscriber.answers, {}),
                    feeds_.lags().clocks_for(subscriber.subscription, subscriber.arrived, groups)};
  batcher_.send(path, encode(Item(std::move(delivery))));
  subscriber.bytes = 0;
  subscriber.is_answered = true;
  subscriber.is_reminded = false;
  subscriber.answered_at = context_.now();
  subscriber.due = context_.now() + context_.tuning.patience;
}

}  // namespace tenure::pod
