#include "lab/bench/pod/local_system.h"

#include <algorithm>

#include "base/clock.h"
#include "lab/bench/pod/kept_table.h"
#include "lab/bench/pod/own_watches.h"
#include "lab/bench/pod/pod_client.h"
#include "lab/bench/pod/reshard.h"
#include "lab/bench/pod/tenure_file.h"
#include "pod/audit.h"
#include "server/config/files.h"

namespace tenure::bench {
namespace {

constexpr Duration kStatusPatience = 2s;

Geometry geometry_of(const server::LocalPod& pod) {
  const pod::Layout& layout = pod.layout();
  const pod::Shape& shape = layout.shape();
  Geometry geometry{.racks = shape.racks,
                    .labels = shape.labels,
                    .shards = shape.shards,
                    .groups = layout.groups(),
                    .genesis = instant_of(shape.genesis),
                    .epoch = shape.epoch,
                    .heartbeat = pod.options().heartbeat_ms * 1ms,
                    .timeout = pod.options().timeout_ms * 1ms,
                    .failback_after = pod.options().failback_after_ms * 1ms,
                    .candidates_per_shard = shape.candidates,
                    .has_table = true,
                    .has_hand_overs = pod.stand_ins_serve()};
  for (const server::LocalServer& server : pod.servers()) {
    if (server.id.value == geometry.servers()) geometry.racks.push_back(server.rack);
    if (server.removed) geometry.removed.push_back(server.id);
  }
  geometry.candidates.reserve(size_t{shape.shards} * shape.candidates);
  for (uint32_t shard = 0; shard < shape.shards; ++shard) {
    for (const ServerId id : layout.candidates().of(shard)) geometry.candidates.push_back(id.value);
  }
  return geometry;
}

Result<client::Options> options_for(const server::LocalPod& pod) {
  client::Options options{.token = pod.tokens().write};
  for (const server::LocalServer& server : pod.servers()) options.servers.push_back(server.grpc);
  if (!pod.options().tls) return options;
  return server::read_file(pod.ca_file()).map([&](const std::string& authority) {
    options.tls = {.authority_pem = authority};
    return options;
  });
}

}  // namespace

Result<std::unique_ptr<LocalSystem>> LocalSystem::open(server::LocalPod& pod, uint64_t seed) {
  auto options = options_for(pod);
  if (!options) return tl::unexpected(options.error());
  auto machines = LocalMachines::open(pod, seed);
  if (!machines) return tl::unexpected(machines.error());
  return std::unique_ptr<LocalSystem>(
      new LocalSystem(pod, std::move(*options), std::move(*machines)));
}

LocalSystem::LocalSystem(server::LocalPod& pod, client::Options options,
                         std::unique_ptr<LocalMachines> machines)
    : pod_(pod),
      options_(std::move(options)),
      geometry_(geometry_of(pod)),
      machines_(std::move(machines)),
      gauges_(pod),
      dead_memories_(geometry_.servers()) {
  for (GroupId group; group.value < geometry_.groups; ++group) {
    std::ranges::sort(members_.emplace_back(pod.layout().first_memories(group)));
  }
}

Result<std::unique_ptr<Client>> LocalSystem::connect(ServerId first_choice) {
  return connect_to_pod(options_, first_choice);
}

Result<std::shared_ptr<void>> LocalSystem::keep_table(ServerId first_choice,
                                                      const TableSink& changed) {
  return keep_table_of_pod(options_, first_choice, geometry_, changed);
}

Result<std::shared_ptr<void>> LocalSystem::watch_own_shards(OwnWatchSink& sink) {
  return start_own_watches(options_, sink);
}

Result<> LocalSystem::begin_runs() { return begin_runs_of_pod(options_); }

Result<Epoch> LocalSystem::reshard(uint32_t total, const Reshard& change,
                                   const std::stop_token& stop) {
  client::Options options = options_;
  options.token = pod_.tokens().admin;
  return reshard_pod(options, total, change, stop);
}

std::vector<ServerId> LocalSystem::memories(GroupId group) {
  const std::lock_guard lock(mutex_);
  return members_[group.value];
}

std::vector<ServerId> LocalSystem::neighbors(GroupId group) {
  const auto cell = pod_.layout().servers_in(pod_.layout().cell_of(group));
  std::vector servers(cell.begin(), cell.end());
  // A leader from another cell is a rescuer, and has attached.
  if (const auto rescuer = leader(group); rescuer && std::ranges::count(cell, *rescuer) == 0) {
    servers.push_back(*rescuer);
  }
  return servers;
}

std::optional<std::vector<bool>> LocalSystem::whole_memories() {
  if (!status_client_) status_client_ = client::Client::open(options_).value_or(nullptr);
  if (!status_client_) return std::nullopt;
  const auto status = status_client_->status(kStatusPatience);
  if (!status || status->groups_size() != std::ssize(members_)) return std::nullopt;

  std::vector<bool> whole(geometry_.servers(), true);
  const std::lock_guard lock(mutex_);
  for (const auto& group : status->groups()) {
    std::vector<ServerId>& members = members_.at(group.id());
    // Without a leader's word, a status repeats where the group lay at first.
    if (!group.voting().empty()) {
      members = std::vector<ServerId>(group.memories().begin(), group.memories().end());
      std::ranges::sort(members);
    }
    for (const ServerId member : members) {
      if (std::ranges::count(group.whole(), member.value) == 0) whole.at(member.value) = false;
    }
  }
  return whole;
}

void LocalSystem::halt() {
  status_client_.reset();
  machines_->kill_everything();
}

std::vector<TenureNotes> LocalSystem::tenure_notes() { return read_tenure_files(pod_.dir()); }

void LocalSystem::read_back(GroupId group, ServerId memory, bool accepted,
                            const StoredVisitor& visitor) {
  DeadMemory& dead = dead_memories_[memory.value];
  // Files that cannot be read hold nothing, and the check says if that matters.
  std::call_once(dead.read, [&] {
    dead.offline =
        disk::read_offline_regions(site_of(pod_, memory)).value_or(disk::OfflineRegions{});
  });
  const auto found = dead.offline.spaces.find(memory::Space(group.value));
  if (found == dead.offline.spaces.end()) return;
  const disk::OfflineRegions::Space& space = found->second;
  pod::audit(pod_.layout(), group, {space.buffer0, space.buffer1, space.log}, accepted,
             {.settled = visitor.settled, .early = visitor.early});
}

}  // namespace tenure::bench
