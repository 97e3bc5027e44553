#include <absl/strings/str_replace.h>

#include <random>
#include <set>
#include <thread>

#include "base/clock.h"
#include "cli/local/interrupt.h"
#include "cli/remote/text.h"
#include "cli/remote/unstarted_restore.h"
#include "cli/target.h"
#include "lab/bench/faults/fault_clock.h"
#include "lab/bench/pod/local_system.h"

namespace tenure::cli::fault_command {
namespace {

constexpr Duration kPollPause = 20ms;

// The keys of a [[fault]] that take a value. Each is a flag.
struct Key {
  const char* name;
  const char* takes;
  const char* help;
};
constexpr Key kKeys[] = {
    {"pick", "PICK", "Whom it hits, such as random:25, racks:0,1, ids:3, all-but:1 or leader:7"},
    {"what", "{process,memory,server,daemon,machine}",
     "Default: process. A daemon is one of `up --stand-ins`, and a machine is all three"},
    {"for_ms", "N", "Undo it after this long. Without: it stays until `tenure fault undo`"},
    {"every_ms", "N", "Repeat it at this period, for 30 s or --until-ms"},
    {"until_ms", "N", "No repeat starts after this"},
    {"back", "{intact,empty,old,corrupt}", "What a restarted program finds"},
    {"links", "{both,messages,memory}", "Of a cut: what is lost"},
    {"by_ms", "N", "Of slow, slow-disk and skew: by how much"},
};

struct Flags {
  std::string dir;
  std::string harm;
  std::string scenario;
  std::optional<uint64_t> seed;
  std::vector<std::string> keys;  // As overrides of the first fault.
};

Result<scenario::Scenario> plan(const Flags& flags, const server::PodOptions& pod) {
  // Picks are checked against the real pod, whatever pod the file describes.
  std::vector<std::string> overrides = {fmt::format("pod.servers={}", pod.servers),
                                        fmt::format("pod.racks={}", pod.racks),
                                        fmt::format("pod.zones={}", pod.zones),
                                        fmt::format("pod.tie_breakers={}", pod.tie_breakers),
                                        fmt::format("pod.shards={}", pod.shards),
                                        fmt::format("pod.replicas={}", pod.replicas),
                                        fmt::format("pod.keepalive={}", pod.keepalive),
                                        "pod.candidates=0",
                                        "load={}",
                                        "phase=[]"};
  if (!flags.scenario.empty()) return scenario::read(flags.scenario, overrides);

  overrides.insert(overrides.end(), flags.keys.begin(), flags.keys.end());
  overrides.insert(overrides.end(), {"fault.0.at_ms=0", "fault.0.do=" + flags.harm});
  auto scenario = scenario::parse("[[fault]]", "", overrides);
  if (!scenario) {
    // There is no file, so the message begins with the key.
    constexpr std::string_view kTable = "fault.";
    const size_t table = scenario.error().find(kTable);
    return fail("{}",
                scenario.error().substr(table == std::string::npos ? 0 : table + kTable.size()));
  }
  scenario->seed = std::random_device()();
  scenario->length = std::max(scenario->length, scenario->faults.front().until + 1ms);
  return scenario;
}

// Says what has been done and undone since it was last asked, and returns whether there was any.
class Narrator {
 public:
  explicit Narrator(Instant start) : start_(start) {}

  bool tell(const bench::FaultLog& log) {
    const size_t before = told_.size();
    for (size_t i = 0; i < log.strikes.size(); ++i) {
      const bench::Strike& strike = log.strikes[i];
      if (told_.emplace(i, false).second) say(strike.at, "done", strike);
      if (strike.undone && told_.emplace(i, true).second) say(*strike.undone, "undone", strike);
    }
    return told_.size() > before;
  }

 private:
  void say(Instant at, std::string_view verb, const bench::Strike& strike) const {
    std::vector<uint32_t> servers;
    for (const ServerId server : strike.servers) servers.push_back(server.value);
    std::printf("%s\n", fmt::format("{:7.3f} s  {:<6}  {}: {}{}", in_seconds(at - start_), verb,
                                    describe(strike.fault), name_all("server", servers),
                                    strike.caught_write ? ", caught a write" : "")
                            .c_str());
    std::fflush(stdout);
  }

