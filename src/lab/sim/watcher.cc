#include "lab/sim/watcher.h"

namespace tenure::sim {

Watcher::Watcher(Pod& pod, Clients& clients, Behaviour behaviour)
    : pod_(pod), harness_(pod.harness), clients_(clients), behaviour_(behaviour) {
  Rng& rng = harness_.rng;
  const bool picky = behaviour == Behaviour::kRandom && rng.chance(0.5);
  for (GroupId group; group.value < harness_.layout.groups(); ++group) {
    if (!picky || followed_.empty() || rng.chance(0.5)) followed_[group];
  }
  if (picky && rng.chance(0.5)) primary_ = rng.below(harness_.layout.servers());
  early_ = behaviour != Behaviour::kRandom || rng.chance(0.8);
  start_afresh();
  look_around();
}

Watcher::Watcher(Pod& pod, Clients& clients, ServerId server)
    : pod_(pod),
      harness_(pod.harness),
      clients_(clients),
      behaviour_(Behaviour::kDiligent),
      primary_(server.value),
      own_(&pod.process(server)) {
  for (GroupId group; group.value < harness_.layout.groups(); ++group) followed_[group];
  start_afresh();
  look_around();
}

Epoch Watcher::reached(GroupId group) const { return followed_.at(group).reached; }

void Watcher::start_afresh() {
  for (auto& [group, followed] : followed_) followed = {};
  pod::WatchCall call = resumption();
  call.resume_after.clear();
  if (behaviour_ == Behaviour::kRandom && harness_.rng.chance(0.7)) {
    call.from_epoch = Epoch(harness_.rng.between(1, harness_.epoch().value + 2));
  }
  open(std::move(call));
}

pod::WatchCall Watcher::resumption() const {
  pod::WatchCall call{.primary = primary_, .fold = own_ != nullptr, .early = early_};
  for (const auto& [group, followed] : followed_) {
    call.groups.push_back(group);
    call.resume_after.push_back(followed.reached);
  }
  return call;
}

void Watcher::look_around() {
  const bool restless = behaviour_ == Behaviour::kRandom;
  if (met_loss_ || (restless && harness_.rng.chance(0.03))) {
    start_afresh();
  } else if (own_) {
    if (own_->running() && own_->life() != via_life_) {
      harness_.rng.chance(0.5) ? start_afresh() : open(resumption());
    }
  } else if (!via_->live() || via_->life() != via_life_ ||
             (restless && harness_.rng.chance(0.05))) {
    open(resumption());
  } else if (stalled_ && stream_ && harness_.rng.chance(0.5)) {
    stalled_ = false;
    via_->call([stream = *stream_](pod::Node& node) { node.resume(stream); });
  }
  harness_.scheduler.after(harness_.plan.tuning.heartbeat, [this] { look_around(); });
}

void Watcher::open(pod::WatchCall call) {
  if (stream_ && via_->life() == via_life_) {
    via_->call([stream = *stream_](pod::Node& node) { node.cancel(stream); });
  }
  stream_.reset();
  stalled_ = met_loss_ = false;
  asked_from_ = call.from_epoch;
  asked_at_ = clients_.answer_checker().moment();
  via_ = own_ ? own_ : &pod_.any_process();
  via_life_ = via_->life();

  const auto is_current = [this, number = ++streams_opened_] { return number == streams_opened_; };
  const auto has_room = [this] {
    stalled_ |= behaviour_ == Behaviour::kRandom && harness_.rng.chance(0.05);
    return !stalled_;
  };
  pod::WatchSink sink;
  sink.settled = [this, is_current, has_room](const pod::SharedEpochs& batch) {
    if (!is_current()) return true;
    for (const pod::SharedSettled& settled : batch) {
      take(*settled);
      for (const GroupId group : settled->unchanged) take(pod::Settled{group, settled->epoch});
    }
    return has_room();
  };
  sink.failovers = [this, is_current, has_room](const pod::SharedFailovers& batch) {
    if (!is_current()) return true;
    for (const pod::SharedFailover& failover : batch) take(*failover);
    return has_room();
  };
  sink.lost = [this, is_current](GroupId, Epoch) { met_loss_ |= is_current(); };
  via_->watch(std::move(call), std::move(sink), is_current, stream_);
}

bool Watcher::is_well_formed(const pod::Settled& settled) const {
  const auto in_group = [&](uint32_t shard) {
    return shard < harness_.most_shards && harness_.layout.group_of_shard(shard) == settled.group;
  };
  return followed_.contains(settled.group) && settled.primaries.size() == settled.shards.size() &&
         settled.tags.size() == settled.shards.size() &&
         std::all_of(settled.shards.begin(), settled.shards.end(), in_group);
}

void Watcher::take(const pod::Settled& settled) {
  if (!is_well_formed(settled)) {
    return harness_.fail("watch", "a malformed epoch {} of group {}", settled.epoch, settled.group);
  }
  auto& [reached, values, next_failover, tenures] = followed_.at(settled.group);
  const Epoch expected = reached == Epoch(0) ? asked_from_ : reached + 1;
  if (expected != Epoch(0) && settled.epoch != expected) {
    return harness_.fail("watch", "group {} sent epoch {} when {} was due", settled.group,
                         settled.epoch, expected);
  }
  if (expected == Epoch(0))
    clients_.answer_checker().newest(settled.group, settled.epoch, asked_at_);
  reached = settled.epoch;
  next_failover = 0;
  for (size_t i = 0; i < settled.shards.size(); ++i) {
    if (primary_ && primary_ != settled.primaries[i] && !values.contains(settled.shards[i])) {
      return harness_.fail("watch", "shard {} is no concern of server {}", settled.shards[i],
                           *primary_);
    }
    values[settled.shards[i]] = {settled.primaries[i], settled.tags[i]};
  }
  if (!primary_ && values.size() < harness_.layout.first_shards_in(settled.group)) {
    return harness_.fail("watch", "the first epoch of group {} left shards out", settled.group);
  }

  clients_.told_settled(settled.group, settled.epoch);
  for (const auto& [shard, value] : values) {
    clients_.told({settled.epoch, shard}, value);
    Tenure& tenure = tenures[shard];
    if (tenure.as_of > settled.epoch) continue;
    if (tenure.primary != value.primary)
      begin_tenure(tenure, {settled.epoch, shard}, value.primary);
    if (value.primary != ownership::kNoPrimary &&
        primary_.value_or(value.primary) == value.primary) {
      clients_.answer_checker().still_acts({tenure.token, shard}, value.primary, settled.epoch);
    }
  }
  if (primary_) {
    // Of a shard that the server has lost, it hears no more.
    std::erase_if(values, [&](auto entry) { return entry.second.primary != primary_; });
    clients_.told_held(settled.group, settled.epoch, *primary_, values.size());
  }
  harness_.count("epochs watched");
}

void Watcher::take(const pod::Failover& failover) {
  const auto found = followed_.find(failover.group);
  if (!early_ || found == followed_.end() || found->second.reached == Epoch(0)) {
    return harness_.fail("watch", "a failover of group {} was not asked for", failover.group);
  }
  Followed& followed = found->second;
  clients_.told_failover(failover, followed.reached, followed.next_failover, primary_);
  followed.next_failover = failover.number + 1;
  for (size_t i = 0; i < failover.shards.size(); ++i) {
    Tenure& tenure = followed.tenures[failover.shards[i]];
    if (failover.epoch <= tenure.as_of) continue;
    begin_tenure(tenure, {failover.epoch, failover.shards[i]}, failover.primaries.at(i));
  }
}

void Watcher::begin_tenure(Tenure& tenure, Instance token, int32_t primary) {
  tenure = {token.epoch, primary, token.epoch};
  if (primary != ownership::kNoPrimary) clients_.answer_checker().took_token(token, primary);
}

}  // namespace tenure::sim
