#pragma once

#include <deque>

#include "lab/sim/clients.h"
#include "lab/sim/replica_oracle.h"
#include "lab/sim/replica_plan.h"
#include "replica/replica.h"

namespace tenure::sim {

class ReplicaDaemon;

// What all the daemons of a run share.
struct ReplicaWorld {
  Pod& pod;
  Auditor& auditor;
  Clients& clients;
  ReplicaPlan plan = replica_plan_of(pod.harness.plan);
  std::vector<ReplicaOracle::Disk> disks{pod.processes.size() + kMostRemovals,
                                         ReplicaOracle::Disk(pod.harness.plan.shape.shards)};
  ReplicaOracle oracle{pod.harness, disks};
  std::vector<std::unique_ptr<ReplicaDaemon>> daemons;
  std::multiset<std::pair<ServerId, ServerId>> cuts;  // From and to.
  std::multiset<ServerId> forced;  // Once for each request with --force that was not refused.
  // A daemon asks for a change of this shard's set, or begins to apply a piece of it.
  std::function<void(ServerId, uint32_t shard)> on_critical_moment = [](ServerId, uint32_t) {};

  // Those of the servers that have been removed. It is called before every step of a daemon.
  void take_removed_disks();
  // It is called likewise, and before every call of a client.
  void note_births();
  void take_disk(ServerId server);
  // That of an added server starts when it is first needed.
  ReplicaDaemon& daemon(ServerId server);
  // A process that has yet to hear of a new server rightly rejects a call that names it.
  Process& informed_process();
  // By the group's log.
  replica::Servers members_of(uint32_t shard) const;
  replica::Servers homes_of(uint32_t shard) const { return auditor.sets.homes_of(shard); }
  bool is_in_doubt(uint32_t shard) const;
};

// A storage daemon that does only what the replica library asks of its user: it has the real
// library, a disk, a Serve stream to its own process, and a way to its peers.
class ReplicaDaemon {
 public:
  ReplicaDaemon(ReplicaWorld& world, ServerId id);

  ServerId id() const { return id_; }
  bool running() const { return run_ != nullptr; }
  bool is_writable(uint32_t shard) const { return running() && run_->replica.is_writable(shard); }
  // Whether this run has stored a stamp of the shard.
  bool has_stamped(uint32_t shard) const { return running() && run_->stamped.contains(shard); }
  // The last notice of this run about the shard.
  replica::Notice notice(uint32_t shard) const;

  void start();
  // Its jobs are lost, but the first of each shard may be left half done.
  void crash();
  // These three nest, and outlast a run.
  void pause(int by);
  void hang_disk(int by);
  void deafen(int by);
  void break_stream();

  // `done` runs if the call is answered with kDone.
  void call(uint32_t shard, uint32_t list, bool is_write, std::function<void()> done = {});

 private:
  using Input = std::function<void()>;

  struct OpenCall {
    ReplicaOracle::OpenCall call;
    std::function<void()> done;
  };
  struct Run {
    explicit Run(const replica::Options& options) : replica(options) {}

    replica::Replica replica;
    std::vector<Input> inbox;
    Instant next_step = kNever;
    std::map<uint32_t, std::deque<replica::Job>> jobs;  // By shard.
    std::map<uint64_t, OpenCall> calls;
    std::map<uint32_t, replica::Event> told;  // By shard: its last token and set.
    std::map<uint32_t, replica::Notice> notices;
    std::set<uint32_t> stamped;
    // By shard: the fewest homes that it has had earlier in this step, if an event has come.
    std::map<uint32_t, size_t> fewest_homes;

    Bytes resume;
    uint64_t last_id = 0;
    uint64_t stream = 0;        // It rises when one ends, and what was on its way is then lost.
    uint64_t process_life = 0;  // At which the stream is open.
    std::shared_ptr<std::optional<pod::CallId>> stream_call =
        std::make_shared<std::optional<pod::CallId>>();
    Instant last_request = kLongAgo;
  };

  // Wraps a function so that it runs only while this run lasts.
  template <typename Function>
  auto in_this_run(Function function) {
    return [this, life = life_, function = std::move(function)](auto&&... arguments) mutable {
      if (life == life_ && running()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }
  void deliver(Input input);
  void step_at(Instant when);
  void step();
  void carry(replica::Message message);
  void work_on(uint32_t shard);
  void note_stored(const replica::Job& job);
  void answer(const replica::Answer& answer);

  // replica_daemon_pod.cc has the dealings with the pod.
  void open_stream();
  void read_news(uint64_t stream, const pod::ServeNews& news);
  void take(const pod::ServeEvent& event);
  void remember(const replica::Event& event);
  void send(const replica::StreamRequest& request);
  void look_up(const replica::Lookup& lookup);
  void call_as_interim(const replica::InterimCall& call);
  void nominate(const replica::Nomination& nomination);
  void note_left_over(const replica::LookupAnswer& answer);
  void note_asked(const pod::SetCandidatesCall::Entry& entry);

  ReplicaWorld& world_;
  Harness& harness_ = world_.pod.harness;
  const ServerId id_;
  Process& process_ = world_.pod.process(id_);
  const Duration ttl_ = std::max(harness_.plan.tuning.timeout, pod::kLeastTtl);
  Rng rng_{mix(harness_.plan.seed + 63) + id_.value};
  std::unique_ptr<Run> run_;
  uint64_t life_ = 0;
  uint64_t last_call_ = 0;
  uint64_t requests_ = 0;
  int pauses_ = 0;
  int disk_hangs_ = 0;
  int deafness_ = 0;
};

}  // namespace tenure::sim
