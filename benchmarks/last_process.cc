// All processes of a real pod die but one, and at that moment thousands of clients begin watches
// there, each over a connection of its own. How soon is every one of them current?
//
// A watcher is current once it has the newest epoch that has ticked, of every group, and its table
// shows that the survivor holds every shard.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <fstream>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "client/servers.h"
#include "server/launch/local_pod.h"

namespace tenure {
namespace {

using server::LocalPod;

constexpr uint32_t kMostWatchers = 8000;
constexpr Duration kPatience = 20s;
constexpr Duration kLookEvery = 10ms;
// Afterwards they must stay current.
constexpr Duration kAftermath = 2s;

struct Flags {
  uint32_t servers = 48;
  uint32_t filtered = 5000;
  uint32_t whole = 200;
  uint32_t programs = 16;
  bool connected = false;
  bool exit = false;
  bool keepalive = false;

  uint32_t watchers() const { return filtered + whole; }
};

// In memory that the clients' programs share with this one.
struct Stage {
  std::atomic<bool> is_pod_up = false;
  std::atomic<uint32_t> ready = 0;
  std::atomic<Instant> fault_at = kNever;
  std::atomic<uint32_t> current = 0;
  std::atomic<uint32_t> endings = 0;
  std::atomic<uint64_t> responses = 0;
  std::atomic<uint64_t> entries = 0;
  std::atomic<bool> lacked_primary = false;
  std::array<Duration, kMostWatchers> took{};
  std::array<std::atomic<Duration>, kMostWatchers> worst_lag_afterwards{};
};

void await(const std::function<bool()>& condition, Instant give_up = kNever) {
  while (!condition() && clock_now() < give_up) std::this_thread::sleep_for(kLookEvery);
}

// By thread.
std::map<std::string, Duration> cpu_of(pid_t pid) {
  std::map<std::string, Duration> used;
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    int64_t nanoseconds = 0;
    std::ifstream(task.path() / "schedstat") >> nanoseconds;
    used[task.path().filename()] = Duration(nanoseconds);
  }
  return used;
}

// One program's share of the watchers.
class Crowd {
 public:
  Crowd(const LocalPod& pod, ServerId survivor, const Flags& flags, Stage& stage, uint32_t program)
      : layout_(pod.layout()), survivor_(static_cast<int32_t>(survivor.value)), stage_(stage) {
    options_.token = pod.tokens().read;
    for (uint32_t number = program; number < flags.watchers(); number += flags.programs) {
      Watcher& watcher = watchers_.emplace_back(Watcher{number, watchers_.size()});
      // The two kinds arrive mingled.
      if (uint64_t{number} * flags.whole % flags.watchers() >= flags.whole) {
        watcher.filter = number % flags.servers;
      }
      options_.servers.push_back(pod.servers()[survivor.value].grpc);
    }
    servers_.emplace(*loop_, options_, client::Access::from(options_).value(), program);
    loop_->start([this] { return poll(); });
    for (Watcher& watcher : watchers_) {
      loop_->post([&, connects = flags.connected] { prepare(watcher, connects); });
    }
  }

 private:
  struct Watcher {
    uint32_t number;
    size_t connection;
    std::optional<int32_t> filter;
    client::Attempt call;
    bool is_open = false;
    bool is_current = false;
    std::vector<uint64_t> reached;  // By group.
    std::vector<bool> is_held;      // By shard: by its filter's server, or else by the survivor.
    size_t held = 0;
  };

  void prepare(Watcher& watcher, bool connects) {
    if (!connects) return void(++stage_.ready);
    client::Done<v1::PingResponse> done = [&](const auto& reply) {
      reply ? void(++stage_.ready) : prepare(watcher, true);
    };
    watcher.call = servers_->call(watcher.connection, client::method::kPing, v1::PingRequest(),
                                  kNever, std::move(done), client::Unconnected::kWait);
  }

