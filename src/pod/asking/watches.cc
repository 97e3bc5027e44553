#include "pod/asking/watches.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostWatches = 256;

// An exchange fetches one epoch at a time, and for every primary. Leaders are better at catching
// up. The shorter the epochs, the less a watch gains on them with each round.
uint64_t most_epochs_behind_for_exchange(const Layout& layout) {
  return std::clamp<int64_t>(layout.shape().epoch / 1ms, 16, 128);
}

// Of a delivery to a single primary. Most groups have no news for it, and may be folded into one.
void unpack(const Layout& layout, const Delivery& delivery, Epoch epoch, bool fold,
            std::vector<Settled>& epochs) {
  std::vector<uint32_t> entries_of_group(layout.groups());
  for (const ShardValue& one : delivery.shards.front()) {
    ++entries_of_group[layout.group_of_shard(one.shard).value];
  }
  std::vector<uint32_t> place_of_group(layout.groups());
  std::vector<GroupId> unchanged;
  const size_t first = epochs.size();
  for (const GroupId group : delivery.groups.list()) {
    const uint32_t entries = entries_of_group[group.value];
    if (fold && entries == 0 && epochs.size() > first) {
      unchanged.push_back(group);
      continue;
    }
    place_of_group[group.value] = epochs.size();
    Settled& settled = epochs.emplace_back(Settled{group, epoch});
    settled.shards.reserve(entries);
    settled.primaries.reserve(entries);
    settled.tags.reserve(entries);
  }
  epochs[first].unchanged = std::move(unchanged);
  for (const auto& [shard, value] : delivery.shards.front()) {
    Settled& settled = epochs[place_of_group[layout.group_of_shard(shard).value]];
    settled.shards.push_back(shard);
    settled.primaries.push_back(value.primary);
    settled.tags.push_back(value.tag);
  }
}

}  // namespace

Accepted Watches::begin(CallId id, const WatchCall& call, WatchSink sink) {
  const Layout& layout = context_.layout;
  if (call.primary && (*call.primary < ownership::kNoPrimary ||
                       *call.primary >= static_cast<int32_t>(layout.servers()))) {
    return invalid("there is no server {}: the last is {}", *call.primary, layout.servers() - 1);
  }
  if (!call.resume_after.empty() && call.resume_after.size() != call.groups.size()) {
    return invalid("resume_after must have one entry for each of groups");
  }
  if (watches_.size() >= kMostWatches) return overloaded("watches");

  Watch watch{std::move(sink), call.primary, call.fold};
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
  ask(id, watches_.emplace(id, std::move(watch)).first->second);
  return {};
}

void Watches::ask(CallId id, Watch& watch) {
  std::erase_if(watch.orders, [&](const auto& entry) {
    const auto& [topic, order] = entry;
    const GroupSet awaited = orders_.awaited(order);
    if (!awaited.empty() && is_for_exchange(watch, topic)) return false;
    if (!awaited.empty()) watch.idle[topic] |= awaited;
    orders_.withdraw(order);
    return true;
  });
  for (const auto& [next, groups] : std::exchange(watch.idle, {})) {
    const Topic topic = next;
    if (!is_for_exchange(watch, topic)) {
      for (const GroupId group : groups.list()) ask_leader(id, watch, group, topic);
      continue;
    }
    const auto [order, is_new] = watch.orders.try_emplace(topic);
    if (is_new) {
      order->second = orders_.place({}, topic, {*watch.primary},
                                    [=, this](Delivery& delivery) { take(id, topic, delivery); });
    }
    orders_.extend(order->second, groups);
  }
}

bool Watches::is_for_exchange(const Watch& watch, Topic topic) const {
  const Epoch current = context_.current_epoch();
  return watch.primary && context_.has_hub() &&
         (topic.is_newest() || topic.epoch >= current ||
          current - topic.epoch <= most_epochs_behind_for_exchange(context_.layout));
}

void Watches::ask_leader(CallId id, Watch& watch, GroupId group, Topic topic) {
  const Instant tick = context_.clock.instant_of(context_.layout.tick_of(topic.epoch));
  watch.queries[group] =
      asker_.ask(group, WatchQuestion{topic.epoch, topic.whole, watch.primary}, tick,
                 [=, this](Reply& reply) { return take(id, group, topic, reply); });
}

bool Watches::take(CallId id, GroupId group, Topic topic, Reply& reply) {
  Watch& watch = watches_.at(id);
  const auto* unavailable = std::get_if<Unavailable>(&reply);
  auto* epochs = std::get_if<std::vector<Settled>>(&reply);
  if (unavailable && unavailable->for_ever) {
    watch.lost = {group, topic.epoch};
  } else if (!epochs) {
    return false;
  } else {
    for (Settled& settled : *epochs) {
      if (!topic.is_newest() && settled.epoch != topic.epoch) break;
      topic = {settled.epoch + 1};
      watch.arrived.push_back(std::move(settled));
    }
    watch.idle[topic].add(group);
  }
  watch.queries.erase(group);
  note_news(id);
  return true;
}

void Watches::take(CallId id, Topic topic, const Delivery& delivery) {
  Watch& watch = watches_.at(id);
  if (!delivery.lost.empty()) {
    watch.lost = {delivery.lost.list().front(), topic.epoch};
  } else if (topic.is_newest()) {
    for (const auto& [group, epoch] : delivery.newest) watch.idle[{epoch, true}].add(group);
  } else if (!delivery.groups.empty()) {
    unpack(context_.layout, delivery, topic.epoch, watch.fold, watch.arrived);
    watch.idle[{topic.epoch + 1}] |= delivery.groups;
  }
  note_news(id);
}

void Watches::note_news(CallId id) {
  if (with_news_.empty() || with_news_.back() != id) with_news_.push_back(id);
}

void Watches::deliver() {
  for (const CallId id : std::exchange(with_news_, {})) {
    const auto found = watches_.find(id);
    if (found == watches_.end()) continue;
    Watch& watch = found->second;
    if (!watch.arrived.empty())
      watch.paused |= !watch.sink.settled(std::exchange(watch.arrived, {}));
    if (watch.lost) {
      watch.sink.lost(watch.lost->first, watch.lost->second);
      cancel(id);
    } else if (!watch.paused) {
      ask(id, watch);
    }
  }
}

void Watches::resume(CallId id) {
  const auto found = watches_.find(id);
  if (found == watches_.end()) return;
  found->second.paused = false;
  with_news_.push_back(id);
}

void Watches::cancel(CallId id) {
  const auto node = watches_.extract(id);
  if (!node) return;
  for (const auto& [group, query] : node.mapped().queries) asker_.withdraw(query);
  for (const auto& [topic, order] : node.mapped().orders) orders_.withdraw(order);
}

}  // namespace tenure::pod
