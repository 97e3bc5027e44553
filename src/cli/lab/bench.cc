#include <fstream>

#include "base/clock.h"
#include "cli/command.h"
#include "cli/local/interrupt.h"
#include "cli/target.h"
#include "lab/bench/pod/local_system.h"
#include "lab/bench/pod/remote_system.h"
#include "lab/bench/pod/tenure_file.h"
#include "lab/bench/run.h"
#include "lab/etcd/system.h"

namespace tenure::cli::bench_command {
namespace {

using server::LocalPod;

constexpr Duration kFirstEpochPatience = 60s;

struct Flags {
  std::string file;
  std::vector<std::string> overrides;
  std::optional<uint64_t> seed;
  std::string json;
  std::string html;
  std::string dir;
  std::string pod;
  std::string notes;
  uint32_t clock_error_ms = 50;
  bool quiet = false;
  std::optional<etcd::Options> etcd;  // Empty: Tenure.
  bench::RunOptions run;
};

Result<bench::Report> run_on_fresh_pod(const scenario::Scenario& scenario, const Flags& flags) {
  server::PodOptions options = scenario.pod;
  if (options.candidate_seed == 0) options.candidate_seed = mix(scenario.seed) | 1;
  auto pod = LocalPod::create(
      flags.dir, options,
      flags.dir.empty() ? LocalPod::Lifetime::kTemporary : LocalPod::Lifetime::kAttached);
  if (!pod) return tl::unexpected(pod.error());
  std::string_view daemon =
      scenario.keep_sets ? "serve --keep-notes --keep-sets" : "serve --keep-notes";
  // The bench then acts as the primaries itself, which would end a daemon that holds the tenures.
  if (scenario.reshard && scenario.reshard->drop_candidates > 0) daemon = "keepalive";
  bench::RunOptions run = flags.run;
  run.started_at = clock_now();
  return (options.keepalive ? pod->use_stand_ins(scenario.daemon_ttl, daemon) : Result<>())
      .and_then([&] { return pod->start_all(); })
      .and_then([&] { return pod->await_epoch(kFirstEpochPatience, flags.run.interrupted); })
      .and_then([&] { return bench::LocalSystem::open(*pod, scenario.seed); })
      .and_then([](std::unique_ptr<bench::LocalSystem> system) {
        return system->check_countable().map([&] { return std::move(system); });
      })
      .and_then([&](auto system) { return bench::run(scenario, *system, run); });
}

Result<bench::Report> run_on_etcd(const scenario::Scenario& scenario, const Flags& flags) {
  return etcd::start(scenario, *flags.etcd).and_then([&](auto system) {
    return bench::run(scenario, *system, flags.run);
  });
}

Result<bench::Report> run_on_given_pod(scenario::Scenario scenario, const client::Options& pod,
                                       const Flags& flags) {
  const auto system = bench::join_pod(pod, flags.clock_error_ms * 1ms);
  if (!system) return tl::unexpected(system.error());
  if (!scenario.faults.empty()) {
    fmt::print(stderr,
               "Leaving out the scenario's faults, since the pod is not the bench's own.\n");
    scenario.faults.clear();
  }
  for (auto& [from, load] : scenario.phases) {
    load.moves_per_epoch = std::min(load.moves_per_epoch, (*system)->geometry().shards);
  }
  bench::RunOptions run = flags.run;
  if (!flags.notes.empty())
    run.tenure_notes = [&] { return bench::read_tenure_files(flags.notes); };
  return bench::run(scenario, **system, run);
}

// So that a long run does not end with nowhere to put its report. It changes nothing.
Result<> check_writable(const std::string& path) {
  std::error_code ignored;
  const bool existed = std::filesystem::exists(path, ignored);
  if (path.empty()) return {};
  if (!std::ofstream(path, std::ios::app)) return fail("cannot write {}", path);
  if (!existed) std::filesystem::remove(path, ignored);
  return {};
}

Result<> check_input(const scenario::Scenario& scenario, const Flags& flags) {
  if (std::error_code error;
      std::filesystem::exists(flags.dir, error) && !std::filesystem::is_empty(flags.dir, error)) {
    return fail("the bench needs a fresh pod, but {} is not empty", flags.dir);
  }
  if (flags.etcd && !(flags.dir.empty() && flags.pod.empty())) {
    return fail("--dir and --pod name a Tenure pod, so they do not go with etcd");
  }
  return LocalPod::check(scenario.pod)
      .and_then([&] { return flags.etcd ? etcd::check(scenario) : Result<>(); })
      .and_then([&] { return check_writable(flags.json); })
      .and_then([&] { return check_writable(flags.html); });
}

Result<> save(const std::string& path, const std::string& text) {
  if (path.empty() || std::ofstream(path) << text << std::flush) return {};
  return fail("cannot write {}", path);
}

Exit run_bench(Flags flags) {
  auto scenario = scenario::read(flags.file, flags.overrides);
  if (!scenario) return complain(Exit::kBadInput, scenario.error());
  scenario->seed = flags.seed.value_or(scenario->seed);
  if (const auto fine = check_input(*scenario, flags); !fine) {
    return complain(Exit::kBadInput, fine.error());
  }
  const auto given_pod = flags.pod.empty() ? client::Options{} : options_for({.dir = flags.pod});
  if (!given_pod) return complain(Exit::kBadInput, given_pod.error());

  const Interrupt interrupt;
  flags.run.interrupted = [&] { return interrupt.came(); };
  if (!flags.quiet) {
    fmt::print(stderr, "Running {} for {:g} s.\n", scenario->name, in_seconds(scenario->length));
    flags.run.on_progress = [](const bench::Progress& progress) {
      std::fputs(to_text(progress).c_str(), stderr);
    };
  }
  const auto report = flags.etcd          ? run_on_etcd(*scenario, flags)
                      : flags.pod.empty() ? run_on_fresh_pod(*scenario, flags)
                                          : run_on_given_pod(*scenario, *given_pod, flags);
  if (!report) return complain(Exit::kFailed, report.error());

  std::fputs(("\n" + to_text(*report)).c_str(), stdout);
  const auto saved = save(flags.json, to_json(*report)).and_then([&] {
    return save(flags.html, to_html(*report));
  });
  if (!saved) return complain(Exit::kFailed, saved.error());
  return report->passed() ? Exit::kOk : Exit::kFailed;
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  const auto seconds = std::make_shared<std::string>();
  command.add_option("scenario", flags->file, "A file as in scenarios/README.md")->required();
  command.add_option("--seed", flags->seed, "Replace the scenario's seed")->type_name("N");
  command.add_option("--seconds", *seconds, "Replace its measured time")->type_name("N");
  command.add_option("--set", flags->overrides, "Replace any key, as in pod.servers=8")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--json", flags->json, "Write the report here")->type_name("FILE");
  command.add_option("--html", flags->html, "Write it as a page, with a chart")->type_name("FILE");
  command.add_flag("--quiet", flags->quiet, "Show no progress");
  CLI::Option* pod =
      command
          .add_option("--pod", flags->pod, "Use the running pod of this pod.json, without faults")
          ->type_name("FILE");
  command.add_option("--clock-error-ms", flags->clock_error_ms, "How far its clocks may be ahead")
      ->type_name("N")
      ->capture_default_str()
      ->needs(pod);
  CLI::Option* faults = command
                            .add_option("--faults", flags->run.fault_record,
                                        "Your own record of the faults done to it")
                            ->type_name("FILE")
                            ->needs(pod);
  command
      .add_option("--notes", flags->notes, "The notes of its `tenure serve`, to time write stalls")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory)
      ->needs(faults);
  command.add_option("--dir", flags->dir, "Make the pod here, and keep its files and logs")
      ->type_name("DIR")
      ->excludes(pod);
  command.add_option("--callers", flags->run.callers, "Clients that propose and read")
      ->check(CLI::Range(1, 256));
  command.add_option("--watchers", flags->run.watchers, "Clients that share the measured watch")
      ->check(CLI::Range(1, 256));
  const auto system = std::make_shared<std::string>("tenure");
  const auto election_ms = std::make_shared<uint32_t>();
  command.add_option("--system", *system, "Run the same job on etcd instead")
      ->check(CLI::IsMember({"tenure", "etcd", "etcd-per-key"}));
  command.add_option("--etcd-election-ms", *election_ms, "Replace etcd's election timeout")
      ->check(CLI::Range(5, 50'000));
  return [=] {
    if (*system != "tenure") {
      flags->etcd = {*system == "etcd" ? etcd::Packing::kPacked : etcd::Packing::kPerKey,
                     *election_ms};
    }
    if (!seconds->empty()) flags->overrides.push_back("seconds=" + *seconds);
    return run_bench(*flags);
  };
}

const Command kBench("bench", Section::kLab, "Run a scenario, check every answer, and report",
                     define);

}  // namespace
}  // namespace tenure::cli::bench_command
