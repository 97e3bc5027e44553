// Storage daemons on the replica library fail over in a real pod, with their data in RAM. Many
// servers go silent at one moment, both process and daemon. How soon has every shard that still has
// `min_copies` live homes acknowledged a write that began after that?
//
// Each shard's client sits in its primary's daemon: see replica_failover_daemon.h.
// journal/replica-failover.md has the figures.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <numeric>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "fresh_pods.h"
#include "replica_failover_daemon.h"

namespace tenure {
namespace {

using server::LocalPod;

constexpr Duration kPatience = 60s;

struct Fault {
  uint32_t silent = 25;
  uint32_t rest_ms = 3000;
};

bool await(const std::function<bool()>& condition) {
  for (const Instant give_up = clock_now() + kPatience; !condition();) {
    if (clock_now() > give_up) return false;
    // Looking costs CPU that the daemons need, and they note their own times.
    std::this_thread::sleep_for(500ms);
  }
  return true;
}

double stolen_seconds() {
  std::ifstream stat("/proc/stat");
  std::string word;
  for (int column = 0; column <= 8; ++column) stat >> word;
  return std::stod(word) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

std::string spread(std::vector<Duration> times) {
  if (times.empty()) return "-";
  std::ranges::sort(times);
  const auto at = [&](double share) {
    return in_seconds(times[static_cast<size_t>(share * (times.size() - 1))]) * 1000;
  };
  return fmt::format("{:.0f}/{:.0f}/{:.0f}/{:.0f}", at(0.5), at(0.9), at(0.99), at(1));
}

// They are forked before this program has any other thread, and wait for their pod.
class Daemons {
 public:
  Daemons(uint32_t servers, const Workload& workload)
      : board_(static_cast<Board*>(::mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE,
                                          MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
    TENURE_CHECK(board_ != MAP_FAILED);
    for (uint32_t server = 0; server < servers; ++server) {
      pids_.push_back(::fork());
      TENURE_CHECK(pids_.back() >= 0);
      if (pids_.back() > 0) continue;
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::_exit(run_daemon(*board_, server, workload));
    }
  }
  Daemons(const Daemons&) = delete;
  ~Daemons() {
    for (const pid_t pid : pids_) ::kill(pid, SIGKILL);
    for (const pid_t pid : pids_) ::waitpid(pid, nullptr, 0);
  }

  Board& board() { return *board_; }
  void pause(uint32_t server) { ::kill(pids_[server], SIGSTOP); }

  Duration cpu() const {
    Duration total{};
    for (const pid_t pid : pids_) {
      int64_t nanoseconds = 0;
      std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> nanoseconds;
      total += Duration(nanoseconds);
    }
    return total;
  }

 private:
  Board* const board_;
  std::vector<pid_t> pids_;
};

void begin_daemons(Board& board, const LocalPod& pod) {
  const auto copy = [](const std::string& text, auto& room) {
    TENURE_CHECK(text.size() < room.size());
    text.copy(room.data(), text.size());
  };
  copy(pod.tokens().write, board.token);
  copy(pod.ca_file(), board.ca_file);
  for (const server::LocalServer& one : pod.servers())
    copy(one.grpc, board.servers[one.id.value].process);
  board.is_pod_up = true;
}

void report(const Board& board, const std::vector<uint32_t>& awaited, Instant fault_at) {
  std::vector<Duration> gained;
  std::vector<Duration> moved;
  std::vector<Duration> stayed;
  std::vector<Duration> recorded;
  for (const uint32_t shard : awaited) {
    const Board::Shard& row = board.shards[shard];
    const bool has_moved = row.gained_at > fault_at;
    if (has_moved) gained.push_back(row.gained_at - fault_at);
    (has_moved ? moved : stayed).push_back(row.written_at.load() - fault_at);
    if (row.answered_at > fault_at && row.answered_at < row.written_at.load())
      recorded.push_back(row.written_at.load() - fault_at);
  }
  fmt::print(" gained={} moved={}:{} stayed={}:{} after_own_record={}:{}", spread(gained),
             moved.size(), spread(moved), stayed.size(), spread(stayed), recorded.size(),
             spread(recorded));
  moved.insert(moved.end(), stayed.begin(), stayed.end());
  fmt::print(" all_written_ms={:.0f}\n", in_seconds(std::ranges::max(moved)) * 1000);
}

Result<> measure(LocalPod& pod, Daemons& daemons, const Fault& fault, uint32_t seed) {
  Board& board = daemons.board();
  const server::PodOptions& options = pod.options();
  const std::span rows(board.shards.data(), options.shards);
  begin_daemons(board, pod);
  if (!await([&] { return std::ranges::all_of(rows, &Board::Shard::is_whole); }))
    return fail("some shard never took a write with all its copies");
  board.has_load = true;
  std::this_thread::sleep_for(std::chrono::milliseconds(fault.rest_ms));
  if (!await([&] { return std::ranges::all_of(rows, &Board::Shard::is_whole); }))
    return fail("the sets do not stay whole under the load");

  std::vector<uint32_t> victims(options.servers);
  std::iota(victims.begin(), victims.end(), 0);
  std::shuffle(victims.begin(), victims.end(), std::mt19937(seed));
  victims.resize(fault.silent);
  std::vector<uint32_t> awaited;
  for (uint32_t shard = 0; shard < options.shards; ++shard) {
    const auto is_live = [&](uint32_t home) { return std::ranges::count(victims, home) == 0; };
    if (std::ranges::count_if(rows[shard].homes, is_live) >= options.min_copies)
      awaited.push_back(shard);
  }

  const double stolen_before = stolen_seconds();
  const Duration cpu_before = daemons.cpu();
  const Instant fault_at = clock_now();
  for (const uint32_t victim : victims) {
    pod.signal(ServerId(victim), Half::kProcess, SIGSTOP);
    daemons.pause(victim);
  }
  board.silent_since = clock_now();
  const auto is_written = [&](uint32_t shard) {
    return rows[shard].written_at.load() != Instant();
  };
  std::this_thread::sleep_for(500ms);
  const Duration cpu = daemons.cpu() - cpu_before;
  if (!await([&] { return std::ranges::all_of(awaited, is_written); })) {
    return fail("shard {} never took a write", *std::ranges::find_if_not(awaited, is_written));
  }
  if (board.wrong_answers > 0) return fail("{} answers were wrong", board.wrong_answers.load());
  fmt::print("seed={} timeout={:.0f} signalling={:.1f} stolen={:.2f} daemons_cpu_in_500ms={:.0f}",
             seed, in_seconds(pod.tuning().timeout) * 1000,
             in_seconds(board.silent_since.load() - fault_at) * 1000,
             stolen_seconds() - stolen_before, in_seconds(cpu) * 1000);
  report(board, awaited, fault_at);
  return {};
}

int run(int count, char** words) {
  CLI::App app(
      "Times a failover of daemons on the replica library. Spreads are ms at the median, "
      "90%, 99% and the worst.");
  server::PodOptions options{.min_copies = 1, .keepalive = true};
  Workload workload;
  Fault fault;
  Seeds seeds(app, 1);
  app.remove_option(app.get_option("--seeds"));
  app.add_option("--servers", options.servers)->check(CLI::Range(3U, Board::kMostServers));
  app.add_option("--shards", options.shards)->check(CLI::Range(1U, Board::kMostShards));
  app.add_option("--min-copies", options.min_copies)->check(CLI::Range(1, 3));
  app.add_option("--timeout-ms", options.timeout_ms);
  app.add_option("--silent", fault.silent, "Servers that go silent");
  app.add_option("--rest-ms", fault.rest_ms, "Of load before the fault");
  app.add_option("--writes-per-second", workload.writes_per_second, "At each daemon");
  app.add_option("--write-bytes", workload.write_bytes)->check(CLI::Range(8, 1 << 20));
  app.add_flag_callback(
      "--production",
      [&] {
        options.tls = true;
        options.transport = server::Transport::kTcp;
        options.durability = server::Durability::kDisk;
      },
      "The pod has TCP, TLS and synced disks");
  CLI11_PARSE(app, count, words);
  if (fault.silent + options.min_copies > options.servers)
    return app.exit(CLI::ValidationError("--silent", "leave `min_copies` servers"));
  workload.min_copies = options.min_copies;
  workload.seed = seeds.first;
  Daemons daemons(options.servers, workload);
  return run_on_fresh_pods(seeds, options, [&](LocalPod& pod, uint32_t seed) {
    return measure(pod, daemons, fault, seed);
  });
}

}  // namespace
}  // namespace tenure

int main(int count, char** words) { return tenure::run(count, words); }
