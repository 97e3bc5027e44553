#include "base/cores.h"

#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <thread>

namespace tenure {
namespace {

// In cores. "max" and -1 both mean that there is none.
uint32_t quota_of(const std::filesystem::path& group) {
  int64_t quota_us = 0;
  int64_t period_us = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(group / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? quota_us / period_us : UINT32_MAX;
}

}  // namespace

uint32_t available_cores() {
  cpu_set_t allowed;
  uint32_t cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0
                       ? CPU_COUNT(&allowed)
                       : std::thread::hardware_concurrency();
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // Each line reads NUMBER:CONTROLLERS:PATH.
    const size_t first = line.find(':');
    const size_t second = line.find(':', first + 1);
    if (second == line.npos) continue;
    auto group =
        std::filesystem::path("/sys/fs/cgroup") / line.substr(first + 1, second - first - 1);
    for (const auto& name : std::filesystem::path(line.substr(second + 1))) {
      if (name != "/") group /= name;
      cores = std::min(cores, quota_of(group));
    }
  }
  return std::max(cores, 1U);
}

}  // namespace tenure
