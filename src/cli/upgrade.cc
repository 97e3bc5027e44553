#include <thread>

#include "base/clock.h"
#include "cli/remote/installed_survey.h"
#include "cli/remote/text.h"
#include "cli/restart.h"
#include "cli/upgrade_tables.h"
#include "pod/map/switching.h"
#include "server/config/pod_file.h"
#include "server/config/release.h"
#include "server/config/version.h"

namespace tenure::cli::upgrade_command {
namespace {

using server::this_release;
using Status = v1::StatusResponse;

// The shards of a server that dies during the switch wait for this long, so it is far shorter than
// an operator's restart.
constexpr Duration kUsualLength = 20s;
constexpr Duration kLookEvery = 50ms;

struct Flags {
  bool only_checks = false;
  bool is_one_way = false;
  std::optional<uint64_t> length_ms;
};

// What one of its processes says of the pod.
struct Running {
  server::Release release;
  pod::PodMap map;

  // It differs from the process's own between a switch's decision and its time.
  uint16_t decided_protocol() const {
    return pod::protocol_of(map.last_switch.generation, release.protocol);
  }
  // The switch announced that restart, and the command that should have ended it has not.
  bool has_unfinished_switch() const {
    return map.restart && map.restart->began <= map.last_switch.at;
  }
};

Result<pod::PodMap> read_map(ByteView bytes) {
  auto map = decode<pod::PodMap>(bytes);
  if (!map) return fail("nothing has changed: this release cannot read the pod's map");
  return *std::move(map);
}

// An empty change is answered from the map's log, and not from what one process has heard. If the
// pod was taken back, that is first noted in the map. Otherwise the map stays as it is.
Result<pod::PodMap> newest_map(Changing& changing) {
  v1::ChangeRequest no_change;
  no_change.mutable_shards();
  return changing.decide(no_change).and_then(
      [](const v1::ChangeResponse& decided) { return read_map(decided.map()); });
}

Result<Running> ask_one_process(Changing& changing) {
  client::Client& client = changing.target.client;
  const auto described = client.describe(changing.timeout_for_look());
  if (!described) return fail("{}", explain(described.error()));
  const server::Release release{static_cast<uint16_t>(described->protocol()), described->format()};
  if (release.protocol == 0) {
    return fail(
        "nothing has changed: the pod runs a release before 0.6.0, which cannot switch. Stop it "
        "and start it on 0.6.0, as that release's changelog says");
  }
  if (release.format > this_release().format) {
    return fail(
        "nothing has changed: the pod writes format {}, and this release reads only up to {}. The "
        "only way back to it is `tenure restore`, from a backup that was made before the upgrade",
        release.format, this_release().format);
  }
  return read_map(described->map()).map([&](pod::PodMap map) {
    return Running{release, std::move(map)};
  });
}

// A map that names another protocol than its process speaks has two meanings: a switch is under
// way, or the pod was taken back and this map does not say so yet. Only the newest map tells which,
// and the pod gives none while its processes replace their programs.
Result<Running> look_at_pod(Changing& changing) {
  for (;; std::this_thread::sleep_for(kLookEvery)) {
    Result<Running> pod = ask_one_process(changing);
    if (!pod || pod->decided_protocol() == pod->release.protocol) return pod;
    Result<pod::PodMap> newest = newest_map(changing);
    if (newest) return Running{pod->release, *std::move(newest)};
    if (!changing.is_out_of_time()) continue;
    return fail(
        "the pod cannot say whether it is switching or was taken back ({}). See `tenure doctor`, "
        "and then run this again",
        newest.error());
  }
}

// Another run of this command may decide the switch at any moment, even one that has been killed.
// Whatever this run then does fails, since the pod is switching.
bool is_switch_decided(Changing& changing) {
  const uint16_t own = this_release().protocol;
  if (const auto map = newest_map(changing))
    return pod::protocol_of(map->last_switch.generation, 0) == own;
  const Result<Running> pod = look_at_pod(changing);
  return pod && pod->decided_protocol() == own;
}

std::string way_back_from(const Running& pod) {
  if (pod.release.format == this_release().format) {
    return "You can go back afterwards: install the pod's present release again, and run its "
           "`tenure upgrade`.";
  }
  return fmt::format(
      "This release writes format {}, which the pod's present one cannot read. The only way back "
      "is a backup that the present release has made.",
      this_release().format);
}

// Yields what the operator should know before the switch.
Result<std::string> check(Changing& changing, const Running& pod) {
  if (auto allowed = pod::check_may_switch(pod.map); !allowed)
    return tl::unexpected(allowed.error());
  const Result<Status> status = changing.status();
  if (!status) return tl::unexpected(status.error());
  const auto survey = survey_installed(*status, changing.target.client.options());
  if (!survey) return tl::unexpected(survey.error());
  const auto shards = server::PodFile::parse(survey->pod_toml, "the pod's pod.toml")
                          .and_then([&](const server::PodFile& settings) {
                            return compare_tables(changing.target.client, settings.shape());
                          });
  if (!shards) return tl::unexpected(shards.error());
  std::string text = fmt::format(
      "Release {} is installed wherever a process runs, and reads the same values and sets of all "
      "{} shards from the pod's logs as the pod does.\n",
      server::program_version(), *shards);
  if (!survey->absent.empty()) {
    text +=
        fmt::format("No process runs on {}. After the switch, only this release will run there.\n",
                    name_all("server", survey->absent));
  }
  return text + way_back_from(pod);
}

Result<> decide_switch(Changing& changing, uint64_t length_ms) {
  if (auto announced = restart_command::announce(changing, length_ms); !announced) {
    if (is_switch_decided(changing)) return {};
    return fail(
        "no switch was decided, since not every group took the restart that comes before "
        "it ({}). See `tenure doctor`, and then run this again",
        announced.error());
  }
  v1::ChangeRequest request;
  request.mutable_upgrade()->set_protocol(this_release().protocol);
  request.mutable_upgrade()->set_restart_ms(length_ms);
  const auto decided = changing.decide(request);
  if (decided || is_switch_decided(changing)) return {};
  // If this fails too, the restart ends by itself.
  v1::ChangeRequest end;
  end.mutable_restart();
  std::ignore = changing.decide(end);
  return tl::unexpected(decided.error());
}

Result<> await_new_processes(Changing& changing) {
  for (;; std::this_thread::sleep_for(kLookEvery)) {
    const auto pinged = changing.target.client.ping(changing.timeout_for_look());
    if (pinged && pinged->protocol() == this_release().protocol) return {};
    if (!changing.is_out_of_time()) continue;
    return fail(
        "the switch is decided, but no process of this release answers yet. Their logs say why. "
        "Then run this again");
  }
}

Result<std::string> finish(Changing& changing) {
  std::vector<uint32_t> awaited;
  const Result<Status> status =
      await_new_processes(changing)
          .and_then([&] { return restart_command::await_servers(changing, awaited); })
          .and_then([&](const Status&) { return restart_command::announce(changing, 0); });
  if (!status) return tl::unexpected(status.error());
  std::string done = fmt::format("The pod runs release {}.", server::program_version());
  if (awaited.empty()) return done;
  return fail(
      "{} But {} did not come back in time, so shards have failed over. See `tenure doctor`", done,
      name_all("server", awaited));
}

Result<std::string> run(Changing& changing, const Flags& flags) {
  const uint16_t own = this_release().protocol;
  changing.share_one_wait();
  const Result<Running> pod = look_at_pod(changing);
  if (!pod) return tl::unexpected(pod.error());
  if (pod->decided_protocol() == own) {
    if (pod->release.protocol == own && !pod->has_unfinished_switch()) {
      return fmt::format(
          "The pod has this release's protocol, {}, so there is nothing to switch. A process that "
          "runs another program than the installed one only needs a restart.",
          own);
    }
    if (!flags.only_checks) return finish(changing);
    return "The switch to this release is decided. `tenure upgrade` finishes it.";
  }
  if (pod->decided_protocol() != pod->release.protocol)
    return fail("nothing has changed: the pod is switching to another release. Try again");

  Result<std::string> findings = check(changing, *pod).map_error([](const std::string& why) {
    return "nothing has changed: " + why;
  });
  if (flags.only_checks) return findings;
  if (!findings) return is_switch_decided(changing) ? finish(changing) : findings;
  if (pod->release.format != this_release().format && !flags.is_one_way)
    return fail("nothing has changed. {} Take one, and add --one-way", way_back_from(*pod));
  if (!changing.target.json) {
    fmt::print("{}\n", *findings);
    std::fflush(stdout);
  }
  // The check's time does not count, since it grows with the pod.
  changing.share_one_wait();
  return decide_switch(changing, flags.length_ms.value_or(kUsualLength / 1ms)).and_then([&] {
    return finish(changing);
  });
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_flag("--check", flags->only_checks, "Make every check, and change nothing");
  // Off, so that nobody gives up the way back unawares. Give it once you have a backup
  // (journal/switching-releases.md).
  command.add_flag("--one-way", flags->is_one_way,
                   "Switch though the pod's present release could not read what this one writes");
  add_length_of_time(
      command, flags->length_ms, pod::Restart::kLongest,
      fmt::format("How long shards wait for a server, at most. Default: {}s", kUsualLength / 1s));
  command.footer(
      "Install a release on every server, and then run that release's `tenure upgrade`. It may\n"
      "also be an earlier one. Epochs go on, and no shard moves. It is safe to repeat.");
  return Changing::define(command, [flags](Changing& changing) { return run(changing, *flags); });
}

const Command kUpgrade("upgrade", Section::kOperator, "Switch a running pod to this release",
                       define);

}  // namespace
}  // namespace tenure::cli::upgrade_command
