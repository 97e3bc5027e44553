#include "lab/sim/replica_oracle.h"

#include <fmt/ranges.h>

namespace tenure::sim {

void ReplicaOracle::note_born(uint32_t shard, Epoch born) {
  if (born != shards_[shard].born) shards_[shard] = {.born = born, .first_write = last_write_ + 1};
}

ReplicaOracle::OpenCall ReplicaOracle::begin(uint32_t shard, uint32_t list, bool is_write) {
  const Shard& known = shards_[shard];
  return {shard,
          {list, is_write ? ++last_write_ : 0},
          known.lists[list].answered.size(),
          known.bad_disks,
          known.born};
}

bool ReplicaOracle::is_sound(const OpenCall& open, const WriteList& list) {
  const WriteList& answered = shards_[open.shard].lists[open.call.list].answered;
  const uint64_t write = open.call.write;
  const auto is_wrong = [&](size_t place) {
    return refused_.contains(list[place]) || std::ranges::count(list, list[place]) > 1;
  };
  bool is_right = (begins_with(list, answered) || begins_with(answered, list)) &&
                  list.size() >= open.known + (write != 0 ? 1 : 0) &&
                  (write == 0 || list.back() == write);
  for (size_t place = answered.size(); place < list.size(); ++place) is_right &= !is_wrong(place);
  if (is_right) return true;
  harness_.fail("data", "{} of shard {} returned [{}] after the first {} of [{}] had been answered",
                write != 0 ? fmt::format("write {}", write) : "a read", open.shard,
                fmt::join(list, " "), open.known, fmt::join(answered, " "));
  return false;
}

void ReplicaOracle::answer(const OpenCall& open, const WriteList& list,
                           const replica::Servers& keepers, size_t homes,
                           const replica::Servers& members) {
  Shard& shard = shards_[open.shard];
  // A deleted shard may still answer the calls that name it.
  const bool is_of_deleted_shard = open.born != shard.born;
  const auto is_of_other_shard = [&](uint64_t write) {
    return (write < shard.first_write) != is_of_deleted_shard;
  };
  if (std::ranges::any_of(list, is_of_other_shard)) {
    return harness_.fail("data", "shard {} born in epoch {} returned [{}], with another's writes",
                         open.shard, open.born, fmt::join(list, " "));
  }
  if (is_of_deleted_shard || shard.is_beyond_help || !is_sound(open, list)) return;
  harness_.count(open.call.write != 0 ? "replicas: writes" : "replicas: reads");
  harness_.absorb(list.size());
  const auto holds = [&](const Disk& disk) {
    return begins_with(disk[open.shard].lists[open.call.list], list);
  };
  const bool has_lost_disk = shard.bad_disks != open.bad_disks;
  const size_t least = std::min<size_t>(harness_.plan.tuning.min_copies, homes);
  if (open.call.write != 0 && !has_lost_disk &&
      static_cast<size_t>(std::ranges::count_if(disks_, holds)) < least) {
    return harness_.fail("data", "write {} of shard {} was acknowledged on fewer than {} disks",
                         open.call.write, open.shard, least);
  }

  List& known = shard.lists[open.call.list];
  if (list.size() <= known.answered.size()) return;
  // That write may be from a time when the shard had fewer homes, and so needed fewer copies.
  if (shard.bad_disks == 0 && shard.fewest_homes >= least &&
      static_cast<size_t>(std::ranges::count_if(disks_, holds)) < least) {
    return harness_.fail("data", "a read of shard {} showed a write on fewer than {} disks",
                         open.shard, least);
  }
  known = {list, keepers};
  const auto server_holds = [&](ServerId server) {
    return counts_on(open.shard, server) && holds(disks_[server.value]);
  };
  if (has_lost_disk && std::ranges::none_of(keepers, server_holds) &&
      std::ranges::none_of(members, server_holds)) {
    harness_.count("excused: shards whose disks went bad under a write");
    shard.is_beyond_help = true;
  }
}

bool ReplicaOracle::survives(uint32_t shard, ServerId server, const StoredCopy& copy,
                             const replica::Servers& members) const {
  for (uint32_t list = 0; list < kListsInShard; ++list) {
    const List& known = shards_[shard].lists[list];
    const auto holds = [&](ServerId id) {
      return counts_on(shard, id) &&
             begins_with((id == server ? copy : disks_[id.value][shard]).lists[list],
                         known.answered);
    };
    if (std::ranges::none_of(known.keepers, holds) && std::ranges::none_of(members, holds))
      return false;
  }
  return true;
}

void ReplicaOracle::note_bad_disk(uint32_t shard, ServerId server, const StoredCopy& copy,
                                  const replica::Servers& members) {
  ++shards_[shard].bad_disks;
  if (replica::has(members, server) && !has_all_answered(shard, copy))
    shards_[shard].spoiled.insert(server);
}

void ReplicaOracle::forget_dropped_disks(
    const std::function<replica::Servers(uint32_t shard)>& members_of) {
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    std::erase_if(shards_[shard].spoiled, [&](ServerId server) {
      return !replica::has(members_of(shard), server) || harness_.layout.is_removed(server);
    });
  }
}

void ReplicaOracle::forget_bad_disks() {
  for (Shard& shard : shards_) shard.spoiled.clear();
}

void ReplicaOracle::note_removal(uint32_t shard, ServerId server, size_t others) {
  Shard& known = shards_[shard];
  const Disk& leaving = disks_[server.value];
  const auto stays_with_all = [&](const Disk& disk) {
    return &disk != &leaving && has_all_answered(shard, disk[shard]);
  };
  if (known.is_beyond_help || std::ranges::any_of(disks_, stays_with_all)) return;
  known.spoiled.erase(server);
  if (known.spoiled.size() < others) {
    return harness_.fail("data", "server {} was removed with the last good copy of shard {}",
                         server, shard);
  }
  harness_.count("excused: shards whose disks went bad beside a removal");
  known.is_beyond_help = true;
}

void ReplicaOracle::note_left_over(uint32_t shard, ServerId server, bool is_left_over) {
  is_left_over ? void(left_over_.emplace(shard, server)) : void(left_over_.erase({shard, server}));
}

bool ReplicaOracle::counts_on(uint32_t shard, ServerId server) const {
  return !left_over_.contains({shard, server}) && !harness_.layout.is_removed(server);
}

void ReplicaOracle::note_homes(uint32_t shard, size_t homes) {
  shards_[shard].fewest_homes = std::min(shards_[shard].fewest_homes, homes);
}

void ReplicaOracle::note_reset(uint32_t shard, ServerId server) {
  for (List& list : shards_[shard].lists) list.keepers = {server};
}

bool ReplicaOracle::has_all_answered(uint32_t shard, const StoredCopy& copy) const {
  return std::ranges::equal(copy.lists, shards_[shard].lists, begins_with, {}, &List::answered);
}

bool ReplicaOracle::has_answers(uint32_t shard) const {
  return !has_all_answered(shard, StoredCopy());
}

}  // namespace tenure::sim
