// What the replica library itself costs: no network, no disk and no pod. journal/replica.md has the
// figures.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <functional>

#include "base/check.h"
#include "base/huge_pages.h"
#include "base/random.h"
#include "replica/replica.h"

namespace tenure::replica {
namespace {

constexpr uint32_t kShards = 150'000;
constexpr uint32_t kCopies = 3;
constexpr Instant kNow{};  // Time stands still, so nothing is done in the background.

// Time that the thread spends waiting for a core does not count.
Duration cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

size_t resident_bytes() {
  size_t size = 0;
  size_t resident = 0;
  std::ifstream("/proc/self/statm") >> size >> resident;
  return resident * sysconf(_SC_PAGESIZE);
}

// Three servers that have every shard, and the time that each has spent in the library.
class ThreeServers {
 public:
  ThreeServers() {
    for (ServerId id; id.value < kCopies; ++id) {
      replicas_.push_back(std::make_unique<Replica>(
          Options{.self = id, .seed = id.value + 1, .advise = prefer_huge_pages}));
      set_.members.push_back(id);
      for (uint32_t shard = 0; shard < kShards; ++shard)
        replicas_.back()->load(shard, {Epoch(1), 1, {Epoch(1), 1000}});
    }
    set_.homes = set_.members;
    // Tokens are epochs, and shards come in no order that the tables know.
    Random random(1);
    for (uint32_t shard = 0; shard < kShards; ++shard) {
      order_.push_back(shard);
      std::swap(order_.back(), order_[random.below(order_.size())]);
    }
    // Copies that have only been loaded are not trusted, so a first primary keeps one of each and
    // fills the others.
    gain_all(ServerId(0));
    for (Instant now = kNow; now < kNow + 20s; now += 10ms) {
      now_ = now;
      step(ServerId(0), [](Replica&) {});
      settle();
    }
  }

  void gain_all(ServerId server) {
    ++token_;
    std::vector<Event> events;
    for (const uint32_t shard : order_)
      events.push_back({Event::Kind::kGained, shard, token_, set_});
    step(server, [&](Replica& replica) { replica.take(events); });
    settle();
  }

  void lose_all(ServerId server) {
    step(server, [&](Replica& replica) {
      for (const uint32_t shard : order_) replica.take(Event{Event::Kind::kLost, shard, token_});
    });
  }

  void write_all(ServerId server) {
    const Data data = std::make_shared<const Bytes>(4096, 'x');
    acknowledged_ = 0;
    step(server, [&](Replica& replica) {
      for (const uint32_t shard : order_) replica.write(shard, shard, data);
    });
    settle();
    TENURE_CHECK(acknowledged_ == kShards);
  }

  void check_writable(ServerId server) const {
    for (const uint32_t shard : order_) TENURE_CHECK(replicas_[server.value]->is_writable(shard));
  }

  std::array<Duration, kCopies> spent{};
  size_t bytes = 0;
  size_t changes = 0;

 private:
  using Input = std::function<void(Replica&)>;

  void step(ServerId server, const Input& input) {
    Replica& replica = *replicas_[server.value];
    const Duration began = cpu_time();
    replica.begin_step(now_);
    input(replica);
    Output& output = replica.end_step();
    spent[server.value] += cpu_time() - began;

    for (Message& message : output.messages) {
      bytes += message.header.size();
      inputs_.emplace_back(message.to, [server, sent = std::move(message)](Replica& to) {
        TENURE_CHECK(to.receive(server, sent.header, sent.data).has_value());
      });
    }
    std::vector<JobId> jobs;
    for (const Job& job : output.jobs) jobs.push_back(job.id);
    if (!jobs.empty()) {
      inputs_.emplace_back(server, [jobs = std::move(jobs)](Replica& same) {
        for (const JobId job : jobs) same.finish(job);
      });
    }
    for (const Answer& answer : output.answers) acknowledged_ += answer.outcome == Outcome::kDone;
    act_as_pod(server, output);
  }

