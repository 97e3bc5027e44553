#include "ownership/last_copies.h"

#include <algorithm>
#include <map>

#include "base/planted.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

constexpr size_t kMostEvictionsInRecord = 1 << 16;

// Any server will do for such a shard, and one has it.
bool goes_anywhere(const Table& table, uint32_t index, std::span<const ServerId> copies) {
  return copies.empty() && table.in_force(index).value.primary != kNoPrimary;
}

bool is_in(std::span<const ServerId> servers, ServerId id) {
  return std::ranges::count(servers, id) > 0;
}

// How many copies one shard needs without a server.
class Needs {
 public:
  Needs(const CopyCount& copies, uint32_t index, std::span<const ServerId> members,
        uint32_t min_copies)
      : table_(copies.table()),
        index_(index),
        members_(members),
        homes_(table_.homes_of(index)),
        min_copies_(min_copies),
        may_have_dropped_(copies.may_have_dropped(index)) {}

  const ServerList& homes() const { return homes_; }
  // No server asks for more.
  size_t most() const {
    return homes_.empty() ? std::max(members_.size(), min_copies_)
                          : std::max(members_.size(), homes_.size());
  }

  size_t without(Going going, bool has_copy) const {
    const bool is_member = is_in(members_, going.server);
    const bool is_home = is_in(homes_, going.server);
    if (going.keep == Keep::kAll && (is_member || is_home) && !homes_.empty() &&
        !planted(Bug::kRemoveUnfilled))
      return homes_.size();
    if (going.keep == Keep::kNone) return 0;
    // If no member is known to be good, whatever a former home still has may be the best there is.
    if (!is_member && !may_be_left_with_writes(going, is_home))
      return size_t{may_have_dropped_ && !has_copy && going.keep != Keep::kWritable};
    if (going.keep == Keep::kWritable)
      return is_member ? std::min(min_copies_, std::max(members_.size(), homes_.size())) : 1;
    if (going.keep == Keep::kOne || !may_have_dropped_) return 1;
    // A healthy shard can spare any one of its copies, unless it has no other.
    const size_t full = homes_.empty() ? most() : homes_.size();
    const size_t spare = is_member || is_home || homes_.empty() ? full - 1 : full;
    return std::clamp<size_t>(spare, 1, std::max<size_t>(min_copies_, 2));
  }

 private:
  // A set that has dropped a server takes no write until it has `min_copies` members again. So if
  // its members lose their disks, that server may have the only good copy. The log does not say
  // which servers those were, and the homes may have changed since, so it may be any.
  bool may_be_left_with_writes(Going going, bool is_home) const {
    const bool is_removal = !table_.roster().stays(going.server);
    if (!may_have_dropped_ ||
        planted(is_removal ? Bug::kRemoveBesideLoneCopy : Bug::kReplaceBesideLoneCopy))
      return false;
    const auto is_member = std::bind_front(is_in, members_);
    if (is_home || !std::ranges::all_of(homes_, is_member) || table_.is_in_doubt(index_) ||
        table_.chosen().author_of(index_) == Author::a_reset())
      return true;
    // A shard with one home must not keep every other server from being rebooted.
    return members_.size() == 1 && (homes_.empty() || going.keep != Keep::kWritable);
  }

  const Table& table_;
  const uint32_t index_;
  const std::span<const ServerId> members_;
  const ServerList homes_;
  const size_t min_copies_;
  const bool may_have_dropped_;
};

void note_lack(LastCopies& found, uint32_t shard, CopyCount::Count count, size_t needed,
               std::optional<ServerId> unfilled_home) {
  // The word that a disk is lost gives up a copy that is only likely to have a peer, too.
  if (count.sure == 0 && found.stranded_shards.size() < LastCopies::kMostListed)
    found.stranded_shards.push_back(shard);
  if (count.likely >= needed) return found.unsure.add({1, shard});
  if (count.likely == 0) return found.stranded.add({1, shard});
  found.thin.add({1, shard});
  // A shard that waits for a fill says more about a removal than one that waits for its turn.
  if (!unfilled_home || found.unfilled_home) return;
  found.thin.first = shard;
  found.unfilled_home = unfilled_home;
}

