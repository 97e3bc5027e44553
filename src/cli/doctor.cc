#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <ranges>
#include <thread>

#include "cli/remote/beginning.h"
#include "cli/remote/key_survey.h"
#include "cli/remote/output.h"
#include "cli/remote/path_survey.h"
#include "cli/remote/protocol_survey.h"
#include "cli/remote/steady_status.h"
#include "cli/remote/text.h"
#include "cli/target.h"
#include "server/config/release.h"
#include "server/config/version.h"
#include "server/diagnosis/diagnosis.h"
#include "server/diagnosis/zones.h"

namespace tenure::cli::doctor_command {
namespace {

const char* name_of(Finding::Severity severity) {
  return severity == Finding::Severity::kCritical ? "critical" : "warning";
}

std::vector<uint32_t> stopped_groups(const v1::StatusResponse& status) {
  std::vector<uint32_t> stopped;
  for (const auto& group : status.groups()) {
    if (!is_deciding(status, group)) stopped.push_back(group.id());
  }
  return stopped;
}

// Memories and racks. A group that decides nothing has none to spare, however many answer.
std::pair<int, int> spare_of(const v1::StatusResponse& status,
                             const v1::StatusResponse::Group& group) {
  if (!is_deciding(status, group)) return {std::min(memories_to_spare(group), 0), 0};
  return {memories_to_spare(group), racks_to_spare(status, group)};
}

// Any one process can lead every group.
int processes_to_spare(const v1::StatusResponse& status) {
  if (!stopped_groups(status).empty()) return 0;
  return std::ranges::count_if(status.servers(), &v1::StatusResponse::Server::process_up) - 1;
}

const v1::StatusResponse::Server& most_stalled(const v1::StatusResponse& status) {
  return *std::ranges::max_element(status.servers(), {},
                                   &v1::StatusResponse::Server::longest_stall_us);
}

// With a beat to spare, for the way to the board.
uint32_t timeout_to_bear_ms(const v1::StatusResponse& status) {
  return (most_stalled(status).longest_stall_us() + status.heartbeat_us() + 999) / 1000;
}

void print_stall(const v1::StatusResponse& status) {
  const auto& server = most_stalled(status);
  if (server.longest_stall_us() == 0) return;
  fmt::print(
      "\nThe longest stall seen lately is {} ms, on server {}. A timeout of {} ms bears it with a "
      "beat to spare; the pod's is {} ms.\n",
      server.longest_stall_us() / 1000, server.id(), timeout_to_bear_ms(status),
      status.timeout_us() / 1000);
  if (server.longest_stall_us() < status.timeout_us()) return;
  fmt::print("Such a stall moves shards needlessly. `tenure history` lists the verdicts.\n");
}

std::vector<uint32_t> without_real_time(const v1::StatusResponse& status) {
  std::vector<uint32_t> servers;
  for (const auto& server : status.servers()) {
    if (server.lacks_real_time()) servers.push_back(server.id());
  }
  return servers;
}

void print_priority(const v1::StatusResponse& status) {
  const std::vector<uint32_t> servers = without_real_time(status);
  if (servers.empty()) return;
  fmt::print(
      "\nPulses lack real-time priority on {}. There a wait for a core is a stall, and one as long "
      "as the timeout moves shards. Start tenure-server with LimitRTPRIO=1, as the shipped unit "
      "does, or after `ulimit -r 1`.\n",
      name_all("server", servers));
}

Json zones_json(const v1::StatusResponse& status) {
  Json zones = Json::array();
  for (const ZoneLoss& loss : zone_losses(status)) {
    zones.push_back({{"zone", loss.zone},
                     {"servers", loss.servers},
                     {"loss_stops_groups", loss.stopped_groups},
                     {"loss_stops_shards", loss.stopped_shards},
                     {"loss_stops_map", loss.stops_map}});
  }
  return zones;
}

std::string zones_text(const v1::StatusResponse& status) {
  std::vector<Row> rows = {{"ZONE", "SERVERS", "SHARDS", "WHAT"}};
  for (const ZoneLoss& loss : zone_losses(status)) {
    rows.push_back({std::to_string(loss.zone), std::to_string(loss.servers.size()),
                    std::to_string(loss.stopped_shards), name_stopped(loss)});
  }
  return rows.size() == 1 ? "" : "\nThe loss of a whole zone would now stop:\n" + table(rows);
}

Json report_on(const v1::StatusResponse& status, const Survey& survey) {
  const std::vector<Finding>& findings = survey.findings;
  Json report = {{"healthy", findings.empty()},
                 {"findings", Json::array()},
                 {"dismissed", survey.dismissed},
                 {"processes_to_spare", processes_to_spare(status)},
                 {"without_real_time", without_real_time(status)},
                 {"longest_stall",
                  {{"server", most_stalled(status).id()},
                   {"ms", most_stalled(status).longest_stall_us() / 1000},
                   {"timeout_to_bear_ms", timeout_to_bear_ms(status)}}},
                 {"zones", zones_json(status)},
                 {"tokens", Json::array()},
                 {"groups", Json::array()}};
  for (const auto& [token, servers] : survey.tokens.in_use) {
    report["tokens"].push_back(
        {{"role", token.first}, {"fingerprint", token.second}, {"in_use_at", servers}});
  }
  for (const auto& [severity, what, remedy] : findings) {
    report["findings"].push_back(
        {{"severity", name_of(severity)}, {"what", what}, {"remedy", remedy}});
  }
  for (const auto& group : status.groups()) {
    const auto [memories, racks] = spare_of(status, group);
    report["groups"].push_back(
        {{"id", group.id()}, {"memories_to_spare", memories}, {"racks_to_spare", racks}});
  }
  return report;
}

void print_spares(const v1::StatusResponse& status) {
  if (const std::vector<uint32_t> stopped = stopped_groups(status); !stopped.empty()) {
    fmt::print("\nThe pod has nothing to spare until it decides again in {}.\n",
               name_all("group", stopped));
    return;
  }
  std::map<std::pair<int, int>, std::vector<uint32_t>> alike;
  for (const auto& group : status.groups()) {
    alike[spare_of(status, group)].push_back(group.id());
  }
  std::vector<Row> rows = {{"MEMORIES", "OR RACKS", "GROUPS"}};
  for (const auto& [spare, groups] : alike) {
    const auto [memories, racks] = spare;
    rows.push_back({std::to_string(memories), std::to_string(racks), ranges(groups)});
  }
  fmt::print("\nThe pod can lose {} more processes, and each group this many more:\n{}",
             std::max(processes_to_spare(status), 0), table(rows));
}

void print_dismissed(const std::set<std::string>& dismissed) {
  constexpr size_t kMostShown = 5;
  if (dismissed.empty()) return;
  fmt::print("\nThese were dismissed lately. Stop all daemons of their machines for good:\n");
  // Each begins with its time.
  for (const std::string& one : dismissed | std::views::reverse | std::views::take(kMostShown)) {
    fmt::print("{}\n", one);
  }
}

// It is no finding, since a fleet's pods are switched one after another.
void print_release(const Survey& survey) {
  const uint32_t own = server::this_release().protocol;
  if (survey.protocol.value_or(own) == own) return;
  fmt::print(
      "\nThe pod runs {} release than this command, which is of {}. `tenure upgrade --check` says "
      "what it takes to bring the pod to this one.\n",
      survey.protocol < own ? "an earlier" : "a later", server::program_version());
}

void print_for_person(const v1::StatusResponse& status, const Survey& survey) {
  if (survey.findings.empty()) fmt::print("All is well.\n");
  for (const auto& [severity, what, remedy] : survey.findings) {
    fmt::print("{:<9} {}\n{:<9} {}\n", name_of(severity), what, "", remedy);
  }
  print_dismissed(survey.dismissed);
  print_release(survey);
  fmt::print("{}", survey.tokens.text());
  print_spares(status);
  fmt::print("{}", zones_text(status));
  print_stall(status);
  print_priority(status);
}

Survey examine(const v1::StatusResponse& status, const client::Options& options,
               const std::string& dir = "") {
  auto paths = std::async(std::launch::async, survey_paths, std::cref(status), std::cref(options));
  auto waiting =
      std::async(std::launch::async, find_waiting_processes, std::cref(status), std::cref(options));
  // These come first, since they are the cause of what the status shows.
  std::vector<Finding> findings = survey_waiting_hosts(status, options, folder_of(dir));
  if (auto differing = survey_protocols(status, options)) {
    findings.push_back(*std::move(differing));
  } else {
    std::ranges::move(paths.get(), std::back_inserter(findings));
  }
  Survey survey = survey_keys(status, options);
  std::ranges::move(survey.tokens.findings(), std::back_inserter(findings));
  const std::ptrdiff_t causes = std::ssize(findings);
  std::ranges::move(diagnose(status, waiting.get()), std::back_inserter(findings));
  std::ranges::move(survey.findings, std::back_inserter(findings));
  std::ranges::stable_sort(findings | std::views::drop(causes), std::greater(), &Finding::severity);
  survey.findings = std::move(findings);
  return survey;
}

Exit run(Target target) {
  const auto status = steady_status(target.client);
  if (!status) return complain(status.error());
  const Survey survey = examine(*status, target.client.options(), target.dir);
  target.json ? print_json(report_on(*status, survey)) : print_for_person(*status, survey);
  return survey.findings.empty() ? Exit::kOk : Exit::kFailed;
}

// A pod with dead servers takes seconds, so several are examined at once. Not all are, since each
// takes a thread for each of its servers.
std::map<std::string, Survey> examine_all(const std::vector<NamedStatus>& pods) {
  constexpr size_t kMostAtOnce = 8;
  std::map<std::string, Survey> surveys;
  for (const NamedStatus& pod : pods) surveys.try_emplace(pod.name);
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t i = next++; i < pods.size(); i = next++) {
      if (pods[i].status) surveys.at(pods[i].name) = examine(*pods[i].status, pods[i].options);
    }
  };
  std::vector<std::jthread> workers(kMostAtOnce);
  for (std::jthread& worker : workers) worker = std::jthread(work);
  for (std::jthread& worker : workers) worker.join();
  return surveys;
}

