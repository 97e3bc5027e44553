#include "pod/watches.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostWatches = 256;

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

  Watch watch{std::move(sink)};
  for (size_t i = 0; i < (call.groups.empty() ? layout.groups() : call.groups.size()); ++i) {
    const GroupId group = call.groups.empty() ? GroupId(i) : call.groups[i];
    if (group.value >= layout.groups()) {
      return invalid("there is no group {}: the last is {}", group, layout.groups() - 1);
    }
    WatchQuestion first{call.from_epoch, true, call.primary};
    if (!call.resume_after.empty()) {
      first.whole = call.resume_after[i] == Epoch(0);
      first.epoch =
          first.whole ? Epoch(0) : std::max(call.resume_after[i], call.resume_after[i] + 1);
    }
    if (watch.streams.emplace(group, Stream{first}).second) watch.idle.push_back(group);
  }
  ask(id, watches_.emplace(id, std::move(watch)).first->second);
  return {};
}

void Watches::ask(CallId id, Watch& watch) {
  for (const GroupId group : std::exchange(watch.idle, {})) {
    Stream& stream = watch.streams.at(group);
    const Instant tick = context_.clock.instant_of(context_.layout.tick_of(stream.next.epoch));
    stream.query = asker_.ask(group, stream.next, tick,
                              [=, this](Reply& reply) { return take(id, group, reply); });
  }
}

bool Watches::take(CallId id, GroupId group, Reply& reply) {
  Watch& watch = watches_.at(id);
  Stream& stream = watch.streams.at(group);
  const auto* unavailable = std::get_if<Unavailable>(&reply);
  auto* epochs = std::get_if<std::vector<Settled>>(&reply);
  if (unavailable && unavailable->for_ever) {
    watch.lost = group;
  } else if (!epochs) {
    return false;
  } else {
    for (Settled& settled : *epochs) {
      if (stream.next.epoch != Epoch(0) && settled.epoch != stream.next.epoch) break;
      stream.next.epoch = settled.epoch + 1;
      stream.next.whole = false;
      watch.arrived.push_back(std::move(settled));
    }
    watch.idle.push_back(group);
  }
  stream.query.reset();
  if (with_news_.empty() || with_news_.back() != id) with_news_.push_back(id);
  return true;
}

void Watches::deliver() {
  for (const CallId id : std::exchange(with_news_, {})) {
    const auto found = watches_.find(id);
    if (found == watches_.end()) continue;
    Watch& watch = found->second;
    if (!watch.arrived.empty())
      watch.paused |= !watch.sink.settled(std::exchange(watch.arrived, {}));
    if (watch.lost) {
      watch.sink.lost(*watch.lost, watch.streams.at(*watch.lost).next.epoch);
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
  for (const auto& [group, stream] : node.mapped().streams) {
    if (stream.query) asker_.withdraw(*stream.query);
  }
}

}  // namespace tenure::pod
