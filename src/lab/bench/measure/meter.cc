#include "lab/bench/measure/meter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>

#include "base/overloaded.h"

namespace tenure::bench {

Meter::Group::Group(uint32_t id, GroupTally& tally, const Geometry& geometry)
    : id(id),
      tally(tally),
      tags(geometry.all_shards_in(id)),
      placed_by_client(tags.size()),
      at_tick{tally.stranded_at_tick, std::vector(tags.size(), ownership::kNoPrimary)},
      early{tally.stranded, at_tick.primaries},
      table{tally.stranded_in_table},
      servers{tally.stranded_at_servers},
      failed_over_to(tags.size()) {
  if (geometry.has_table) table.primaries = at_tick.primaries;
  if (geometry.has_server_watchers) servers.primaries = at_tick.primaries;
  handed_in.resize(servers.primaries.size());
}

// A table's change is recorded a little after its time, and a fault may have come between the two.
void Meter::View::mark(Instant at) {
  marked_at = std::max(marked_at, at);
  bench::mark(stranded, stranded_shards > 0, marked_at);
}

Meter::Meter(const Geometry& geometry, std::span<GroupTally> tallies, Share share)
    : geometry_(geometry),
      groups_(geometry.groups),
      live_since_(geometry.servers(), kLongAgo),
      last_lives_(geometry.servers(), {kLongAgo, kLongAgo}),
      exemptions_(geometry) {
  for (uint32_t id = 0; id < geometry.groups; ++id) {
    if (!share.has(id)) continue;
    groups_[id] = std::make_unique<Group>(id, tallies[id], geometry);
  }
  count_stranded(kLongAgo);
}

bool Meter::heeds(const Event& event) {
  return std::visit(Overloaded{
                        [](const Watched& seen) { return seen.watcher == kMeasuredWatcher; },
                        [](const FailedOver& seen) { return seen.watcher == kMeasuredWatcher; },
                        [](const TableChange&) { return true; },
                        [](const Handed&) { return true; },
                        [](const Proposing&) { return true; },
                        [](const Conditions&) { return true; },
                        [](const Resharding&) { return true; },
                        [](const auto&) { return false; },
                    },
                    event.what);
}

void Meter::on_event(const Event& event) {
  if (!heeds(event)) return;
  std::visit(Overloaded{
                 [&](const Watched& seen) { on_settled(seen.settled, event.at); },
                 [&](const FailedOver& seen) { on_failover(seen.failover, event.at); },
                 [&](const TableChange& change) { on_table(change); },
                 [&](const Handed& handed) { on_handed(handed, event.at); },
                 [&](const Proposing& proposing) { on_proposing(proposing); },
                 [&](const Conditions& conditions) { on_conditions(conditions, event.at); },
                 [&](const Resharding& resharding) {
                   resharding_ = resharding;
                   count_stranded(event.at);
                 },
                 [](const auto&) {},
             },
             event.what);
}

void Meter::finish() {
  for (const auto& group : groups_) {
    if (!group) continue;
    const std::vector none(group->tags.size(), Cause::kNothingNew);
    while (!group->moves.empty()) judge_moves(*group, group->moves.begin()->first, none);
  }
}

Meter::Group* Meter::find(GroupId id) const {
  return id.value < groups_.size() ? groups_[id.value].get() : nullptr;
}

Epoch Meter::next_of(const Group& group) const {
  return geometry_.first_epoch + group.tally.received.size();
}

void Meter::on_proposing(const Proposing& event) {
  const pod::ProposeCall& call = *event.call;
  if (!window_.has(call.epoch)) return;
  for (size_t i = 0; i < call.shards.size(); ++i) {
    if (const auto& group = groups_[call.shards[i] % geometry_.groups]) {
      group->moves[call.epoch].push_back(
          {call.shards[i] / geometry_.groups, call.primaries[i], event.due});
    }
  }
}

void Meter::on_failover(const Failover& failover, Instant at) {
  Group* group = find(failover.group);
  if (!group || failover.epoch < next_of(*group) || !well_formed(failover, geometry_)) return;
  // Before the group's first epoch has come, nothing says how far ahead it is.
  if (!group->tally.received.empty()) {
    uint64_t& most = group->tally.most_epochs_ahead;
    most = std::max(most, failover.epoch - next_of(*group) + 1);
  }
  std::vector<uint32_t>& indexes = group->failovers[failover.epoch];
  for (size_t i = 0; i < failover.shards.size(); ++i) {
    const uint32_t index = indexes.emplace_back(failover.shards[i] / geometry_.groups);
    if (failover.epoch <= group->failed_over_to[index]) continue;
    group->failed_over_to[index] = failover.epoch;
    learn(group->early, failover.shards[i], failover.primaries[i]);
  }
  group->early.mark(at);
}

void Meter::on_settled(const pod::Settled& settled, Instant at) {
  Group* group = find(settled.group);
  // What is malformed or out of order has not been received. The checker says so.
  if (!group || settled.epoch != next_of(*group) || !well_formed(settled, geometry_)) return;
  GroupTally::Receipt& receipt = group->tally.received.emplace_back(at);
  if (const Instant tick = geometry_.tick_of(settled.epoch); at - tick > kTouchLingers) {
    if (tick > group->resumed_at) group->stopped_in = settled.epoch;
    group->resumed_at = at;
  }
  if (window_.has(settled.epoch)) count_changes(*group, settled, receipt);

  for (size_t i = 0; i < settled.shards.size(); ++i) {
    const uint32_t shard = settled.shards[i];
    const uint32_t index = shard / geometry_.groups;
    group->tags[index] = settled.tags[i];
    if (settled.tags[i] == 0 || settled.primaries[i] != group->at_tick.primaries[index])
      group->placed_by_client[index] = settled.tags[i] != 0;
    learn(group->at_tick, shard, settled.primaries[i]);
    if (settled.epoch < group->failed_over_to[index]) continue;
    learn(group->early, shard, settled.primaries[i]);
  }
  for (const uint32_t index : group->failovers[settled.epoch])
    group->placed_by_client[index] = group->tags[index] != 0;
  group->failovers.erase(settled.epoch);
  for (View* view : {&group->at_tick, &group->early}) view->mark(at);
  receipt.without_primary = count_without_primary(*group, settled.epoch);
}

void Meter::on_table(const TableChange& change) {
  Group* group = find(change.group);
  if (!group || !well_formed(change, geometry_)) return;
  for (const TableChange::Entry& entry : change.entries)
    learn(group->table, entry.index * geometry_.groups + group->id, entry.value.primary);
  group->table.mark(change.usable_from);
}

void Meter::on_handed(const Handed& handed, Instant at) {
  std::span rest(handed.shards);
  for (const Handed::Gain& gain : handed.gains) {
    const auto shards = std::exchange(rest, rest.subspan(gain.shards)).first(gain.shards);
    Group* group = find(gain.group);
    if (!group) continue;
    for (const uint32_t shard : shards) {
      const uint32_t index = shard / geometry_.groups;
      if (index >= group->handed_in.size() || gain.epoch <= group->handed_in[index]) continue;
      group->handed_in[index] = gain.epoch;
      learn(group->servers, shard, static_cast<int32_t>(handed.server.value));
    }
    group->servers.mark(at);
  }
}

// Call it while the group still has the values of the epoch before.
void Meter::count_changes(Group& group, const pod::Settled& settled, GroupTally::Receipt& receipt) {
  std::vector<Cause> causes = hand_overs_in(group, settled, group.failovers[settled.epoch]);
  // A Failover ends a tenure even if its value is a client's, or names the same server again.
  std::vector<bool> announced(group.tags.size());
  // A group that has stood still can only now renew the tokens of servers that restarted meanwhile.
  const bool has_just_resumed =
      geometry_.tick_of(settled.epoch - 1) - kTouchLingers <= group.resumed_at;
  for (const uint32_t index : group.failovers[settled.epoch]) {
    if (announced[index]) continue;
    announced[index] = true;
    if (causes[index] != Cause::kNothingNew) continue;
    causes[index] = Cause::kFailover;
    judge_failover(group, index, settled.epoch,
                   has_just_resumed ? group.stopped_in : settled.epoch);
  }
  for (size_t i = 0; i < settled.shards.size(); ++i) {
    const uint32_t index = settled.shards[i] / geometry_.groups;
    const bool moved = settled.primaries[i] != group.at_tick.primaries[index];
    if (!moved && settled.tags[i] == group.tags[index]) continue;
    if (causes[index] == Cause::kGoingHome) continue;
    if (settled.tags[i] == 0 && !announced[index] &&
        goes_home(group, settled.shards[i], settled.primaries[i], settled.epoch)) {
      causes[index] = Cause::kGoingHome;
      continue;
    }
    causes[index] = settled.tags[i] == 0 ? Cause::kFailover : Cause::kMove;
    if (settled.tags[i] == 0 && !announced[index]) {
      judge_failover(group, index, settled.epoch, settled.epoch);
    }
  }
  group.tally.moves += std::ranges::count(causes, Cause::kMove);
  group.tally.shards_gone_home += std::ranges::count(causes, Cause::kGoingHome);
  group.tally.moves_home_called_off += std::ranges::count(causes, Cause::kCalledOff);
  receipt.failovers = std::ranges::count(causes, Cause::kFailover);
  judge_moves(group, settled.epoch, causes);
}

// By index. To a watch a hand-over looks like a failover. It takes a shard home, unless a proposal
// wins, or the move was called off after the release. The shard then stays, with a new token.
std::vector<Meter::Cause> Meter::hand_overs_in(Group& group, const pod::Settled& settled,
                                               std::span<const uint32_t> moved_early) const {
  std::vector causes(group.tags.size(), Cause::kNothingNew);
  if (!geometry_.has_hand_overs || geometry_.failback_after == 0ns || moved_early.empty())
    return causes;
  std::vector<int32_t> kept_by = group.at_tick.primaries;
  for (const uint32_t index : moved_early) kept_by[index] = ownership::kNoPrimary;
  const std::set<int32_t> keepers(kept_by.begin(), kept_by.end());
  absl::flat_hash_map<uint32_t, ownership::Value> listed;
  for (size_t i = 0; i < settled.shards.size(); ++i)
    listed[settled.shards[i]] = {settled.primaries[i], settled.tags[i]};
  for (const uint32_t index : moved_early) {
    const uint32_t shard = index * geometry_.groups + group.id;
    const int32_t from = group.at_tick.primaries[index];
    if (group.placed_by_client[index] || drawn_home_of(shard) == from ||
        exemptions_.cover(from, settled.epoch)) {
      continue;
    }
    // Without candidates, hand-overs even out the load, so they never take all that a server has.
    if (geometry_.candidates_per_shard == 0 && !keepers.contains(from)) continue;
    const ownership::Value before{from, group.tags[index]};
    const ownership::Value value = listed.contains(shard) ? listed.at(shard) : before;
    if (value == before) {
      // A verdict, or a new run, ends all of a server's tenures in the group.
      const std::optional<int32_t> home = drawn_home_of(shard);
      if (!keepers.contains(from) && !(home && exemptions_.cover(*home, settled.epoch))) continue;
      if (home && !may_have_been_due(group, *home, settled.epoch)) continue;
      if (before.tag != 0 || spend_fault(group, index, settled.epoch))
        causes[index] = Cause::kCalledOff;
    } else if (value.tag != 0) {
      causes[index] = Cause::kMove;
    } else if (goes_home(group, shard, value.primary, settled.epoch)) {
      causes[index] = Cause::kGoingHome;
    }
  }
  return causes;
}

// Whether that home has lately lived through the wait, so that a release may have been asked for.
bool Meter::may_have_been_due(const Group& group, int32_t home, Epoch epoch) const {
  const Instant live_by = group.tally.received.back().at - geometry_.failback_after;
  const Interval& last = last_lives_[home];
  return live_since_[home] <= live_by ||
         (last.from <= live_by && last.until >= exemptions_.reach_back_to(epoch));
}

// A fault's beginning or end may put a home in doubt, or change a leader. So each excuses one new
// token of a shard. Returns whether a recent one was left.
bool Meter::spend_fault(Group& group, uint32_t index, Epoch epoch) const {
  Instant& spent = group.faults_spent_through.try_emplace(index, kLongAgo).first->second;
  const auto next =
      faults_changed_at_.upper_bound(std::max(spent, exemptions_.reach_back_to(epoch)));
  if (next == faults_changed_at_.end()) return false;
  spent = *next;
  return true;
}

std::optional<int32_t> Meter::drawn_home_of(uint32_t shard) const {
  const bool is_relisted = resharding_.asked && geometry_.reshard.candidates.contains(shard);
  if (is_relisted || shard >= geometry_.shards) return std::nullopt;
  const auto candidates = geometry_.candidates_of(shard);
  return candidates.empty() ? std::nullopt : std::optional<int32_t>(candidates.front());
}

// Shards that are being added count once every group has them.
uint32_t Meter::count_without_primary(const Group& group, Epoch epoch) const {
  const bool added = resharding_.in_force_from && epoch >= resharding_.in_force_from;
  const std::span primaries(group.at_tick.primaries);
  return std::ranges::count(added ? primaries : primaries.first(geometry_.shards_in(group.id)),
                            ownership::kNoPrimary);
}

void Meter::on_conditions(const Conditions& conditions, Instant at) {
  exemptions_.on_conditions(conditions, at);
  faults_changed_at_.insert(at);
  bool liveness_changed = false;
  for (uint32_t server = 0; server < geometry_.servers(); ++server) {
    if (conditions.live[server] == (live_since_[server] != kNever)) continue;
    if (!conditions.live[server]) last_lives_[server] = {live_since_[server], at};
    live_since_[server] = conditions.live[server] ? at : kNever;
    liveness_changed = true;
  }
  if (!liveness_changed) return;
  any_live_ = std::ranges::min(live_since_) != kNever;
  count_stranded(at);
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

void Meter::learn(View& view, uint32_t shard, int32_t primary) const {
  const int32_t before = std::exchange(view.primaries[shard / geometry_.groups], primary);
  view.stranded_shards += stranded(shard, primary) - stranded(shard, before);
}

void Meter::count_stranded(Instant at) {
  for (const auto& group : groups_) {
    if (!group) continue;
    for (View* view : {&group->at_tick, &group->early, &group->table, &group->servers}) {
      view->stranded_shards = 0;
      uint32_t shard = group->id;
      for (const int32_t primary : view->primaries) {
        view->stranded_shards += stranded(shard, primary);
        shard += geometry_.groups;
      }
      view->mark(at);
    }
  }
}

// Any other value that the pod takes from a live server is a needless failover.
bool Meter::goes_home(const Group& group, uint32_t shard, int32_t to, Epoch epoch) const {
  const uint32_t index = shard / geometry_.groups;
  const int32_t from = group.at_tick.primaries[index];
  if (geometry_.failback_after == 0ns || group.tags[index] != 0 || from < 0 || to < 0 ||
      live_since_[from] == kNever) {
    return false;
  }
  // The seal may be late. If the server has died since, that is timed as a failover, and it may
  // even be back before the seal arrives.
  const Instant live_by = std::max(geometry_.tick_of(epoch + 1), group.tally.received.back().at) -
                          geometry_.failback_after;
  const bool was_due =
      last_lives_[to].from <= live_by && last_lives_[to].until >= geometry_.tick_of(epoch - 1);
  if (live_since_[to] > live_by && live_since_[to] != kNever && !was_due) return false;
  const auto& chosen = geometry_.reshard.candidates;
  if (resharding_.asked && chosen.contains(shard) && chosen.at(shard).front() == to) return true;
  if (shard >= geometry_.shards) return false;
  const auto candidates = geometry_.candidates_of(shard);
  return candidates.empty() || candidates.front() == to;
}

void Meter::judge_failover(Group& group, uint32_t index, Epoch epoch, Epoch due_in) {
  const uint32_t shard = index * geometry_.groups + group.id;
  const int32_t from = group.at_tick.primaries[index];
  if (exemptions_.cover(from, due_in)) return;
  if (resharding_.asked && geometry_.reshard.candidates.contains(shard)) return;
  if (group.tally.needless_failovers++ > 0) return;
  group.tally.first_needless_failover =
      fmt::format("epoch {} took shard {} from server {}", epoch, shard, from);
}

void Meter::judge_moves(Group& group, Epoch epoch, std::span<const Cause> causes) {
  const auto moves = group.moves.extract(epoch);
  if (!moves) return;
  std::vector<bool> counted(causes.size());
  for (const Move& move : moves.mapped()) {
    group.tally.moves_preempted +=
        causes[move.index] == Cause::kFailover || causes[move.index] == Cause::kCalledOff;
    if (move.due + kTimelyMove > geometry_.tick_of(epoch)) continue;
    if (live_since_[move.primary] > move.due || counted[move.index]) continue;
    counted[move.index] = true;
    ++group.tally.timely_moves;
    group.tally.timely_moves_won += causes[move.index] == Cause::kMove;
  }
}

}  // namespace tenure::bench
