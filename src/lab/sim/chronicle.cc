#include "lab/sim/chronicle.h"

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

Chronicle::Chronicle(Pod& pod, GroupId group)
    : pod_(pod), stage_(pod.stage), group_(group), holdings_(pod, group) {
  for (const ServerId id : stage_.layout.first_memories(group)) {
    const memory::Space space(group.value);
    const Bytes first(pod.memory(id).store().view(space, Region::kBuffer0));
    acknowledged(id, {{space, Region::kBuffer0}, first});
  }
}

const Proposal* Chronicle::posted(const memory::Write& write) {
  if (write.to.region == Region::kLog) {
    check_log_write(write);
    return nullptr;
  }
  auto accepted = consensus::parse_buffer(stage_.plan.shape.pod, group_, write.data);
  if (!accepted) {
    stage_.fail("format", "a write to a buffer of group {} holds no record", group_);
    return nullptr;
  }
  return &find_or_add(std::move(*accepted));
}

Proposal& Chronicle::find_or_add(consensus::Accepted accepted) {
  const Position position = accepted.record.position;
  for (auto [at, end] = by_position_.equal_range(position); at != end; ++at) {
    Proposal& known = *at->second;
    if (known.ballot != accepted.ballot) continue;
    if (!is_same(known.record, accepted.record)) {
      stage_.fail("agreement", "ballot {} of group {} proposed two records at {}", known.ballot,
                  group_, position);
    }
    return known;
  }

  Proposal& added = proposals_.emplace_back(Proposal{accepted.ballot, std::move(accepted.record)});
  by_position_.emplace(position, &added);
  if (stage_.verbose()) {
    stage_.note("  g{}: ballot {} proposes {}..{}", group_, added.ballot, position,
                added.record.end());
  }
  for (auto later = decided_.lower_bound(position); later != decided_.end(); ++later) {
    check_against(*later->second, added);
  }
  if (added.record.starts_branch() && branch_of(added.record) == added.ballot &&
      added.ballot > last_decided().ballot) {
    if (can_resume()) {
      began_stuck_.contains(consensus::proposer_of(added.ballot))
          ? stage_.count("excused: a recovery that was needed when it began")
          : stage_.fail("recovery", "group {} was restarted without need", group_);
    }
    for (Proposal& old : proposals_) old.superseded = &old != &added;
  }
  return added;
}

void Chronicle::ballot_begun(ServerId process) {
  began_stuck_.erase(process);
  // A memory that it cannot reach is as good as dead, but a majority of them may be deciding.
  const Members& members = last_decided().record.after;
  const auto parted = std::ranges::count_if(
      members, [&](const Member& member) { return pod_.wire.is_parted(process, member.memory); });
  if (!can_resume() || (2 * parted < std::ssize(members) && !can_resume(process))) {
    began_stuck_.insert(process);
  }
}

// The heart of Paxos: a higher ballot has heard of every decision, and proposes nothing against it.
void Chronicle::check_against(const Proposal& decided, const Proposal& rival) {
  if (rival.ballot <= decided.ballot || branch_of(rival.record) != branch_of(decided.record) ||
      is_same(rival.record, decided.record)) {
    return;
  }
  stage_.fail("agreement",
              "in group {}, ballot {} decided a record at {}, and ballot {} proposed "
              "another at {}",
              group_, decided.ballot, decided.record.position, rival.ballot, rival.record.position);
}

void Chronicle::check_log_write(const memory::Write& write) {
  Position position(write.to.offset);
  for (ByteView rest = write.data; !rest.empty();) {
    const ByteView entry = rest.substr(0, consensus::claimed_entry_size(rest));
    const auto [first, end] = by_position_.equal_range(position);
    const auto decided = decided_.find(position);
    const bool is_decided = decided != decided_.end() && decided->second->record.entry == entry;
    const bool was_decided = std::any_of(first, end, [&](const auto& known) {
      return known.second->superseded && known.second->record.entry == entry;
    });
    if (!is_decided && !was_decided) {
      return stage_.fail("log", "group {} logs an entry at {} that was not decided", group_,
                         position);
    }
    position = position + entry.size();
    rest.remove_prefix(entry.size());
  }
}

