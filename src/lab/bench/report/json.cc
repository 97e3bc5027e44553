#include <cmath>
#include <nlohmann/json.hpp>

#include "base/time.h"
#include "lab/bench/report/report.h"

namespace tenure::bench {
namespace {

using Json = nlohmann::ordered_json;

// Further digits are noise. Shares are never rounded, since 0.99999 must not become 1.
double rounded(double number) { return std::round(number * 1000) / 1000; }

Json json_of(uint64_t number) { return number; }
Json json_of(double number) { return number; }
Json json_of(bool truth) { return truth; }
Json json_of(Duration time) { return rounded(in_ms(time)); }
Json json_of(Elapsed elapsed) { return json_of(elapsed.time); }
Json json_of(const Distribution& all) {
  return {{"p50", rounded(all.p50)}, {"p99", rounded(all.p99)}, {"max", rounded(all.max)}};
}
Json json_of(const Passing& all) {
  return {{"count", all.count},
          {"p50", json_of(all.p50)},
          {"p90", json_of(all.p90)},
          {"p99", json_of(all.p99)},
          {"max", json_of(all.last)}};
}
Json json_of(const CoreTime& time) {
  Json json;
  for (size_t user = 0; user < time.users.size(); ++user) {
    json[std::string(kCoreUserNames[user])] = {{"running", json_of(time.users[user].running)},
                                               {"waiting", json_of(time.users[user].waiting)}};
  }
  json["stolen"] = json_of(time.stolen);
  return json;
}
template <typename T>
Json json_of(const std::optional<T>& value) {
  return value ? json_of(*value) : Json();
}

constexpr std::pair<const char*, uint32_t Unblocking::*> kUntimedShardKeys[] = {
    {"shards_cut_short", &Unblocking::shards_cut_short},
    {"shards_without_live_copy", &Unblocking::shards_without_live_copy},
    {"shards_caught_short", &Unblocking::shards_caught_short},
    {"shards_without_memories", &Unblocking::shards_without_memories},
};
constexpr std::pair<const char*, std::optional<Elapsed> FaultReport::*> kDaemonTimeKeys[] = {
    {"failover_at_daemons_ms", &FaultReport::failover_at_daemons},
    {"stall_ms", &FaultReport::stall},
    {"skipped_stall_ms", &FaultReport::skipped_stall},
    {"sets_full_ms", &FaultReport::sets_full},
};

Json phases_of(const FaultReport& report) {
  if (!report.unblocking) return {};
  const Unblocking& times = *report.unblocking;
  const auto of = [](const PhaseTimes& phase) -> Json {
    return {{"daemons", json_of(phase.daemons)}, {"shards", json_of(phase.shards)}};
  };
  return {
      {"heard", of(times.heard_phase)},
      {"gained", of(times.gained_phase)},
      {"writable", report.writable ? of(times.writable_phase) : Json()},
      {"last_daemon", times.last_daemon ? Json(times.last_daemon->value) : Json()},
      {"shards_of_last_daemon", times.shards_of_last_daemon},
  };
}

Json json_of(const FaultReport& report) {
  Json servers = Json::array();
  for (const ServerId server : report.servers) servers.push_back(server.value);
  const scenario::Fault& fault = report.fault;
  Json json{
      {"at_ms", json_of(report.at)},
      {"undone_ms", json_of(report.undone)},
      {"do", scenario::kHarmNames[static_cast<size_t>(fault.harm)]},
      {"what", scenario::kWhatNames[static_cast<size_t>(fault.what)]},
      {"pick", fault.pick.text},
      {"servers", servers},
      {"failover_ms", json_of(report.failover)},
      {"failover_at_tick_ms", json_of(report.failover_at_tick)},
      {"failover_by_watch_ms", json_of(report.failover_by_watch)},
      {"failover_at_servers_ms", json_of(report.failover_at_servers)},
      {"writable_ms", json_of(report.writable)},
      {"signalling_ms", json_of(report.signalling)},
      {"failover_finished", report.failover ? Json(report.failover->finished) : Json()},
      {"caught_write", json_of(report.caught_write)},
  };
  for (const auto& [key, time] : kDaemonTimeKeys) json[key] = json_of(report.*time);
  json["sets_full_finished"] = report.sets_full ? Json(report.sets_full->finished) : Json();
  for (const auto& [key, count] : kUntimedShardKeys)
    json[key] = report.unblocking ? Json(*report.unblocking.*count) : Json();
  json["phases_ms"] = phases_of(report);
  json["cpu_ms"] = json_of(report.cores);
  json["cpu_to_p90_ms"] = json_of(report.cores_to_p90);
  return json;
}

Json promised_keys(const Report& report) {
  const Counters& counters = report.counters;
  const auto usage = [&](double Usage::*figure) {
    return report.usage ? Json(rounded(*report.usage.*figure)) : Json();
  };
  const auto given_faults = [&](const Json& figure) {
    return report.knows_faults ? figure : Json();
  };
  return {
      {"scenario", report.scenario},
      {"seed", report.seed},
      {"cores", report.cores},
      {"epochs", report.epochs.size()},
      {"violations", report.violations.count()},
      {"missed_epochs", report.missed_epochs()},
      {"failover_ms", json_of(report.failover_ms())},
      {"settle_ms", json_of(report.settle_ms())},
      {"failover_at_tick_ms", json_of(report.failover_at_tick_ms())},
      {"timeout_ms", json_of(report.timeout)},
      {"heartbeat_ms", json_of(report.heartbeat)},
      {"shards_failed_over", report.shards_failed_over()},
      {"moves_preempted", report.moves_preempted},
      {"shards_gone_home", report.shards_gone_home},
      {"moves_home_called_off", report.moves_home_called_off},
      {"most_epochs_ahead", report.most_epochs_ahead},
      {"shards_without_primary", report.shards_without_primary()},
      {"shards_left_out", given_faults(report.shards_left_out())},
      {"needless_failovers", given_faults(report.needless_failovers)},
      {"instances_per_second", rounded(report.instances_per_second)},
      {"moves_per_second", rounded(report.moves_per_second)},
      {"moves_on_time", given_faults(json_of(report.moves_on_time))},
      {"reads_answered", json_of(report.reads_answered())},
      {"propose_us", json_of(report.calls.propose_us)},
      {"read_us", json_of(report.calls.read_us)},
      {"commit_us", json_of(counters.commit_us)},
      {"memory_op_us", json_of(counters.memory_op_us)},
      {"message_us", json_of(counters.message_us)},
      {"pulse_gap_us", json_of(counters.pulse_gap_us)},
      {"max_remote_accessors", json_of(counters.max_remote_accessors)},
      {"ballots", json_of(counters.ballots)},
      {"permission_changes", json_of(counters.permission_changes)},
      {"stale_writes_refused", json_of(counters.stale_writes_refused)},
      {"torn_records_seen", json_of(counters.torn_records_seen)},
      {"repair_ms", json_of(report.repair_ms())},
      {"cpu_cores", usage(&Usage::cpu_cores)},
      {"rss_mb", usage(&Usage::rss_mb)},
      {"pss_mb", usage(&Usage::pss_mb)},
      {"history_bytes_per_epoch", json_of(report.history_bytes_per_epoch())},
  };
}

Json traffic_of(const Report& report) {
  if (!report.traffic) return {};
  const Traffic& traffic = *report.traffic;
  const auto a_second = [&](uint64_t count) { return rounded(count / in_seconds(report.length)); };
  return {
      {"messages_per_second", a_second(traffic.messages)},
      {"memory_requests_per_second", a_second(traffic.memory_requests)},
      {"bytes_per_second", a_second(traffic.bytes)},
      {"connections", traffic.connections},
      {"most_connections", traffic.most_connections},
  };
}

Json about_the_bench(const Report& report) {
  return {
      {"proposals_sent", report.calls.proposals},
      {"proposals_answered", report.calls.proposals_answered},
      {"kept_up", report.bench_kept_up()},
      {"entries_checked", report.entries_checked},
      {"copies_read_back", json_of(report.copies_read_back)},
      {"calls_not_made", report.calls.not_made},
      {"load_lag_ms", json_of(report.calls.worst_lag)},
      {"fault_lag_ms", json_of(report.fault_lag)},
      {"checker_lag_ms", json_of(report.checker_lag)},
      {"cpu_cores", rounded(report.own_usage.cpu_cores)},
      {"rss_mb", rounded(report.own_usage.rss_mb)},
  };
}

}  // namespace

std::string to_json(const Report& report) {
  Json json = promised_keys(report);
  json["faults"] = Json::array();
  for (const FaultReport& fault : report.faults) json["faults"].push_back(json_of(fault));
  json["servers"] = report.servers;
  json["shards"] = report.shards;
  json["epoch_ms"] = json_of(report.epoch);
  json["seconds"] = in_seconds(report.length);
  json["traffic"] = traffic_of(report);
  json["failover_by_watch_ms"] = json_of(report.failover_by_watch_ms());
  json["failover_at_servers_ms"] = json_of(report.failover_at_servers_ms());
  json["writable_ms"] = json_of(report.writable_ms());
  for (const auto& [key, time] : kDaemonTimeKeys) json[key] = json_of(report.over_faults_ms(time));
  for (const auto& [key, count] : kUntimedShardKeys) json[key] = json_of(report.most_shards(count));
  json["stolen_ms"] = json_of(report.stolen);
  json["server_watch_settle_ms"] = json_of(report.server_watches.settle_ms);
  json["unfinished"] = report.unfinished();
  json["reshard_ms"] = json_of(report.reshard_time);
  json["start_ms"] = json_of(report.start_time);
  json["violation_examples"] = report.violations.examples();
  json["errors"] = report.errors;
  json["bench"] = about_the_bench(report);
  json["first_tick_unix_ns"] = report.start.time_since_epoch().count();
  json["first_epoch"] = report.epochs.empty() ? 0 : report.epochs.front().epoch.value;
  for (const EpochTiming& epoch : report.epochs) {
    json["settle_ms_by_epoch"].push_back(json_of(epoch.settle));
    json["shards_failed_over_by_epoch"].push_back(epoch.shards_failed_over);
    json["shards_without_primary_by_epoch"].push_back(epoch.shards_without_primary);
    json["shards_left_out_by_epoch"].push_back(epoch.shards_left_out);
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace tenure::bench
