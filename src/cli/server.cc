#include "cli/server.h"

#include <map>

#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "pod/calls.h"
#include "pod/change_calls.h"

namespace tenure::cli::server_command {
namespace {

Exit list(Target target) {
  const auto status = target.client.status();
  if (!status) return complain(status.error());
  if (target.json) {
    print_json(to_json(*status)["servers"]);
    return Exit::kOk;
  }
  std::vector<Row> rows = {{"SERVER", "ZONE", "RACK", "CELL", "ADDRESS", "WEIGHT", "STANDING"}};
  for (const auto& server : status->servers()) {
    rows.push_back({std::to_string(server.id()), std::to_string(server.zone()),
                    std::to_string(server.rack()), std::to_string(server.cell()), server.grpc(),
                    std::to_string(server.weight()), standing_text(server.standing())});
  }
  drop_default_labels(rows);
  fmt::print("pod map {}\n\n{}", status->map_version(), table(rows));
  if (const std::string held = what_holds_removals(*status); !held.empty())
    fmt::print("{}\n", held);
  for (const auto& server : status->servers()) {
    if (server.memory_kept_ms() == 0) continue;
    fmt::print("memory {} keeps its places for another {:.1f} minutes\n", server.id(),
               server.memory_kept_ms() / 6e4);
  }
  for (const auto& server : status->servers()) {
    if (!server.awaits_swap()) continue;
    fmt::print(
        "server {0} awaits its blank machine, and joins no set of copies in sync until then. If "
        "its replacement failed, repeat it, or call it off with `tenure server undrain {0}`\n",
        server.id());
  }
  for (const auto& group : status->groups()) {
    if (group.cell() == group.goal_cell()) continue;
    fmt::print("group {} is moving from cell {} to cell {}, and is now on memories {}\n",
               group.id(), group.cell(), group.goal_cell(),
               ranges({group.memories().begin(), group.memories().end()}));
  }
  return Exit::kOk;
}

// Returns what parses them, once the command line has been read.
std::function<Result<Ids>()> add_ids(CLI::App& command) {
  const auto words = std::make_shared<std::vector<std::string>>();
  command.add_option("SERVERS", *words, "Such as 3 or 0-7,12")->required();
  return [words] { return parse_ranges(fmt::format("{}", fmt::join(*words, ",")), kMaxServers); };
}

Command::Run define_for_ids(CLI::App& command,
                            const std::function<Result<std::string>(Changing&, const Ids&)>& run) {
  return Changing::define(command, [parse = add_ids(command), run](Changing& changing) {
    const Result<Ids> ids = parse();
    changing.bad_input = !ids;
    return ids.and_then([&](const Ids& parsed) { return run(changing, parsed); });
  });
}

Command::Run define_ok_to_stop(CLI::App& command) {
  return on_pod(command, [parse = add_ids(command)](Target target) {
    const Result<Ids> ids = parse();
    return ids ? ok_to_stop(target, *ids) : complain(Exit::kBadInput, ids.error());
  });
}

Command::Run define_drain(CLI::App& command) {
  const auto flags = std::make_shared<DrainFlags>();
  // ChangeRequest.force_drain in tenure.proto says why this is off, and when to give it.
  command.add_flag("--force", flags->force, "Even if stopping them would stop a group or a shard");
  command
      .add_option_function<std::string>(
          "--owner", [flags](const std::string& name) { flags->owner = name; },
          "Whose drain it is. Only its owner may repeat it. Default: the shell or script that "
          "calls")
      ->type_name("NAME");
  add_length_of_time(
      command, flags->keep_memory_ms, pod::Drain::kLongestKeep,
      fmt::format("How long their memories may be away without being replaced. Default: {}m",
                  pod::Drain::kUsualKeep / 1min));
  return define_for_ids(command, [flags](Changing& changing, const Ids& ids) {
    return drain(changing, ids, *flags);
  });
}

Command::Run define_undrain(CLI::App& command) {
  const auto awaits_sync = std::make_shared<bool>();
  // Off, since only the storage daemons can end that wait. Give it in a rolling reboot, so that the
  // next drain finds every copy there (journal/maintenance.md).
  command.add_flag("--wait-in-sync", *awaits_sync,
                   "Also wait until they are confirmed copies of all their shards again");
  return define_for_ids(command, [awaits_sync](Changing& changing, const Ids& ids) {
    return undrain(changing, ids, *awaits_sync);
  });
}

std::shared_ptr<Folders> add_folder_flags(CLI::App& command) {
  const auto folders = std::make_shared<Folders>();
  command.add_option("--like", folders->like, "Any server's server.toml, to take settings from")
      ->type_name("FILE");
  command.add_option("--out", folders->out, "Where to write a folder for each new machine")
      ->type_name("DIR");
  return folders;
}

Command::Run define_add(CLI::App& command) {
  const auto newcomers = std::make_shared<Newcomers>();
  auto* places =
      command.add_option("PLACES", newcomers->places, "Each as ADDRESS@RACK[,zone=N][,weight=N]");
  command.add_option("--count", newcomers->count, "For a local pod: how many to make and start")
      ->check(CLI::Range(1U, kMaxServers))
      ->excludes(places);
  return Changing::define(command,
                          [newcomers, folders = add_folder_flags(command)](Changing& changing) {
                            return add(changing, *newcomers, *folders);
                          });
}

void add_risk_flags(CLI::App& command, Risk& risk, const std::string& help_of_force) {
  // ChangeRequest in tenure.proto says why these are off, and when to give them.
  command.add_flag("--force", risk.force, help_of_force);
  auto* is_lost = command.add_flag(
      "--disk-is-lost", risk.is_disk_lost,
      "Like --force, but list the shards that may have their only good copy there");
  command.add_flag("--confirm", risk.confirms_loss, "Give those copies up")->needs(is_lost);
}

Command::Run define_remove(CLI::App& command) {
  const auto risk = std::make_shared<Risk>();
  add_risk_flags(command, *risk,
                 "Wait only for one copy of each shard, and for no history that only a server "
                 "which is down has");
  return define_for_ids(
      command, [risk](Changing& changing, const Ids& ids) { return remove(changing, ids, *risk); });
}

Command::Run define_replace(CLI::App& command) {
  const auto wanted = std::make_shared<Replacement>();
  command.add_option("SERVER", wanted->id, "Its id")->required();
  command.add_option("--address", wanted->address, "Of the new machine, if it differs");
  add_risk_flags(command, wanted->risk,
                 "Even if that leaves a shard with one copy, or gives up history that only its "
                 "memory has, which is down");
  // ChangeRequest.Replace in tenure.proto says why this is off, and when to give it.
  command
      .add_flag("--keeps-data", wanted->keeps_data,
                "Its shards' data moves with it, so it stays in every set")
      ->needs("--address");
  return Changing::define(command, [=, folders = add_folder_flags(command)](Changing& changing) {
    return replace(changing, *wanted, *folders);
  });
}

Command::Run define_lost_disk(CLI::App& command) {
  const auto is_confirmed = std::make_shared<bool>();
  command.add_flag("--confirm", *is_confirmed, "Give your word without being asked");
  return define_for_ids(command, [is_confirmed](Changing& changing, const Ids& ids) {
    return lose_disks(changing, ids, *is_confirmed);
  });
}

Command::Run define_relabel(CLI::App& command, LabelPart part) {
  const auto words = std::make_shared<std::vector<std::string>>();
  command.add_option("SETTINGS", *words, "Each as SERVERS=NUMBER, such as 0-7,12=2")->required();
  const auto force = std::make_shared<bool>();
  // ChangeRequest.Relabel in tenure.proto says why this is off, and when to give it.
  if (part == LabelPart::kZone)
    command.add_flag("--force", *force, "Even if the loss of one zone could then stop a group");
  return Changing::define(
      command, [=](Changing& changing) { return relabel(changing, *words, part, *force); });
}

Command::Run define(CLI::App& command) {
  std::map<const CLI::App*, Command::Run> runs;
  const auto sub = [&](const char* name, const char* summary, auto define_one, auto... more) {
    CLI::App* flags = command.add_subcommand(name, summary);
    runs[flags] = define_one(*flags, more...);
  };
  sub("list", "Show each server's standing, and the groups that are moving", on_pod, list);
  sub("ok-to-stop", "Exit with 0 only if every group and shard can spare servers",
      define_ok_to_stop);
  sub("drain", "Move primaries and leadership off servers, for maintenance", define_drain);
  sub("undrain", "Let drained or leaving servers gain primaries again", define_undrain);
  sub("add", "Add servers, and give them their share of the groups", define_add);
  sub("remove", "Move all copies and history off servers, and take them out for good",
      define_remove);
  sub("replace", "Put a blank machine in a server's place", define_replace);
  sub("lost-disk", "Let the shards that wait for these servers' data disks go on without them",
      define_lost_disk);
  sub("zone", "Say which servers can fail together", define_relabel, LabelPart::kZone);
  sub("weight", "Give servers larger or smaller shares of the primaries", define_relabel,
      LabelPart::kWeight);
  command.require_subcommand(1);
  command.footer(
      "A change goes on by itself once it is decided, and is safe to repeat. One that would\n"
      "cost a log its majority, or a shard its last copy in sync, is refused. All but `list`\n"
      "need an admin token.");
  return [&command, runs] { return runs.at(command.get_subcommands().front())(); };
}

const Command kServer("server", Section::kOperator, "Drain, add, remove or replace servers",
                      define);

}  // namespace
}  // namespace tenure::cli::server_command
