#include <absl/strings/str_replace.h>

#include "cli/local/interrupt.h"
#include "cli/local/live_view.h"
#include "cli/remote/unstarted_restore.h"
#include "cli/target.h"
#include "lab/scenario/scenario.h"
#include "server/config/option_keys.h"

namespace tenure::cli::up_command {
namespace {

using server::LocalPod;
using server::PodOptions;

// A pod of 1,000 servers on two cores needs most of this.
constexpr Duration kFirstEpochPatience = 30s;

struct Flags {
  std::string dir;
  std::string scenario;
  bool stand_ins = false;
  bool detach = false;
  uint16_t first_port = 0;
  std::optional<uint64_t> after_epoch;
  PodOptions options;
  std::set<std::string_view> given;  // Of `options`.
};

// The flags, over the scenario if there is one, and otherwise over `options`. A scenario that names
// no durability gets that of `options`.
Result<PodOptions> wanted_options(const Flags& flags, PodOptions options) {
  if (!flags.scenario.empty()) {
    const auto scenario = scenario::read(flags.scenario, {}, {.durability = options.durability});
    if (!scenario) return tl::unexpected(scenario.error());
    options = scenario->pod;
  }
  server::for_each_option(
      [&](const server::OptionKey& key, auto& value, const auto& flag) {
        if (flags.given.contains(key.name)) value = flag;
      },
      options, flags.options);
  return options;
}

LocalPod::Lifetime lifetime_of(const Flags& flags) {
  if (flags.detach) return LocalPod::Lifetime::kDetached;
  return flags.dir.empty() ? LocalPod::Lifetime::kTemporary : LocalPod::Lifetime::kAttached;
}

// It is looked at without being owned first, so that a refusal stops nothing.
Result<LocalPod> resume(const Flags& flags) {
  auto pod = LocalPod::open(flags.dir);
  if (!pod) return pod;
  const auto wanted = wanted_options(flags, pod->options());
  if (!wanted) return tl::unexpected(wanted.error());
  if (const auto same = server::check_same(*wanted, pod->options()); !same) {
    return fail(
        "{} belongs to another pod, which has {}. Leave those settings out to resume it, or "
        "choose another directory",
        flags.dir, same.error());
  }
  const std::string& address = pod->servers().front().grpc;
  if (flags.first_port != 0 && !address.ends_with(fmt::format(":{}", flags.first_port))) {
    return fail("the pod in {} keeps its ports, from {} on; leave out --port", flags.dir, address);
  }
  return pod->check_ports()
      .and_then([&] { return allow_start(flags.dir, flags.after_epoch); })
      .and_then([&] { return LocalPod::open(flags.dir, lifetime_of(flags)); });
}

Result<LocalPod> create(const Flags& flags) {
  PodOptions defaults;
  // A pod with a folder of its own is meant to be resumed, and all its memories share one machine's
  // power.
  if (!flags.dir.empty()) defaults.durability = server::Durability::kDisk;
  return wanted_options(flags, defaults).and_then([&](const PodOptions& options) {
    return LocalPod::create(flags.dir, options, lifetime_of(flags), flags.first_port);
  });
}

Exit up(const Flags& flags) {
  const Interrupt interrupt;
  auto pod = LocalPod::is_in(flags.dir) ? resume(flags) : create(flags);
  if (!pod) return complain(Exit::kBadInput, pod.error());
  const Result<> started = (flags.stand_ins ? pod->use_stand_ins({}) : Result<>()).and_then([&] {
    return pod->start_all();
  });
  if (!started) {
    return complain(Exit::kBadInput, started.error());
  }
  note_started(pod->dir());

  if (flags.detach) {
    const auto settled = pod->await_epoch(kFirstEpochPatience, [&] { return interrupt.came(); });
    if (interrupt.came()) {
      static_cast<void>(pod->stop());
      return complain(Exit::kFailed, "interrupted, so the pod was stopped again");
    }
    if (!settled) {
      return complain(Exit::kFailed,
                      fmt::format("the pod is running, but {}. See `tenure doctor --dir {}`",
                                  settled.error(), flags.dir));
    }
    introduce(*pod, /*detached=*/true);
    return Exit::kOk;
  }

  introduce(*pod, /*detached=*/false);
  if (const auto shown = show_epochs(*pod, interrupt); !shown) {
    return complain(Exit::kFailed, shown.error());
  }
  if (const auto stopped = pod->stop(); !stopped) return complain(Exit::kFailed, stopped.error());
  std::puts("\nStopped.");
  return Exit::kOk;
}

template <typename Value>
CLI::Option* add_setting(CLI::App& command, const server::OptionKey& key, Value& value) {
  const std::string name = absl::StrReplaceAll(key.name, {{"_", "-"}});
  if constexpr (std::is_same_v<Value, bool>) {
    return command.add_flag(fmt::format("--{0},!--no-{0}", name), value, key.help);
  } else if constexpr (std::is_enum_v<Value>) {
    const auto names = server::names_of(value);
    const auto choose = [&value, names](const std::string& text) {
      value = Value(std::ranges::find(names, text) - names.begin());
    };
    return command.add_option_function<std::string>("--" + name, choose, key.help)
        ->check(CLI::IsMember(std::vector<std::string>(names.begin(), names.end())))
        ->type_name("")
        ->default_str(std::string(names[static_cast<size_t>(value)]));
  } else if constexpr (std::is_same_v<Value, std::optional<uint32_t>>) {
    return command.add_option("--" + name, value, key.help)->type_name("N");
  } else {
    return command.add_option("--" + name, value, key.help)->type_name("N")->capture_default_str();
  }
}

Command::Run define(CLI::App& command) {
  auto flags = std::make_shared<Flags>();
  CLI::Option* dir = add_pod_folder(
      command, flags->dir, "Create the pod here, or resume it. Without: a pod that Ctrl-C deletes");
  command.add_option("--scenario", flags->scenario, "Take [pod] and [fabric] from this file");
  command.add_flag("--detach", flags->detach, "Return once an epoch has settled")->needs(dir);
  // So --keepalive can be tried without storage. Off, since a stand-in would end the run of a real
  // daemon. Give it if there are none. There is no gain to measure (journal/keepalive.md).
  command.add_flag("--stand-ins", flags->stand_ins,
                   "With --keepalive: run `tenure keepalive` as each server's storage daemon");
  command.add_option("--port", flags->first_port,
                     "The first of 4 ports per server. Without: free ones");
  command.add_option("--after-epoch", flags->after_epoch, kHelpOnLateStart)->needs(dir);
  server::for_each_option(
      [&](const server::OptionKey& key, auto& value) {
        add_setting(command, key, value)
            ->group("Settings, which override the scenario's")
            ->each(
                [flags = flags.get(), key](const std::string&) { flags->given.insert(key.name); });
      },
      flags->options);
  return [flags] { return up(*flags); };
}

const Command kUp("up", Section::kLocalPod, "Start a pod on this machine, or resume one", define);

}  // namespace
}  // namespace tenure::cli::up_command