  Instant poll() {
    const Instant now = clock_now();
    if (now < next_look_at_) return next_look_at_;
    if (now < stage_.fault_at.load()) return std::min(stage_.fault_at.load(), now + kLookEvery);
    for (Watcher& watcher : watchers_) {
      if (!std::exchange(watcher.is_open, true)) open(watcher);
    }
    return next_look_at_ = now + kLookEvery;
  }

  void open(Watcher& watcher) {
    watcher.reached.assign(layout_.groups(), 0);
    watcher.is_held.assign(layout_.shape().shards, false);
    watcher.held = 0;
    v1::WatchRequest request;
    request.set_early(true);
    request.set_onlooker(true);
    if (watcher.filter) request.set_primary(*watcher.filter);
    watcher.call = servers_->watch(
        watcher.connection, request, [&](const auto& response) { take(watcher, response); },
        [&](const grpc::Status&) {
          ++stage_.endings;
          watcher.is_open = false;
        },
        client::Unconnected::kWait);
  }

  void take(Watcher& watcher, const v1::WatchResponse& response) {
    const int32_t holder = watcher.filter.value_or(survivor_);
    ++stage_.responses;
    for (const v1::Failover& failover : response.failovers()) {
      stage_.entries += failover.shards_size();
    }
    for (const v1::Settled& settled : response.settled()) {
      watcher.reached[settled.group()] = settled.epoch();
      if (settled.shards_size() > 0) stage_.entries += settled.shards_size();
      for (int i = 0; i < settled.shards_size(); ++i) {
        auto is_held = watcher.is_held[settled.shards(i)];
        watcher.held -= is_held;
        is_held = settled.primaries(i) == holder;
        watcher.held += is_held;
        if (settled.primaries(i) < 0) stage_.lacked_primary = true;
      }
    }
    const Epoch reached(std::ranges::min(watcher.reached));
    const Duration lag = wall_now() - layout_.tick_of(reached);
    std::atomic<Duration>& worst = stage_.worst_lag_afterwards[watcher.number];
    if (watcher.is_current) return worst.store(std::max(worst.load(), lag));
    if (lag >= layout_.shape().epoch) return;
    if (watcher.held != (holder == survivor_ ? watcher.is_held.size() : 0)) return;
    watcher.is_current = true;
    stage_.took[watcher.number] = clock_now() - stage_.fault_at.load();
    ++stage_.current;
  }

  const pod::Layout& layout_;
  const int32_t survivor_;
  Stage& stage_;
  client::Options options_;
  std::unique_ptr<client::Loop> loop_ = client::Loop::open().value();
  std::optional<client::Servers> servers_;
  std::deque<Watcher> watchers_;
  Instant next_look_at_ = kLongAgo;
};

// Before this program has a thread, or has used gRPC.
std::vector<pid_t> start_crowds(const LocalPod& pod, ServerId survivor, const Flags& flags,
                                Stage& stage) {
  std::vector<pid_t> pids;
  while (pids.size() < flags.programs) {
    const pid_t pid = ::fork();
    TENURE_CHECK(pid >= 0);
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      await([&] { return stage.is_pod_up.load(); });
      const Crowd crowd(pod, survivor, flags, stage, pids.size());
      for (;;) ::pause();
    }
    pids.push_back(pid);
  }
  return pids;
}

