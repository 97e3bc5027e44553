#include "lab/sim/auditor.h"

#include "consensus/checkpoint.h"

namespace tenure::sim {

using ownership::Value;

Auditor::Auditor(Pod& pod)
    : sets(pod.harness), resignations(pod.harness, sets), pod_(pod), harness_(pod.harness) {
  for (GroupId group; group.value < harness_.layout.groups(); ++group) {
    audits_.push_back(
        {LogOracle(pod, group), RosterOracle(harness_, sets, group),
         std::vector<Value>(harness_.layout.shards_in(group)),
         ownership::Table(harness_.layout.first_shards_in(group), harness_.layout.draw_of(group))});
  }
}

const Auditor::SettledEpochs* Auditor::Audit::find(Epoch epoch) const {
  const auto found = epochs.lower_bound(epoch);
  return found != epochs.end() && found->second.first <= epoch ? &found->second : nullptr;
}

std::optional<Auditor::Decision> Auditor::Audit::decision(Epoch epoch, uint32_t index) const {
  if (const auto found = early.find({epoch, index}); found != early.end()) return found->second;
  const SettledEpochs* sealed = find(epoch);
  if (!sealed) return std::nullopt;
  return Decision{index < sealed->values.size() ? sealed->values[index] : Value(), sealed->by};
}

std::optional<Epoch> Auditor::Audit::last_failover(uint32_t index) const {
  std::optional<Epoch> last;
  for (auto next = early.lower_bound({settled + 1, 0}); next != early.end();) {
    const Epoch epoch = next->first.first;
    const auto own = early.find({epoch, index});
    if (own != early.end() && own->second.in_force_by) last = epoch;
    next = early.lower_bound({epoch + 1, 0});
  }
  return last;
}

const Proposal* Auditor::posted(const memory::Write& write) {
  const GroupId group(write.to.space.value);
  LogOracle& log_oracle = audits_.at(group.value).log_oracle;
  if (const Proposal* decided = log_oracle.kept_by_recovery(write)) interpret(group, *decided);
  const Proposal* proposal = log_oracle.posted(write);
  if (proposal && proposal->record.starts_branch()) note_holes(group, *proposal);
  return proposal;
}

// A disk that has come back since the recovery read the log does not count.
bool Auditor::is_in_hole(GroupId group, const Proposal& decided, const Proposal& recovery) const {
  return std::ranges::none_of(recovery.record.before, [&](const consensus::Member& member) {
    const Memory& memory = pod_.memory(member.memory);
    return memory.incarnation() == member.incarnation &&
           StoredLog(pod_, group).has_in_log(memory, decided.record);
  });
}

// A recovery that is cut short leaves its checkpoint in buffers. The next one goes on from that,
// even if a disk that has the missing records has come back meanwhile.
void Auditor::note_holes(GroupId group, const Proposal& recovery) {
  Audit& audit = audits_[group.value];
  if (!audit.recoveries.insert(&recovery).second) return;
  for (const auto& [position, decided] : audit.log_oracle.decided()) {
    if (!is_in_hole(group, *decided, recovery)) continue;
    audit.holes.emplace(recovery.record.position, decided);
    for (const consensus::Member& member : recovery.record.before) {
      if (StoredLog(pod_, group).has(pod_.memory(member.memory), decided->record))
        audit.buffered.emplace(recovery.record.position, decided);
    }
  }
}

void Auditor::acknowledged(ServerId memory, const memory::Write& write) {
  const GroupId group(write.to.space.value);
  if (const Proposal* decided = audits_.at(group.value).log_oracle.acknowledged(memory, write)) {
    interpret(group, *decided);
  }
}

void Auditor::refused(GroupId group) {
  if (const Proposal* decided = audits_[group.value].log_oracle.kept_on_full_disks()) {
    interpret(group, *decided);
  }
}

void Auditor::interpret(GroupId group, const Proposal& decided) {
  ByteView bytes = decided.record.entry;
  const consensus::Entry entry = consensus::pop_entry(bytes);
  if (entry.kind == consensus::EntryKind::kCheckpoint) check_checkpoint(group, entry, decided);
  if (entry.kind != consensus::EntryKind::kChange) return;

  const auto change = decode<ownership::Change>(entry.payload);
  if (!change)
    return harness_.fail("format", "group {} decided a record that makes no sense", group);
  interpret(group, *change, decided);
  check_fold(group, *change);
}

void Auditor::interpret(GroupId group, const ownership::Change& change, const Proposal& decided) {
  Audit& audit = audits_[group.value];
  audit.given_at.resize(audit.values.size());
  audit.given_to_run.resize(audit.values.size());
  audit.servers.decided(change, audit.values.size(), decided);
  if (const auto* evictions = std::get_if<ownership::Evictions>(&change)) {
    return note_late_evictions(group, *evictions);
  }
  if (const auto* record = std::get_if<ownership::OperatorSets>(&change)) {
    return take_operators_sets(group, *record, decided);
  }
  if (const auto* homes = std::get_if<ownership::NewHomes>(&change)) {
    return take_homes(group, *homes, decided);
  }
  if (const auto* succession = std::get_if<ownership::Succession>(&change)) {
    return sets.homes.decided(group, *succession);
  }
  if (std::holds_alternative<ownership::Failovers>(change) ||
      std::holds_alternative<ownership::OldSets>(change) ||
      std::holds_alternative<ownership::ForcedSets>(change)) {
    return harness_.fail("format", "group {} decided a record of an older format", group);
  }
  if (const auto* dropped = std::get_if<std::vector<ownership::OutOfSync>>(&change)) {
    return drop_copies(group, *dropped, decided);
  }
  if (const auto* handed = std::get_if<ownership::HandOver>(&change)) {
    return hand_over(group, *handed, decided);
  }
  if (const auto* view = std::get_if<ownership::View>(&change)) {
    return take_view(group, *view, decided);
  }
  if (const auto* births = std::get_if<ownership::Births>(&change)) {
    return take_births(group, *births, decided);
  }
  if (const auto* deaths = std::get_if<ownership::Deaths>(&change)) {
    return take_deaths(group, *deaths, decided);
  }
  if (const auto* seal = std::get_if<ownership::Seal>(&change)) {
    if (!seal->earlies.empty()) harness_.count("seals that carry early values");
    interpret(group, seal->earlies, decided);
    return settle(group, *seal, decided);
  }
  if (const auto* changed = std::get_if<std::vector<ownership::NewSet>>(&change)) {
    for (const auto& [index, servers] : *changed) {
      const uint32_t shard = harness_.layout.shard_at(group, index);
      audit.withheld.erase(index);
      note_whole_copy(group, index);
      note_tenure_of_set(group, index, decided);
      sets.decided(shard, servers, decided, [&](ServerId primary, Epoch epoch) {
        return is_in_tenure(shard, primary, epoch);
      });
    }
    return;
  }
  if (const auto* ended = std::get_if<ownership::EndedDoubts>(&change)) {
    for (const uint32_t index : ended->indexes) audit.withheld.erase(index);
    return harness_.count("doubts ended by an operator", ended->indexes.size());
  }
  if (const auto* growth = std::get_if<ownership::Growth>(&change)) {
    sets.shards.announced(group, growth->shards);
    sets.lists.announced(group, growth->shards);
    audit.values.resize(std::max<size_t>(audit.values.size(), growth->shards));
    return audit.given_at.resize(audit.values.size());
  }
  if (const auto* lists = std::get_if<ownership::NewLists>(&change)) {
    return take_lists(group, *lists);
  }
  if (std::holds_alternative<ownership::Refusals>(change)) {
    return harness_.count("records of refusals");
  }
  if (const auto* earlies = std::get_if<std::vector<ownership::Early>>(&change))
    decide_early(group, *earlies, decided);
}

void Auditor::decide_early(GroupId group, std::span<const ownership::Early> earlies,
                           const Proposal& decided) {
  Audit& audit = audits_[group.value];
  for (const auto& [epoch, values] : earlies) {
    if (epoch <= audit.settled) harness_.fail("agreement", "epoch {} was decided again", epoch);
    for (const auto& [index, value] : values) {
      if (!audit.early.insert({{epoch, index}, {value, &decided, true}}).second) continue;
      check_given({epoch, harness_.layout.shard_at(group, index)}, value);
      check_released(group, {index, value}, true);
      if (value.primary == ownership::kNoPrimary || roster(group).serves(ServerId(value.primary)))
        continue;
      harness_.fail("candidates", "epoch {} was decided ahead for {}, which does not serve", epoch,
                    value);
    }
  }
}

void Auditor::fail_over(GroupId group, const ownership::Early& failover, const Proposal& by,
                        bool is_reset) {
  Audit& audit = audits_[group.value];
  if (failover.epoch <= audit.settled) {
    return harness_.fail("failover", "group {} may have none in epoch {}", group, failover.epoch);
  }
  harness_.note("g{} fails {} shards over in epoch {}", group, failover.values.size(),
                failover.epoch);
  harness_.count("shards failed over early", failover.values.size());
  audit.failovers.push_back(failover);
  for (const auto& [index, value] : failover.values) {
    const Instance instance{failover.epoch, harness_.layout.shard_at(group, index)};
    size_t unsettled = 1;
    for (Epoch epoch = audit.settled + 1; epoch < failover.epoch; ++epoch) {
      const auto before = audit.decision(epoch, index);
      if (!before) return harness_.fail("failover", "{} leaves epoch {} open", instance, epoch);
      unsettled += before->in_force_by != nullptr;
      harness_.count(before->in_force_by ? "second failovers" : "values passed over by a failover");
    }
    const auto last = audit.decision(audit.last_failover(index).value_or(audit.settled), index);
    const bool is_asked_for = is_reset || sets.shards.is_vacant(instance.shard) ||
                              sets.shards.born_of(instance.shard) == instance.epoch;
    if (!harness_.plan.tuning.fails_over_early && !is_asked_for)
      return harness_.fail("failover", "{} failed over, and may move only in seals", instance);
    const bool stays = last && last->value.primary == value.primary;
    Decision& decision = audit.early.insert({{failover.epoch, index}, {value, &by}}).first->second;
    if (decision.value != value || std::exchange(decision.in_force_by, &by)) {
      harness_.fail("agreement", "{} was decided again by a failover", instance);
    } else if (unsettled > 2 || (value.primary == ownership::kNoPrimary && !is_asked_for)) {
      harness_.fail("failover", "{} is unsettled failover {}, to {}", instance, unsettled, value);
    }
    check_released(group, {index, value}, false);
    stays ? check_named(instance, value) : check_given(instance, value);
    if (decision.at_once) harness_.count("values decided at once and put in force");
    audit.given_at.at(index) = harness_.now();
    audit.given_to_run.at(index) = audit.runs[value.primary];
  }
}

// A group that is asked holds a replacement up for such values. One that had no leader cannot.
void Auditor::note_late_evictions(GroupId group, const ownership::Evictions& evictions) {
  Audit& audit = audits_[group.value];
  if (evictions.kind != ownership::Evictions::Kind::kLeave ||
      !audit.servers.has_new_machine(harness_.layout, evictions.server)) {
    return;
  }
  for (auto& [instance, decision] : audit.early) {
    decision.outlives_eviction |= decision.at_once &&
                                  ServerId(decision.value.primary) == evictions.server &&
                                  std::ranges::count(evictions.indexes, instance.second) > 0;
  }
}

// No value names a server that the shard's set leaves out, by the log up to that record.
void Auditor::check_named(Instance instance, Value value) {
  sets.shards.check_value(instance.shard, instance.epoch, value);
  if (value.primary == ownership::kNoPrimary || !sets.has_set(instance.shard)) return;
  harness_.count("tenures checked against a set");
  if (sets.allows(instance.shard, ServerId(value.primary))) return;
  harness_.fail("candidates", "{} went to {}, which had been dropped", instance, value);
}

bool Auditor::may_gain(uint32_t shard, ServerId server) const {
  return sets.allows(shard, server) &&
         roster(harness_.layout.group_of_shard(shard)).of(server).standing !=
             pod::Standing::kDrained;
}

// Nor does a shard go to a server that its list leaves out, or that the log has drained or removed.
void Auditor::check_given(Instance instance, Value value) {
  check_named(instance, value);
  const ServerId server(value.primary);
  if (value.primary == ownership::kNoPrimary ||
      (may_gain(instance.shard, server) &&
       !roster(harness_.layout.group_of_shard(instance.shard)).is_removed(server))) {
    return;
  }
  harness_.fail("candidates", "{} went to {}, which is no candidate by the log", instance, value);
}

void Auditor::check_released(GroupId group, ownership::Assignment given, bool is_clients) {
  if (given.value.primary == ownership::kNoPrimary) return;
  if (!audits_[group.value].withheld.erase(given.index) || is_clients) return;
  harness_.fail("candidates", "the pod gave shard {} to {}, though a loss had left it in doubt",
                harness_.layout.shard_at(group, given.index), given.value);
}

void Auditor::settle(GroupId group, const ownership::Seal& seal, const Proposal& by) {
  Audit& audit = audits_[group.value];
  if (seal.epoch <= audit.settled)
    harness_.fail("agreement", "epoch {} was sealed again", seal.epoch);
  if (harness_.verbose()) harness_.note("  it seals epoch {}", seal.epoch);
  const Duration early_by = harness_.layout.tick_of(seal.epoch) - harness_.wall();
  earliest_seal_ = std::max(earliest_seal_, early_by);
  // No process's clock excuses that, nor any minority of the memories'.
  if (early_by > 0ns && early_by > pod_.majority_lead()) {
    harness_.fail("early seal", "epoch {} was sealed {:.3f} ms before its tick", seal.epoch,
                  in_ms(early_by));
  }

  take_resignations(group, seal);
  for (const ServerId server : seal.new_runs) {
    audit.new_runs.emplace(seal.epoch, server);
    ++audit.daemon_runs[server];
  }
  for (const uint32_t index : seal.renewed) audit.renewed.emplace(seal.epoch, index);
  const bool follows_loss = audit.settled == audit.lost_through;
  if (follows_loss) std::ranges::fill(audit.given_at, harness_.now());
  for (const auto& [server, run] : seal.incarnations) ++audit.runs[server.value];
  const auto set = [&](uint32_t index, Value value, bool was_in_force) {
    const bool moves = std::exchange(audit.values.at(index), value).primary != value.primary;
    if (moves && !was_in_force) {
      audit.given_at[index] = harness_.now();
      // A value that a failover has passed over is never in force.
      if (!audit.last_failover(index)) audit.given_to_run[index] = audit.runs[value.primary];
    }
    return moves;
  };
  while (audit.settled < seal.epoch) {
    const Epoch epoch = ++audit.settled;
    if (epoch == seal.epoch) {
      std::vector<ownership::Assignment> changes = placements(group, seal);
      changes.insert(changes.end(), seal.changes.begin(), seal.changes.end());
      check_moves_home(group, seal);
      for (const auto& [index, value] : changes) {
        if (!set(index, value, false)) continue;
        check_given({epoch, harness_.layout.shard_at(group, index)}, value);
        check_released(group, {index, value},
                       value.tag != 0 || std::ranges::binary_search(seal.untagged, index));
      }
    }
    for (auto early = audit.early.lower_bound({epoch, 0});
         early != audit.early.end() && early->first.first == epoch; ++early) {
      set(early->first.second, early->second.value, early->second.in_force_by != nullptr);
    }
    // Only a tenure that a failover began may have been dropped before its epoch settles.
    for (uint32_t index = 0; index < audit.values.size() && sets.has_any(); ++index) {
      const auto early = audit.early.find({epoch, index});
      if (early != audit.early.end() && early->second.in_force_by) continue;
      const uint32_t shard = harness_.layout.shard_at(group, index);
      if (early != audit.early.end() && early->second.outlives_eviction &&
          !sets.allows(shard, ServerId(early->second.value.primary))) {
        of_old_machines_.emplace(shard, epoch);  // The new machine's daemon must not hear of it.
        continue;
      }
      check_named({epoch, shard}, audit.values[index]);
    }
    const bool has_early =
        audit.early.lower_bound({epoch, 0}) != audit.early.lower_bound({epoch + 1, 0});
    if (epoch < seal.epoch && !has_early) {
      const auto next = audit.early.lower_bound({epoch + 1, 0});
      audit.settled =
          std::min(seal.epoch, next == audit.early.end() ? seal.epoch : next->first.first) - 1;
    }
    audit.epochs.insert({audit.settled, {epoch, audit.values, &by}});
  }
  for (uint32_t index = 0; index < audit.values.size(); ++index) {
    const int32_t primary = audit.values[index].primary;
    const bool is_renewed = follows_loss || audit.seal_renews(seal.epoch, index, ServerId(primary));
    if (is_renewed && !is_failover({seal.epoch, harness_.layout.shard_at(group, index)}) &&
        !audit.last_failover(index)) {
      audit.given_at[index] = harness_.now();
      audit.given_to_run[index] = audit.runs[primary];
    }
  }
}

void Auditor::check_checkpoint(GroupId group, const consensus::Entry& entry, const Proposal& by) {
  Audit& audit = audits_[group.value];
  const auto checkpoint = consensus::parse_checkpoint(entry);
  ownership::Table table = audit.folded.blank();
  if (!checkpoint || !table.restore(checkpoint->state)) {
    return harness_.fail("format", "group {} decided a checkpoint that makes no sense", group);
  }
  harness_.count("checkpoints");
  // A leader goes on without restoring its checkpoints, and the fold has restored each of them.
  if (!by.record.starts_branch() && table.snapshot() != audit.folded.snapshot()) {
    harness_.fail("agreement", "a checkpoint of group {} is not what its segment leads to", group);
  }
  audit.folded = table;
  check_sets(group, table, by);
  resignations.check(group, table, by.record.starts_branch());
  sets.shards.check(group, table, by.record.starts_branch());
  sets.homes.check(group, table, by.record.starts_branch());
  audit.servers.check(table, by.record.starts_branch());
  for (const uint32_t shard : sets.lists.shards()) {
    if (harness_.layout.group_of_shard(shard) == group)
      sets.lists.check(shard, table, by.record.starts_branch());
  }
  if (by.record.starts_branch()) return write_off(audit, table);
  if (!agrees_with(group, table)) {
    harness_.fail("agreement", "a checkpoint of group {} differs from the log before it", group);
  }
}

bool Auditor::agrees_with(GroupId group, const ownership::Table& table) const {
  const Audit& audit = audits_[group.value];
  const size_t early =
      std::count_if(audit.early.lower_bound({audit.settled + 1, 0}), audit.early.end(),
                    [](const auto& entry) { return entry.second.at_once; });
  const auto is_same = [&, number = 0U](Epoch epoch, const ownership::Early* decided) mutable {
    return epoch == decided->epoch && table.failover(number++).values == decided->values;
  };
  if (table.settled() != audit.settled || !std::ranges::equal(table.values(), audit.values) ||
      table.early_count() != early ||
      !std::ranges::equal(table.failovers(), failovers_after(group, audit.settled), is_same)) {
    return false;
  }
  // A tenure that was given to an earlier run must be known to have ended, or two runs share it.
  for (uint32_t index = 0;
       index < std::min<size_t>(table.size(), audit.given_to_run.size()) && table.is_decision();
       ++index) {
    const ownership::Row row = table.row_at(index);
    const auto runs = audit.runs.find(row.value.primary);
    if (row.is_ended != (runs != audit.runs.end() && runs->second != audit.given_to_run[index]))
      return false;
    const bool has_hopped = is_failover({row.epoch, harness_.layout.shard_at(group, index)});
    if (has_hopped && table.tenure_began(index) != row.epoch) return false;
  }
  return true;
}

void Auditor::check_sets(GroupId group, const ownership::Table& checkpoint, const Proposal& by) {
  const consensus::Record& record = by.record;
  const Audit& audit = audits_[group.value];
  const auto is_missed = [&](const Proposal& decided) {
    return is_in_hole(group, decided, by) || audit.holes.contains({record.position, &decided});
  };
  // Beyond a hole, nobody can tell which sets an OutOfSync or an excusal changed.
  const auto fate_of = [&](const Proposal& decided) {
    const auto is_earlier_hole = [&](const auto& other) {
      return other.first < decided.record.position && is_missed(*other.second);
    };
    using enum SetOracle::Fate;
    if (audit.derives_sets.contains(&decided) &&
        std::ranges::any_of(audit.log_oracle.decided(), is_earlier_hole)) {
      return kLost;
    }
    if (!is_missed(decided)) return kRead;
    return audit.buffered.contains({record.position, &decided}) ? kEither : kLost;
  };
  // A recovery may also go back on shards that were added, and a later one may find them again.
  const size_t rows = std::max<size_t>(audit.values.size(), checkpoint.size());
  for (uint32_t index = 0; index < rows; ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    if (record.starts_branch()) sets.go_back(shard, checkpoint, by, fate_of);
    if (sets.agrees_with(checkpoint, shard)) continue;
    return harness_.fail("agreement", "a checkpoint has other candidates for shard {} than the log",
                         shard);
  }
}

void Auditor::write_off(Audit& audit, const ownership::Table& restart) {
  const Epoch furthest =
      std::max(audit.epochs.empty() ? Epoch() : audit.epochs.rbegin()->first,
               audit.early.empty() ? Epoch() : audit.early.rbegin()->first.first);
  if (restart.settled() < furthest) {
    harness_.fail("recovery", "epoch {} could be decided again: only {} are written off", furthest,
                  restart.settled());
  }
  audit.settled = audit.lost_through = restart.settled();
  audit.values.assign(restart.values().begin(), restart.values().end());
  audit.given_at.resize(audit.values.size());
  for (auto& [server, runs] : audit.daemon_runs) runs = restart.daemon_runs_of(server.value);
  audit.withheld.clear();
  for (uint32_t index = 0; (harness_.layout.shape().keeps_sets || restart.withholds_all()) &&
                           index < audit.values.size();
       ++index) {
    audit.withheld.insert(index);
    if (audit.values[index].primary == ownership::kNoPrimary) continue;
    return harness_.fail("candidates", "a shard keeps {} through a loss", audit.values[index]);
  }
}

bool Auditor::is_in_history(GroupId group, Epoch epoch, uint32_t index) const {
  const Audit& audit = audits_[group.value];
  const auto is_in_log = [&](const Proposal* by) {
    const auto logged = audit.log_oracle.decided().find(by->record.position);
    return logged != audit.log_oracle.decided().end() && logged->second == by;
  };
  const SettledEpochs* sealed = audit.find(epoch);
  const auto early = audit.early.find({epoch, index});
  return (sealed && is_in_log(sealed->by)) ||
         (early != audit.early.end() && is_in_log(early->second.by));
}

void Auditor::check_reported(Instance instance, Value value) {
  const GroupId group = harness_.layout.group_of_shard(instance.shard);
  const uint32_t index = harness_.layout.index_of_shard(instance.shard);
  const auto decision = audits_[group.value].decision(instance.epoch, index);
  if (!decision) {
    return harness_.fail("promise 2", "{} was reported before a majority had it", instance);
  }
  if (decision->value != value) {
    return harness_.fail("promise 2", "{} was reported as {}, and the memories decided {}",
                         instance, value, decision->value);
  }
  check_stored(group, *decision->by);
}

void Auditor::check_reported(uint32_t shard, const ownership::CandidateSet& set) {
  const Proposal* by = sets.record_of(shard, set);
  if (by) return check_stored(harness_.layout.group_of_shard(shard), *by);
  harness_.fail("promise 2",
                "version {} of shard {}'s candidates was reported before a majority had it",
                set.version, shard);
}

// It goes through the instances, where the pod remembers when each tenure began.
bool Auditor::is_in_tenure(uint32_t shard, ServerId primary, Epoch epoch) const {
  const Audit& audit = audits_[harness_.layout.group_of_shard(shard).value];
  const uint32_t index = harness_.layout.index_of_shard(shard);
  const Epoch in_force = audit.last_failover(index).value_or(audit.settled);
  if (epoch <= audit.lost_through || epoch > in_force) return false;
  for (Epoch next = epoch; next <= in_force; ++next) {
    const auto decision = audit.decision(next, index);
    if (!decision || ServerId(decision->value.primary) != primary) return false;
    if (next > epoch && (decision->in_force_by || audit.seal_renews(next, index, primary)))
      return false;
  }
  return true;
}

bool Auditor::is_decided_ahead(uint32_t shard) const {
  const Audit& audit = audits_[harness_.layout.group_of_shard(shard).value];
  return std::any_of(audit.early.lower_bound({audit.settled + 1, 0}), audit.early.end(),
                     [&](const auto& entry) {
                       return entry.first.second == harness_.layout.index_of_shard(shard);
                     });
}

bool Auditor::is_promised(uint32_t shard, ServerId server) const {
  const Audit& audit = audits_[harness_.layout.group_of_shard(shard).value];
  const auto names_it = [&](const auto& entry) {
    const auto& [instance, decision] = entry;
    return instance.second == harness_.layout.index_of_shard(shard) && decision.at_once &&
           ServerId(decision.value.primary) == server;
  };
  return std::any_of(audit.early.lower_bound({audit.settled + 1, 0}), audit.early.end(), names_it);
}

bool Auditor::is_failover(Instance instance) const {
  const Audit& audit = audits_[harness_.layout.group_of_shard(instance.shard).value];
  const auto decision =
      audit.decision(instance.epoch, harness_.layout.index_of_shard(instance.shard));
  return decision && decision->in_force_by;
}

std::vector<const ownership::Early*> Auditor::failovers_after(GroupId group, Epoch epoch) const {
  std::vector<const ownership::Early*> later;
  for (const ownership::Early& failover : audits_[group.value].failovers) {
    if (failover.epoch > epoch) later.push_back(&failover);
  }
  return later;
}

bool Auditor::names(int32_t primary, uint32_t shard, Epoch first, Epoch last) const {
  const Audit& audit = audits_[harness_.layout.group_of_shard(shard).value];
  for (Epoch epoch = first; epoch <= last; ++epoch) {
    const auto decision = audit.decision(epoch, harness_.layout.index_of_shard(shard));
    if (decision && decision->value.primary == primary) return true;
  }
  return false;
}

std::vector<Value> Auditor::values_in_force(GroupId group) const {
  std::vector<Value> values = audits_[group.value].values;
  for (const ownership::Early* failover : failovers_after(group, settled(group))) {
    for (const auto& [index, value] : failover->values) values.at(index) = value;
  }
  return values;
}

void Auditor::check_settled(GroupId group, Epoch epoch) {
  const SettledEpochs* sealed = audits_[group.value].find(epoch);
  if (sealed) return check_stored(group, *sealed->by);
  harness_.fail("promise 2", "epoch {} of group {} was reported before a majority had its seal",
                epoch, group);
}

void Auditor::ballot_begun(GroupId group, ServerId process) {
  audits_[group.value].log_oracle.ballot_begun(process);
  check_stored(group, log_oracle(group).last_decided());
}

void Auditor::check_stored(GroupId group, const Proposal& decided) {
  const std::pair found(&decided, harness_.scheduler.actions_run());
  if (decided.superseded || std::exchange(last_found_, found) == found) return;
  harness_.count("reports checked at the memories");
  for (const consensus::Members* members : {&decided.record.before, &decided.record.after}) {
    const size_t holders = log_oracle(group).holders(decided, *members);
    if (2 * holders <= members->size()) {
      harness_.fail("promise 2",
                    "group {} decided a record at {}, which is on only {} of {} memories", group,
                    decided.record.position, holders, members->size());
    }
  }
}

}  // namespace tenure::sim
