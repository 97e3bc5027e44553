#include "server/http/metrics.h"

#include <unistd.h>

#include <fstream>
#include <map>

#include "base/clock.h"
#include "server/api/events.h"
#include "server/config/version.h"
#include "server/http/metrics_page.h"

namespace tenure::server {
namespace {

constexpr std::array<const char*, std::tuple_size_v<CallCounts>> kCodeNames = {
    "OK",        "CANCELLED",      "UNKNOWN",           "INVALID_ARGUMENT",   "DEADLINE_EXCEEDED",
    "NOT_FOUND", "ALREADY_EXISTS", "PERMISSION_DENIED", "RESOURCE_EXHAUSTED", "FAILED_PRECONDITION",
    "ABORTED",   "OUT_OF_RANGE",   "UNIMPLEMENTED",     "INTERNAL",           "UNAVAILABLE",
    "DATA_LOSS", "UNAUTHENTICATED"};

void add_pod(MetricsPage& page, const Backend& backend, bool ready) {
  const pod::Layout layout = *backend.layout();
  const ServerId self = backend.config.server.id;
  page.gauge("tenure_server_info", "Which server this is.", 1,
             {{"pod_id", to_text(layout.shape().pod)},
              {"server", fmt::to_string(self)},
              {"zone", fmt::to_string(layout.zone_of(self))},
              {"rack", fmt::to_string(layout.rack_of(self))},
              {"cell", fmt::to_string(layout.cell_of(self))},
              {"version", program_version()}});
  page.gauge("tenure_server_weight", "Its share of the primaries is in proportion to this.",
             layout.map().labels.of(self).weight);
  page.gauge("tenure_ready", "1 if this process reaches enough memories to lead.", ready);
  const auto removed = std::ranges::count(layout.map().servers, pod::Standing::kRemoved,
                                          &pod::PodMap::Server::standing);
  page.gauge("tenure_pod_servers", "Servers in the pod.", layout.servers() - removed);
  page.gauge("tenure_pod_drained_servers", "Servers that are drained.",
             std::ranges::count(layout.map().servers, pod::Standing::kDrained,
                                &pod::PodMap::Server::standing));
  const auto is_kept = [&](const pod::PodMap::Drain& drain) {
    return layout.map().keeps_memory_of(drain.server, wall_now());
  };
  page.gauge("tenure_pod_kept_memories", "Memories that a drain keeps from being replaced.",
             std::ranges::count_if(layout.map().drains, is_kept));
  page.gauge("tenure_pod_restart_left_seconds",
             "For so long, an announced restart lets no shard fail over.",
             in_seconds(layout.map().restart_left_at(wall_now())));
  page.gauge("tenure_pod_map_version", "Of the newest pod map that this process knows.",
             layout.map().version);
  page.gauge("tenure_pod_groups", "Groups in the pod.", layout.groups());
  page.gauge("tenure_pod_shards", "Shards in the pod.", layout.shape().shards);
  page.gauge("tenure_pod_replicas", "Memories that each group should have.",
             layout.shape().replicas);
  page.gauge("tenure_pod_epoch_seconds", "The length of an epoch.",
             in_seconds(layout.shape().epoch));
  page.gauge("tenure_timeout_seconds", "Silence after which this process finds another dead.",
             in_seconds(backend.tuning.timeout));
}

int most_in_one_zone(const pod::Layout& layout, std::span<const ServerId> memories) {
  std::map<ZoneId, int> in_zone;
  int most = 0;
  for (const ServerId memory : memories) most = std::max(most, ++in_zone[layout.zone_of(memory)]);
  return most;
}

void add_group(MetricsPage& page, const pod::Layout& layout, const pod::GroupStatus& group) {
  const MetricsPage::Labels labels = {{"group", fmt::to_string(group.id)}};
  const Duration lag = wall_now() - layout.tick_of(group.settled_epoch + 1);
  page.gauge("tenure_group_led", "1 if this process leads the group, and 0 if it would but cannot.",
             group.leader.has_value(), labels);
  page.gauge("tenure_group_settled_epoch", "The group's newest settled epoch.",
             group.settled_epoch.value, labels);
  page.gauge("tenure_group_settle_seconds", "From that epoch's tick until its seal was decided.",
             in_seconds(group.settle_time), labels);
  page.gauge("tenure_group_lag_seconds", "Since the tick of the oldest epoch that has not settled.",
             std::max(in_seconds(lag), 0.0), labels);
  page.gauge("tenure_group_ahead_seconds", "Until the tick of the newest settled epoch.",
             in_seconds(group.log_ahead), labels);
  page.counter("tenure_group_shards_failed_over_total",
               "Ahead of their ticks or at them, under this ballot.", group.shards_failed_over,
               labels);
  page.gauge("tenure_group_shards", "Its shards that exist.", group.counts.shards, labels);
  page.counter("tenure_group_shards_created_total", "By request, under this ballot.",
               group.counts.created, labels);
  page.counter("tenure_group_shards_deleted_total", "Under this ballot.", group.counts.deleted,
               labels);
  page.counter("tenure_group_shards_handed_over_total",
               "Moved as soon as their primaries had released them, under this ballot.",
               group.tenures.handed_over, labels);
  page.counter("tenure_group_releases_overdue_total",
               "Planned moves whose primaries did not release them in time, under this ballot.",
               group.tenures.overdue, labels);
  page.counter("tenure_group_out_of_sync_total",
               "Times that a primary dropped servers from all its sets at once, under this ballot.",
               group.tenures.out_of_sync, labels);
  page.gauge("tenure_group_shards_without_primary", "Its shards that have no live candidate.",
             group.shards_without_primary, labels);
  page.gauge("tenure_group_short_sets",
             "Its sets that have fewer live copies in sync than they should.",
             group.short_sets.all.count, labels);
  page.gauge("tenure_group_unplanned_short_sets",
             "Those of them that lack more than servers which are within the time of a drain.",
             group.short_sets.unplanned, labels);
  page.gauge("tenure_group_sets_with_one_copy", "Short sets that have one live copy, or none.",
             group.short_sets.with_one_copy, labels);
  page.gauge("tenure_group_voting_memories", "Its memories that answer and have their vote.",
             group.voting.size(), labels);
  page.gauge("tenure_group_whole_memories", "Those of them that hold all of its history.",
             group.whole.size(), labels);
  page.gauge("tenure_group_most_votes_in_one_zone", "The votes that the loss of a zone could take.",
             most_in_one_zone(layout, group.voting), labels);
  page.gauge("tenure_group_needs_recovery", "1 if it waits for `tenure recover`.",
             group.needs_recovery, labels);
  page.gauge("tenure_group_awaits_vouch", "1 if it refuses, and `tenure vouch` would resume it.",
             !group.awaiting_vouch.empty(), labels);
  page.gauge("tenure_group_resumed_on_trust",
             "1 for an hour after it went on from a power cut without one of its memories.",
             group.resumed_on_trust, labels);
}

void add_primaries(MetricsPage& page, const pod::Layout& layout,
                   std::span<const uint32_t> primaries) {
  for (ServerId id; id.value < std::min<size_t>(primaries.size(), layout.servers()); ++id) {
    if (layout.is_removed(id)) continue;
    page.gauge("tenure_server_primaries", "The shards that it held at the scrape before this one.",
               primaries[id.value], {{"server", fmt::to_string(id)}});
  }
}

void add_clocks(MetricsPage& page, const pod::ServerStatus& server) {
  for (const auto& [program, skew] :
       {std::pair("process", server.process_skew), std::pair("memory", server.memory_skew)}) {
    page.gauge("tenure_clock_skew_seconds",
               "Its wall clock, less the median of its cell's memory hosts.", in_seconds(skew),
               {{"program", program}});
  }
}

void add_verdicts(MetricsPage& page, const NodeView& node) {
  const auto& counts = node.verdict_counts;
  for (size_t cause = 0; cause < counts.by_cause.size(); ++cause) {
    page.counter("tenure_verdicts_total",
                 "Deaths that it has found: of processes, and of its daemon.",
                 counts.by_cause[cause], {{"reason", std::string(pod::Death::kCauseNames[cause])}});
  }
  page.counter("tenure_verdicts_undone_total",
               "Verdicts of any judge whose victims were only stalled or cut off.", counts.undone);
  std::map<ServerId, const pod::Death*> last;
  for (const pod::Death& verdict : node.verdicts) {
    if (verdict.judge == node.server.id) last[verdict.server] = &verdict;
  }
  for (const auto& [server, verdict] : last) {
    page.gauge("tenure_verdict_timestamp_seconds", "When it last found that server dead, and why.",
               in_seconds(verdict->time.time_since_epoch()),
               {{"server", fmt::to_string(server)}, {"reason", std::string(verdict->reason())}});
  }
  page.gauge("tenure_pulse_real_time", "1 if its pulse thread has real-time priority.",
             !node.server.lacks_real_time);
  page.gauge("tenure_longest_stall_seconds",
             "Between two of its own pulses, in the last day or two.",
             in_seconds(node.server.longest_stall));
}

void add_map_log(MetricsPage& page, const pod::MapStatus& log) {
  page.gauge("tenure_map_log_has_quorum", "1 if the pod map's log can decide a change.",
             log.has_quorum);
  page.gauge("tenure_map_log_voting_memories", "Its memories that answer and have their vote.",
             log.voting.size());
  page.gauge("tenure_map_log_spare_memories", "Working memories that could take the place of one.",
             log.spares.size());
}

void add_fabric(MetricsPage& page, const fabric::Gauges& gauges, const char* program) {
  const MetricsPage::Labels labels = {{"program", program}};
  page.counter("tenure_starts_total", "Starts since the machine booted.", gauges.starts.get(),
               labels);
  page.gauge("tenure_start_timestamp_seconds", "When it last started.",
             in_seconds(Duration(gauges.started_unix_ns.get())), labels);
  page.gauge("tenure_fabric_links", "Open links to other programs.", gauges.links.get(), labels);
  page.counter("tenure_fabric_sent_bytes_total", "Bytes sent to other programs.",
               gauges.bytes_sent.get(), labels);
  page.counter("tenure_fabric_dropped_frames_total", "Frames that could not be sent.",
               gauges.frames_dropped.get(), labels);
  page.counter("tenure_fabric_strangers_refused_total", "Failed handshakes and forged frames.",
               gauges.strangers_refused.get(), labels);
}

void add_process(MetricsPage& page, const fabric::Gauges& gauges) {
  add_fabric(page, gauges, "process");
  for (size_t i = 0; i < kEventNames.size(); ++i) {
    page.counter("tenure_events_total", "Steps of the protocol that this process took.",
                 gauges.events[i].get(), {{"event", std::string(kEventNames[i])}});
  }
  page.histogram("tenure_commit_seconds", "From posting a record until a majority has it.",
                 gauges.commit);
  page.histogram("tenure_pulse_gap_seconds", "From one of its pulses to the next.",
                 gauges.pulse_gap);
  page.histogram("tenure_memory_operation_seconds", "From posting a request until its reply.",
                 gauges.memory_op);
}

void add_memory(MetricsPage& page, const fabric::Gauges& gauges) {
  add_fabric(page, gauges, "memory");
  page.counter("tenure_memory_requests_total", "Requests that the memory host has served.",
               gauges.requests_served.get());
  page.gauge("tenure_memory_remote_accessors", "Of at most 8.", gauges.remote_accessors.get());
  page.counter("tenure_memory_permission_changes_total", "Permission changes served.",
               gauges.permission_changes.get());
  page.counter("tenure_memory_stale_writes_refused_total", "Writes under a revoked grant.",
               gauges.stale_writes_refused.get());
  page.counter("tenure_memory_evictions_total", "Silent accessors that lost their place.",
               gauges.evictions.get());
  page.gauge("tenure_memory_disk_failing", "1 if its disk is full or failing.",
             gauges.disk_failing.get());
  page.gauge("tenure_memory_sync_seconds", "What a sync of its disk has lately taken.",
             in_seconds(Duration(gauges.sync_ns.get())));
  const double free_bytes = gauges.free_bytes.get();
  page.gauge("tenure_memory_disk_free_bytes", "On its file system.", free_bytes);
  page.gauge("tenure_memory_history_bytes", "The length of its logs.", gauges.history_bytes.get());
  page.gauge("tenure_memory_archived_bytes", "How much of that is in its archive, uncompressed.",
             gauges.archived_bytes.get());
  page.gauge("tenure_memory_archive_failing", "1 if its archive is missing, full or very slow.",
             gauges.archive_failing.get());
  if (const uint64_t growth = gauges.growth_bytes_per_day.get(); growth > 0) {
    page.gauge("tenure_memory_disk_left_seconds",
               "Until history fills its disk, at the present pace.",
               free_bytes / growth * in_seconds(24h));
  }
}

void add_calls(MetricsPage& page, const Backend& backend, const GrpcServer& grpc) {
  page.gauge("tenure_reload_failed", "1 if the last SIGHUP found its files unsound.",
             backend.keys.reload_failed ? 1 : 0);
  if (const auto expiry = backend.keys.get()->expiry) {
    page.gauge("tenure_certificate_expiry_timestamp_seconds",
               "When the first of its certificate, its chain and its clients' authority ends.",
               in_seconds(expiry->time_since_epoch()));
  }
  page.gauge("tenure_open_calls", "Calls that wait for an answer.", backend.open_calls());
  page.gauge("tenure_open_watches", "Watches being served.", backend.open_watches());
  for (const GrpcServer::Method& method : grpc.methods()) {
    if (!method.needs) continue;
    const std::string name(method.path.substr(method.path.rfind('/') + 1));
    for (size_t code = 0; code < method.counts.size(); ++code) {
      if (code != grpc::OK && method.counts[code].get() == 0) continue;
      page.counter("tenure_calls_total", "gRPC calls that have ended.", method.counts[code].get(),
                   {{"method", name}, {"code", kCodeNames[code]}});
    }
  }
}

void add_resources(MetricsPage& page) {
  timespec cpu{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
  page.counter("process_cpu_seconds_total", "CPU time used.", cpu.tv_sec + cpu.tv_nsec / 1e9);
  size_t mapped_pages = 0;
  size_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  page.gauge("process_resident_memory_bytes", "RAM in use.", resident_pages * getpagesize());
}

}  // namespace

std::string render_metrics(const Backend& backend, const GrpcServer& grpc, const NodeView& node,
                           std::span<const uint32_t> primaries) {
  MetricsPage page;
  add_pod(page, backend, node.ready);
  for (const auto* groups : {&node.led_groups, &node.refusing_groups}) {
    for (const pod::GroupStatus& group : *groups) add_group(page, *backend.layout(), group);
  }
  add_primaries(page, *backend.layout(), primaries);
  add_clocks(page, node.server);
  add_verdicts(page, node);
  if (node.map_log) add_map_log(page, *node.map_log);
  add_process(page, backend.gauges());
  page.gauge("tenure_process_dir_failing", "1 if it cannot write a file in its process_dir.",
             backend.process_dir_trouble().empty() ? 0 : 1);
  page.gauge("tenure_memory_up", "1 if this server's memory host answers its process.",
             node.server.memory_up);
  if (const auto& daemon = node.server.daemon) {
    page.gauge("tenure_daemon_up", "1 if its storage daemon calls KeepAlive on time.",
               daemon->is_calling());
  }
  page.gauge("tenure_shards_not_taken_over",
             "Shards that its storage daemon gained over 5 s ago, and has not taken over.",
             node.unserved.not_taken_over.count);
  page.gauge("tenure_shards_resigned",
             "Shards that its storage daemon has resigned, and still holds.",
             node.unserved.resigned.count);
  // The file outlives the host.
  const auto memory = fabric::GaugeFile::open(backend.config.server.memory_gauges());
  if (memory && node.server.memory_up) add_memory(page, **memory);
  add_calls(page, backend, grpc);
  add_resources(page);
  return page.text();
}

}  // namespace tenure::server
