// A pod's status as the client API has it.

#include "base/clock.h"
#include "pod/map/sparing_logs.h"
#include "server/api/columns.h"
#include "server/api/messages.h"
#include "server/config/release.h"
#include "server/config/version.h"
#include "server/daemon/dismissal.h"
#include "server/diagnosis/settling.h"

namespace tenure::server {
namespace {

v1::DaemonState state_of(const pod::DaemonSign& daemon) {
  using State = pod::DaemonSign::State;
  if (daemon.is_calling())
    return daemon.is_past_cold_start ? v1::DAEMON_ON_TIME : v1::DAEMON_STARTING;
  if (daemon.state == State::kAwaited) return v1::DAEMON_AWAITED;
  return daemon.state == State::kLeft ? v1::DAEMON_LEFT : v1::DAEMON_LATE;
}

void describe(v1::StatusResponse::Server& out, const pod::ServerStatus& server,
              const pod::Layout& layout, const PodFile& pod) {
  const Address address = address_of(server.id, layout.map(), pod);
  out.set_standing(static_cast<v1::Standing>(layout.map().standing_of(server.id)));
  out.set_awaits_swap(layout.map().awaits_swap(server.id));
  out.set_id(server.id.value);
  out.set_rack(layout.rack_of(server.id).value);
  out.set_zone(layout.zone_of(server.id).value);
  out.set_weight(layout.map().labels.of(server.id).weight);
  out.set_cell(layout.cell_of(server.id).value);
  out.set_process_up(server.process_up);
  out.set_incarnation(server.incarnation.value);
  if (server.daemon) out.set_daemon(state_of(*server.daemon));
  out.set_memory_up(server.memory_up);
  v1::StatusResponse::Hearing& heard = *out.mutable_heard();
  heard.set_witness(server.heard.witness);
  heard.set_now_ns(server.heard.now / 1ns);
  heard.set_process_ns(server.heard.process / 1ns);
  heard.set_memory_ns(server.heard.memory / 1ns);
  out.set_process_skew_ms(server.process_skew / 1ms);
  out.set_memory_skew_ms(server.memory_skew / 1ms);
  out.set_memory_hangs(server.memory_hangs);
  out.set_disk_failing(server.disk_failing);
  out.set_disk_sync_ms(server.disk.sync_time / 1ms);
  out.set_disk_free_bytes(server.disk.free_bytes);
  out.set_history_bytes(server.disk.history_bytes);
  out.set_history_bytes_per_day(server.disk.growth_bytes_per_day);
  out.set_lacks_real_time(server.lacks_real_time);
  out.set_longest_stall_us(server.longest_stall / 1us);
  out.set_process_version(server.process_version);
  out.set_memory_version(server.memory_version);
  out.set_archived_bytes(server.disk.archived_bytes);
  out.set_archive_failing(server.disk.archive > memory::ArchiveState::kWorking);
  fill(out.mutable_remote_accessors(), server.remote_accessors);
  out.set_grpc(address.of(Port::kGrpc));
  out.set_http(address.of(Port::kHttp));
}

void describe(v1::StatusResponse::Verdict& out, const pod::Death& verdict) {
  out.set_server(verdict.server.value);
  out.set_judge(verdict.judge.value);
  out.set_reason(
      static_cast<v1::StatusResponse::Verdict::Reason>(static_cast<int>(verdict.cause) + 1));
  out.set_unix_ns(verdict.time.time_since_epoch() / 1ns);
  out.set_last_sign_unix_ns(verdict.last_sign.time_since_epoch() / 1ns);
  out.set_ended_unix_ns(verdict.ended.value_or(WallTime()).time_since_epoch() / 1ns);
  out.set_undone(verdict.was_undone);
  out.set_run(verdict.run);
}

void describe(v1::StatusResponse::MapLog& out, const pod::MapStatus& log) {
  for (const ServerId id : log.memories) out.add_memories(id.value);
  for (const ServerId id : log.voting) out.add_voting(id.value);
  for (const ServerId id : log.spares) out.add_spares(id.value);
  for (const ServerId id : log.awaiting_vouch) out.add_awaiting_vouch(id.value);
  out.set_has_quorum(log.has_quorum);
  out.set_needs_restart(log.needs_restart);
  out.set_trouble(log.trouble);
}

void describe(v1::StatusResponse::Group& out, const pod::GroupStatus& group,
              const pod::PodStatus& status, const pod::Layout& layout) {
  out.set_id(group.id.value);
  out.set_cell(layout.cell_of(group.id).value);
  out.set_goal_cell(layout.map().groups[group.id.value].goal.value);
  out.set_map_version(group.map_version);
  const ownership::LastCopies& last_copies = group.last_copies;
  if (last_copies.stranded.count > 0) {
    out.set_stranded_shard(last_copies.stranded.first);
  } else if (const auto shard =
                 last_copies.in_doubt ? last_copies.in_doubt : last_copies.without_member) {
    out.set_stranded_shard(*shard);
  }
  for (const auto& [zone, shards] : group.last_zones) {
    v1::StatusResponse::LastZone& last = *out.add_last_zones();
    last.set_zone(zone.value);
    last.set_shards(shards.count);
    last.set_shard(shards.first);
  }
  if (const auto& moves = group.copy_moves) {
    v1::StatusResponse::CopyMoves& left = *out.mutable_copy_moves();
    left.set_homes_to_replace(moves->homes_to_replace);
    left.set_sets_with_removed(moves->sets_with_removed);
    left.set_unfilled_shards(last_copies.thin.count);
    left.set_unfilled_shard(last_copies.thin.first);
    left.set_shards_without_members(moves->without_members.count);
    left.set_shard_without_members(moves->without_members.first);
    if (last_copies.unfilled_home) left.set_unfilled_home(last_copies.unfilled_home->value);
  }
  fill(out.mutable_holds_removal_of(), pod::removals_held_by(group, layout, status));
  out.set_leader(group.leader ? static_cast<int32_t>(group.leader->value) : -1);
  out.set_ballot(group.ballot);
  fill(out.mutable_memories(), group.memories);
  fill(out.mutable_voting(), group.voting);
  fill(out.mutable_whole(), group.whole);
  fill(out.mutable_filled(), group.filled);
  out.set_led(group.led);
  out.set_whole_memories(group.whole.size());
  out.set_settled_epoch(group.settled_epoch.value);
  out.set_settle_us(std::max(group.settle_time, Duration::zero()) / 1us);
  out.set_ahead_ms(group.log_ahead / 1ms);
  out.set_behind_ms(group.log_behind / 1ms);
  out.set_sealed(group.sealed);
  out.set_trouble(group.trouble);
  out.set_needs_recovery(group.needs_recovery);
  fill(out.mutable_awaiting_vouch(), group.awaiting_vouch);
  out.set_resumed_on_trust(group.resumed_on_trust);
  out.set_shards_without_primary(group.shards_without_primary);
  if (group.withheld) out.set_withheld_shard(*group.withheld);
  fill(out.mutable_drained_named_ahead(), group.drained_named_ahead);
  out.set_shards_failed_over(group.shards_failed_over);
  out.set_shards(group.counts.shards);
  out.set_numbers(group.counts.rows);
  out.set_last_birth(group.counts.last_birth.value);
  out.set_numbers_lost_through(group.counts.numbers_lost_through.value);
  out.set_short_sets(group.short_sets.all.count);
  out.set_sets_with_one_copy(group.short_sets.with_one_copy);
  if (group.short_sets.all.count > 0) out.set_short_shard(group.short_sets.all.first);
}

// The response must have its servers already.
void describe_maintenance(v1::StatusResponse& out, const pod::PodStatus& status,
                          const pod::PodMap& map) {
  out.set_restart_left_ms(map.restart_left_at(status.time) / 1ms);
  out.set_restart_ran_out(map.restart && out.restart_left_ms() == 0);
  for (v1::StatusResponse::Server& server : *out.mutable_servers()) {
    const pod::PodMap::Drain* drain = map.last_drain_of(ServerId(server.id()));
    if (!drain) continue;
    server.set_drained_unix_ns(drain->began.time_since_epoch() / 1ns);
    server.set_undrained_unix_ns(drain->ended.time_since_epoch() / 1ns);
    if (map.keeps_memory_of(drain->server, status.time))
      server.set_memory_kept_ms((drain->kept_until - status.time) / 1ms);
  }
  for (const auto [id, through] : map.lost_disks) {
    if (id.value < map.servers.size())
      out.mutable_servers(id.value)->set_disk_lost_through(through.value);
  }
  for (const pod::GroupStatus& group : status.groups) {
    for (const ServerId id : group.awaited_in_restart) {
      if (id.value < map.servers.size())
        out.mutable_servers(id.value)->set_awaited_in_restart(true);
    }
    for (const auto [id, sets] : group.short_sets.absentees) {
      if (id.value >= map.servers.size()) continue;
      v1::StatusResponse::Server& server = *out.mutable_servers(id.value);
      server.set_missing_from_sets(server.missing_from_sets() + sets);
    }
  }
}

// The answering process reads only its own cell's clocks, so the leaders of all groups vote. One
// that is silent, and a tie, count for that cell.
WallTime time_of_most_leaders(const pod::PodStatus& status) {
  if (status.skews.empty()) return status.time;
  std::vector<Duration> skews;
  for (const auto& [group, skew] : status.skews) skews.push_back(skew.of_leader);
  skews.resize(status.groups.size());
  std::ranges::sort(skews);
  return status.time + std::clamp(0ns, skews[(skews.size() - 1) / 2], skews[skews.size() / 2]);
}

Duration least_lag(const pod::PodStatus& status) {
  std::optional<Duration> least;
  for (const pod::GroupStatus& group : status.groups) {
    if (group.led) least = std::min(least.value_or(group.log_behind), group.log_behind);
  }
  return least.value_or(0ns);
}

}  // namespace

std::vector<uint32_t> primaries_by_server(const pod::PodStatus& status) {
  std::vector<uint32_t> primaries(status.servers.size());
  for (const pod::GroupStatus& group : status.groups) {
    for (const auto& [server, shards] : group.holdings) {
      if (server.value < primaries.size()) primaries[server.value] += shards;
    }
  }
  return primaries;
}

v1::StatusResponse to_message(const pod::PodStatus& status, const Backend& backend) {
  const auto layout = backend.layout();
  const pod::Shape& shape = layout->shape();
  v1::StatusResponse out;
  out.set_pod_id(to_text(shape.pod));
  out.set_genesis_unix_ns(shape.genesis.time_since_epoch().count());
  out.set_epoch_ms(shape.epoch / 1ms);
  out.set_shards(shape.shards);
  out.set_replicas(shape.replicas);
  out.set_candidates(shape.candidates);
  out.set_answered_by(backend.config.server.id.value);
  out.set_heartbeat_us(backend.tuning.heartbeat / 1us);
  out.set_failback_after_ms(backend.tuning.failback_after / 1ms);
  out.set_timeout_us(backend.tuning.timeout / 1us);
  out.set_now_unix_ns(wall_now().time_since_epoch() / 1ns);
  out.set_version(program_version());
  out.set_map_version(layout->map().version);
  out.set_record_format(this_release().format);
  for (ServerId id; id.value < layout->servers(); ++id) {
    // It may have been added since the status was asked for.
    describe(*out.add_servers(),
             id.value < status.servers.size() ? status.servers[id.value] : pod::ServerStatus{id},
             *layout, backend.config.pod);
  }
  const std::vector<uint32_t> primaries = primaries_by_server(status);
  for (int id = 0; id < std::min<int>(primaries.size(), out.servers_size()); ++id) {
    out.mutable_servers(id)->set_primaries(primaries[id]);
  }
  describe_maintenance(out, status, layout->map());
  if (status.map) describe(*out.mutable_map_log(), *status.map);
  for (const pod::Death& verdict : status.verdicts) {
    if (!verdict.was_leaving || !layout->is_removed(verdict.server))
      describe(*out.add_verdicts(), verdict);
  }
  const WallTime memories_time = time_of_most_leaders(status);
  WallTime pod_time = memories_time - least_lag(status);
  for (const auto& group : status.groups) {
    v1::StatusResponse::Group& described = *out.add_groups();
    describe(described, group, status, *layout);
    if (const auto skew = status.skews.find(group.id); skew != status.skews.end()) {
      described.set_time_unix_ns((status.time + skew->second.of_ticks).time_since_epoch() / 1ns);
    }
    if (group.log_ahead > 0ns) pod_time = std::max(pod_time, layout->tick_of(group.settled_epoch));
  }
  out.set_pod_time_unix_ns(pod_time.time_since_epoch() / 1ns);
  out.set_memories_time_unix_ns(memories_time.time_since_epoch() / 1ns);
  for (v1::StatusResponse::Group& group : *out.mutable_groups()) {
    group.set_settling(is_deciding(out, group));
    group.set_shards(shards_in(out, group));
  }
  return out;
}

}  // namespace tenure::server
