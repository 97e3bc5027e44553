// Where the machine's cores went after each fault, by the scheduler's own counts for each thread.
#pragma once

#include <array>
#include <thread>

#include "base/descriptor.h"
#include "lab/bench/system.h"

namespace tenure::bench {

enum class CoreUser { kProcesses, kMemoryHosts, kDaemons, kBench };
inline constexpr std::string_view kCoreUserNames[] = {"processes", "memory_hosts", "daemons",
                                                      "bench"};

// Sums over threads, so each can be many times the time that has passed.
struct CoreTime {
  struct Use {
    Duration running{};
    Duration waiting{};  // Ready to run, but without a core.
  };
  std::array<Use, std::size(kCoreUserNames)> users;
  Duration stolen{};  // From all cores, by the host of a virtual machine.
};

// Since the machine started. The kernel counts it in hundredths of a second.
Duration stolen_time();

// The counts are totals, and never fall.
struct CoreSample {
  Instant at;
  CoreTime total;
};

// Interpolates between the samples, which are in order. Empty unless some lie close to both times.
std::optional<CoreTime> core_time_between(std::span<const CoreSample> samples, Instant from,
                                          Instant until);

// Nobody knows until the run is over how long a fault's stall was. So this takes samples for some
// seconds from each time that a fault is due, and most often at first. It takes none in a pod with
// so many threads that the sampling would disturb it.
class CoreSampler {
 public:
  CoreSampler(Internals& internals, std::vector<Instant> faults_due);
  std::vector<CoreSample> finish();

 private:
  struct Thread {
    CoreUser user;
    Descriptor schedstat;
    CoreTime::Use last;
  };

  void run(std::span<const Instant> faults_due, const std::stop_token& stop);
  // Returns false if there are too many.
  bool find_threads();
  void sample();

  Internals& internals_;
  std::map<pid_t, Thread> threads_;
  CoreTime total_;
  std::vector<CoreSample> samples_;
  std::jthread thread_;
};

}  // namespace tenure::bench