// Empty if those that count lie in several zones, or if none counts.
std::optional<ZoneId> only_zone_of(std::span<const ServerId> servers, const Labels& labels,
                                   auto counts) {
  std::optional<ZoneId> zone;
  for (const ServerId id : servers) {
    if (!counts(id)) continue;
    if (zone && zone != labels.of(id).zone) return std::nullopt;
    zone = labels.of(id).zone;
  }
  return zone;
}

}  // namespace

Tally LastCopies::unserved() const {
  Tally all = stranded;
  all.add(thin);
  all.add(unsure);
  return all;
}

std::optional<uint32_t> LastCopies::at_risk() const {
  return unserved().count > 0 ? unserved().first : in_doubt;
}

LastCopies find_last_copies(CopyCount copies, std::span<const Going> going, uint32_t min_copies) {
  LastCopies found;
  if (going.empty()) return found;
  const Table& table = copies.table();
  std::bitset<kMaxServers> is_going;
  for (const Going& one : going) {
    if (one.server.value < kMaxServers) is_going.set(one.server.value);
    copies.leave_out({&one.server, 1});
  }
  const auto goes = [&](ServerId id) { return id.value < kMaxServers && is_going[id.value]; };
  const auto stays = [&](ServerId id) { return !goes(id) && table.roster().stays(id); };
  const CopyCount::Count anywhere{
      static_cast<size_t>(std::ranges::count_if(copies.lives(), is_sure)),
      copies.lives().size() - std::ranges::count(copies.lives(), Life::kDead)};
  std::set<ServerId> held;
  // Returns the most copies that any of the servers asks for in vain.
  const auto hold = [&](size_t sure, auto needed_without) {
    size_t most = 0;
    for (const Going& one : going) {
      const size_t needed = needed_without(one);
      if (needed <= sure) continue;
      held.insert(one.server);
      most = std::max(most, needed);
    }
    return most;
  };
  const auto one_copy = [](Going one) { return size_t{one.keep != Keep::kNone}; };

  for (uint32_t index = 0; index < table.size(); ++index) {
    const uint32_t shard = table.draw().shard_of(index);
    if (!found.in_doubt && table.is_in_doubt(index) &&
        (table.withholds_all() || table.chosen().has_set(index)) && hold(0, one_copy) > 0) {
      found.in_doubt = shard;
    }
    const Candidates::List members = table.candidates_of(index);
    if (members.empty()) {
      if (anywhere.sure == 0 && goes_anywhere(table, index, members) && hold(0, one_copy) > 0)
        note_lack(found, shard, anywhere, 1, std::nullopt);
      continue;
    }
    if (std::ranges::any_of(members, goes) && std::ranges::none_of(members, stays))
      found.without_member = found.without_member.value_or(shard);
    const Needs needs(copies, index, members, min_copies);
    ServerList lacking;
    const CopyCount::Count count = copies.of(index, members, &lacking);
    if (count.sure >= needs.most()) continue;
    const size_t needed =
        hold(count.sure, [&](Going one) { return needs.without(one, count.sure > 0); });
    if (needed == 0) continue;
    const auto* unfilled = std::ranges::find_if(needs.homes(), [&](ServerId id) {
      return stays(id) && (!is_in(members, id) || is_in(lacking, id) ||
                           life_of(copies.lives(), id) == Life::kDead);
    });
    // Whether a disk may hold the last copy is the first thing to know, and is worth a wait.
    const bool is_stop = going.front().keep == Keep::kWritable;
    note_lack(found, shard, count, count.sure == 0 && !is_stop ? 1 : needed,
              unfilled == needs.homes().end() ? std::nullopt : std::optional(*unfilled));
  }
  found.held.assign(held.begin(), held.end());
  table.for_each_at_once(Epoch(UINT64_MAX), [&](Epoch, uint32_t index, Value value) {
    if (!goes(ServerId(value.primary))) return;
    found.promised = table.draw().shard_of(index);
    if (table.candidates_of(index).size() > 1) found.promised_copy = found.promised;
  });
  return found;
}

