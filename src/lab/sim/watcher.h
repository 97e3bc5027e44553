#pragma once

#include <map>

#include "lab/sim/clients.h"

namespace tenure::sim {

// A client that follows some groups. It stalls and changes server at random, resumes where it was,
// and checks that it is sent every epoch once, in order, with all that changed. Most are sent
// failovers too. It takes tokens as the primaries that it hears of would.
class Watcher {
 public:
  // A diligent watcher follows every shard, never stalls, and moves only off a dead server.
  enum class Behaviour { kRandom, kDiligent };

  Watcher(Pod& pod, Clients& clients, Behaviour behaviour);
  // A server's own: it follows that server's shards through its process, and waits while that is
  // dead. Then it resumes, or starts afresh.
  Watcher(Pod& pod, Clients& clients, ServerId server);

  const Process& via() const { return *via_; }
  // The last epoch of the group that it has been sent, or 0.
  Epoch reached(GroupId group) const;
  // Starts again from each group's newest epoch.
  void start_afresh();

 private:
  // A shard's current value: the one with the highest epoch.
  struct Tenure {
    Epoch as_of;
    int32_t primary = ownership::kNoPrimary;
    Epoch token;
  };
  struct Followed {
    Epoch reached;
    std::map<uint32_t, ownership::Value> values;  // By shard, in that epoch.
    uint32_t next_failover = 0;
    absl::flat_hash_map<uint32_t, Tenure> tenures;  // By shard.
  };

  void look_around();
  void open(pod::WatchCall call);
  pod::WatchCall resumption() const;
  void take(const pod::Settled& settled);
  void take(const pod::Failover& failover);
  void begin_tenure(Tenure& tenure, Instance token, int32_t primary);
  bool is_well_formed(const pod::Settled& settled) const;

  Pod& pod_;
  Harness& harness_;
  Clients& clients_;
  Behaviour behaviour_;
  std::optional<int32_t> primary_;
  bool early_ = true;
  std::map<GroupId, Followed> followed_;

  Process* own_ = nullptr;
  Process* via_ = nullptr;
  uint64_t via_life_ = 0;
  std::optional<pod::CallId> stream_;
  uint64_t streams_opened_ = 0;
  Epoch asked_from_;
  AnswerChecker::Moment asked_at_ = 0;
  bool stalled_ = false;
  bool met_loss_ = false;
};

}  // namespace tenure::sim
