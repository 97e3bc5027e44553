#include "cli/remote/protocol_survey.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>

#include "cli/remote/ping.h"
#include "cli/remote/text.h"

namespace tenure::cli {
namespace {

using Server = v1::StatusResponse::Server;

// Most of those that seem to be down are, and `doctor` should not wait long for them.
constexpr Duration kPatienceForTheAbsent = 1s;

bool is_member(const Server& server) {
  return server.standing() != v1::STANDING_JOINING && server.standing() != v1::STANDING_REMOVED;
}

bool is_whole(const Server& server) { return server.process_up() && server.memory_up(); }

// Those that are whole speak one protocol, so the first of them stands for all.
std::map<uint32_t, std::future<Pinged>> ping_the_absent(const v1::StatusResponse& status,
                                                        const client::Options& options) {
  std::map<uint32_t, std::future<Pinged>> asked;
  bool has_whole_one = false;
  for (const Server& server : status.servers()) {
    if (!is_member(server) || (is_whole(server) && std::exchange(has_whole_one, true))) continue;
    asked[server.id()] = std::async(std::launch::async, ping_server, server.grpc(), options,
                                    status.pod_id(), kPatienceForTheAbsent);
  }
  return asked;
}

// Releases before 0.4.0 do not give the number.
std::string name_of_protocol(uint32_t protocol) {
  return protocol == 0 ? "an earlier protocol" : fmt::format("protocol {}", protocol);
}

}  // namespace

std::optional<Finding> survey_protocols(const v1::StatusResponse& status,
                                        const client::Options& options) {
  std::map<uint32_t, std::vector<uint32_t>> processes;  // By protocol.
  std::map<uint32_t, std::vector<uint32_t>> memories;   // Those unlike their own processes.
  for (auto& [id, asked] : ping_the_absent(status, options)) {
    const Pinged reply = asked.get();
    if (!reply) continue;
    const uint32_t of_memory = reply->memory_protocol();
    if (of_memory != 0 && of_memory != reply->protocol()) memories[of_memory].push_back(id);
    std::vector<uint32_t>& alike = processes[reply->protocol()];
    if (!is_whole(status.servers(id))) {
      alike.push_back(id);
      continue;
    }
    for (const Server& server : status.servers()) {
      if (is_member(server) && is_whole(server)) alike.push_back(server.id());
    }
  }
  if (processes.size() < 2 && memories.empty()) return std::nullopt;

  std::string what = "daemons refuse each other, since their protocols differ";
  for (auto& [protocol, servers] : processes) {
    std::ranges::sort(servers);
    what += fmt::format("; {} in the process of {}", name_of_protocol(protocol),
                        name_all("server", servers));
  }
  for (const auto& [protocol, servers] : memories) {
    what += fmt::format("; {} in the memory host of {}", name_of_protocol(protocol),
                        name_all("server", servers));
  }
  return Finding{Finding::Severity::kCritical, what,
                 "Install the newest of these releases on each server that is behind, and restart "
                 "both of its daemons: see docs/maintenance.md."};
}

}  // namespace tenure::cli