Result<> measure(LocalPod& pod, ServerId survivor, const Flags& flags, Stage& stage) {
  stage.is_pod_up = true;
  await([&] { return stage.ready == flags.watchers(); }, clock_now() + kPatience);
  if (stage.ready != flags.watchers()) return fail("the clients could not connect");
  const Duration into_epoch = pod.layout().shape().epoch * (std::random_device()() % 100) / 100;
  const Instant fault_at = clock_now() + 1s + into_epoch;
  stage.fault_at = fault_at;
  std::this_thread::sleep_for(fault_at - clock_now());
  const pid_t pid = pod.pid(survivor, Half::kProcess).value();
  auto cpu_before = cpu_of(pid);
  for (const server::LocalServer& server : pod.servers()) {
    if (server.id != survivor)
      pod.signal(server.id, Half::kProcess, flags.exit ? SIGKILL : SIGSTOP);
  }
  await([&] { return stage.current == flags.watchers(); }, fault_at + kPatience);
  if (stage.current != flags.watchers()) {
    return fail("only {} were current after {} s", stage.current.load(), kPatience / 1s);
  }
  std::vector<int64_t> cpu_ms;
  for (const auto& [thread, used] : cpu_of(pid))
    cpu_ms.push_back((used - cpu_before[thread]) / 1ms);
  std::ranges::sort(cpu_ms, std::greater());
  const uint64_t responses_before = stage.responses;
  std::this_thread::sleep_for(kAftermath);
  const double responses_in_epoch = static_cast<double>(stage.responses - responses_before) /
                                    flags.watchers() / (kAftermath / pod.layout().shape().epoch);

  if (stage.lacked_primary) return fail("some epoch left a shard with no primary");
  const auto took = std::span(stage.took).first(flags.watchers());
  std::ranges::sort(took);
  Duration lag{};
  for (const auto& one : stage.worst_lag_afterwards) lag = std::max(lag, one.load());
  fmt::print(
      "survivor {}: first {:.0f} ms, median {:.0f} ms, all current in {:.0f} ms; {} streams ended, "
      "{} million entries, its busiest threads used {} and {} ms; afterwards a table was at most "
      "{:.0f} ms old, and an epoch came in {:.1f} responses\n",
      survivor.value, in_ms(took.front()), in_ms(took[took.size() / 2]), in_ms(took.back()),
      stage.endings.load(), stage.entries / 1'000'000, cpu_ms[0], cpu_ms[1], in_ms(lag),
      responses_in_epoch);
  return {};
}

Result<> run(LocalPod pod, const Flags& flags) {
  void* shared =
      ::mmap(nullptr, sizeof(Stage), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  TENURE_CHECK(shared != MAP_FAILED);
  Stage& stage = *new (shared) Stage;
  const ServerId survivor(std::random_device{}() % flags.servers);
  const std::vector<pid_t> crowds = start_crowds(pod, survivor, flags, stage);
  Result<> result = (flags.keepalive ? pod.use_stand_ins({}) : Result<>())
                        .and_then([&] { return pod.start_all(); })
                        .and_then([&] { return pod.await_epoch(30s); })
                        .and_then([&] { return measure(pod, survivor, flags, stage); });
  for (const pid_t pid : crowds) ::kill(pid, SIGKILL);
  for (const pid_t pid : crowds) ::waitpid(pid, nullptr, 0);
  return result;
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  using namespace tenure;
  Flags flags;
  CLI::App app("Measures how soon the last process of a fresh local pod serves a crowd.");
  app.add_option("--servers", flags.servers)->check(CLI::Range(5U, 1000U));
  app.add_option("--filtered", flags.filtered, "Watches of one server's shards, each in turn")
      ->check(CLI::Range(1U, kMostWatchers - 1000));
  app.add_option("--whole", flags.whole, "Watches of everything")->check(CLI::Range(0U, 1000U));
  app.add_option("--programs", flags.programs, "Among which they are shared out")
      ->check(CLI::Range(1U, 256U));
  app.add_flag("--connected", flags.connected, "They have connections ready, as the library has");
  app.add_flag("--exit", flags.exit, "The other processes are killed, and not paused");
  app.add_flag("--keepalive", flags.keepalive, "The survivor's daemon must be heard meanwhile");
  CLI11_PARSE(app, argc, argv);

  const Result<> result =
      LocalPod::create({}, {.servers = flags.servers, .keepalive = flags.keepalive},
                       LocalPod::Lifetime::kTemporary)
          .and_then([&](LocalPod pod) { return run(std::move(pod), flags); });
  if (!result) fmt::print(stderr, "{}\n", result.error());
  return result ? 0 : 1;
}