  // Only the first primary needs this. Every shard goes through the same three versions.
  void act_as_pod(ServerId server, const Output& output) {
    changes += output.stream.changes.size();
    for (const SetChange& change : output.stream.changes) {
      Set& set = sets_[change.shard] = {change.version + 1, change.members, set_.homes};
      set_.version = std::max(set_.version, set.version);
      const Event event{Event::Kind::kDecided, change.shard, change.token, set};
      inputs_.emplace_back(server, [event](Replica& same) { same.take(event); });
    }
    if (output.lookup.shards.empty()) return;
    LookupAnswer answer{output.lookup.id};
    for (const uint32_t shard : output.lookup.shards)
      answer.entries.push_back({shard, token_, ServerId(0), sets_[shard]});
    inputs_.emplace_back(server, [answer](Replica& same) { same.take(answer); });
  }

  void settle() {
    while (!inputs_.empty()) {
      for (const auto& [server, input] : std::exchange(inputs_, {})) step(server, input);
    }
  }

  std::vector<std::unique_ptr<Replica>> replicas_;
  std::vector<uint32_t> order_;
  std::vector<Set> sets_{kShards};
  std::vector<std::pair<ServerId, Input>> inputs_;
  Set set_{.version = 1};
  Epoch token_{8'000'000};
  Instant now_ = kNow;
  size_t acknowledged_ = 0;
};

ThreeServers& servers() {
  static ThreeServers made;
  return made;
}

void report(benchmark::State& state, Duration primary, Duration copy, size_t bytes) {
  const double shards = static_cast<double>(state.iterations()) * kShards;
  state.counters["primary_ns_per_shard"] = primary.count() / shards;
  state.counters["copy_ns_per_shard"] = copy.count() / shards;
  state.counters["bytes_sent_per_shard"] = bytes / shards;
}

// The growth of the process for one server that has a copy of 150,000 shards, and has just gained
// them all. Its fences count too. This runs first, since the others leave free memory behind.
void memory(benchmark::State& state) {
  for (auto _ : state) {
    const size_t before = resident_bytes();
    Replica replica({.self = ServerId(0), .seed = 1, .advise = prefer_huge_pages});
    for (uint32_t shard = 0; shard < kShards; ++shard) replica.load(shard, {Epoch(1), 1});
    const Servers copies{ServerId(0), ServerId(1), ServerId(2)};
    replica.begin_step(kNow);
    for (uint32_t shard = 0; shard < kShards; ++shard)
      replica.take(Event{Event::Kind::kGained, shard, Epoch(2), {1, copies, copies}});
    benchmark::DoNotOptimize(replica.end_step());
    state.counters["megabytes"] = (resident_bytes() - before) / 1e6;
  }
}
BENCHMARK(memory)->Iterations(1)->Unit(benchmark::kMillisecond);

// From the events that give one server 150,000 shards until all of them are writable.
void failover(benchmark::State& state) {
  ThreeServers& all = servers();
  Duration primary{};
  Duration copy{};
  all.bytes = all.changes = 0;
  for (auto _ : state) {
    all.lose_all(ServerId(0));
    all.spent = {};
    all.gain_all(ServerId(0));
    state.SetIterationTime(in_seconds(all.spent[0] + all.spent[1]));
    primary += all.spent[0];
    copy += all.spent[1];
    all.check_writable(ServerId(0));
  }
  TENURE_CHECK(all.changes == 0);
  report(state, primary, copy, all.bytes);
}
BENCHMARK(failover)->UseManualTime()->Unit(benchmark::kMillisecond);

// One write to each of those shards, all at once.
void write_to_each(benchmark::State& state) {
  ThreeServers& all = servers();
  all.spent = {};
  all.bytes = 0;
  for (auto _ : state) {
    const Duration before = all.spent[0] + all.spent[1];
    all.write_all(ServerId(0));
    state.SetIterationTime(in_seconds(all.spent[0] + all.spent[1] - before));
  }
  report(state, all.spent[0], all.spent[1], all.bytes);
}
BENCHMARK(write_to_each)->UseManualTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tenure::replica
