#include <algorithm>
#include <map>

#include "cli/remote/output.h"
#include "cli/remote/shard_numbers.h"
#include "cli/remote/text.h"
#include "cli/target.h"
#include "server/diagnosis/diagnosis.h"
#include "server/diagnosis/states.h"

namespace tenure::cli::status_command {
namespace {

using Status = v1::StatusResponse;

// Beyond this, `--groups` is the place to look.
constexpr size_t kMostAilingGroups = 20;

struct Flags {
  bool servers = false;
  bool groups = false;
};

std::string list(const auto& numbers) { return ranges({numbers.begin(), numbers.end()}); }

// As "47 of 48".
std::string servers_where(const Status& status, auto condition) {
  int all = 0;
  int some = 0;
  for (const Status::Server& server : status.servers()) {
    if (server.standing() == v1::STANDING_REMOVED) continue;
    ++all;
    some += std::invoke(condition, server);
  }
  return fmt::format("{} of {}", some, all);
}

std::string daemons_in(const Status& status) {
  return has_daemons(status) ? servers_where(status, daemon_calls) : "-";
}

// Its last column is about storage daemons, which not every pod knows of.
void print_table(const Status& status, std::vector<Row> rows) {
  if (!has_daemons(status)) {
    for (Row& row : rows) row.pop_back();
  }
  fmt::print("{}", table(rows));
}

struct Settling {
  int groups = 0;
  double slowest_ms = 0;
};

Settling settling_in(const Status& status) {
  Settling settling;
  for (const Status::Group& group : status.groups()) {
    if (!is_deciding(status, group)) continue;
    ++settling.groups;
    settling.slowest_ms = std::max(settling.slowest_ms, group.settle_us() / 1e3);
  }
  return settling;
}

std::string state_of_shards(const Status& status) {
  uint32_t held = 0;
  for (const Status::Server& server : status.servers()) held += server.primaries();
  const uint32_t without = shards_without_primary(status);
  std::string text = fmt::format("{} have a primary, {} have none", held, without);
  if (const uint64_t unanswered = shards_unanswered(status); unanswered > 0)
    text += fmt::format(", and no leader answers for {}", unanswered);
  if (held == 0) return text;
  const auto& busiest = *std::ranges::max_element(status.servers(), {}, &Status::Server::primaries);
  return text + fmt::format("; server {} holds the most, {}", busiest.id(), busiest.primaries());
}

void print_summary(const Status& status) {
  const Settling settling = settling_in(status);
  std::vector<Row> rows = {
      {"pod",
       fmt::format("{}, {} shards, as server {} sees it{}", status.pod_id(), shards_in(status),
                   status.answered_by(), may_be_cut_off(status) ? ", which may be cut off" : "")},
      {"epoch", fmt::format("{}, one every {} ms", current_epoch(status), status.epoch_ms())},
      {"groups", fmt::format("{} of {} settling, the slowest in {:.1f} ms", settling.groups,
                             status.groups_size(), settling.slowest_ms)},
      {"shards", state_of_shards(status)},
      {"pod map", fmt::format("version {}, {}", status.map_version(), map_state(status))},
      {"processes", servers_where(status, &Status::Server::process_up) + " up"},
      {"memories", servers_where(status, &Status::Server::memory_up) + " up"}};
  if (has_daemons(status)) rows.push_back({"daemons", daemons_in(status) + " on time"});
  if (const std::string sets = short_sets_text(status); !sets.empty())
    rows.push_back({"sets", sets});
  if (const std::string restart = restart_text(status); !restart.empty())
    rows.push_back({"restart", restart});
  fmt::print("{}\n", table(rows));
}

void print_racks(const Status& status) {
  struct Rack {
    std::vector<uint32_t> servers, processes_down, memories_down, disks_failing, daemons_down;
    uint32_t primaries = 0;
  };
  std::map<std::pair<uint32_t, uint32_t>, Rack> racks;  // By zone first.
  for (const Status::Server& server : status.servers()) {
    Rack& rack = racks[{server.zone(), server.rack()}];
    rack.servers.push_back(server.id());
    rack.primaries += server.primaries();
    if (is_process_down(server)) rack.processes_down.push_back(server.id());
    if (is_memory_down(server)) rack.memories_down.push_back(server.id());
    if (is_daemon_down(server)) rack.daemons_down.push_back(server.id());
    if (server.disk_failing()) rack.disks_failing.push_back(server.id());
  }
  std::vector<Row> rows = {{"ZONE", "RACK", "SERVERS", "PRIMARIES", "PROCESSES DOWN",
                            "MEMORIES DOWN", "DISKS FAILING", "DAEMONS DOWN"}};
  for (const auto& [id, rack] : racks) {
    rows.push_back({std::to_string(id.first), std::to_string(id.second),
                    std::to_string(rack.servers.size()), std::to_string(rack.primaries),
                    ranges(rack.processes_down), ranges(rack.memories_down),
                    ranges(rack.disks_failing), ranges(rack.daemons_down)});
  }
  drop_default_labels(rows);
  print_table(status, rows);
}

void print_servers(const Status& status) {
  std::map<int32_t, std::vector<uint32_t>> leads;
  for (const Status::Group& group : status.groups()) leads[group.leader()].push_back(group.id());
  std::vector<Row> rows = {{"SERVER", "ZONE", "RACK", "CELL", "ADDRESS", "WEIGHT", "PRIMARIES",
                            "PROCESS", "MEMORY", "ACCESSORS", "LEADS", "DAEMON"}};
  for (const Status::Server& server : status.servers()) {
    rows.push_back({std::to_string(server.id()), std::to_string(server.zone()),
                    std::to_string(server.rack()), std::to_string(server.cell()), server.grpc(),
                    std::to_string(server.weight()), std::to_string(server.primaries()),
                    process_state(server), memory_state(server), list(server.remote_accessors()),
                    ranges(leads[static_cast<int32_t>(server.id())]),
                    daemon_text(server.daemon())});
  }
  drop_default_labels(rows);
  print_table(status, rows);
}

void print_groups(const Status& status, bool all) {
  std::vector<Row> rows = {
      {"GROUP", "LEADER", "MEMORIES", "VOTING", "WHOLE", "EPOCH", "SETTLE MS", "STATE"}};
  size_t left_out = 0;
  for (const Status::Group& group : status.groups()) {
    const std::string state = group_state(status, group);
    if (!all && state == "ok") continue;
    if (!all && rows.size() > kMostAilingGroups) {
      ++left_out;
      continue;
    }
    rows.push_back({std::to_string(group.id()), primary_text(group.leader()),
                    list(group.memories()), std::to_string(group.voting_size()),
                    std::to_string(group.whole_memories()), std::to_string(group.settled_epoch()),
                    fmt::format("{:.1f}", group.settle_us() / 1e3), state});
  }
  if (rows.size() > 1) fmt::print("\n{}", table(rows));
  if (left_out > 0) fmt::print("and {} more, which --groups lists\n", left_out);
}

Exit run(const Flags& flags, Target target) {
  const auto status = target.client.status();
  if (!status) return complain(status.error());
  if (target.json) {
    print_json(to_json(*status));
    return Exit::kOk;
  }
  Status shown = *status;
  shown.clear_servers();
  for (const Status::Server& server : status->servers()) {
    if (server.standing() != v1::STANDING_REMOVED) *shown.add_servers() = server;
  }
  print_summary(shown);
  flags.servers ? print_servers(shown) : print_racks(shown);
  print_groups(*status, flags.groups);
  if (!diagnose(*status).empty()) fmt::print("\n`tenure doctor` says what to do.\n");
  return Exit::kOk;
}

Exit run_on_all(const std::vector<NamedStatus>& pods, bool json) {
  Json objects = Json::object();
  std::vector<Row> rows = {{"POD", "EPOCH", "SETTLING", "SLOWEST MS", "PROCESSES", "MEMORIES",
                            "DAEMONS", "NO PRIMARY", "VERSION"}};
  std::string errors;
  for (const auto& [name, status, options] : pods) {
    objects[name] = status ? to_json(*status) : Json{{"error", status.error()}};
    if (!status) {
      rows.push_back({name, "no answer"});
      errors += fmt::format("\n  {}: {}", name, status.error());
      continue;
    }
    const Settling settling = settling_in(*status);
    rows.push_back({name, std::to_string(current_epoch(*status)),
                    fmt::format("{} of {}", settling.groups, status->groups_size()),
                    fmt::format("{:.1f}", settling.slowest_ms),
                    servers_where(*status, &Status::Server::process_up),
                    servers_where(*status, &Status::Server::memory_up), daemons_in(*status),
                    std::to_string(shards_without_primary(*status)), status->version()});
  }
  json ? print_json(objects) : fmt::print("{}", table(rows));
  return errors.empty() ? Exit::kOk : complain(Exit::kFailed, "some pods gave no status:" + errors);
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_flag("--servers", flags->servers, "List each server, and not each rack");
  command.add_flag("--groups", flags->groups, "List each group, and not only those in trouble");
  Command::Run command_run = on_one_or_all(
      command, [flags](Target target) { return run(*flags, target); }, run_on_all);
  command.get_option("--all")->excludes("--servers", "--groups");
  return command_run;
}

const Command kStatus("status", Section::kClient, "Show a pod's servers and groups", define);

}  // namespace
}  // namespace tenure::cli::status_command
