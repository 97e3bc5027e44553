#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "server/diagnosis/checks.h"
#include "server/diagnosis/wording.h"
#include "server/diagnosis/zones.h"

namespace tenure {
namespace {

int count_in(const ZoneLoss& zone, const google::protobuf::RepeatedField<uint32_t>& memories) {
  return std::ranges::count_if(
      memories, [&](uint32_t id) { return std::ranges::binary_search(zone.servers, id); });
}

// The log is a group's, or the map's.
bool has_majority_without(const ZoneLoss& lost, const auto& log) {
  return log.voting_size() - count_in(lost, log.voting()) > log.memories_size() / 2;
}

bool lies_mostly_in(const ZoneLoss& zone, const auto& log) {
  return count_in(zone, log.memories()) > log.memories_size() / 2;
}

std::string name_logs(const std::vector<uint32_t>& groups, bool with_map) {
  if (groups.empty()) return with_map ? "the pod map's log" : "nothing";
  return name_all("group", groups) + (with_map ? " and the pod map's log" : "");
}

}  // namespace

std::string name_stopped(const ZoneLoss& loss) {
  std::string logs = name_logs(loss.stopped_groups, loss.stops_map);
  if (!loss.shard_without_copy) return logs;
  return fmt::format("{}shards with no copy elsewhere, such as {}",
                     loss.stopped_groups.empty() && !loss.stops_map ? "" : logs + ", and ",
                     *loss.shard_without_copy);
}

std::vector<ZoneLoss> zone_losses(const v1::StatusResponse& status) {
  std::map<uint32_t, std::vector<uint32_t>> zones;
  for (const auto& server : status.servers()) {
    if (server.standing() != v1::STANDING_REMOVED) zones[server.zone()].push_back(server.id());
  }
  std::vector<ZoneLoss> losses;
  if (zones.size() < 2) return losses;
  for (auto& [zone, servers] : zones) {
    ZoneLoss& loss = losses.emplace_back(ZoneLoss{zone, std::move(servers)});
    const bool leaves_a_process = std::ranges::any_of(status.servers(), [&](const auto& server) {
      return server.process_up() && server.zone() != loss.zone;
    });
    const auto stops = [&](const auto& log) {
      return has_majority_without({}, log) &&
             !(leaves_a_process && has_majority_without(loss, log));
    };
    loss.stops_map = stops(status.map_log());
    for (const auto& group : status.groups()) {
      if (stops(group)) {
        loss.stopped_groups.push_back(group.id());
        loss.stopped_shards += shards_in(status, group);
        continue;
      }
      for (const auto& last : group.last_zones()) {
        if (last.zone() != loss.zone) continue;
        loss.stopped_shards += last.shards();
        if (!loss.shard_without_copy) loss.shard_without_copy = last.shard();
      }
    }
  }
  return losses;
}

// Memories that are down have findings of their own, and two zones can do no better.
void look_at_zones(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  const std::vector<ZoneLoss> zones = zone_losses(status);
  if (zones.size() < 3) return;
  for (const ZoneLoss& zone : zones) {
    std::vector<uint32_t> groups;
    for (const auto& group : status.groups()) {
      if (lies_mostly_in(zone, group)) groups.push_back(group.id());
    }
    const bool has_map = lies_mostly_in(zone, status.map_log());
    if (groups.empty() && !has_map) continue;
    findings.push_back(
        {Finding::Severity::kWarning,
         fmt::format("zone {} has most of the memories of {}, which its loss would stop", zone.zone,
                     name_logs(groups, has_map)),
         "They move by themselves once no server is drained, if working memories in other zones "
         "have room. Otherwise add servers, from three zones for each new cell: `tenure server add "
         "ADDRESS@RACK,zone=ZONE...`."});
  }
}

}  // namespace tenure
