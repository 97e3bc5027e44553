#include "lab/sim/stopwatch.h"

#include <algorithm>

namespace tenure::sim {

using ownership::Value;

void Figures::add(const Figures& other) {
  failover = std::max(failover, other.failover);
  settle = std::max(settle, other.settle);
  needless_failovers += other.needless_failovers;
}

Stopwatch::Stopwatch(Pod& pod, const Auditor& auditor, Clients& clients)
    : pod_(pod),
      harness_(pod.harness),
      auditor_(auditor),
      clients_(clients),
      exemptions_(pod, auditor),
      bounds_(usual_bounds(harness_.plan)),
      timed_from_(harness_.now()) {
  for (GroupId id; id.value < harness_.layout.groups(); ++id) {
    const Epoch epoch = auditor.settled(id);
    const auto values = auditor.values_in(id, epoch);
    Group& group = groups_.emplace_back(Group{epoch, {values.begin(), values.end()}});
    for (const Value value : values) group.in_force.push_back({value, epoch});
  }
  // A fault may strike in the middle of a step, and many at one instant.
  harness_.on_fault = [this] {
    if (std::exchange(review_due_, true)) return;
    harness_.scheduler.after(0ns, [this] { review_faults(); });
  };
  review_faults();
  look_around();
}

Figures Stopwatch::take_figures() {
  for (GroupId group; group.value < groups_.size(); ++group) time_waits(group);
  return std::exchange(figures_, {});
}

// Members change without any fault, and what never comes must be timed too.
void Stopwatch::look_around() {
  exemptions_.review();
  for (GroupId group; group.value < groups_.size(); ++group) time_waits(group);
  harness_.scheduler.after(harness_.plan.shape.epoch, [this] { look_around(); });
}

void Stopwatch::review_faults() {
  review_due_ = false;
  for (GroupId group; group.value < groups_.size(); ++group) time_waits(group);
  exemptions_.review();
  for (GroupId group; group.value < groups_.size(); ++group) review_orphans(group, harness_.now());
  if (!via_ || via_->life() != via_life_ || exemptions_.is_picked(via_->id())) open_watch();
}

void Stopwatch::open_watch() {
  std::vector<ServerId> servers = pod_.servers();
  std::erase_if(servers, [&](ServerId id) { return !pod_.process(id).live(); });
  const auto is_picked = [&](ServerId id) { return exemptions_.is_picked(id); };
  if (!std::ranges::all_of(servers, is_picked)) std::erase_if(servers, is_picked);
  if (servers.empty()) return;

  if (stream_ && via_->life() == via_life_) {
    via_->call([stream = *stream_](pod::Node& node) { node.cancel(stream); });
  }
  stream_.reset();
  via_ = &pod_.process(harness_.rng.among(servers));
  via_life_ = via_->life();
  harness_.note("the stopwatch watches through p{}", via_->id());

  pod::WatchCall call{.early = true};
  for (GroupId group; group.value < groups_.size(); ++group) {
    call.groups.push_back(group);
    call.resume_after.push_back(groups_[group.value].reached);
  }
  const auto is_current = [this, number = ++streams_opened_] { return number == streams_opened_; };
  pod::WatchSink sink;
  sink.settled = [this, is_current](const pod::SharedEpochs& batch) {
    if (!is_current()) return true;
    for (const pod::SharedSettled& settled : batch) take(*settled);
    return true;
  };
  sink.failovers = [this, is_current](const pod::SharedFailovers& batch) {
    if (!is_current()) return true;
    for (const pod::SharedFailover& failover : batch) take(*failover);
    return true;
  };
  sink.lost = [this](GroupId group, Epoch epoch) {
    harness_.fail("promise 3", "epoch {} of group {} is lost", epoch, group);
  };
  via_->watch(std::move(call), std::move(sink), is_current, stream_);
}

void Stopwatch::take(const pod::Settled& settled) {
  const GroupId id = settled.group;
  Group& group = groups_.at(id.value);
  if (settled.epoch != group.reached + 1) {
    return harness_.fail("watch", "group {} sent epoch {} after {}", id, settled.epoch,
                         group.reached);
  }
  time_waits(id);
  group.reached = settled.epoch;
  clients_.told_settled(id, settled.epoch);

  Instant since = harness_.now();
  for (size_t i = 0; i < settled.shards.size(); ++i) {
    const uint32_t index = harness_.layout.index_of_shard(settled.shards[i]);
    const Value value{settled.primaries[i], settled.tags[i]};
    clients_.told({settled.epoch, settled.shards[i]}, value);
    group.settled.at(index) = value;
    since = std::min(since, put_in_force(id, index, {value, settled.epoch}, false).value_or(since));
  }
  if (harness_.failure()) return;
  if (!std::ranges::equal(group.settled, auditor_.values_in(id, settled.epoch))) {
    return harness_.fail("watch", "epoch {} of group {} left a change out", settled.epoch, id);
  }
  if (!settled.shards.empty()) review_orphans(id, since);
}

void Stopwatch::take(const pod::Failover& failover) {
  const GroupId id = failover.group;
  time_waits(id);
  clients_.told_failover(failover, groups_.at(id.value).reached, failover.number, std::nullopt);
  if (harness_.failure()) return;
  Instant since = harness_.now();
  for (size_t i = 0; i < failover.shards.size(); ++i) {
    const uint32_t index = harness_.layout.index_of_shard(failover.shards[i]);
    const Known news{{failover.primaries[i], failover.tags[i]}, failover.epoch};
    since = std::min(since, put_in_force(id, index, news, true).value_or(since));
  }
  review_orphans(id, since);
}

// A restart costs a server its tokens, and a group that has had to stop gets to that late.
bool Stopwatch::is_owed_for_restart(GroupId group, ServerId server) const {
  return harness_.now() < exemptions_.counts_from(group) &&
         pod_.started_at(server) >= exemptions_.stopped_at(group);
}

std::optional<Instant> Stopwatch::put_in_force(GroupId group, uint32_t index, Known news,
                                               bool is_failover) {
  Known& known = groups_[group.value].in_force[index];
  if (news.epoch <= known.epoch) return {};
  const Value before = std::exchange(known, news).value;
  const int32_t loser = before.primary;
  const int32_t winner = news.value.primary;

  // Only what the pod proposes has tag 0. A failover takes the shard whomever it names.
  const bool is_taken =
      is_failover || (news.value.tag == 0 && loser != winner && !may_go_home(before, news.value));
  const Instant decided = std::min(harness_.now(), harness_.tick_of(news.epoch));
  if (is_taken && loser != ownership::kNoPrimary && decided >= away_until_ &&
      !(is_failover && is_owed_for_restart(group, ServerId(loser))) &&
      !exemptions_.may_lose_shards(ServerId(loser), decided)) {
    ++figures_.needless_failovers;
    if (bounds_) {
      harness_.fail("needless failover", "server {} lost {}, and no fault had picked it", loser,
                    Instance{news.epoch, harness_.layout.shard_at(group, index)});
    }
  }
  return winner == ownership::kNoPrimary ? std::nullopt : exemptions_.down_since(ServerId(winner));
}

bool Stopwatch::may_go_home(Value from, Value to) const {
  const Duration wait = harness_.plan.tuning.failback_after;
  return wait > 0ns && from.tag == 0 && to.primary != ownership::kNoPrimary &&
         // If it has died since, the next failover is timed.
         (!pod_.process(ServerId(to.primary)).running() ||
          pod_.started_at(ServerId(to.primary)) + wait <= harness_.now());
}

void Stopwatch::review_orphans(GroupId group, Instant since) {
  std::optional<Instant>& orphaned = groups_[group.value].orphaned;
  orphaned = has_orphans(group) ? std::optional(orphaned.value_or(since)) : std::nullopt;
}

ownership::Candidates::List Stopwatch::listed_for(uint32_t shard) const {
  const ListOracle::List* list = auditor_.sets.lists.list_of(shard);
  return list ? ownership::Candidates::List::chosen(*list) : harness_.layout.candidates().of(shard);
}

bool Stopwatch::has_orphans(GroupId group) const {
  const auto is_live = [&](ServerId id) { return !exemptions_.down_since(id); };
  // Nobody is to blame if the only candidates are cut off, or slow.
  const auto is_sound = [&](ServerId id) { return !exemptions_.is_picked(id); };
  const std::vector<Known>& in_force = groups_[group.value].in_force;
  for (uint32_t index = 0; index < in_force.size(); ++index) {
    const int32_t primary = in_force[index].value.primary;
    if (primary != ownership::kNoPrimary && is_live(ServerId(primary))) continue;
    const auto candidates = listed_for(harness_.layout.shard_at(group, index));
    if (candidates.empty()) return std::ranges::any_of(pod_.servers(), is_live);
    if (std::ranges::any_of(candidates, is_sound)) return true;
  }
  return false;
}

void Stopwatch::time_waits(GroupId id) {
  const Group& group = groups_[id.value];
  const Instant from = std::max(timed_from_, exemptions_.counts_from(id));
  if (from > harness_.now()) return;
  const auto waited = [&](Instant since) {
    return harness_.now() - std::max(since, from) - discount_;
  };
  const Figures waits{.failover = waited(group.orphaned.value_or(harness_.now())),
                      .settle = waited(harness_.tick_of(group.reached + 1))};
  figures_.add(waits);
  if (!bounds_) return;
  if (waits.settle > bounds_->settle) {
    harness_.fail("settle time", "epoch {} of group {} was awaited for {:.1f} ms, over {:g}",
                  group.reached + 1, id, in_ms(waits.settle), in_ms(bounds_->settle));
  } else if (waits.failover > bounds_->failover) {
    harness_.fail("failover time", "group {} lacked a live primary for {:.1f} ms, over {:g}", id,
                  in_ms(waits.failover), in_ms(bounds_->failover));
  }
}

}  // namespace tenure::sim