std::vector<ZoneTally> find_last_zones(const Table& table, std::span<const Life> lives,
                                       const Labels& labels) {
  const auto counts = [&](ServerId id) { return life_of(lives, id) != Life::kDead; };
  std::vector<ServerId> all;
  for (ServerId id; id.value < lives.size(); ++id) all.push_back(id);
  const std::optional<ZoneId> zone_of_all = only_zone_of(all, labels, counts);
  std::map<ZoneId, Tally> by_zone;
  for (uint32_t index = 0; index < table.size(); ++index) {
    const Candidates::List copies = table.candidates_of(index);
    const std::optional<ZoneId> zone =
        goes_anywhere(table, index, copies) ? zone_of_all : only_zone_of(copies, labels, counts);
    if (zone) by_zone[*zone].add({1, table.draw().shard_of(index)});
  }
  std::vector<ZoneTally> found;
  found.reserve(by_zone.size());
  for (const auto& [zone, shards] : by_zone) found.push_back({zone, shards});
  return found;
}

Tally find_merged_zones(const Table& table, const Labels& before, const Labels& after) {
  const auto stays = [&](ServerId id) { return table.roster().stays(id); };
  Tally merged;
  for (uint32_t index = 0; index < table.size(); ++index) {
    const Candidates::List copies = table.candidates_of(index);
    if (only_zone_of(copies, after, stays) && !only_zone_of(copies, before, stays))
      merged.add({1, table.draw().shard_of(index)});
  }
  return merged;
}

bool is_only_copy(ServerId server, std::span<const ServerId> candidates, IsRemoved is_removed) {
  return std::ranges::count(candidates, server) > 0 &&
         std::ranges::all_of(candidates,
                             [&](ServerId id) { return id == server || is_removed(id); });
}

// A copy that is leaving is enough to keep, and then holds its removal up.
Evictions find_evictions(const Table& table, ServerId server) {
  Evictions found{server, {}, Evictions::Kind::kLeave};
  const auto is_removed = [&](ServerId id) { return table.roster().is_removed(id); };
  for (uint32_t index = 0; index < table.size() && found.indexes.size() < kMostEvictionsInRecord;
       ++index) {
    const Candidates::List copies = table.candidates_of(index);
    if (std::ranges::count(copies, server) > 0 && !is_only_copy(server, copies, is_removed))
      found.indexes.push_back(index);
  }
  return found;
}

std::set<ServerId> find_named_outsiders(const Table& table) {
  std::set<ServerId> outsiders;
  const auto look_at = [&](Epoch, uint32_t index, Value value) {
    if (value.primary != kNoPrimary && !table.allows({index, value}))
      outsiders.emplace(value.primary);
  };
  table.for_each_early(Epoch(UINT64_MAX), look_at);
  for (uint32_t index = 0; table.may_name_outsiders() && index < table.size(); ++index)
    look_at(table.settled(), index, table.values()[index]);
  return outsiders;
}

bool vouches_for(ServerId server, std::span<const ServerId> before, std::span<const ServerId> after,
                 IsRemoved is_removed) {
  if (std::ranges::count(after, server) == 0) return false;
  return std::ranges::count(before, server) == 0 ||
         (is_only_copy(server, before, is_removed) && !is_only_copy(server, after, is_removed));
}

std::optional<ServerId> drained_last_copy(const Roster& roster, std::span<const ServerId> servers,
                                          std::span<const Life> lives) {
  std::optional<ServerId> drained;
  for (const ServerId id : servers) {
    if (!roster.is_in_service(id)) {
      drained = drained.value_or(id);
    } else if (lives.empty() || life_of(lives, id) != Life::kDead) {
      return std::nullopt;
    }
  }
  return drained;
}

Result<> check_new_copies(const Roster& roster, std::span<const ServerId> servers,
                          std::span<const Life> lives) {
  for (const ServerId id : servers) {
    if (!roster.stays(id))
      return fail("server {} is leaving or removed. Name other candidates", id);
    if (!roster.of(id).awaits_swap) continue;
    return fail(
        "server {} is being replaced, and its blank machine would pass for a copy. Name other "
        "candidates, or wait until that machine has started",
        id);
  }
  const std::optional<ServerId> drained = drained_last_copy(roster, servers, lives);
  if (!drained) return {};
  return fail(
      "every candidate is drained or down, and may be stopped at any moment. Name one that "
      "serves, or undrain server {}",
      *drained);
}

}  // namespace tenure::ownership
