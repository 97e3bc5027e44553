// How the Auditor follows the records that change or end many tenures at once.

#include "lab/sim/auditor.h"

namespace tenure::sim {

// Each of these sets is then held to what a NewSet is: its primary must have asked for just that.
std::vector<ownership::NewSet> Auditor::spell_out(
    GroupId group, std::span<const ownership::OutOfSync> record) const {
  std::vector<ownership::NewSet> changed;
  for (uint32_t index = 0; index < audits_[group.value].values.size(); ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    for (const ownership::OutOfSync& entry : record) {
      const std::optional<Epoch> began = tenure_began(shard, entry.primary);
      if (!began || *began > entry.through) continue;
      const auto before = sets.candidates_of(shard);
      ownership::ServerList rest;
      std::ranges::copy_if(before, std::back_inserter(rest),
                           [&](ServerId id) { return !std::ranges::count(entry.servers, id); });
      if (!rest.empty() && rest.size() < before.size()) changed.push_back({index, rest});
    }
  }
  return changed;
}

void Auditor::drop_copies(GroupId group, std::span<const ownership::OutOfSync> record,
                          const Proposal& by) {
  const std::vector<ownership::NewSet> changed = spell_out(group, record);
  harness_.count("records of copies out of sync");
  harness_.count("sets changed by those", changed.size());
  audits_[group.value].derives_sets.insert(&by);
  interpret(group, changed, by);
}

// A reset ends the tenure in the same record, so the last primary is never told of its set.
void Auditor::take_operators_sets(GroupId group, const ownership::OperatorSets& record,
                                  const Proposal& by) {
  Audit& audit = audits_[group.value];
  for (const auto& [index, servers] : record.shrinks) {
    note_whole_copy(group, index);
    note_tenure_of_set(group, index, by);
    sets.decided_for_operator(harness_.layout.shard_at(group, index), servers, false, by);
  }
  std::map<Epoch, std::vector<ownership::Assignment>> hops;
  for (const auto& [index, server] : record.resets) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    sets.decided_for_operator(shard, {server}, true, by);
    audit.withheld.erase(index);
    const Epoch epoch = audit.last_failover(index).value_or(audit.settled) + 1;
    const auto promised = audit.early.find({epoch, index});
    ownership::Value value;
    if (roster(group).serves(server)) value.primary = static_cast<int32_t>(server.value);
    hops[epoch].push_back({index, promised == audit.early.end() ? value : promised->second.value});
    tenures_of_sets_[{&by, shard}] = epoch;
  }
  for (const auto& [epoch, values] : hops) fail_over(group, {epoch, values}, by, true);
}

size_t Auditor::daemon_runs(uint32_t shard, ServerId server) const {
  const auto& runs = audits_[harness_.layout.group_of_shard(shard).value].daemon_runs;
  return runs.contains(server) ? runs.at(server) : 0;
}

// For a shard whose candidates are about to change.
void Auditor::note_whole_copy(GroupId group, uint32_t index) {
  const uint32_t shard = harness_.layout.shard_at(group, index);
  if (sets.set_of(shard).version > 0 || lost_through(group) != Epoch()) return;
  for (const ServerId server : sets.candidates_of(shard)) {
    if (daemon_runs(shard, server) != 1) continue;
    if (const auto began = tenure_began(shard, server))
      sets.gained_with_whole_copy(shard, server, *began);
  }
}

void Auditor::note_tenure_of_set(GroupId group, uint32_t index, const Proposal& by) {
  const Audit& audit = audits_[group.value];
  const uint32_t shard = harness_.layout.shard_at(group, index);
  const auto in_force = audit.decision(audit.last_failover(index).value_or(audit.settled), index);
  if (!in_force || in_force->value.primary == ownership::kNoPrimary) return;
  if (const auto began = tenure_began(shard, ServerId(in_force->value.primary)))
    tenures_of_sets_[{&by, shard}] = *began;
}

void Auditor::check_told_in_tenure(uint32_t shard, const ownership::CandidateSet& set,
                                   Epoch token) {
  const auto began = tenures_of_sets_.find({sets.record_of(shard, set), shard});
  if (began == tenures_of_sets_.end() || began->second <= token) return;
  harness_.fail("candidates", "token {} of shard {} came with a set of the tenure of epoch {}",
                token, shard, began->second);
}

bool Auditor::has_had_daemon(GroupId group) const {
  return std::ranges::any_of(audits_[group.value].daemon_runs,
                             [](const auto& runs) { return runs.second > 0; });
}

// The pod writes these only for shards that have yet to be added, or for a map of format 2.
void Auditor::take_lists(GroupId group, const ownership::NewLists& lists) {
  if (lists.binds_primaries) harness_.fail("format", "group {} decided lists of format 4", group);
  for (const uint32_t shard : sets.lists.decided(group, lists)) {
    if (sets.takes_lists(shard)) sets.homes.put(shard, *sets.lists.list_of(shard));
  }
}

