// Measures the fabric between real programs, with real memory hosts and no Nodes.
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>

#include "base/check.h"
#include "base/clock.h"
#include "fabric/rig.h"

namespace tenure::fabric {
namespace {

struct Options {
  bool tcp = false;
  bool never_spin = false;
  uint32_t servers = 48;
  uint32_t period_us = 0;
  uint32_t bytes = 64;
  uint32_t seconds = 3;

  Carrier carrier() const { return tcp ? Carrier::kTcp : Carrier::kRings; }
  Duration period(Duration usual) const { return period_us == 0 ? usual : period_us * 1us; }
};

void print(std::string_view name, const Histogram& histogram) {
  fmt::print("{}: p50 {:.2f} us, p99 {:.1f} us, max {:.0f} us, of {}\n", name,
             in_us(histogram.quantile(0.5)), in_us(histogram.quantile(0.99)),
             in_us(histogram.quantile(1)), histogram.count());
}

void turn_until(Process& process, Instant until) {
  while (clock_now() < until) process.turn(until);
}

// One process writes to five memories, again and again, and times the third acknowledgement.
void rounds(const Options& options) {
  constexpr uint32_t kMemories = 5;
  constexpr memory::Key kKey{1, 0};
  Rig rig(kMemories, options.carrier());
  if (options.never_spin) rig.config.spin = Spin::kNever;
  for (ServerId host; host.value < kMemories; ++host) rig.start_host(host);
  Process& process = rig.start_process(kA);
  for (ServerId host; host.value < kMemories; ++host) {
    rig.connect_to_host(process, host);
    rig.call(process, host, memory::Grant{{}, kIncarnation, kKey});
  }

  Histogram majority;
  const Instant end = clock_now() + options.seconds * 1s;
  for (uint64_t sequence = 0; clock_now() < end; ++sequence) {
    const memory::Write write{{}, Bytes(options.bytes, 'x'), {{kIncarnation, kKey, sequence}}};
    const Instant start = clock_now();
    for (ServerId host; host.value < kMemories; ++host) {
      process.transport.post(host, request_of(sequence, write));
    }
    while (process.replies.size() <= kMemories / 2) process.turn(kNever);
    majority.record(clock_now() - start);
    while (process.replies.size() < kMemories) process.turn(kNever);
    process.replies.clear();
    turn_until(process, start + options.period(100us));
  }
  print("memory operation", process.context->gauges->memory_op);
  print("majority", majority);
}

[[noreturn]] void beat(const Config& config, Duration period, Instant start, Instant end) {
  constexpr uint32_t kCell = 8;
  leave_parent(STDERR_FILENO + 1);
  Process process(config);
  const ServerId first(config.self.value / kCell * kCell);
  constexpr memory::Address kBoard{.region = memory::Region::kBoard};
  for (Instant tick = start; tick < end; tick += period) {
    turn_until(process, tick);
    process.replies.clear();
    for (ServerId host = first; host < first + kCell; ++host) {
      memory::Request request = request_of(1, memory::Write{kBoard, Bytes(32, 'x')});
      if (tick - start < 1s) request.ops.insert(request.ops.begin(), {{}, memory::Attach{}});
      request.ops.push_back({memory::OpId(2), memory::Read{kBoard, memory::kBoardSlotBytes}});
      process.transport.post(host, std::move(request));
    }
  }
  _exit(0);
}

// Every process writes to and reads from the eight memories of its cell, all at the same moments.
void heartbeats(const Options& options) {
  Rig rig(options.servers, options.carrier());
  for (ServerId host; host.value < options.servers; ++host) rig.start_host(host);
  const Instant start = clock_now() + 1s;
  const Duration length = options.seconds * 1s;
  std::vector<pid_t> processes;
  for (ServerId id; id.value < options.servers; ++id) {
    processes.push_back(fork());
    TENURE_CHECK(processes.back() >= 0);
    if (processes.back() == 0) {
      beat(rig.config_of(id, Half::kProcess), options.period(12ms), start, start + length);
    }
  }

  Histogram operations;
  for (ServerId id; id.value < options.servers; ++id) {
    waitpid(processes[id.value], nullptr, 0);
    operations.add(
        GaugeFile::open(rig.config_of(id, Half::kProcess).gauges_file).value()->memory_op);
  }
  for (ServerId host; host.value < options.servers; ++host) rig.kill_host(host);
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const Duration cpu = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1s +
                       (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1us;
  print("memory operation", operations);
  const auto count = static_cast<double>(operations.count());
  fmt::print("{:.2f} cores; for each operation {:.1f} us of CPU and {:.2f} sleeps\n",
             in_us(cpu) / in_us(length), in_us(cpu) / count,
             static_cast<double>(usage.ru_nvcsw) / count);
}

template <typename Action>
double us_each(Action action) {
  const Instant start = clock_now();
  int count = 0;
  for (; clock_now() - start < 200ms; ++count) action();
  return in_us(clock_now() - start) / count;
}

// What authentication adds, at both ends together.
void keys(const Options&) {
  const SecretKey key = SecretKey::of_pod(PodId(1), Bytes(32, 's'));
  for (const size_t size : {64, 1200, 40 << 10, 1 << 20}) {
    const Frame frame{.payload = Bytes(size, 'x')};
    const auto framing = [&](std::optional<SecretKey> with) {
      FrameWriter writer(with);
      FrameReader reader(with);
      Bytes stream;
      return us_each([&] {
        stream.clear();
        writer.append(frame, stream);
        TENURE_CHECK(reader.feed(stream, [](Frame) {}));
      });
    };
    fmt::print("frame of {} bytes: {:.2f} us\n", size, framing(key) - framing({}));
  }
  const Bytes signal(140, 'x');
  fmt::print("signal of 100 bytes: {:.2f} us\n", 2 * us_each([&] { key.sign(signal); }));
  fmt::print(
      "handshake: {:.1f} us\n", us_each([&] {
        std::array ends{Handshake::as_dialer(key, {}, kA), Handshake::as_listener(key, {}, 1)};
        TENURE_CHECK(ends[1].feed(ends[0].take_output()));
        const Bytes answer = ends[1].take_output();
        TENURE_CHECK(ends[0].feed(answer.substr(0, Handshake::kHelloBytes)));
        TENURE_CHECK(ends[0].feed(answer.substr(Handshake::kHelloBytes)));
        TENURE_CHECK(ends[1].feed(ends[0].take_output()));
      }));
}

}  // namespace
}  // namespace tenure::fabric

int main(int argc, char** argv) {
  using namespace tenure::fabric;
  Options options;
  CLI::App app("Measures the fabric alone");
  app.require_subcommand(1)->fallthrough();
  app.add_flag("--tcp", options.tcp, "Use TCP instead of rings");
  app.add_flag("--never-spin", options.never_spin, "Sleep whenever there is no work");
  app.add_option("--servers", options.servers, "For heartbeats: a multiple of 8");
  app.add_option("--period-us", options.period_us, "Between rounds or heartbeats");
  app.add_option("--bytes", options.bytes, "For rounds: of each write");
  app.add_option("--seconds", options.seconds);
  app.add_subcommand("rounds", "Writes to five memories")->callback([&] { rounds(options); });
  app.add_subcommand("heartbeats", "A pod's heartbeats")->callback([&] { heartbeats(options); });
  app.add_subcommand("keys", "The cost of authentication")->callback([&] { keys(options); });
  CLI11_PARSE(app, argc, argv);
}
