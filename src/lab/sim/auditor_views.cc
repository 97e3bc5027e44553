// How the Auditor works out what a view does.

#include "lab/sim/auditor.h"

namespace tenure::sim {

PlainShard Auditor::plain_shard(GroupId group, uint32_t index) const {
  const Audit& audit = audits_[group.value];
  const uint32_t number = harness_.layout.shard_at(group, index);
  const ownership::Candidates::List candidates = sets.candidates_of(number);
  return {.index = index,
          .epoch = audit.settled,
          .value = audit.values[index],
          .is_withheld = audit.folded.shard_at(index).is_withheld || sets.shards.is_vacant(number),
          .candidates = {candidates.begin(), candidates.end()},
          .is_chosen = candidates.is_chosen || sets.set_of(number).version > 0};
}

void Auditor::take_view(GroupId group, const ownership::View& view, const Proposal& by) {
  Audit& audit = audits_[group.value];
  if (audit.settled == audit.lost_through) {
    harness_.fail("failover", "group {} has a view before its first seal since a loss", group);
  }
  std::vector<PlainShard> shards;
  for (uint32_t index = 0; index < audit.values.size(); ++index) {
    shards.push_back(plain_shard(group, index));
  }
  for (auto next = audit.early.lower_bound({audit.settled + 1, 0}); next != audit.early.end();
       ++next) {
    const auto& [instance, decision] = *next;
    PlainShard& shard = shards.at(instance.second);
    if (decision.at_once) shard.at_once.emplace(instance.first, decision.value);
    if (!decision.in_force_by) continue;
    shard.epoch = instance.first;
    shard.value = decision.value;
    ++shard.unsettled_failovers;
  }
  for (const auto& [server, run] : view.runs) ++audit.runs[server.value];
  for (PlainShard& shard : shards) {
    shard.is_of_old_run = audit.given_to_run[shard.index] != audit.runs[shard.value.primary];
  }
  const std::vector<ownership::Early> failovers = plain_failovers(view, shards);
  for (const ownership::Early& failover : failovers) {
    fail_over(group, failover, by);
    for (const auto& [index, value] : failover.values) {
      shards[index].epoch = failover.epoch;
      shards[index].value = value;
    }
  }
  const bool changes_sets = view.excusal && excuse(group, view, shards, by);
  if (failovers.empty() && !changes_sets)
    harness_.fail("failover", "a view of group {} moves nothing", group);
}

bool Auditor::excuse(GroupId group, const ownership::View& view, std::span<const PlainShard> shards,
                     const Proposal& by) {
  Audit& audit = audits_[group.value];
  if (view.keeps_primaries || view.excusal->min_copies != harness_.plan.tuning.min_copies)
    harness_.fail("candidates", "a view of group {} excuses what the pod does not allow", group);
  audit.derives_sets.insert(&by);
  size_t changed = 0;
  for (const PlainShard& shard : shards) {
    if (is_in_doubt(group, shard.index)) continue;
    const auto rest = plain_excusal(view, roster(group), shard);
    if (!rest) continue;
    const uint32_t number = harness_.layout.shard_at(group, shard.index);
    if (!std::ranges::all_of(*rest, std::bind_front(&Harness::has_had_keeper, &harness_))) {
      harness_.fail("candidates", "shard {} was left to a daemon that does not keep its sets",
                    number);
    }
    note_whole_copy(group, shard.index);
    sets.put(number, *rest, by);
    note_tenure_of_set(group, shard.index, by);
    ++changed;
  }
  harness_.count("sets that views shrank", changed);
  return changed > 0;
}

// The audit's values are those of the epoch before the seal's.
std::vector<ownership::Assignment> Auditor::placements(GroupId group,
                                                       const ownership::Seal& seal) const {
  if (!seal.view) return {};
  const Audit& audit = audits_[group.value];
  std::vector<bool> is_named(audit.values.size());
  for (const ownership::Assignment& change : seal.changes) is_named.at(change.index) = true;
  // The fold has yet to settle the earlier epochs of a late seal, where a wait may have ended.
  std::vector<bool> has_had_primary(audit.values.size());
  for (auto next = audit.early.lower_bound({audit.folded.settled() + 1, 0});
       next != audit.early.end() && next->first.first < seal.epoch; ++next) {
    const auto& [instance, decision] = *next;
    if (decision.value.primary != ownership::kNoPrimary) has_had_primary.at(instance.second) = true;
  }
  std::vector<PlainShard> open;
  for (uint32_t index = 0; index < audit.values.size(); ++index) {
    if (sets.shards.is_vacant(harness_.layout.shard_at(group, index))) continue;
    if (is_named[index] || audit.early.contains({seal.epoch, index})) continue;
    open.push_back(plain_shard(group, index));
    if (has_had_primary[index]) open.back().is_withheld = false;
  }
  return plain_placements(*seal.view, open);
}

void Auditor::check_fold(GroupId group, const ownership::Change& change) {
  ownership::Table& folded = audits_[group.value].folded;
  if (!folded.can_follow(change)) {
    return harness_.fail("format", "group {} decided a record that cannot follow its log", group);
  }
  folded.apply(change);
  if (folded.has_ended_tenures()) {
    harness_.count("records while a restarted server's shard waited");
    // That is over so soon that a real checkpoint seldom falls in it.
    folded.restore(folded.snapshot());
  }
  const auto* view = std::get_if<ownership::View>(&change);
  const bool derives_sets = (view && view->excusal) ||
                            std::holds_alternative<std::vector<ownership::OutOfSync>>(change) ||
                            std::holds_alternative<ownership::NewLists>(change) ||
                            std::holds_alternative<ownership::NewHomes>(change) ||
                            std::holds_alternative<ownership::OperatorSets>(change);
  for (uint32_t index = 0; derives_sets && index < folded.size(); ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    if (!sets.agrees_with(folded, shard))
      harness_.fail("candidates", "a record does not do to shard {} what its rule says", shard);
  }
  const auto* seal = std::get_if<ownership::Seal>(&change);
  const bool has_view = seal ? seal->view.has_value() : view != nullptr;
  const bool may_reset = std::holds_alternative<ownership::OperatorSets>(change);
  if ((has_view || may_reset) && !agrees_with(group, folded)) {
    harness_.fail("failover", "a record of group {} does not do what its rule says", group);
  }
}

}  // namespace tenure::sim
