#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "lab/sim/replica_store.h"
#include "replica/replica.h"

namespace tenure::replica {

inline constexpr ServerId kA{0};
inline constexpr ServerId kB{1};
inline constexpr ServerId kC{2};
inline constexpr ServerId kD{3};

// Four daemons with the real library, and a pod that does only what a script says, apart from
// deciding changes and answering lookups. Time passes in hops of a millisecond, and in each hop
// every message, job and request takes one step. Unless a shard is named, it is shard 0.
class Stage {
 public:
  using WriteList = sim::WriteList;

  struct Daemon {
    std::unique_ptr<Replica> replica;
    std::map<uint32_t, sim::StoredCopy> disk;
    std::vector<std::function<void()>> inbox;
    std::vector<Job> jobs;
    std::vector<Event> news;
    bool is_paused = false;
    bool is_deaf = false;  // Its news waits.
    bool has_process = true;
    bool gets_lookups = true;
    bool has_hung_disk = false;
    Notice notice;
    size_t messages = 0;  // These four count what it has sent.
    size_t taken_over = 0;
    size_t releases = 0;
    size_t resignations = 0;
  };
  struct Row {
    Set set;
    Epoch token;
    std::optional<ServerId> primary;
    std::optional<ServerId> interim;
  };

  // A gains each shard, which is new, and serves from all the homes.
  explicit Stage(Servers homes = {kA, kB, kC}, Options options = {}, uint32_t shards = 1);

  Daemon& operator[](ServerId server) { return daemons_[server.value]; }
  sim::StoredCopy& copy(ServerId server) { return (*this)[server].disk[0]; }
  Row& row(uint32_t shard = 0) { return rows_[shard]; }
  const Servers& members() { return row().set.members; }

  void pass(Duration time);
  // Returns whether it came true within ten seconds.
  bool until(const std::function<bool()>& is_true);
  // Long enough for all that happens in the background.
  void rest() { pass(5s); }

  // The pod. The last primary is not told that it has lost the shard.
  void give_to(ServerId server, uint32_t shard = 0);
  void tell(ServerId server, Event::Kind kind, ServerId about = {});
  void shrink(const Servers& members);
  void set_homes(const Servers& homes);
  void reset_to(ServerId server);
  void lose_disk(ServerId server) { lost_disks_.push_back({server, epoch_}); }
  // The set goes back, in doubt, and the shard has no primary.
  void recover(const Set& earlier);
  void lose_primary();

  void crash(ServerId server);
  void restart(ServerId server);
  void restart(ServerId server, const sim::StoredCopy& copy);
  void cut(ServerId one, ServerId other);
  void heal() { cuts_.clear(); }

  // Each returns the call's number, which is also what a write appends.
  uint64_t begin_write(ServerId server, uint32_t shard = 0);
  uint64_t begin_read(ServerId server);
  std::optional<Outcome> outcome(uint64_t call) const;
  // Each waits for the answer, and yields nothing unless the call is done.
  bool write(ServerId server);
  std::optional<WriteList> read(ServerId server);

  WriteList acknowledged;  // Of shard 0.
  bool fills_in_pieces = false;
  bool refuses_changes = false;
  bool refuses_claims = false;  // As the pod does those of a server whose process lives.
  size_t records = 0;           // Changes of sets that primaries have made.
  size_t fills = 0;
  std::vector<ServerId> in_service{kA, kB, kC, kD};
  uint32_t server_ids = 4;
  bool sets_copies_aside = true;  // For the daemons that start from now on.
  std::vector<WriteList> set_aside;
  Servers drained;  // No proposal of these wins.

 private:
  void hop();
  void step(ServerId server);
  void act_as_pod(ServerId server, const Output& output);
  Verdict change(uint32_t shard, uint64_t version, const Servers& members);
  void take(ServerId server, const InterimCall& call);

  Options options_;
  std::array<Daemon, kMostMembers + 1> daemons_;  // Those beyond kD run once they are restarted.
  std::vector<Row> rows_;
  std::set<std::pair<ServerId, ServerId>> cuts_;
  std::map<uint64_t, Answer> answers_;
  std::vector<LookupAnswer::LostDisk> lost_disks_;
  std::optional<uint64_t> version_of_reset_;
  Instant now_{};
  Epoch epoch_{10};
  uint64_t last_call_ = 0;
};

}  // namespace tenure::replica
