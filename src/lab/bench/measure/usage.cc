#include "lab/bench/measure/usage.h"

#include <time.h>
#include <unistd.h>

#include <fstream>

#include "base/clock.h"
#include "lab/bench/sleep.h"

namespace tenure::bench {
namespace {

// A program that is killed takes with it what it used since the last sample.
constexpr Duration kCpuPause = 100ms;
constexpr int kCpuSamplesPerMemorySample = 10;
constexpr double kBytesPerMb = 1e6;

std::optional<Duration> cpu_time(pid_t pid) {
  clockid_t clock;
  timespec time;
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

double rss_mb(pid_t pid) {
  double all_pages = 0;
  double resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> all_pages >> resident_pages;
  return resident_pages * ::getpagesize() / kBytesPerMb;
}

// The kernel walks the program's pages for this, which delays it, so it is asked only once.
double pss_mb(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/smaps_rollup", pid));
  std::string word;
  while (file >> word && word != "Pss:") continue;
  double kib = 0;
  file >> kib;
  return kib * 1024 / kBytesPerMb;
}

}  // namespace

UsageMeter::UsageMeter(std::function<std::vector<pid_t>()> pids) : pids_(std::move(pids)) {
  start_ = clock_now();
  sample_cpu();
  cpu_ = {};
  thread_ = std::jthread([this](std::stop_token stop) {
    for (int sample = 0; sleep_until(clock_now() + kCpuPause, stop); ++sample) {
      sample_cpu();
      if (sample % kCpuSamplesPerMemorySample == 0) sample_memory();
    }
  });
}

void UsageMeter::sample_cpu() {
  std::unordered_map<pid_t, Duration> sampled;
  for (const pid_t pid : pids_()) {
    const std::optional<Duration> used = cpu_time(pid);
    if (!used) continue;
    cpu_ += std::max(*used - last_cpu_[pid], Duration::zero());
    sampled[pid] = *used;
  }
  last_cpu_ = std::move(sampled);
}

void UsageMeter::sample_memory() {
  double sum = 0;
  for (const pid_t pid : pids_()) sum += rss_mb(pid);
  peak_rss_mb_ = std::max(peak_rss_mb_, sum);
}

Usage UsageMeter::finish() {
  thread_ = {};
  const Duration length = clock_now() - start_;
  sample_cpu();
  sample_memory();
  Usage usage{.cpu_cores = in_seconds(cpu_) / in_seconds(length), .rss_mb = peak_rss_mb_};
  for (const pid_t pid : pids_()) usage.pss_mb += pss_mb(pid);
  return usage;
}

}  // namespace tenure::bench