Exit run_on_all(const std::vector<NamedStatus>& pods, bool json) {
  Json reports = Json::object();
  std::vector<Row> rows = {{"POD", "STATE", "THE WORST"}};
  bool all_are_well = true;
  const std::map<std::string, Survey> surveys = examine_all(pods);
  for (const auto& [name, status, options] : pods) {
    if (!status) {
      all_are_well = false;
      reports[name] = {{"healthy", false}, {"error", status.error()}};
      rows.push_back({name, "no answer", status.error()});
      continue;
    }
    const Survey& survey = surveys.at(name);
    const std::vector<Finding>& findings = survey.findings;
    all_are_well &= findings.empty();
    reports[name] = report_on(*status, survey);
    const std::string more =
        findings.size() > 1 ? fmt::format(" (and {} more)", findings.size() - 1) : "";
    rows.push_back(findings.empty()
                       ? Row{name, "well"}
                       : Row{name, name_of(findings[0].severity), findings[0].what + more});
  }
  json ? print_json(reports) : fmt::print("{}", table(rows));
  if (all_are_well) return Exit::kOk;
  if (!json) fmt::print("\n`tenure doctor --context POD` says what to do.\n");
  return Exit::kFailed;
}

Command::Run define(CLI::App& command) {
  command.footer("Exits 1 if anything is wrong.");
  return on_one_or_all(command, run, run_on_all);
}

const Command kDoctor("doctor", Section::kOperator,
                      "Say what is wrong, what more the pod can take, and what to do", define);

}  // namespace
}  // namespace tenure::cli::doctor_command
