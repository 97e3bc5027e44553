#pragma once

#include <thread>
#include <unordered_map>

#include "lab/bench/system.h"

namespace tenure::bench {

struct Usage {
  double cpu_cores = 0;  // Mean.
  double rss_mb = 0;     // Peak of the sum. It counts a shared page once for each program.
  double pss_mb = 0;     // At the end, with each shared page counted once.
};

// Samples what a changing set of programs uses, from its construction until finish.
class UsageMeter {
 public:
  explicit UsageMeter(std::function<std::vector<pid_t>()> pids);
  Usage finish();

 private:
  void sample_cpu();
  void sample_memory();

  std::function<std::vector<pid_t>()> pids_;
  std::unordered_map<pid_t, Duration> last_cpu_;
  Duration cpu_{};
  double peak_rss_mb_ = 0;
  Instant start_;
  std::jthread thread_;
};

}  // namespace tenure::bench
