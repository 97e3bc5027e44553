#pragma once

#include "client/client.h"
#include "fabric/disk/offline.h"
#include "lab/bench/pod/local_machines.h"
#include "lab/bench/pod/pod_gauges.h"

namespace tenure::bench {

// A Tenure pod on this machine, with everything that the bench can use.
class LocalSystem : public System, private Placement, private Internals {
 public:
  // The pod must have been started, and must outlive it.
  static Result<std::unique_ptr<LocalSystem>> open(server::LocalPod& pod, uint64_t seed);
  // Fails if its counters would leave a server out.
  Result<> check_countable() const { return gauges_.check_all_open(); }

  const Geometry& geometry() const override { return geometry_; }
  Result<std::unique_ptr<Client>> connect(ServerId first_choice) override;
  Result<std::shared_ptr<void>> keep_table(ServerId first_choice,
                                           const TableSink& changed) override;
  Result<> begin_runs() override;
  Result<Epoch> reshard(uint32_t total, const Reshard& change,
                        const std::stop_token& stop) override;
  Result<std::shared_ptr<void>> watch_own_shards(OwnWatchSink& sink) override;
  LocalMachines* machines() override { return machines_.get(); }
  Placement* placement() override { return this; }
  Internals* internals() override { return this; }

 private:
  LocalSystem(server::LocalPod& pod, client::Options options,
              std::unique_ptr<LocalMachines> machines);

  std::optional<ServerId> leader(GroupId group) override { return gauges_.leader(group); }
  std::vector<ServerId> memories(GroupId group) override;
  std::vector<ServerId> neighbors(GroupId group) override;

  std::vector<pid_t> pids() override { return machines_->pids(); }
  std::vector<std::pair<Target, pid_t>> programs() override { return machines_->programs(); }
  void start_counting() override { gauges_.start_counting(); }
  Counters counters() override { return gauges_.counters(); }
  std::optional<std::vector<bool>> whole_memories() override;
  void halt() override;
  std::vector<TenureNotes> tenure_notes() override;
  bool can_read_back() const override { return true; }
  void read_back(GroupId group, ServerId memory, bool accepted,
                 const StoredVisitor& visitor) override;

  struct DeadMemory {
    std::once_flag read;
    disk::OfflineRegions offline;
  };

  server::LocalPod& pod_;
  client::Options options_;
  Geometry geometry_;
  std::unique_ptr<LocalMachines> machines_;
  PodGauges gauges_;
  std::unique_ptr<client::Client> status_client_;  // Opened when first needed.
  std::mutex mutex_;
  std::vector<std::vector<ServerId>> members_;  // By group, as last heard. Under mutex_.
  std::vector<DeadMemory> dead_memories_;
};

}  // namespace tenure::bench
