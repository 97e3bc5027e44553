#pragma once

#include "fabric/gauges/gauges.h"
#include "lab/bench/system.h"
#include "server/launch/local_pod.h"

namespace tenure::bench {

// The gauges of all programs of a local pod, read without their help.
class PodGauges {
 public:
  // It leaves out any server whose programs have yet to make theirs.
  explicit PodGauges(const server::LocalPod& pod);
  // Fails if there was one.
  Result<> check_all_open() const { return all_open_; }

  void start_counting() { before_ = add_up(); }
  // Since start_counting, but for the most accessors, which is over the pod's whole life.
  Counters counters() const;
  // The process that took the highest ballot.
  std::optional<ServerId> leader(GroupId group) const;

 private:
  struct Sums {
    fabric::Histogram commit;
    fabric::Histogram memory_op;
    fabric::Histogram pulse_gap;
    fabric::Histogram message;
    uint64_t max_remote_accessors = 0;
    uint64_t ballots = 0;
    uint64_t permission_changes = 0;
    uint64_t stale_writes_refused = 0;
    uint64_t torn_records_seen = 0;
    uint64_t history_bytes = 0;
    Traffic traffic;
  };
  struct Server {
    ServerId id;
    fabric::GaugeFile process;
    fabric::GaugeFile memory;
    std::filesystem::path memory_dir;
  };

  std::unique_ptr<Sums> add_up() const;

  std::vector<Server> servers_;
  Result<> all_open_;
  std::unique_ptr<Sums> before_ = std::make_unique<Sums>();
};

}  // namespace tenure::bench
