#include "lab/sim/roster_oracle.h"

#include <algorithm>

#include "base/overloaded.h"

namespace tenure::sim {

using ownership::Roster;

void RosterOracle::decided(const ownership::Change& change, uint32_t shards, const Proposal& by) {
  const Overloaded take{[&](const Roster& next) {
                          check_against_map(next);
                          check_removals(next, shards);
                          check_replacements(next, shards);
                          roster_ = next;
                        },
                        [&](const ownership::Retirement& retirement) {
                          harness_.count("retirements");
                          check_doubts(retirement.servers);
                          check_copies_replaced(retirement.servers, shards);
                          roster_.retire(retirement.servers);
                        },
                        [&](const ownership::Evictions& evictions) { evict(evictions, by); },
                        [&](const ownership::NewHomes& homes) { check_own_homes(homes, shards); },
                        [&](const std::vector<ownership::NewSet>& sets) {
                          for (const ownership::NewSet& set : sets) {
                            check_gains(set);
                            beyond_doubt_.insert(set.index);
                          }
                        },
                        [&](const ownership::OperatorSets& sets) {
                          for (const auto& [index, server] : sets.resets) {
                            check_gains({index, {server}});
                            beyond_doubt_.insert(index);
                          }
                        },
                        [&](const ownership::Births& births) {
                          for (const ownership::Birth& birth : births) {
                            check_gains({birth.index, birth.servers});
                            beyond_doubt_.insert(birth.index);
                          }
                        },
                        [&](const ownership::EndedDoubts& ended) {
                          beyond_doubt_.insert(ended.indexes.begin(), ended.indexes.end());
                          is_answered_for_ |= !has_doubt_among(shards);
                        },
                        [&](ownership::Growth growth) { grow(growth, shards); },
                        [](const auto&) {}};
  std::visit(take, change);
}

bool RosterOracle::has_doubt_among(uint32_t shards) const {
  for (uint32_t index = 0; index < shards; ++index) {
    if (is_in_doubt(index)) return true;
  }
  return false;
}

// The lost records may have added these very shards, and changed their sets. So a growth is beyond
// doubt only once an operator has answered for the whole group.
void RosterOracle::grow(ownership::Growth growth, uint32_t shards) {
  const bool needs_word = harness_.layout.shape().keeps_sets && !is_answered_for_;
  if (growth.is_beyond_doubt && has_had_loss_ && (needs_word || has_doubt_among(shards))) {
    harness_.fail("recovery", "group {} grew beyond doubt, though nobody has answered for its loss",
                  group_);
  }
  for (; announced_ < growth.shards; ++announced_) {
    if (growth.is_beyond_doubt) beyond_doubt_.insert(announced_);
  }
}

// The other checks go by the roster, so it must say what operators have decided.
void RosterOracle::check_against_map(const Roster& roster) {
  const auto check = [&](const pod::Layout& layout) {
    const pod::PodMap& map = layout.map();
    if (map.version == 0 || map.version != roster.map_version) return;
    bool agrees = roster.servers == map.servers.size();
    for (ServerId id; id.value < map.servers.size(); ++id) {
      agrees &= roster.of(id).standing == map.standing_of(id) &&
                roster.of(id).awaits_swap == map.awaits_swap(id);
    }
    if (agrees) return;
    harness_.fail("candidates", "the roster of group {} differs from pod map {}", group_,
                  map.version);
  };
  check(harness_.layout);
  std::ranges::for_each(harness_.earlier_layouts, check);
}

// The records that were lost may have left any server with a shard's last copy.
void RosterOracle::check_doubts(std::span<const ServerId> retired) {
  const auto is_lost = [&](ServerId id) {
    return harness_.layout.map().keep_without(id) == ownership::Keep::kNone;
  };
  if (std::ranges::all_of(retired, is_lost)) return;
  for (uint32_t index = 0; harness_.layout.shape().keeps_sets && index < shards_at_loss_; ++index) {
    if (!is_in_doubt(index)) continue;
    return harness_.fail("last copy", "a server was retired while shard {} was in doubt",
                         harness_.layout.shard_at(group_, index));
  }
}

// As the table in docs/maintenance.md has it. A leaver that a set has dropped may still have the
// only good copy, if the disks of the members are lost.
size_t RosterOracle::copies_owed(uint32_t shard, ServerId leaver, ownership::Keep keep) const {
  using enum ownership::Keep;
  const auto set = sets_.candidates_of(shard);
  const ownership::ServerList homes = sets_.homes_of(shard);
  const bool is_member = std::ranges::count(set, leaver) > 0;
  const size_t other_homes = homes.size() - std::ranges::count(homes, leaver);
  if (set.empty() || keep == kNone) return 0;
  if (keep == kAll && (is_member || other_homes < homes.size())) return homes.size();
  const auto is_missing = [&](ServerId home) { return std::ranges::count(set, home) == 0; };
  if (!sets_.is_primarys(shard) || !(is_member || std::ranges::any_of(homes, is_missing)))
    return size_t{is_member};
  const size_t most = is_member && !homes.empty() ? homes.size() - 1 : other_homes;
  const size_t spare = std::max<size_t>(2, harness_.plan.tuning.min_copies);
  return keep == kOne ? 1 : std::clamp<size_t>(most, 1, spare);
}

// The sets count as they are when the group lets the servers go, whatever they have been before.
void RosterOracle::check_copies_replaced(std::span<const ServerId> retired, uint32_t shards) {
  const pod::PodMap& map = harness_.layout.map();
  if (map.last_change_but_homes() > roster_.map_version || map.version < roster_.map_version)
    return;
  const auto stays = [&](ServerId id) { return id.value >= roster_.servers || roster_.stays(id); };
  for (const ServerId id : retired) {
    const ownership::Keep keep = map.keep_without(id);
    if (keep == ownership::Keep::kAll) harness_.count("servers retired with their copies replaced");
    for (uint32_t index = 0; index < shards; ++index) {
      const uint32_t shard = harness_.layout.shard_at(group_, index);
      const size_t left = std::ranges::count_if(sets_.candidates_of(shard), stays);
      if (left >= copies_owed(shard, id, keep)) continue;
      return harness_.fail(left == 0 ? "last copy" : "fewer copies",
                           "server {} was retired while shard {} had {} other copies", id, shard,
                           left);
    }
  }
}

// The pod puts servers that stay in the places of those that do not, and changes nothing else. Only
// a shard that has yet to be added may end up with fewer homes.
void RosterOracle::check_own_homes(const ownership::NewHomes& record, uint32_t shards) {
  const auto stays = [&](ServerId id) { return id.value >= roster_.servers || roster_.stays(id); };
  for (size_t place = 0; record.ticket == 0 && place < record.lists.size(); ++place) {
    const uint32_t shard = harness_.layout.shard_at(group_, record.lists.keys[place]);
    const ownership::ServerList before = sets_.homes.of(shard);
    const std::span<const ServerId> after = record.lists.at(place);
    const auto is_kept = [&](ServerId id) { return !stays(id) || std::ranges::count(after, id); };
    const auto is_fit = [&](ServerId id) {
      return std::ranges::count(after, id) == 1 &&
             (roster_.stays(id) || std::ranges::count(before, id));
    };
    const bool exists = record.lists.keys[place] < shards && !sets_.shards.is_vacant(shard);
    for (const ServerId id : after) {
      if (!exists) harness_.born_with.emplace(shard, id);
    }
    harness_.count(exists ? "homes that the pod replaced" : "homes that the pod gave new shards");
    if (std::ranges::all_of(before, is_kept) && std::ranges::all_of(after, is_fit) &&
        (after.size() == before.size() || !exists))
      continue;
    harness_.fail("homes", "the pod changed the homes of shard {} from {} to {}", shard,
                  fmt::join(before, ","), fmt::join(after, ","));
  }
}

void RosterOracle::check_removals(const Roster& next, uint32_t shards) {
  const auto is_removed = [&](ServerId id) { return next.is_removed(id); };
  const auto goes_now = [&](ServerId id) {
    return id.value < next.servers && is_removed(id) && !roster_.is_removed(id);
  };
  for (uint32_t index = 0; index < shards; ++index) {
    const uint32_t shard = harness_.layout.shard_at(group_, index);
    const auto candidates = sets_.candidates_of(shard);
    if (std::ranges::none_of(candidates, goes_now) || !std::ranges::all_of(candidates, is_removed))
      continue;
    harness_.fail("last copy", "shard {} has only {}, and pod map {} has removed them", shard,
                  fmt::join(candidates, ","), next.map_version);
  }
}

void RosterOracle::check_gains(const ownership::NewSet& set) {
  const uint32_t shard = harness_.layout.shard_at(group_, set.index);
  const ownership::Candidates::List before = sets_.candidates_of(shard);
  for (const ServerId id : set.servers) {
    if (std::ranges::count(before, id) || !(roster_.is_removed(id) || roster_.of(id).awaits_swap))
      continue;
    harness_.fail("candidates", "the set of shard {} gained {}, which is removed or being replaced",
                  shard, id);
  }
}

// A log that follows a map which names a new machine has no set left in which that passes for a
// copy.
void RosterOracle::check_replacements(const Roster& next, uint32_t shards) {
  const pod::PodMap& map = harness_.layout.map();
  if (map.version != next.map_version || !harness_.layout.shape().keeps_sets) return;
  for (const pod::PodMap::Machine& machine : map.blank_machines) {
    if (!has_new_machine(harness_.layout, machine.server)) continue;
    const auto is_other = [&](ServerId id) {
      return id != machine.server && !roster_.is_removed(id);
    };
    for (uint32_t index = 0; index < shards; ++index) {
      const uint32_t shard = harness_.layout.shard_at(group_, index);
      const auto copies = sets_.candidates_of(shard);
      if (!std::ranges::count(copies, machine.server) || std::ranges::none_of(copies, is_other))
        continue;
      harness_.fail("last copy", "the blank machine of server {} is a candidate of shard {}",
                    machine.server, shard);
    }
  }
}

bool RosterOracle::has_new_machine(const pod::Layout& layout, ServerId server) const {
  return std::ranges::any_of(layout.map().blank_machines, [&](pod::PodMap::Machine blank) {
    return blank.server == server && blank.number > roster_.map_version + 1;
  });
}

void RosterOracle::evict(const ownership::Evictions& evictions, const Proposal& by) {
  if (evictions.kind == ownership::Evictions::Kind::kKeepOut) {
    harness_.count("versions that a replacement outdated", evictions.indexes.size());
    for (const uint32_t index : evictions.indexes) {
      const uint32_t shard = harness_.layout.shard_at(group_, index);
      const auto same = sets_.candidates_of(shard);
      sets_.put_what_is_left(shard, {same.begin(), same.end()}, by);
    }
    return;
  }
  harness_.count("evictions");
  const ServerId server = evictions.server;
  const auto names_new_machine = [&](const pod::Layout& layout) {
    return has_new_machine(layout, server);
  };
  const bool is_asked_for = roster_.is_removed(server) ||
                            (roster_.of(server).awaits_swap && sets_.is_being_replaced(server));
  if (!is_asked_for && !names_new_machine(harness_.layout) &&
      std::ranges::none_of(harness_.earlier_layouts, names_new_machine)) {
    return harness_.fail("candidates", "server {} was evicted, though nobody replaces it", server);
  }
  for (const uint32_t index : evictions.indexes) {
    const uint32_t shard = harness_.layout.shard_at(group_, index);
    const auto before = sets_.candidates_of(shard);
    ownership::ServerList rest;
    std::ranges::remove_copy(before, std::back_inserter(rest), server);
    if (rest.size() == before.size() ||
        std::ranges::all_of(rest, [&](ServerId id) { return roster_.is_removed(id); })) {
      return harness_.fail("last copy", "server {} was evicted from shard {}, which had {}", server,
                           shard, fmt::join(before, ","));
    }
    sets_.put_what_is_left(shard, rest, by);
  }
}

void RosterOracle::check(const ownership::Table& checkpoint, bool restarts_log) {
  const Roster& kept = checkpoint.roster();
  if (!restarts_log) {
    if (kept == roster_) return;
    return harness_.fail("agreement", "a checkpoint of group {} has another roster than the log",
                         group_);
  }
  for (const Roster::Entry& entry : roster_.exceptions) {
    // A restart of the map may have forgotten the removal itself.
    if (!roster_.is_removed(entry.server) || kept.is_removed(entry.server) ||
        harness_.map_was_restarted) {
      continue;
    }
    harness_.fail("recovery", "group {} resumes with server {}, which had been removed", group_,
                  entry.server);
  }
  check_against_map(kept);
  roster_ = kept;
  shards_at_loss_ = checkpoint.values().size();
  announced_ = checkpoint.announced();
  has_had_loss_ = true;
  is_answered_for_ = false;
  beyond_doubt_.clear();
}

}  // namespace tenure::sim
