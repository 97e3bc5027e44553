#include "lab/sim/log_oracle.h"

#include <algorithm>

namespace tenure::sim {
namespace {

using consensus::Member;
using consensus::Members;
using consensus::Position;
using consensus::Record;
using memory::Region;

// The ballot of the operator's last restart of the log.
consensus::Ballot branch_of(const Record& record) {
  return record.forks.empty() ? consensus::Ballot() : record.forks.back().ballot;
}

}  // namespace

LogOracle::LogOracle(Pod& pod, GroupId group)
    : pod_(pod), harness_(pod.harness), group_(group), stored_log_(pod, group) {
  for (const ServerId id : harness_.layout.first_memories(group)) {
    const memory::Space space(group.value);
    const Bytes first(pod.memory(id).store().view(space, Region::kBuffer0));
    acknowledged(id, {{space, Region::kBuffer0}, first});
  }
}

const Proposal* LogOracle::posted(const memory::Write& write) {
  if (write.to.region == Region::kLog) {
    check_log_write(write);
    return nullptr;
  }
  auto accepted = consensus::parse_buffer(harness_.plan.shape.pod, group_, write.data);
  if (!accepted) {
    harness_.fail("format", "a write to a buffer of group {} holds no record", group_);
    return nullptr;
  }
  Proposal& proposal = find_or_add(std::move(*accepted));
  proposal.read_by = first_record_at_.try_emplace(proposal.ballot, harness_.now()).first->second;
  return &proposal;
}

const Proposal* LogOracle::kept_by_recovery(const memory::Write& write) {
  const Record& last = last_decided().record;
  if (began_stuck_.empty() || write.to.region != Region::kLog) return nullptr;
  Proposal* kept = nullptr;
  for (auto [at, end] = proposals_.by_position.equal_range(last.end()); at != end; ++at) {
    const Record& record = at->second->record;
    if (record.forks == last.forks && write.data.ends_with(record.entry) &&
        write.to.offset + write.data.size() == record.end().value &&
        (!kept || kept->ballot < at->second->ballot)) {
      kept = at->second;
    }
  }
  const auto part_of = [&](const Member& member) {
    return stored_log_.has(pod_.memory(member.memory), kept->record) ? Part::kSurely : Part::kNone;
  };
  if (!kept || !has_quorum(kept->record, 0, part_of)) return nullptr;
  decide(*kept);
  kept->superseded = true;  // As it will be by the restart, which is about to be proposed.
  return kept;
}

const Proposal* LogOracle::kept_on_full_disks() {
  const Record& last = last_decided().record;
  // A disk may have room again by the time that a reader has loaded the log.
  const Instant lately = harness_.now() - harness_.plan.tuning.patience;
  const auto is_full = [&](const Member& one) {
    return pod_.memory(one.memory).was_full_since(lately);
  };
  if (std::ranges::none_of(last.after, is_full)) return nullptr;
  for (auto [at, end] = proposals_.by_position.equal_range(last.end()); at != end; ++at) {
    Proposal& proposal = *at->second;
    auto acknowledgements = proposal.acknowledgements;
    const auto part_of = [&](const Member& member) {
      const Memory& memory = pod_.memory(member.memory);
      const auto is_its = [&](const auto& given) { return given.by == member; };
      if (std::ranges::any_of(acknowledgements, is_its)) return Part::kSurely;
      auto held = stored_log_.newest_in(memory);
      // An heir may have been sent the record again, beside the copy that its forebear had.
      const auto other = stored_log_.in_buffer(memory, Region::kBuffer1);
      if (other && other->written_for == member.incarnation && !outranks(*held, *other))
        held = other;
      // Where writes are not synced, one that has landed is as safe as one that was acknowledged.
      const bool is_safe = !harness_.plan.sync_writes ||
                           memory.incarnation() != member.incarnation ||
                           memory.store().is_synced(memory::Space(group_.value));
      if (!held || !is_safe || held->written_for != member.incarnation ||
          held->ballot != proposal.ballot || !is_same(held->record, proposal.record)) {
        return Part::kNone;
      }
      acknowledgements.push_back({member, memory.losses()});
      return Part::kSurely;
    };
    if (proposal.record.forks != last.forks || !has_quorum(proposal.record, 0, part_of)) continue;
    proposal.acknowledgements = std::move(acknowledgements);
    decide(proposal);
    return &proposal;
  }
  return nullptr;
}

Proposal& LogOracle::find_or_add(consensus::Accepted accepted) {
  const Position position = accepted.record.position;
  for (auto [at, end] = proposals_.by_position.equal_range(position); at != end; ++at) {
    Proposal& known = *at->second;
    if (known.ballot != accepted.ballot) continue;
    if (!is_same(known.record, accepted.record)) {
      harness_.fail("agreement", "ballot {} of group {} proposed two records at {}", known.ballot,
                    group_, position);
    }
    return known;
  }

  Proposal& added = store_.emplace_back(Proposal{accepted.ballot, std::move(accepted.record)});
  added.posted_at = harness_.now();
  proposals_.by_position.emplace(position, &added);
  if (harness_.verbose()) {
    harness_.note("  g{}: ballot {} proposes {}..{}", group_, added.ballot, position,
                  added.record.end());
  }
  for (auto later = proposals_.decided.lower_bound(position); later != proposals_.decided.end();
       ++later) {
    check_against(*later->second, added);
  }
  if (!added.record.starts_branch() || branch_of(added.record) != added.ballot) return added;
  // A fork's ballot is a time, so a clock that was ahead may have given a lost branch a higher one.
  const consensus::Ballot lost = branch_of(last_decided().record);
  const bool is_lower = added.ballot < lost && !can_do_without_restart() &&
                        began_stuck_.contains(consensus::proposer_of(added.ballot));
  if (is_lower) lower_successors_.emplace(added.ballot, lost);
  if (is_lower || added.ballot > last_decided().ballot) {
    if (can_do_without_restart()) {
      was_needed_by(consensus::proposer_of(added.ballot))
          ? harness_.count("excused: a recovery that was needed when it began")
          : harness_.fail("recovery", "group {} was restarted without need", group_);
    }
    for (Proposal& old : store_) old.superseded = &old != &added;
  }
  return added;
}

bool LogOracle::is_on_later_branch(const Record& record, const Record& other) const {
  const consensus::Ballot own = branch_of(record);
  const consensus::Ballot others = branch_of(other);
  return own > others ? !lower_successors_.contains({others, own})
                      : lower_successors_.contains({own, others});
}

// Nothing is given up that the disks can establish, unless an operator distrusts them. The flag
// that restarts the pod map says that too.
bool LogOracle::can_do_without_restart(std::optional<ServerId> led_by) const {
  const bool declined = group_ == pod::kMapGroup || pod_.suspicion.was_declined(group_);
  return recoverability().can_resume(
      led_by, declined ? Recoverability::Doubt::kAfterWait : Recoverability::Doubt::kNone);
}

void LogOracle::ballot_begun(ServerId process) {
  // A later life of the process may use a ballot again, and reads afresh.
  std::erase_if(first_record_at_,
                [&](const auto& entry) { return consensus::proposer_of(entry.first) == process; });
  began_stuck_.erase(process);
  began_in_touch_.erase(process);
  // A memory that it cannot reach is as good as dead, but a majority of them may be deciding.
  const Members& members = last_decided().record.after;
  const auto parted = std::ranges::count_if(
      members, [&](const Member& member) { return pod_.wire.is_parted(process, member.memory); });
  const bool is_in_touch = 2 * parted < std::ssize(members);
  if (is_in_touch) began_in_touch_.emplace(process, harness_.now());
  if (!can_do_without_restart() ||
      (is_in_touch && (recoverability().is_fork_held_up(process, harness_.now()) ||
                       !can_do_without_restart(process)))) {
    began_stuck_.insert(process);
  }
}

// A recovery may find a memory gone at any moment, and fork before it has noticed that it is back.
// No record follows a fork that is held up, so to replace it loses nothing.
bool LogOracle::was_needed_by(ServerId process) const {
  const auto began = began_in_touch_.find(process);
  return began_stuck_.contains(process) ||
         (began != began_in_touch_.end() &&
          recoverability().is_fork_held_up(process, began->second));
}

// The heart of Paxos: a higher ballot has heard of every decision, and proposes nothing against it.
void LogOracle::check_against(const Proposal& decided, const Proposal& rival) {
  if (rival.ballot <= decided.ballot || branch_of(rival.record) != branch_of(decided.record) ||
      is_same(rival.record, decided.record)) {
    return;
  }
  harness_.fail("agreement",
                "in group {}, ballot {} decided a record at {}, and ballot {} proposed "
                "another at {}",
                group_, decided.ballot, decided.record.position, rival.ballot,
                rival.record.position);
}

void LogOracle::check_log_write(const memory::Write& write) {
  Position position(write.to.offset);
  for (ByteView rest = write.data; !rest.empty();) {
    const ByteView entry = rest.substr(0, consensus::claimed_entry_size(rest));
    const auto [first, end] = proposals_.by_position.equal_range(position);
    const auto decided = proposals_.decided.find(position);
    const bool is_decided =
        decided != proposals_.decided.end() && decided->second->record.entry == entry;
    const bool was_decided = std::any_of(first, end, [&](const auto& known) {
      return known.second->superseded && known.second->record.entry == entry;
    });
    if (!is_decided && !was_decided) {
      return harness_.fail("log", "group {} logs an entry at {} that was not decided", group_,
                           position);
    }
    position = position + entry.size();
    rest.remove_prefix(entry.size());
  }
}

const Proposal* LogOracle::acknowledged(ServerId id, const memory::Write& write) {
  if (write.to.region == Region::kLog) return nullptr;
  auto accepted = consensus::parse_buffer(harness_.plan.shape.pod, group_, write.data);
  if (!accepted) return nullptr;
  Proposal& proposal = find_or_add(std::move(*accepted));
  const Memory& memory = pod_.memory(id);
  proposal.acknowledgements.push_back({{id, memory.incarnation()}, memory.losses()});
  if (write.guard) proposal.generation = write.guard->key.generation;

  const Record& record = proposal.record;
  const auto known = proposals_.decided.find(record.position);
  if (known != proposals_.decided.end() && is_same(known->second->record, record)) return nullptr;
  if (!proposals_.decided.empty() && is_on_later_branch(last_decided().record, record))
    return nullptr;
  const auto part_of = [&](const Member& member) {
    Part part = Part::kNone;
    for (const auto& [by, losses] : proposal.acknowledgements) {
      if (by == member) return Part::kSurely;
      if (by.memory != member.memory ||
          !pod_.memory(by.memory).inherited(member.incarnation, by.incarnation))
        continue;
      if (pod_.suspicion.since_when(by) > proposal.read_by) continue;
      if (pod_.suspicion.has_vouch(by)) return Part::kSurely;
      part = Part::kByHeir;
    }
    return part;
  };
  if (!has_quorum(record, pod_.suspicion.rollbacks_now(), part_of)) return nullptr;
  decide(proposal);
  return &proposal;
}

void LogOracle::decide(Proposal& proposal) {
  const Position position = proposal.record.position;
  if (harness_.verbose()) harness_.note("  g{}: {} is on a quorum", group_, position);
  if (!proposals_.decided.empty()) {
    const Record& last = last_decided().record;
    if (is_on_later_branch(proposal.record, last)) {
      check_that_it_meets(proposal, last);
      follow_branch(proposal.record);
    } else if (position != last.end()) {
      return harness_.fail("agreement", "group {} decided a record at {} when its log ended at {}",
                           group_, position, last.end());
    } else if (proposal.generation < last_decided().generation) {
      return harness_.fail("fence", "in group {}, generation {:x} decided after generation {:x}",
                           group_, proposal.generation, last_decided().generation);
    }
  }
  // A recovery keeps the members that answer, wherever they are.
  const auto zone = harness_.zones.needless_majority(group_, proposal.record.after);
  if (zone && proposal.record.forks.empty()) {
    harness_.fail("zones", "group {} has put most of its memories in zone {}", group_, *zone);
  }
  const Position previous = proposals_.decided.empty() ? position : last_decided().record.position;
  proposals_.decided.emplace(position, &proposal);
  ever_decided_.push_back(&proposal);
  for (auto rival = proposals_.by_position.lower_bound(previous);
       rival != proposals_.by_position.end(); ++rival) {
    if (rival->first <= position) check_against(proposal, *rival->second);
  }
}

// The map's own restart goes by an operator's word, which here may be false.
void LogOracle::check_that_it_meets(const Proposal& fork, const Record& last) {
  if (group_ == pod::kMapGroup) return;
  const auto is_left_out = [&](const Member& member) {
    return pod_.memory(member.memory).incarnation() == member.incarnation &&
           std::ranges::none_of(fork.acknowledgements,
                                [&](const auto& given) { return given.by == member; });
  };
  const auto has_majority = [&](const Members& members) {
    return 2 * std::ranges::count_if(members, is_left_out) > std::ssize(members);
  };
  if (last.starts_branch() || !has_majority(last.before) || !has_majority(last.after)) return;
  harness_.fail("recovery", "the fork of group {} misses a quorum of the old branch", group_);
}

// A restart may build on any branch that the memories still hold, not only on the last.
void LogOracle::follow_branch(const Record& restart) {
  proposals_.decided.clear();
  for (Proposal* old : ever_decided_) {
    const Position position = old->record.position;
    const auto forks = std::ranges::count_if(
        restart.forks, [&](const consensus::Fork& fork) { return fork.position <= position; });
    if (std::ranges::equal(old->record.forks, std::span(restart.forks).first(forks))) {
      proposals_.decided.emplace(position, old);
    }
  }
  if (restart.position !=
      (proposals_.decided.empty() ? Position(0) : last_decided().record.end())) {
    harness_.fail("recovery", "group {} was restarted at {}, where its log does not end", group_,
                  restart.position);
  }
}

bool LogOracle::has_vote(ServerId memory) const {
  return std::ranges::count(last_decided().record.after,
                            Member{memory, pod_.memory(memory).incarnation()}) > 0;
}

size_t LogOracle::holders(const Proposal& proposal, const Members& members) const {
  return std::ranges::count_if(members, [&](const Member& member) {
    const Memory& memory = pod_.memory(member.memory);
    return stored_log_.has_in_log(memory, proposal.record) ||
           std::ranges::any_of(proposal.acknowledgements, [&](const auto& given) {
             return given.by.memory == member.memory &&
                    (given.losses != memory.losses() || stored_log_.has(memory, proposal.record));
           });
  });
}

}  // namespace tenure::sim
