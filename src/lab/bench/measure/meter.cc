#include "lab/bench/measure/meter.h"

#include <algorithm>

#include "base/overloaded.h"

namespace tenure::bench {

using ownership::Value;

Meter::Meter(const Geometry& geometry, std::span<GroupTally> tallies, Share share)
    : geometry_(geometry),
      groups_(geometry.groups),
      live_since_(geometry.servers(), kLongAgo),
      touched_until_(geometry.servers(), kLongAgo) {
  for (uint32_t id = 0; id < geometry.groups; ++id) {
    if (!share.has(id)) continue;
    groups_[id] =
        std::make_unique<Group>(id, tallies[id], std::vector<Value>(geometry.all_shards_in(id)));
    count_stranded(*groups_[id], kLongAgo);
  }
}

void Meter::on_event(const Event& event) {
  std::visit(Overloaded{
                 [&](const Proposing& proposing) { on_proposing(proposing); },
                 [&](const Conditions& conditions) { on_conditions(conditions, event.at); },
                 [&](const Resharding& resharding) { on_resharding(resharding, event.at); },
                 [&](const Watched& watched) {
                   if (watched.watcher == kMeasuredWatcher) on_settled(watched.settled, event.at);
                 },
                 [](const auto&) {},
             },
             event.what);
}

void Meter::finish() {
  for (const auto& group : groups_) {
    if (!group) continue;
    const std::vector<bool> none(group->values.size());
    for (const auto& [epoch, moves] : std::exchange(group->timely_moves, {})) {
      judge_moves(*group, moves, none);
    }
  }
}

void Meter::on_proposing(const Proposing& event) {
  const pod::ProposeCall& call = *event.call;
  if (!window_.has(call.epoch) || event.due + kTimelyMove > geometry_.tick_of(call.epoch)) return;
  for (size_t i = 0; i < call.shards.size(); ++i) {
    if (const auto& group = groups_[call.shards[i] % geometry_.groups]) {
      group->timely_moves[call.epoch].push_back(
          {call.shards[i] / geometry_.groups, call.primaries[i], event.due});
    }
  }
}

void Meter::on_settled(const pod::Settled& settled, Instant at) {
  if (settled.group.value >= groups_.size() || !groups_[settled.group.value]) return;
  Group& group = *groups_[settled.group.value];
  // What is malformed or out of order has not been received. The checker says so.
  if (settled.epoch != geometry_.first_epoch + group.tally.received.size()) return;
  if (!well_formed(settled, geometry_)) return;
  group.tally.received.push_back({at});

  const bool measured = window_.has(settled.epoch);
  std::vector<bool> won(group.values.size());
  for (size_t i = 0; i < settled.shards.size(); ++i) {
    const uint32_t shard = settled.shards[i];
    const uint32_t index = shard / geometry_.groups;
    const Value value{settled.primaries[i], settled.tags[i]};
    const Value before = std::exchange(group.values[index], value);
    if (value == before) continue;
    group.stranded_shards += stranded(shard, value.primary) - stranded(shard, before.primary);
    if (!measured) continue;
    if (value.tag != 0) {
      ++group.tally.moves;
      won[index] = true;
    } else if (value.primary != before.primary) {
      ++group.tally.received.back().failovers;
      judge_failover(group, shard, settled.epoch, before.primary);
    }
  }
  mark(group.tally.stranded, group.stranded_shards > 0, at);
  if (const auto moves = group.timely_moves.extract(settled.epoch)) {
    judge_moves(group, moves.mapped(), won);
  }
}

void Meter::on_conditions(const Conditions& conditions, Instant at) {
  bool liveness_changed = false;
  for (uint32_t server = 0; server < geometry_.servers(); ++server) {
    if (conditions.live[server] != (live_since_[server] != kNever)) {
      live_since_[server] = conditions.live[server] ? at : kNever;
      liveness_changed = true;
    }
    Instant& until = touched_until_[server];
    until = conditions.touched[server] ? kNever : std::min(until, at);
  }
  if (!liveness_changed) return;
  any_live_ = std::ranges::min(live_since_) != kNever;
  for (const auto& group : groups_) {
    if (group) count_stranded(*group, at);
  }
}

void Meter::on_resharding(const Resharding& resharding, Instant at) {
  resharding_ = resharding;
  for (const auto& group : groups_) {
    if (group) count_stranded(*group, at);
  }
}

bool Meter::stranded(uint32_t shard, int32_t primary) const {
  const auto live = [&](int32_t server) { return live_since_[server] != kNever; };
  if (primary != ownership::kNoPrimary && live(primary)) return false;
  const auto& chosen = geometry_.reshard.candidates;
  if (resharding_.in_force_from && chosen.contains(shard))
    return std::ranges::any_of(chosen.at(shard), live);
  if (shard >= geometry_.shards) return false;
  const auto candidates = geometry_.candidates_of(shard);
  return candidates.empty() ? any_live_ : std::ranges::any_of(candidates, live);
}

void Meter::count_stranded(Group& group, Instant at) {
  group.stranded_shards = 0;
  uint32_t shard = group.id;
  for (const Value& value : group.values) {
    group.stranded_shards += stranded(shard, value.primary);
    shard += geometry_.groups;
  }
  mark(group.tally.stranded, group.stranded_shards > 0, at);
}

void Meter::judge_failover(Group& group, uint32_t shard, Epoch epoch, int32_t from) {
  if (from == ownership::kNoPrimary) return;
  if (resharding_.asked && geometry_.reshard.candidates.contains(shard)) return;
  if (touched_until_[from] >= geometry_.tick_of(epoch - 1) - kTouchLingers) return;
  if (group.tally.needless_failovers++ > 0) return;
  group.tally.first_needless_failover =
      fmt::format("epoch {} took shard {} from server {}", epoch, shard, from);
}

void Meter::judge_moves(Group& group, std::span<const Move> moves, const std::vector<bool>& won) {
  std::vector<bool> counted(won.size());
  for (const Move& move : moves) {
    if (live_since_[move.primary] > move.due || counted[move.index]) continue;
    counted[move.index] = true;
    ++group.tally.timely_moves;
    group.tally.timely_moves_won += won[move.index];
  }
}

}  // namespace tenure::bench
