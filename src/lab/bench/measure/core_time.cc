#include "lab/bench/measure/core_time.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "fabric/socket.h"
#include "lab/bench/sleep.h"

namespace tenure::bench {
namespace {

// A thread takes a descriptor, and about two microseconds of each sample.
constexpr size_t kMostThreads = 4096;
// The pause after a sample is a tenth of the time since the fault, but no less than this.
constexpr Duration kLeastSamplePause = 10ms;
// Looking for new threads takes milliseconds, so it is done only in pauses this long.
constexpr Duration kPauseToFindThreads = 50ms;
constexpr Duration kSampledAfterFault = 5s;
constexpr Duration kWidestSampleGap = 1s;

CoreUser user_of(Target target) {
  if (target.is_daemon) return CoreUser::kDaemons;
  return target.is_memory() ? CoreUser::kMemoryHosts : CoreUser::kProcesses;
}

// Empty once the thread has ended.
std::optional<CoreTime::Use> read_schedstat(const Descriptor& file) {
  std::array<char, 96> text{};
  if (::pread(file.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
  char* rest = nullptr;
  const Duration running(std::strtoll(text.data(), &rest, 10));
  return CoreTime::Use{running, Duration(std::strtoll(rest, nullptr, 10))};
}

CoreTime combine(const CoreTime& a, const CoreTime& b, auto how) {
  CoreTime result{.stolen = how(a.stolen, b.stolen)};
  for (size_t i = 0; i < result.users.size(); ++i) {
    result.users[i] = {how(a.users[i].running, b.users[i].running),
                       how(a.users[i].waiting, b.users[i].waiting)};
  }
  return result;
}

std::optional<CoreTime> total_at(std::span<const CoreSample> samples, Instant time) {
  const auto after = std::ranges::upper_bound(samples, time, {}, &CoreSample::at);
  if (after == samples.begin() || after == samples.end()) return std::nullopt;
  const CoreSample& before = *std::prev(after);
  if (after->at - before.at > kWidestSampleGap) return std::nullopt;
  const double share = in_seconds(time - before.at) / in_seconds(after->at - before.at);
  return combine(before.total, after->total, [&](Duration first, Duration second) {
    return first + std::chrono::round<Duration>((second - first) * share);
  });
}

}  // namespace

Duration stolen_time() {
  constexpr int kStealColumn = 8;  // As in proc(5).
  std::ifstream file("/proc/stat");
  std::string all_cores;
  int64_t ticks = 0;
  file >> all_cores;
  for (int column = 0; column < kStealColumn; ++column) file >> ticks;
  return file ? ticks * (Duration(1s) / ::sysconf(_SC_CLK_TCK)) : Duration();
}

std::optional<CoreTime> core_time_between(std::span<const CoreSample> samples, Instant from,
                                          Instant until) {
  const auto first = total_at(samples, from);
  const auto last = total_at(samples, until);
  if (!first || !last) return std::nullopt;
  return combine(*last, *first, std::minus());
}

CoreSampler::CoreSampler(Internals& internals, std::vector<Instant> faults_due)
    : internals_(internals) {
  fabric::make_room_for_descriptors(2 * kMostThreads);
  thread_ = std::jthread([this, due = std::move(faults_due)](const std::stop_token& stop) {
    if (find_threads()) run(due, stop);
    threads_.clear();
  });
}

std::vector<CoreSample> CoreSampler::finish() {
  thread_ = {};
  return std::move(samples_);
}

void CoreSampler::run(std::span<const Instant> faults_due, const std::stop_token& stop) {
  for (size_t i = 0; i < faults_due.size(); ++i) {
    const Instant due = faults_due[i];
    if (!sleep_until(due - kPauseToFindThreads, stop) || !find_threads()) return;
    sample();
    const Instant until =
        std::min(due + kSampledAfterFault,
                 i + 1 < faults_due.size() ? faults_due[i + 1] - kPauseToFindThreads : kNever);
    for (Instant next = due; next < until;) {
      const bool goes_on = sleep_until(next, stop);
      sample();
      const Duration pause = std::max(kLeastSamplePause, (samples_.back().at - due) / 10);
      next = samples_.back().at + pause;
      if (!goes_on || (pause >= kPauseToFindThreads && !find_threads())) return;
    }
  }
}

bool CoreSampler::find_threads() {
  std::vector<std::pair<CoreUser, pid_t>> programs{{CoreUser::kBench, ::getpid()}};
  for (const auto& [target, pid] : internals_.programs())
    programs.emplace_back(user_of(target), pid);
  for (const auto& [user, pid] : programs) {
    std::error_code error;
    for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end;
         !error && task != end; task.increment(error)) {
      pid_t id = 0;
      if (!absl::SimpleAtoi(task->path().filename().string(), &id) || threads_.contains(id))
        continue;
      if (threads_.size() == kMostThreads) return false;
      Descriptor file(::open((task->path() / "schedstat").c_str(), O_RDONLY | O_CLOEXEC));
      // What it used before now belongs to no sample.
      if (const auto used = read_schedstat(file))
        threads_.emplace(id, Thread{user, std::move(file), *used});
    }
  }
  return !threads_.empty();
}

void CoreSampler::sample() {
  const Instant began = clock_now();
  for (auto next = threads_.begin(); next != threads_.end();) {
    Thread& thread = next->second;
    const std::optional<CoreTime::Use> used = read_schedstat(thread.schedstat);
    if (!used) {
      next = threads_.erase(next);
      continue;
    }
    CoreTime::Use& sum = total_.users[static_cast<size_t>(thread.user)];
    sum.running += used->running - thread.last.running;
    sum.waiting += used->waiting - thread.last.waiting;
    thread.last = *used;
    ++next;
  }
  total_.stolen = stolen_time();
  samples_.push_back({began + (clock_now() - began) / 2, total_});
}

}  // namespace tenure::bench
