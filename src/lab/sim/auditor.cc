#include "lab/sim/auditor.h"

#include "consensus/checkpoint.h"

namespace tenure::sim {

using ownership::Value;

Auditor::Auditor(Pod& pod) : sets(pod.stage), pod_(pod), stage_(pod.stage) {
  for (GroupId group; group.value < stage_.layout.groups(); ++group) {
    books_.push_back({Chronicle(pod, group), std::vector<Value>(stage_.layout.shards_in(group))});
  }
}

const Auditor::SettledEpochs* Auditor::Book::find(Epoch epoch) const {
  const auto found = epochs.lower_bound(epoch);
  return found != epochs.end() && found->second.first <= epoch ? &found->second : nullptr;
}

std::optional<Auditor::Decision> Auditor::Book::decision(Epoch epoch, uint32_t index) const {
  if (const auto found = early.find({epoch, index}); found != early.end()) return found->second;
  const SettledEpochs* sealed = find(epoch);
  if (!sealed) return std::nullopt;
  return Decision{index < sealed->values.size() ? sealed->values[index] : Value(), sealed->by};
}

std::optional<Epoch> Auditor::Book::last_failover(uint32_t index) const {
  std::optional<Epoch> last;
  for (auto next = early.lower_bound({settled + 1, 0}); next != early.end(); ++next) {
    if (next->first.second == index && next->second.in_force_by) last = next->first.first;
  }
  return last;
}

const Proposal* Auditor::posted(const memory::Write& write) {
  const GroupId group(write.to.space.value);
  Chronicle& chronicle = books_.at(group.value).chronicle;
  if (const Proposal* decided = chronicle.kept_by_recovery(write)) interpret(group, *decided);
  return chronicle.posted(write);
}

void Auditor::acknowledged(ServerId memory, const memory::Write& write) {
  const GroupId group(write.to.space.value);
  if (const Proposal* decided = books_.at(group.value).chronicle.acknowledged(memory, write)) {
    interpret(group, *decided);
  }
}

void Auditor::interpret(GroupId group, const Proposal& decided) {
  Book& book = books_[group.value];
  ByteView bytes = decided.record.entry;
  const consensus::Entry entry = consensus::pop_entry(bytes);
  if (entry.kind == consensus::EntryKind::kCheckpoint) check_checkpoint(group, entry, decided);
  if (entry.kind != consensus::EntryKind::kChange) return;

  const auto change = decode<ownership::Change>(entry.payload);
  if (!change) return stage_.fail("format", "group {} decided a record that makes no sense", group);
  book.given_at.resize(book.values.size());
  if (const auto* failovers = std::get_if<ownership::Failovers>(&*change)) {
    for (const ownership::Early& failover : failovers->moves) fail_over(group, failover, decided);
    return;
  }
  if (const auto* seal = std::get_if<ownership::Seal>(&*change)) {
    return settle(group, *seal, decided);
  }
  if (const auto* changed = std::get_if<std::vector<ownership::NewSet>>(&*change)) {
    for (const auto& [index, servers] : *changed) {
      const uint32_t shard = stage_.layout.shard_at(group, index);
      sets.decided(shard, servers, decided, [&](ServerId primary, Epoch epoch) {
        return is_in_tenure(shard, primary, epoch);
      });
    }
    return;
  }
  if (const auto* growth = std::get_if<ownership::Growth>(&*change)) {
    book.given_at.resize(growth->shards);
    return book.values.resize(growth->shards);
  }
  for (const auto& [epoch, values] : std::get<std::vector<ownership::Early>>(*change)) {
    if (epoch <= book.settled) stage_.fail("agreement", "epoch {} was decided again", epoch);
    for (const auto& [index, value] : values)
      book.early.insert({{epoch, index}, {value, &decided, true}});
  }
}

void Auditor::fail_over(GroupId group, const ownership::Early& failover, const Proposal& by) {
  Book& book = books_[group.value];
  if (!stage_.plan.tuning.fails_over_early || failover.epoch <= book.settled) {
    return stage_.fail("failover", "group {} may have none in epoch {}", group, failover.epoch);
  }
  stage_.note("g{} fails {} shards over in epoch {}", group, failover.values.size(),
              failover.epoch);
  stage_.count("shards failed over early", failover.values.size());
  book.failovers.push_back(failover);
  for (const auto& [index, value] : failover.values) {
    const Instance instance{failover.epoch, stage_.layout.shard_at(group, index)};
    size_t unsettled = 1;
    for (Epoch epoch = book.settled + 1; epoch < failover.epoch; ++epoch) {
      const auto before = book.decision(epoch, index);
      if (!before) return stage_.fail("failover", "{} leaves epoch {} open", instance, epoch);
      unsettled += before->in_force_by != nullptr;
      stage_.count(before->in_force_by ? "second failovers" : "values passed over by a failover");
    }
    Decision& decision = book.early.insert({{failover.epoch, index}, {value, &by}}).first->second;
    if (decision.value != value || std::exchange(decision.in_force_by, &by)) {
      stage_.fail("agreement", "{} was decided again by a failover", instance);
    } else if (unsettled > 2 || value.primary == ownership::kNoPrimary) {
      stage_.fail("failover", "{} is unsettled failover {}, to {}", instance, unsettled, value);
    }
    check_given(instance, value);
    if (decision.at_once) stage_.count("values decided at once and put in force");
    book.given_at.at(index) = stage_.now();
  }
}

// No tenure begins for a server that the shard's set leaves out.
void Auditor::check_given(Instance instance, Value value) {
  if (value.primary == ownership::kNoPrimary || sets.set_of(instance.shard).version == 0) return;
  stage_.count("tenures checked against a set");
  if (sets.allows(instance.shard, ServerId(value.primary))) return;
  stage_.fail("candidates", "{} went to {}, which had been dropped", instance, value);
}

void Auditor::settle(GroupId group, const ownership::Seal& seal, const Proposal& by) {
  Book& book = books_[group.value];
  if (seal.epoch <= book.settled) stage_.fail("agreement", "epoch {} was sealed again", seal.epoch);
  if (stage_.verbose()) stage_.note("  it seals epoch {}", seal.epoch);
  const Duration early_by = stage_.layout.tick_of(seal.epoch) - stage_.wall();
  earliest_seal_ = std::max(earliest_seal_, early_by);
  // No process's clock excuses that, nor any minority of the memories'.
  if (early_by > 0ns && early_by > pod_.majority_lead()) {
    stage_.fail("early seal", "epoch {} was sealed {:.3f} ms before its tick", seal.epoch,
                in_ms(early_by));
  }

  if (book.settled == book.lost_through) std::ranges::fill(book.given_at, stage_.now());
  const auto set = [&](uint32_t index, Value value, bool was_in_force) {
    const bool moves = std::exchange(book.values.at(index), value).primary != value.primary;
    if (!moves || was_in_force) return;
    book.given_at[index] = stage_.now();
    const auto next = book.early.find({book.settled + 1, index});
    const bool was_passed_over = next != book.early.end() && book.last_failover(index);
    if (!was_passed_over) check_given({book.settled, stage_.layout.shard_at(group, index)}, value);
  };
  while (book.settled < seal.epoch) {
    const Epoch epoch = ++book.settled;
    if (epoch == seal.epoch) {
      for (const auto& [index, value] : seal.changes) set(index, value, false);
    }
    for (auto early = book.early.lower_bound({epoch, 0});
         early != book.early.end() && early->first.first == epoch; ++early) {
      set(early->first.second, early->second.value, early->second.in_force_by != nullptr);
    }
    if (epoch < seal.epoch) {
      const auto next = book.early.lower_bound({epoch + 1, 0});
      book.settled =
          std::min(seal.epoch, next == book.early.end() ? seal.epoch : next->first.first) - 1;
    }
    book.epochs.insert({book.settled, {epoch, book.values, &by}});
  }
}

void Auditor::check_checkpoint(GroupId group, const consensus::Entry& entry, const Proposal& by) {
  Book& book = books_[group.value];
  const auto checkpoint = consensus::parse_checkpoint(entry);
  ownership::Table table(stage_.layout.first_shards_in(group));
  if (!checkpoint || !table.restore(checkpoint->state)) {
    return stage_.fail("format", "group {} decided a checkpoint that makes no sense", group);
  }
  check_sets(group, table, by.record.starts_branch());
  if (by.record.starts_branch()) return write_off(book, table);

  const size_t early =
      std::count_if(book.early.lower_bound({book.settled + 1, 0}), book.early.end(),
                    [](const auto& entry) { return entry.second.at_once; });
  const auto is_same = [](const ownership::Early& kept, const ownership::Early* decided) {
    return kept.epoch == decided->epoch && kept.values == decided->values;
  };
  if (table.settled() != book.settled || !std::ranges::equal(table.values(), book.values) ||
      table.early_count() != early ||
      !std::ranges::equal(table.failovers(), failovers_after(group, book.settled), is_same)) {
    stage_.fail("agreement", "a checkpoint of group {} differs from the log before it", group);
  }
}

void Auditor::check_sets(GroupId group, const ownership::Table& checkpoint, bool is_restart) {
  // A recovery may also go back on shards that were added.
  for (uint32_t index = 0; index < books_[group.value].values.size(); ++index) {
    const uint32_t shard = stage_.layout.shard_at(group, index);
    if (is_restart) sets.go_back(shard, checkpoint.set_of(index));
    if (checkpoint.set_of(index) == sets.set_of(shard)) continue;
    return stage_.fail("agreement", "a checkpoint has other candidates for shard {} than the log",
                       shard);
  }
}

void Auditor::write_off(Book& book, const ownership::Table& restart) {
  const Epoch furthest = std::max(book.epochs.empty() ? Epoch() : book.epochs.rbegin()->first,
                                  book.early.empty() ? Epoch() : book.early.rbegin()->first.first);
  if (restart.settled() < furthest) {
    stage_.fail("recovery", "epoch {} could be decided again: only {} are written off", furthest,
                restart.settled());
  }
  book.settled = book.lost_through = restart.settled();
  book.values.assign(restart.values().begin(), restart.values().end());
}

bool Auditor::is_in_history(GroupId group, Epoch epoch, uint32_t index) const {
  const Book& book = books_[group.value];
  const auto is_in_log = [&](const Proposal* by) {
    const auto logged = book.chronicle.decided().find(by->record.position);
    return logged != book.chronicle.decided().end() && logged->second == by;
  };
  const SettledEpochs* sealed = book.find(epoch);
  const auto early = book.early.find({epoch, index});
  return (sealed && is_in_log(sealed->by)) ||
         (early != book.early.end() && is_in_log(early->second.by));
}

void Auditor::check_reported(Instance instance, Value value) {
  const GroupId group = stage_.layout.group_of_shard(instance.shard);
  const uint32_t index = stage_.layout.index_of_shard(instance.shard);
  const auto decision = books_[group.value].decision(instance.epoch, index);
  if (!decision) {
    return stage_.fail("promise 2", "{} was reported before a majority had it", instance);
  }
  if (decision->value != value) {
    return stage_.fail("promise 2", "{} was reported as {}, and the memories decided {}", instance,
                       value, decision->value);
  }
  check_stored(group, *decision->by);
}

void Auditor::check_reported(uint32_t shard, const ownership::CandidateSet& set) {
  const Proposal* by = sets.record_of(shard, set);
  if (by) return check_stored(stage_.layout.group_of_shard(shard), *by);
  stage_.fail("promise 2",
              "version {} of shard {}'s candidates was reported before a majority had it",
              set.version, shard);
}

// It goes through the instances, where the pod remembers when each tenure began.
bool Auditor::is_in_tenure(uint32_t shard, ServerId primary, Epoch epoch) const {
  const Book& book = books_[stage_.layout.group_of_shard(shard).value];
  const uint32_t index = stage_.layout.index_of_shard(shard);
  const Epoch in_force = book.last_failover(index).value_or(book.settled);
  if (epoch <= book.lost_through || epoch > in_force) return false;
  for (Epoch next = epoch; next <= in_force; ++next) {
    const auto decision = book.decision(next, index);
    if (!decision || ServerId(decision->value.primary) != primary) return false;
    if (next > epoch && decision->in_force_by) return false;
  }
  return true;
}

bool Auditor::is_decided_ahead(uint32_t shard) const {
  const Book& book = books_[stage_.layout.group_of_shard(shard).value];
  return std::any_of(
      book.early.lower_bound({book.settled + 1, 0}), book.early.end(),
      [&](const auto& entry) { return entry.first.second == stage_.layout.index_of_shard(shard); });
}

bool Auditor::is_failover(Instance instance) const {
  const Book& book = books_[stage_.layout.group_of_shard(instance.shard).value];
  const auto decision = book.decision(instance.epoch, stage_.layout.index_of_shard(instance.shard));
  return decision && decision->in_force_by;
}

std::vector<const ownership::Early*> Auditor::failovers_after(GroupId group, Epoch epoch) const {
  std::vector<const ownership::Early*> later;
  for (const ownership::Early& failover : books_[group.value].failovers) {
    if (failover.epoch > epoch) later.push_back(&failover);
  }
  return later;
}

bool Auditor::names(int32_t primary, uint32_t shard, Epoch first, Epoch last) const {
  const Book& book = books_[stage_.layout.group_of_shard(shard).value];
  for (Epoch epoch = first; epoch <= last; ++epoch) {
    const auto decision = book.decision(epoch, stage_.layout.index_of_shard(shard));
    if (decision && decision->value.primary == primary) return true;
  }
  return false;
}

std::vector<Value> Auditor::values_in_force(GroupId group) const {
  std::vector<Value> values = books_[group.value].values;
  for (const ownership::Early* failover : failovers_after(group, settled(group))) {
    for (const auto& [index, value] : failover->values) values.at(index) = value;
  }
  return values;
}

void Auditor::check_settled(GroupId group, Epoch epoch) {
  const SettledEpochs* sealed = books_[group.value].find(epoch);
  if (sealed) return check_stored(group, *sealed->by);
  stage_.fail("promise 2", "epoch {} of group {} was reported before a majority had its seal",
              epoch, group);
}

void Auditor::ballot_begun(GroupId group, ServerId process) {
  books_[group.value].chronicle.ballot_begun(process);
  check_stored(group, chronicle(group).last_decided());
}

void Auditor::check_stored(GroupId group, const Proposal& decided) {
  const std::pair found(&decided, stage_.scheduler.actions_run());
  if (decided.superseded || std::exchange(last_found_, found) == found) return;
  stage_.count("reports checked at the memories");
  for (const consensus::Members* members : {&decided.record.before, &decided.record.after}) {
    const size_t holders = chronicle(group).holders(decided, *members);
    if (2 * holders <= members->size()) {
      stage_.fail("promise 2",
                  "group {} decided a record at {}, which is on only {} of {} memories", group,
                  decided.record.position, holders, members->size());
    }
  }
}

}  // namespace tenure::sim