void Auditor::take_homes(GroupId group, const ownership::NewHomes& record, const Proposal& by) {
  const bool keeps_sets = harness_.layout.shape().keeps_sets;
  for (const uint32_t shard : sets.homes.decided(group, record, sets.shards)) {
    const uint32_t index = harness_.layout.index_of_shard(shard);
    const bool exists = index < audits_[group.value].values.size() && !sets.shards.is_vacant(shard);
    const bool is_unused = record.ticket > 0 && !has_had_daemon(group) && !sets.is_primarys(shard);
    if (keeps_sets && exists && !sets.candidates_of(shard).empty() && !is_unused) {
      harness_.count("homes that changed no set");
      continue;
    }
    if (exists) note_whole_copy(group, index);
    if (sets.has_set(shard)) {
      sets.put_new(shard, sets.homes.of(shard), by);
      continue;
    }
    sets.lists.put(shard, sets.homes.of(shard));
    if (exists && (has_had_daemon(group) || sets.set_of(shard).version > 0))
      sets.put_list(shard, by);
  }
}

void Auditor::hand_over(GroupId group, const ownership::HandOver& record, const Proposal& by) {
  const Audit& audit = audits_[group.value];
  const ownership::Early& moves = record.moves;
  for (const auto& [index, value] : moves.values) {
    const Instance instance{moves.epoch, harness_.layout.shard_at(group, index)};
    const bool is_resigned = std::ranges::binary_search(record.resigned, index);
    if (!is_resigned && !is_released(instance.shard)) {
      harness_.fail("hand-over", "{} was taken from a primary that had not released it", instance);
    } else if (audit.last_failover(index)) {
      harness_.fail("hand-over", "{} leaves no hop for a failover", instance);
    } else if (is_resigned) {
      take_resignation(group, {index, value});
      continue;
    }
    check_if_move_home(group, {index, value});
    harness_.count(value.primary == audit.values.at(index).primary ? "released shards given anew"
                                                                   : "shards handed over");
  }
  fail_over(group, moves, by);
}

void Auditor::take_resignation(GroupId group, ownership::Assignment move) {
  const Audit& audit = audits_[group.value];
  const uint32_t shard = harness_.layout.shard_at(group, move.index);
  const ServerId primary(audit.values.at(move.index).primary);
  const Epoch began = tenure_began(shard, primary).value_or(audit.settled);
  resignations.decided(shard, primary, move.value,
                       harness_.layout.tick_of(audit.settled) - harness_.layout.tick_of(began),
                       std::bind_front(&Auditor::is_in_tenure, this, shard));
}

void Auditor::take_resignations(GroupId group, const ownership::Seal& seal) {
  for (const ownership::Assignment change : seal.changes) {
    if (std::ranges::binary_search(seal.resigned, change.index)) take_resignation(group, change);
  }
  for (const ServerId server : seal.new_runs) resignations.begin_run(group, server);
}

void Auditor::check_moves_home(GroupId group, const ownership::Seal& seal) {
  for (const ownership::Assignment change : seal.changes) {
    if (!std::ranges::binary_search(seal.untagged, change.index)) check_if_move_home(group, change);
  }
}

// The pod has no other reason to take a shard from a primary that may keep it.
void Auditor::check_if_move_home(GroupId group, ownership::Assignment move) {
  const uint32_t shard = harness_.layout.shard_at(group, move.index);
  const ServerId primary(audits_[group.value].values.at(move.index).primary);
  if (move.value.tag == 0 && ServerId(move.value.primary) != primary &&
      roster(group).serves(primary) && sets.allows(shard, primary)) {
    resignations.check_move_home(shard, move.value);
  }
}

bool Auditor::is_released(uint32_t shard) const {
  const auto [first, end] = released_.equal_range(shard);
  return std::any_of(first, end, [&](const auto& entry) {
    return is_in_tenure(shard, entry.second.first, entry.second.second);
  });
}

std::optional<Epoch> Auditor::tenure_began(uint32_t shard, ServerId primary) const {
  const Audit& audit = audits_[harness_.layout.group_of_shard(shard).value];
  const uint32_t index = harness_.layout.index_of_shard(shard);
  std::optional<Epoch> began;
  for (Epoch epoch = audit.last_failover(index).value_or(audit.settled); epoch > audit.lost_through;
       epoch = epoch - 1) {
    const auto decision = audit.decision(epoch, index);
    if (!decision || ServerId(decision->value.primary) != primary) break;
    began = epoch;
    if (decision->in_force_by || audit.seal_renews(epoch, index, primary)) break;
  }
  return began;
}

}  // namespace tenure::sim