const Proposal* Chronicle::acknowledged(ServerId id, const memory::Write& write) {
  if (write.to.region == Region::kLog) return nullptr;
  auto accepted = consensus::parse_buffer(stage_.plan.shape.pod, group_, write.data);
  if (!accepted) return nullptr;
  Proposal& proposal = find_or_add(std::move(*accepted));
  const Memory& memory = pod_.memory(id);
  proposal.acknowledgements.push_back({{id, memory.incarnation()}, memory.losses()});

  const Record& record = proposal.record;
  const auto known = decided_.find(record.position);
  if (known != decided_.end() && is_same(known->second->record, record)) return nullptr;
  if (!decided_.empty() && branch_of(record) < branch_of(last_decided().record)) return nullptr;
  const bool decisive = has_quorum(record, [&](const Member& member, bool or_heir) {
    return std::ranges::any_of(proposal.acknowledgements, [&](const auto& given) {
      return given.by == member ||
             (or_heir && given.by.memory == member.memory &&
              pod_.memory(member.memory).inherited(member.incarnation, given.by.incarnation));
    });
  });
  if (!decisive) return nullptr;
  decide(proposal);
  return &proposal;
}

void Chronicle::decide(Proposal& proposal) {
  const Position position = proposal.record.position;
  if (stage_.verbose()) stage_.note("  g{}: {} is on a quorum", group_, position);
  if (!decided_.empty()) {
    const Record& last = last_decided().record;
    if (branch_of(proposal.record) > branch_of(last)) {
      follow_branch(proposal.record);
    } else if (position != last.end()) {
      return stage_.fail("agreement", "group {} decided a record at {} when its log ended at {}",
                         group_, position, last.end());
    }
  }
  const Position previous = decided_.empty() ? position : last_decided().record.position;
  decided_.emplace(position, &proposal);
  ever_decided_.push_back(&proposal);
  for (auto rival = by_position_.lower_bound(previous); rival != by_position_.end(); ++rival) {
    if (rival->first <= position) check_against(proposal, *rival->second);
  }
}

// A restart may build on any branch that the memories still hold, not only on the last.
void Chronicle::follow_branch(const Record& restart) {
  decided_.clear();
  for (Proposal* old : ever_decided_) {
    const Position position = old->record.position;
    const auto forks = std::ranges::count_if(
        restart.forks, [&](const consensus::Fork& fork) { return fork.position <= position; });
    if (std::ranges::equal(old->record.forks, std::span(restart.forks).first(forks))) {
      decided_.emplace(position, old);
    }
  }
  if (restart.position != (decided_.empty() ? Position(0) : last_decided().record.end())) {
    stage_.fail("recovery", "group {} was restarted at {}, where its log does not end", group_,
                restart.position);
  }
}

// Of each set, a majority as themselves; or else all, as themselves or by their heirs. A restart
// needs all.
template <typename Counts>
bool Chronicle::has_quorum(const Record& record, Counts counts) const {
  const auto suffices = [&](const Members& members) {
    const auto itself = [&](const Member& member) { return counts(member, false); };
    const auto or_heir = [&](const Member& member) { return counts(member, true); };
    return (!record.starts_branch() &&
            2 * std::ranges::count_if(members, itself) > std::ssize(members)) ||
           std::ranges::all_of(members, or_heir);
  };
  return suffices(record.before) && suffices(record.after);
}

bool Chronicle::has_vote(ServerId memory) const {
  return std::ranges::count(last_decided().record.after,
                            Member{memory, pod_.memory(memory).incarnation()}) > 0;
}

size_t Chronicle::keepers(const Proposal& proposal, const Members& members) const {
  return std::ranges::count_if(members, [&](const Member& member) {
    const Memory& memory = pod_.memory(member.memory);
    return holdings_.has_in_log(memory, proposal.record) ||
           std::ranges::any_of(proposal.acknowledgements, [&](const auto& given) {
             return given.by.memory == member.memory &&
                    (given.losses != memory.losses() || holdings_.has(memory, proposal.record));
           });
  });
}

