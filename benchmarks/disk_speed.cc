// How long a memory host takes to acknowledge a write, and to start.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <condition_variable>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "fabric/disk/file_store.h"
#include "memory/host.h"

namespace tenure::disk {
namespace {

using namespace memory;
namespace fs = std::filesystem;

constexpr uint32_t kGroups = 5;

// Times each iteration, and reports the distribution.
class Latencies {
 public:
  explicit Latencies(benchmark::State& state) : state_(state) {}
  ~Latencies() {
    std::ranges::sort(us_);
    for (const auto& [name, share] :
         {std::pair{"p50_us", 0.5}, {"p99_us", 0.99}, {"p99.99_us", 0.9999}, {"max_us", 1.0}}) {
      state_.counters[name] = {us_[share * (us_.size() - 1)], benchmark::Counter::kAvgThreads};
    }
  }

  // Starts `pause` after the one before.
  void time(Duration pause, const auto& work) {
    if (pause >= 1ms) std::this_thread::sleep_until(began_ + pause);
    while (clock_now() < began_ + pause) {
    }
    began_ = clock_now();
    work();
    us_.push_back(std::chrono::duration<double, std::micro>(clock_now() - began_).count());
    state_.SetIterationTime(us_.back() / 1e6);
  }

 private:
  benchmark::State& state_;
  Instant began_{};
  std::vector<double> us_;
};

struct Scratch {
  Scratch() {
    std::string pattern = fs::temp_directory_path() / "tenure-speed-XXXXXX";
    site.dir = mkdtemp(pattern.data());
    site.witness = "/dev/shm" / site.dir.filename();
  }
  ~Scratch() {
    fs::remove_all(site.dir);
    fs::remove(site.witness);
  }
  Site site;
};

// A host, and a leader of all its groups.
class Memory {
 public:
  Memory(const Site& site, Durability durability)
      : store_(FileStore::open(site, durability, [this] { wake(); }).value()),
        host_({}, store_->identity(), *store_, [this](Sender, const Reply& reply) {
          TENURE_CHECK(reply.completions.back().status == Status::kOk);
          answered_ = true;
        }) {
    for (uint32_t group = 0; group < kGroups; ++group) {
      ask({{{OpId(), Grant{Space(group), store_->identity().incarnation, {1, 0}}}}});
    }
  }

  // One record goes to a group's log, and the next to its buffer.
  Request next_commit(uint64_t record_bytes) {
    const Space space(commits_ % kGroups);
    const uint64_t position = commits_++ / kGroups;
    const auto write = [&](Region region, uint64_t offset, uint64_t sequence) {
      const Guard guard{store_->identity().incarnation, {1, 0}, sequence};
      return Op{OpId(), Write{{space, region, offset}, Bytes(record_bytes, 'r'), guard}};
    };
    return {{write(Region::kLog, position * record_bytes, 2 * position),
             write(static_cast<Region>(position % 2), 0, 2 * position + 1)}};
  }

  void ask(Request request, Instant now = clock_now()) {
    answered_ = false;
    host_.receive({}, std::move(request), now);
    for (Instant due; due = host_.advance(now, 64), !answered_; now = clock_now()) {
      std::unique_lock lock(mutex_);
      if (due == kNever) doorbell_.wait(lock, [&] { return std::exchange(woken_, false); });
    }
  }

 private:
  void wake() {
    const std::lock_guard lock(mutex_);
    woken_ = true;
    doorbell_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable doorbell_;
  bool woken_ = false;
  bool answered_ = false;
  uint64_t commits_ = 0;
  std::unique_ptr<FileStore> store_;
  Host host_;
};

// Two writes, from the request's arrival to its reply. Arguments: record bytes, and microseconds
// from one commit to the next.
void commit(benchmark::State& state, Durability durability) {
  const Scratch scratch;
  Memory memory(scratch.site, durability);
  Latencies latencies(state);
  for (auto _ : state) {
    Request request = memory.next_commit(state.range(0));
    const Instant now = clock_now();
    latencies.time(1us * state.range(1), [&] { memory.ask(std::move(request), now); });
  }
}
BENCHMARK_CAPTURE(commit, memory, Durability::kMemory)
    ->Args({128, 10})
    ->Iterations(500'000)
    ->UseManualTime();
BENCHMARK_CAPTURE(commit, memory, Durability::kMemory)
    ->Args({25'000, 999})
    ->Iterations(5'000)
    ->UseManualTime();
BENCHMARK_CAPTURE(commit, disk, Durability::kDisk)
    ->Args({25'000, 40'000})
    ->Iterations(250)
    ->Threads(1)
    ->Threads(48)
    ->UseManualTime();

// After a clean stop. Argument: megabytes of history.
void start(benchmark::State& state) {
  const Scratch scratch;
  {
    Memory memory(scratch.site, Durability::kMemory);
    for (int64_t i = 0; i < state.range(0) * 40; ++i) memory.ask(memory.next_commit(25'000));
  }
  Latencies latencies(state);
  for (auto _ : state) {
    std::unique_ptr<FileStore> store;
    latencies.time({}, [&] { store = *FileStore::open(scratch.site, Durability::kMemory, [] {}); });
    TENURE_CHECK(store->found() == Origin::kKept);
    for (uint64_t i = 0; i < 30'000; ++i) {
      const Address to{Space(i % kGroups), i % 2 ? Region::kLog : Region::kBuffer0, i % 2 * i * 12};
      while (store->write(to, Bytes(120, 'r')) == Access::kBusy) {
      }
    }
  }
}
BENCHMARK(start)->Arg(1)->Arg(2000)->Iterations(10)->UseManualTime();

}  // namespace
}  // namespace tenure::disk
