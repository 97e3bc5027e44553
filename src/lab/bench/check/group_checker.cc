#include "lab/bench/check/group_checker.h"

#include <algorithm>

#include "base/time.h"

namespace tenure::bench {
namespace {

std::pair<Epoch, uint32_t> instance_of(const GroupChecker::Unwatched& told) {
  return {told.epoch, told.index};
}

}  // namespace

GroupChecker::GroupChecker(const Geometry& geometry, GroupId group, const Exemptions& exemptions,
                           Spill& spill, Violations& violations)
    : geometry_(geometry),
      group_(group),
      exemptions_(exemptions),
      violations_(violations),
      history_(spill, geometry.shards_in(group.value), geometry.all_shards_in(group.value),
               geometry.first_epoch),
      answered_settled_(geometry.all_shards_in(group.value)),
      told_in_force_(answered_settled_.size()),
      clock_lead_(geometry.clock_error) {
  for (const auto& [shard, servers] : geometry.reshard.candidates) {
    if (shard % geometry.groups == group.value) new_candidates_[shard / geometry.groups] = servers;
  }
}

void GroupChecker::on_conditions(const Conditions& conditions, Instant at) {
  clock_lead_ = geometry_.clock_error + conditions.clock_lead[group_.value];
  if (!conditions.in_outage[group_.value]) {
    outage_since_.reset();
  } else if (!outage_since_) {
    outage_since_ = at;
  }
}

void GroupChecker::on_offer(Epoch epoch, uint32_t index, Value value, bool at_once, Instant at) {
  if (epoch < history_.next()) return;  // It cannot win, and its answer must match the history.
  OpenEpoch& open = open_[epoch];
  open.offered.push_back({index, value});
  if (at_once) open.early[index].offers.emplace_back(value, at);
}

void GroupChecker::on_refusal(Epoch epoch, uint32_t index, Value value) {
  // A client that changes its server sends another copy, which may meet another map.
  if (resharding_.asked && new_candidates_.contains(index)) return;
  if (epoch >= history_.next()) {
    open_[epoch].refused.push_back({index, value});
  } else if (history_.holds(epoch) && history_.value_at(epoch, index) == value) {
    violations_.add(Rule::kValidity, "shard {} epoch {} decided {}, and then refused it",
                    shard_at(index), epoch, to_text(value));
  }
}

void GroupChecker::on_decision(Epoch epoch, uint32_t index, Value value, Claim claim, Instant at) {
  if (epoch < history_.first()) return;
  if (history_.holds(epoch)) {
    return check_agreement(epoch, index, history_.value_at(epoch, index), value);
  }
  OpenEpoch& open = open_[epoch];
  open.told.push_back({index, value});
  const std::optional<Instant> sent_at_once = note_early(open, index, value);
  if (claim == Claim::kSettled) {
    check_seal_time(epoch, at);
    answered_settled_[index] = std::max(answered_settled_[index], epoch);
  } else if (claim == Claim::kInForce || !sent_at_once) {
    check_time_in_force(epoch, index, at);
    // A late leader decides proposals ahead of its seal, and only the seal puts them in force.
    if (claim == Claim::kRead && std::ranges::count(open.offered, Assignment{index, value}) > 0) {
      open.read_ahead.insert(index);
    } else {
      told_in_force_[index] = std::max(told_in_force_[index], epoch);
    }
  } else if (outage_since_ && *sent_at_once > *outage_since_) {
    violations_.add(Rule::kMajority, "shard {} epoch {} was decided without a memory majority",
                    shard_at(index), epoch);
  }
}

void GroupChecker::on_failover(const Failover& failover, Instant at) {
  const Epoch epoch = failover.epoch;
  if (epoch < history_.first()) return;
  for (size_t i = 0; i < failover.shards.size(); ++i) {
    const uint32_t index = failover.shards[i] / geometry_.groups;
    const Value value{failover.primaries[i], failover.tags[i]};
    if (history_.holds(epoch)) {
      check_agreement(epoch, index, history_.value_at(epoch, index), value);
      continue;
    }
    OpenEpoch& open = open_[epoch];
    open.told.push_back({index, value});
    if (!open.failed_over.insert(index).second) continue;
    told_in_force_[index] = std::max(told_in_force_[index], epoch);
    check_reach_in_outage(epoch, index);
    check_hops(index, at);
  }
}

// A watch may bring a Failover ahead of an earlier Settled, so only the clock says for certain that
// an epoch has not settled.
void GroupChecker::check_hops(uint32_t index, Instant at) {
  const auto unticked = open_.upper_bound(geometry_.epoch_at(at + clock_lead_));
  const auto hops = std::count_if(unticked, open_.end(), [&](const auto& open) {
    return open.second.failed_over.contains(index);
  });
  if (hops <= kMostUnsettledFailovers) return;
  violations_.add(Rule::kHops, "shard {} had {} failovers that were ahead of epoch {}",
                  shard_at(index), hops, geometry_.epoch_at(at));
}

void GroupChecker::check_time_in_force(Epoch epoch, uint32_t index, Instant at) {
  if (!check_reach_in_outage(epoch, index)) return;
  if (before_tick(epoch, at)) {
    demand_failover(epoch, index, Rule::kTick);
  } else if (ticked_in_outage(epoch)) {
    demand_failover(epoch, index, Rule::kMajority);
  }
}

// Returns whether a failover from before any outage could have reached this epoch. It may have
// passed over one that the load decided at once.
bool GroupChecker::check_reach_in_outage(Epoch epoch, uint32_t index) {
  constexpr uint64_t kReach = kMostUnsettledFailovers + 1;
  if (epoch.value <= kReach || !ticked_in_outage(epoch - kReach)) return true;
  violations_.add(Rule::kMajority, "shard {} epoch {} was decided without a memory majority",
                  shard_at(index), epoch);
  return false;
}

void GroupChecker::demand_failover(Epoch epoch, uint32_t index, Rule rule) {
  if (history_.holds(epoch)) return judge_demand(epoch, index, rule);
  OpenEpoch& open = open_[epoch];
  if (!open.failed_over.contains(index)) open.demands.emplace_back(index, rule);
}

// There may have been a failover if a fault had hit the last primary, or if that lost other shards.
// A renewal is a failover to the same server, and changes no value in an announced restart.
void GroupChecker::judge_demand(Epoch epoch, uint32_t index, Rule rule) {
  if (epoch <= history_.first()) return;
  const int32_t last = history_.value_at(std::min(epoch, history_.next()) - 1, index).primary;
  if (exemptions_.cover(last, epoch) || deposed_.contains({epoch.value, last})) return;
  if (history_.holds(epoch) && std::ranges::binary_search(history_.renewals_in(epoch), index))
    return;
  violations_.add(rule, "shard {} epoch {} was told {}, though nothing failed over from server {}",
                  shard_at(index), epoch,
                  rule == Rule::kFreshness ? "before a read took an older epoch for the newest"
                                           : "before it could have been sealed",
                  last);
}

// Call it before the history has the epoch.
void GroupChecker::note_deposed(Epoch epoch, const OpenEpoch& open,
                                std::span<const Assignment> changes) {
  const std::span<const Value> before = history_.newest();
  for (const uint32_t index : open.failed_over)
    deposed_.emplace(epoch.value, before[index].primary);
  for (const auto& [index, value] : changes) {
    if (value.tag == 0) deposed_.emplace(epoch.value, before[index].primary);
  }
}

// Returns when the value was proposed at once, if it was.
std::optional<Instant> GroupChecker::note_early(OpenEpoch& open, uint32_t index, Value value) {
  const auto early = open.early.find(index);
  if (early == open.early.end()) return std::nullopt;
  early->second.told = true;
  for (const auto& [offered, sent] : early->second.offers) {
    if (offered == value) return sent;
  }
  return std::nullopt;
}

bool GroupChecker::before_tick(Epoch epoch, Instant at) const {
  return epoch > geometry_.epoch_at(at + clock_lead_);
}

bool GroupChecker::ticked_in_outage(Epoch epoch) const {
  return outage_since_ && geometry_.tick_of(epoch) - clock_lead_ > *outage_since_;
}

void GroupChecker::check_seal_time(Epoch epoch, Instant at) {
  if (before_tick(epoch, at)) {
    violations_.add(Rule::kTick, "group {} sealed epoch {} when the clock was in epoch {}", group_,
                    epoch, geometry_.epoch_at(at));
  } else if (ticked_in_outage(epoch)) {
    violations_.add(Rule::kMajority,
                    "group {} sealed epoch {}, which ticked {:.1f} ms after it lost its majority",
                    group_, epoch, in_ms(geometry_.tick_of(epoch) - *outage_since_));
  }
}

void GroupChecker::check_agreement(Epoch epoch, uint32_t index, Value earlier, Value later) {
  if (earlier == later) return;
  violations_.add(Rule::kAgreement, "shard {} epoch {} was {}, and later {}", shard_at(index),
                  epoch, to_text(earlier), to_text(later));
}

// For a new value that is no standing proposal.
void GroupChecker::check_failover(Epoch epoch, uint32_t index, Value value, Epoch decided_in) {
  if (value.tag == 0 && may_hold(decided_in, index, value.primary)) return;
  violations_.add(Rule::kValidity,
                  "shard {} epoch {} decided {}, which is no standing proposal and no failover",
                  shard_at(index), epoch, to_text(value));
}

// From when a change is asked for until it is in force, the old candidates or the new will do.
bool GroupChecker::may_hold(Epoch epoch, uint32_t index, int32_t primary) const {
  if (primary == ownership::kNoPrimary) return true;
  if (const auto chosen = new_candidates_.find(index);
      resharding_.asked && chosen != new_candidates_.end()) {
    if (std::ranges::count(chosen->second, primary) > 0) return true;
    if (resharding_.in_force_from && epoch >= resharding_.in_force_from) return false;
  }
  if (shard_at(index) >= geometry_.shards) return false;
  const auto candidates = geometry_.candidates_of(shard_at(index));
  return candidates.empty() ? static_cast<uint32_t>(primary) < geometry_.servers()
                            : std::ranges::count(candidates, primary) > 0;
}

// Neither a proposal nor the value before may keep a former candidate, unless it was decided early.
void GroupChecker::check_new_candidates(Epoch epoch, const OpenEpoch& open) {
  for (const auto& [index, servers] : new_candidates_) {
    const Value value = history_.newest()[index];
    if (open.early.contains(index) || open.failed_over.contains(index) ||
        may_hold(epoch, index, value.primary))
      continue;
    violations_.add(Rule::kValidity, "shard {} epoch {} decided {}, which is no candidate by then",
                    shard_at(index), epoch, to_text(value));
  }
}

void GroupChecker::on_watched(uint32_t watcher, const pod::Settled& settled, Instant at) {
  Stream& stream = streams_[watcher];
  if (stream.values.empty()) {
    stream = {history_.first(), history_.blank()};
  }
  if (settled.epoch != stream.next) {
    return violations_.add(Rule::kWatchOrder, "watcher {} got epoch {} of group {}, not epoch {}",
                           watcher, settled.epoch, group_, stream.next);
  }
  const std::vector<Assignment> changes = advance(stream, settled);
  if (settled.epoch == history_.first() && std::ranges::count(stream.values, kUnknown) > 0) {
    violations_.add(Rule::kWatchOrder, "watcher {} began group {} with {} of its {} shards",
                    watcher, group_, changes.size(), stream.values.size());
  }
  if (history_.holds(settled.epoch)) return compare_with_history(settled.epoch, changes, stream);
  check_seal_time(settled.epoch, at);
  std::vector<uint32_t> renewals;
  for (const uint32_t shard : settled.renewed) renewals.push_back(shard / geometry_.groups);
  extend_history(changes, std::move(renewals));
}

// Returns what has really changed, in order of index.
std::vector<Assignment> GroupChecker::advance(Stream& stream, const pod::Settled& settled) {
  std::vector<Assignment> listed(settled.shards.size());
  for (size_t i = 0; i < listed.size(); ++i) {
    listed[i] = {settled.shards[i] / geometry_.groups, {settled.primaries[i], settled.tags[i]}};
  }
  if (!std::ranges::is_sorted(listed, {}, &Assignment::index)) {
    std::ranges::sort(listed, {}, &Assignment::index);
  }
  if (const auto twins = std::ranges::unique(listed, {}, &Assignment::index); !twins.empty()) {
    violations_.add(Rule::kForm, "epoch {} of group {} lists a shard twice", settled.epoch, group_);
    listed.erase(twins.begin(), twins.end());
  }
  std::erase_if(listed, [&](Assignment one) { return stream.values[one.index] == one.value; });
  for (const Assignment& change : listed) stream.values[change.index] = change.value;
  ++stream.next;
  return listed;
}

void GroupChecker::compare_with_history(Epoch epoch, std::span<const Assignment> changes,
                                        Stream& stream) {
  if (std::ranges::equal(changes, history_.changes_in(epoch))) return;
  for (uint32_t index = 0; index < stream.values.size(); ++index) {
    // Set right, so that the stream's later epochs are judged by themselves.
    const Value earlier = history_.value_at(epoch, index);
    check_agreement(epoch, index, earlier, std::exchange(stream.values[index], earlier));
  }
}

void GroupChecker::extend_history(std::span<const Assignment> changes,
                                  std::vector<uint32_t> renewals) {
  const Epoch epoch = history_.next();
  const OpenEpoch open = std::move(open_[epoch]);
  open_.erase(epoch);
  note_deposed(epoch, open, changes);
  history_.append(changes, std::move(renewals));
  for (const auto& [index, rule] : open.demands) judge_demand(epoch, index, rule);

  const std::span<const Value> values = history_.newest();
  for (const auto& [index, value] : open.told) check_agreement(epoch, index, value, values[index]);
  // A pod that ran before the bench came holds values of other clients.
  if (epoch == history_.first() && epoch > Epoch(1)) return;

  check_new_candidates(epoch, open);
  std::vector<bool> proposed(values.size());
  for (const auto& [index, value] : open.offered) {
    if (values[index] == value) proposed[index] = true;
  }
  for (const auto& [index, value] : open.refused) {
    if (values[index] == value) proposed[index] = false;
  }
  for (const auto& [index, value] : changes) {
    if (proposed[index]) continue;
    // A Failover goes by the candidates of the epoch in which it was decided.
    const uint64_t ahead = open.failed_over.contains(index) ? kMostUnsettledFailovers : 0;
    check_failover(epoch, index, value, epoch - std::min(ahead, epoch.value));
  }
}

void GroupChecker::finish() {
  const auto key = [](Assignment one) {
    return std::tuple(one.index, one.value.primary, one.value.tag);
  };
  for (const auto& [epoch, open] : open_) {
    if (history_.next() == history_.first()) break;
    note_deposed(epoch, open, {});
    for (const auto& [index, rule] : open.demands) judge_demand(epoch, index, rule);
  }
  const std::vector<Unwatched> all = all_unwatched();
  auto told = all.begin();
  // Any earlier epoch may have taken a value, and the later ones left it unchanged.
  absl::flat_hash_set<std::tuple<uint32_t, int32_t, uint32_t>> standing;
  for (const auto& [epoch, open] : open_) {
    if (told == all.end()) break;
    for (const Assignment& offer : open.offered) standing.insert(key(offer));
    for (const Assignment& offer : open.refused) standing.erase(key(offer));
    for (auto first = told; told != all.end() && told->epoch == epoch; ++told) {
      if (told->index != first->index) first = told;
      check_agreement(epoch, told->index, first->value, told->value);
      const Value last = history_.newest()[told->index];
      const bool inherited =
          told->value == last || (last == kUnknown && history_.first() > Epoch(1));
      if (inherited || standing.contains(key({told->index, told->value}))) continue;
      check_failover(epoch, told->index, told->value, history_.next() - 1);
    }
  }
}

bool GroupChecker::known_decided(Epoch epoch, uint32_t index) const {
  if (epoch <= known_in_force(index)) return true;
  const auto open = open_.find(epoch);
  if (open == open_.end()) return false;
  if (open->second.read_ahead.contains(index)) return true;
  const auto early = open->second.early.find(index);
  return early != open->second.early.end() && early->second.told;
}

Epoch GroupChecker::known_settled(uint32_t index) const {
  const bool watched = history_.next() > history_.first();
  return std::max(answered_settled_[index], watched ? history_.next() - 1 : Epoch(0));
}

Epoch GroupChecker::known_in_force(uint32_t index) const {
  return std::max(told_in_force_[index], known_settled(index));
}

std::vector<GroupChecker::Unwatched> GroupChecker::all_unwatched() const {
  std::vector<Unwatched> decisions;
  for (const auto& [epoch, open] : open_) {
    for (const auto& [index, value] : open.told) decisions.push_back({epoch, index, value});
  }
  std::ranges::stable_sort(decisions, {}, instance_of);
  return decisions;
}

std::vector<GroupChecker::Unwatched> GroupChecker::unwatched() const {
  std::vector<Unwatched> decisions = all_unwatched();
  decisions.erase(std::ranges::unique(decisions, {}, instance_of).begin(), decisions.end());
  return decisions;
}

}  // namespace tenure::bench
