#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <chrono>

#include "base/clock.h"
#include "cli/command.h"
#include "lab/sim/sweep.h"
#include "lab/sim/trace_text.h"
#include "lab/sim/traffic.h"

namespace tenure::cli::sim_command {
namespace {

struct Flags {
  std::string seeds;
  sim::SweepOptions sweep;
  std::string kind;
  bool trace = false;
  bool verbose = false;
  bool coverage = false;
  bool traffic = false;
};

std::map<std::string, sim::Kind> kinds() {
  std::map<std::string, sim::Kind> by_name;
  for (const sim::Kind kind : sim::kKinds) by_name.emplace(sim::name(kind), kind);
  return by_name;
}

bool parse_seed(std::string_view text, uint64_t& seed) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seed);
  return error == std::errc() && end == text.end();
}

bool parse_seeds(std::string_view text, sim::SweepOptions& options) {
  const size_t dots = text.find("..");
  return parse_seed(text.substr(0, dots), options.first_seed) &&
         parse_seed(dots == text.npos ? text : text.substr(dots + 2), options.last_seed) &&
         options.first_seed <= options.last_seed;
}

sim::Summary trace_one(const Flags& flags) {
  const sim::Trace trace{[](std::string_view line) { fmt::print("{}\n", line); }, flags.verbose};
  sim::Summary summary;
  const sim::Plan plan = flags.sweep.plan_for(flags.sweep.first_seed);
  const Instant began = clock_now();
  sim::Verdict verdict = sim::run(plan, trace);
  summary.add(plan, std::move(verdict), clock_now() - began);
  return summary;
}

void print_shares(const sim::Summary& summary) {
  Duration took{};
  for (const auto& [what, share] : summary.shares) took += share.took;
  for (const auto& [what, share] : summary.shares) {
    fmt::print("{:<22}{:>8} seeds, {:>3.0f}% of the work", what, share.seeds,
               100 * in_seconds(share.took) / in_seconds(took));
    if (const sim::Figures& worst = share.worst; worst.settle > 0ns) {
      fmt::print("; worst failover {:.1f} ms (seed {}), settle {:.1f} ms, {} needless failovers",
                 in_ms(worst.failover), share.slowest_failover_seed, in_ms(worst.settle),
                 worst.needless_failovers);
    }
    fmt::print("\n");
  }
}

sim::Summary sweep_with_progress(const sim::SweepOptions& options) {
  if (!isatty(STDERR_FILENO)) return sim::sweep(options);
  sim::Summary summary = sim::sweep(options, [](const sim::Summary& so_far) {
    if (so_far.seeds % 64 != 0) return;
    fmt::print(stderr, "\r{} seeds, {} failed", so_far.seeds, so_far.failures.size());
  });
  fmt::print(stderr, "\r\033[K");
  return summary;
}

Exit count_traffic(const sim::SweepOptions& options) {
  const uint32_t servers = *options.servers;
  const sim::MassFault counts = sim::count_mass_fault(servers, options.first_seed);
  fmt::print("{} servers, of which {} go silent; heartbeat {:g} ms, timeout {:g} ms\n", servers,
             servers / 2 + 1, in_ms(counts.heartbeat), in_ms(counts.timeout));
  fmt::print("{:<16}{:>10}{:>12}{:>8}{:>10}\n", "PHASE", "DATAGRAMS", "OF ROUNDS", "MB",
             "MESSAGES");
  for (const auto& [name, sent] : {std::pair("calm, 1 s", counts.calm),
                                   {"fault, 1 s", counts.fault},
                                   {"restart, 3 s", counts.restart}}) {
    fmt::print("{:<16}{:>10}{:>12}{:>8.1f}{:>10}\n", name, sent.datagrams, sent.rounds,
               static_cast<double>(sent.bytes) / 1e6, sent.messages);
  }
  fmt::print("The failover took {:g} ms.\n", in_ms(counts.failover));
  return Exit::kOk;
}

Exit simulate(Flags flags) {
  if (!parse_seeds(flags.seeds, flags.sweep)) {
    return complain(Exit::kBadInput,
                    "--seeds takes a seed or a rising range, such as 7 or 1..1000");
  }
  if (flags.traffic) return count_traffic(flags.sweep);
  flags.sweep.kind.reset();
  if (!flags.kind.empty()) flags.sweep.kind = kinds().at(flags.kind);
  const bool tracing = flags.trace || flags.verbose;
  if (tracing && flags.sweep.first_seed != flags.sweep.last_seed) {
    return complain(Exit::kBadInput, "a trace is of one run: give --seeds a single seed");
  }

  const auto began = clock_now();
  const sim::Summary summary = tracing ? trace_one(flags) : sweep_with_progress(flags.sweep);
  if (flags.coverage) {
    for (const auto& [what, times] : summary.tally) fmt::print("{:>14}  {}\n", times, what);
  }
  for (const sim::Verdict& verdict : summary.failures) {
    fmt::print("seed {} failed: {}: {}\n", verdict.seed, verdict.failure->check,
               verdict.failure->detail);
  }
  print_shares(summary);
  fmt::print("{} seeds, {} failed; {:.1f} s simulated in {:.1f} s\n", summary.seeds,
             summary.failures.size(), in_seconds(summary.simulated),
             in_seconds(clock_now() - began));
  if (summary.failures.empty()) return Exit::kOk;
  if (!tracing) {
    fmt::print("To replay: tenure sim {} --trace\n",
               flags.sweep.flags_for(summary.failures[0].seed));
  }
  return Exit::kFailed;
}

Command::Run define(CLI::App& command) {
  auto flags = std::make_shared<Flags>();
  command.add_option("--seeds", flags->seeds, "A seed, or a range A..B with both ends included")
      ->required();
  CLI::Option* servers =
      command.add_option("--servers", flags->sweep.servers, "Default: each seed chooses")
          ->check(CLI::Range(3U, kMaxServers));
  std::vector<std::string_view> kind_names;
  for (const sim::Kind one : sim::kKinds) kind_names.push_back(sim::name(one));
  CLI::Option* kind = command
                          .add_option("--kind", flags->kind,
                                      fmt::format("One of {}. Default: each seed has its own",
                                                  fmt::join(kind_names, ", ")))
                          ->check(unlisted(CLI::IsMember(kinds())));
  command.add_option("--threads", flags->sweep.threads, "Default: one for each core")
      ->check(CLI::Range(1, 1024));
  command.add_option("--most-failures", flags->sweep.most_failures, "Stop after this many")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  // Its first 2,000 seeds found 13 failures (journal/pod-map.md). Off, so that a seed alone names
  // the same run as before. Give it after any change to the map, moves or recovery.
  command.add_flag("--changes", flags->sweep.changes, "Add, remove and drain servers meanwhile")
      ->excludes(kind);
  command.add_flag("--trace", flags->trace, "Tell the story of one seed: faults and events");
  command.add_flag("--verbose", flags->verbose, "Trace every memory operation and call too");
  command.add_flag("--coverage", flags->coverage, "Count the faults dealt and the events reached");
  command.add_flag("--traffic", flags->traffic, "Count the datagrams of one mass fault instead")
      ->needs(servers)
      ->excludes(kind);
  return [flags] { return simulate(*flags); };
}

const Command kSim("sim", Section::kLab, "Run the protocol under simulated faults, seed by seed",
                   define);

}  // namespace
}  // namespace tenure::cli::sim_command