bool Chronicle::can_resume(std::optional<ServerId> led_by) const {
  Newest newest_of;
  for (const ServerId id : holdings_.memories()) {
    if (led_by && pod_.wire.is_parted(*led_by, id)) continue;
    if (pod_.memory(id).running()) newest_of.emplace(id, holdings_.newest_in(pod_.memory(id)));
  }
  const auto answers = [&](const Member& member, bool or_heir) {
    const Memory& memory = pod_.memory(member.memory);
    if (!newest_of.contains(member.memory)) return false;
    if (memory.incarnation() == member.incarnation) return true;
    // One that was rolled back to before it joined the group is known to be old.
    return or_heir && memory.inherited(member.incarnation, memory.incarnation()) &&
           newest_of.at(member.memory);
  };
  const consensus::Accepted* newest = nullptr;
  for (const auto& [id, held] : newest_of) {
    if (held && (!newest || outranks(*held, *newest))) newest = &*held;
  }
  return newest && has_quorum(newest->record, answers) && can_load(newest->record, newest_of);
}

// A buffer will do only for the entry that the record names: nothing else shows that one won.
bool Chronicle::can_load(const Record& record, const Newest& newest_of) const {
  const auto is_in_buffer = [&](const Record& entry) {
    return record.names(entry) && std::ranges::any_of(record.before, [&](const Member& member) {
             const auto held = newest_of.find(member.memory);
             return held != newest_of.end() && held->second && is_same(held->second->record, entry);
           });
  };
  // The record may be of a branch that the chronicle has left, or never followed.
  for (Position position = record.checkpoint; position < record.position;) {
    const auto [first, end] = by_position_.equal_range(position);
    const auto found = std::find_if(first, end, [&](const auto& known) {
      const Record& entry = known.second->record;
      return entry.forks == record.forks && (holdings_.is_logged(entry) || is_in_buffer(entry));
    });
    if (found == end) return false;
    position = found->second->record.end();
  }
  return true;
}

bool Chronicle::can_any_majority_load() const {
  const Record& last = last_decided().record;
  const auto is_on_majority = [&](const auto& decided) {
    return 2 * std::ranges::count_if(last.after,
                                     [&](const Member& member) {
                                       return holdings_.has_in_log(pod_.memory(member.memory),
                                                                   decided.second->record);
                                     }) >
           std::ssize(last.after);
  };
  return std::all_of(decided_.lower_bound(last.checkpoint), decided_.lower_bound(last.position),
                     is_on_majority);
}

bool Chronicle::is_intact() const {
  return std::all_of(decided_.begin(), std::prev(decided_.end()), [&](const auto& decided) {
    return holdings_.is_logged(decided.second->record);
  });
}

bool Chronicle::awaits_the_dead(Epoch epoch) const {
  const auto is_running = [&](const consensus::Member& member) {
    return pod_.memory(member.memory).running();
  };
  if (std::ranges::all_of(last_decided().record.after, is_running)) return false;
  consensus::Position checkpoint;
  for (const auto& [position, proposal] : decided_) {
    if (proposal->record.mark < epoch.value) checkpoint = proposal->record.checkpoint;
  }
  return std::any_of(decided_.begin(), std::prev(decided_.end()), [&](const auto& decided) {
    const Record& record = decided.second->record;
    return record.checkpoint == checkpoint && record.mark < epoch.value &&
           !holdings_.is_logged(record);
  });
}

bool Chronicle::is_whole(const Memory& memory) const {
  // The newest record may be on its way still, and with it the entry of the one before.
  auto end = decided_.end();
  for (int i = 0; i < 2 && end != decided_.begin(); ++i) --end;
  return std::all_of(decided_.begin(), end, [&](const auto& decided) {
    return holdings_.has_in_log(memory, decided.second->record);
  });
}

}  // namespace tenure::sim
