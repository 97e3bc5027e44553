#pragma once

#include "lab/sim/harness.h"
#include "lab/sim/replica_store.h"

namespace tenure::sim {

// Judges the answers that clients get from the replica library. It fails the run if an acknowledged
// write is lost or a read goes back, and knows nothing of fences, stamps or fills.
//
// No protocol survives the loss of every disk. As in spec/copies, a write is owed until faults have
// destroyed it on every member of the set that first answered it, and on every present member.
class ReplicaOracle {
 public:
  using Disk = std::vector<StoredCopy>;  // By shard.

  struct OpenCall {
    uint32_t shard = 0;
    ListCall call;
    size_t known = 0;  // How many writes of that list had been answered when it began.
    uint32_t bad_disks = 0;
    Epoch born;
  };

  ReplicaOracle(Harness& harness, const std::vector<Disk>& disks)
      : harness_(harness), disks_(disks), shards_(harness.plan.shape.shards) {}

  // If the number has a new shard, that owes nothing, and may show no write to an earlier one.
  void note_born(uint32_t shard, Epoch born);
  OpenCall begin(uint32_t shard, uint32_t list, bool is_write);
  // `keepers` and `homes` are as the pod told the server that answers, and `members` is the log's.
  void answer(const OpenCall& open, const WriteList& list, const replica::Servers& keepers,
              size_t homes, const replica::Servers& members);
  // The call was turned away, so its write must never show.
  void refuse(const OpenCall& open) { refused_.insert(open.call.write); }

  // Whether the shard would still owe all its writes if that server's copy became this one.
  bool survives(uint32_t shard, ServerId server, const StoredCopy& copy,
                const replica::Servers& members) const;
  // That server's copy is about to become this one.
  void note_bad_disk(uint32_t shard, ServerId server, const StoredCopy& copy,
                     const replica::Servers& members);
  void note_filled(uint32_t shard, ServerId server) { shards_[shard].spoiled.erase(server); }
  // A copy that may be erased at any moment is not counted on, so the faults leave another. That is
  // so once the pod has told its daemon that it is left over.
  void note_left_over(uint32_t shard, ServerId server, bool is_left_over);
  // No removal is under way. The next one will see that the set lacks the disks which it has
  // dropped by now, and must wait for other copies, so their loss excuses nothing.
  void forget_dropped_disks(const std::function<replica::Servers(uint32_t shard)>& members_of);
  // An operator asks for a server to go. The pod must see every restart that has come before.
  void forget_bad_disks();
  // That server has been removed or replaced, and its copy is about to be taken away. The pod
  // cannot see a bad disk, but it has kept the server until the shard had `others` copies
  // elsewhere. So the last copy of a write may go only if so many members' disks have lost that
  // write.
  void note_removal(uint32_t shard, ServerId server, size_t others);
  void note_homes(uint32_t shard, size_t homes);
  void note_reset(uint32_t shard, ServerId server);

  bool has_all_answered(uint32_t shard, const StoredCopy& copy) const;
  bool has_answers(uint32_t shard) const;
  // Its last good disks went bad while a write was on its way, or beside a removal.
  bool is_beyond_help(uint32_t shard) const { return shards_[shard].is_beyond_help; }

 private:
  struct List {
    WriteList answered;
    replica::Servers keepers;  // The set in which the last of those was first answered.
  };
  struct Shard {
    std::array<List, kListsInShard> lists;
    uint32_t bad_disks = 0;
    // They lost answered writes as members, and have since been neither filled nor forgotten.
    std::set<ServerId> spoiled;
    size_t fewest_homes = SIZE_MAX;
    bool is_beyond_help = false;
    Epoch born;
    uint64_t first_write = 0;  // Those with lower numbers were for earlier shards.
  };

  bool is_sound(const OpenCall& open, const WriteList& list);
  bool counts_on(uint32_t shard, ServerId server) const;

  Harness& harness_;
  const std::vector<Disk>& disks_;
  std::vector<Shard> shards_;
  uint64_t last_write_ = 0;
  std::set<uint64_t> refused_;
  std::set<std::pair<uint32_t, ServerId>> left_over_;  // Shards and servers.
};

}  // namespace tenure::sim