  Instant start_;
  std::set<std::pair<size_t, bool>> told_;
};

Exit apply(const scenario::Scenario& scenario, bench::LocalSystem& system) {
  const Interrupt interrupt;
  for (const scenario::Fault& fault : scenario.faults) {
    // Asking brings up to date where the groups lie.
    if (fault.pick.kind == scenario::Pick::Kind::kMemories) system.internals()->whole_memories();
  }
  const Instant start = clock_now() + bench::FaultClock::lead_time(scenario);
  bench::FaultClock clock(scenario, system, start, [](const auto&) { return clock_now(); });
  Narrator narrator(start);
  for (bool finished = false; !finished;) {
    std::this_thread::sleep_for(kPollPause);
    if (interrupt.came()) clock.hurry();
    finished = clock.finished();
    if (narrator.tell(clock.log())) static_cast<void>(system.machines()->write_pod_json());
  }
  const std::vector<std::string> errors = clock.log().errors;
  for (const std::string& error : errors) complain(Exit::kFailed, error);
  return errors.empty() ? Exit::kOk : Exit::kFailed;
}

Exit undo(bench::LocalMachines& machines) {
  const auto undone =
      machines.undo_everything().and_then([&] { return machines.write_pod_json(); });
  if (!undone) return complain(Exit::kFailed, undone.error());
  std::puts("Every program runs, and no fault is in force.");
  return Exit::kOk;
}

Exit run_fault(const Flags& flags) {
  if (flags.harm.empty() == flags.scenario.empty()) {
    return complain(Exit::kBadInput,
                    "name one fault, as in `kill --pick random:3`, or a --scenario");
  }
  // To undo a fault starts programs.
  auto pod = allow_start(flags.dir, std::nullopt).and_then([&] {
    return server::LocalPod::open(flags.dir);
  });
  if (!pod) return complain(Exit::kBadInput, pod.error());
  server::PodOptions grown = pod->options();
  grown.servers = pod->servers().size();
  auto scenario = flags.harm == "undo" ? scenario::Scenario{} : plan(flags, grown);
  if (!scenario) return complain(Exit::kBadInput, scenario.error());
  if (std::ranges::any_of(scenario->faults, &scenario::Fault::hits_daemon) &&
      !pod->has_stand_ins()) {
    return complain(Exit::kBadInput,
                    "only stand-in daemons can be hit, and `tenure up --stand-ins` starts those");
  }
  scenario->seed = flags.seed.value_or(scenario->seed);

  const auto system = bench::LocalSystem::open(*pod, scenario->seed);
  if (!system) return complain(Exit::kFailed, system.error());
  return flags.harm == "undo" ? undo(*(*system)->machines()) : apply(*scenario, **system);
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  add_pod_folder(command, flags->dir, "The directory of a local pod")->required();
  command.add_option("fault", flags->harm, "What to do. The last undoes every fault")
      ->type_name("{kill,power,pause,tear,hold,cut,slow,slow-disk,skew,hang,undo}");
  CLI::Option* scenario =
      command.add_option("--scenario", flags->scenario, "Apply the faults of this file instead")
          ->type_name("FILE");
  command.add_option("--seed", flags->seed, "Fixes the random choices")->type_name("N");
  for (const auto& [key, takes, help] : kKeys) {
    const auto set = [flags = flags.get(), key](const std::string& value) {
      flags->keys.push_back(fmt::format("fault.0.{}={}", key, value));
    };
    command
        .add_option_function<std::string>("--" + absl::StrReplaceAll(key, {{"_", "-"}}), set, help)
        ->type_name(takes)
        ->excludes(scenario);
  }
  command
      .add_flag_callback(
          "--one-way", [flags = flags.get()] { flags->keys.push_back("fault.0.one_way=true"); },
          "Of a cut: lose only what the picked servers send")
      ->excludes(scenario);
  command.footer("It returns once the fault is undone. Ctrl-C undoes it early.");
  return [flags] { return run_fault(*flags); };
}

const Command kFault("fault", Section::kLocalPod, "Kill, pause or cut off parts of a local pod",
                     define);

}  // namespace
}  // namespace tenure::cli::fault_command
