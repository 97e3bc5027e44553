#include "server/api/messages.h"

#include "base/clock.h"
#include "fabric/frame.h"
#include "pod/map/changes.h"
#include "pod/record_format.h"
#include "server/api/columns.h"
#include "server/config/installed.h"
#include "server/config/version.h"
#include "server/daemon/dismissal.h"

namespace tenure::server {
namespace {

using google::protobuf::RepeatedField;

template <typename T, typename Field>
std::vector<T> to_vector(const RepeatedField<Field>& column) {
  return std::vector<T>(column.begin(), column.end());
}

void fill_columns(auto& out, const auto& listing) {
  fill(out.mutable_shards(), listing.shards);
  fill(out.mutable_primaries(), listing.primaries);
  fill(out.mutable_tags(), listing.tags);
}

void begin_field(std::string& response, int number, size_t length) {
  constexpr int kWithLength = 2;
  response.push_back(static_cast<char>(number << 3 | kWithLength));
  put_varint(response, length);
}

void append_field(std::string& response, int number, const google::protobuf::MessageLite& message) {
  begin_field(response, number, message.ByteSizeLong());
  const size_t start = response.size();
  response.resize(start + message.GetCachedSize());
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(&response[start]));
}

// A server's watch of its own shards has a Settled for every group of the pod in every epoch, and
// most are empty. Serializing a message for each cost more than all else that the server does.
void append_unchanged(std::string& response, std::span<const GroupId> groups, Epoch epoch) {
  using Wire = google::protobuf::internal::WireFormatLite;
  constexpr size_t kMostBytesEach = 20;
  const size_t start = response.size();
  response.resize(start + groups.size() * kMostBytesEach);
  auto* const first = reinterpret_cast<uint8_t*>(response.data());
  uint8_t* at = first + start;
  for (const GroupId group : groups) {
    at = Wire::WriteTagToArray(v1::WatchResponse::kSettledFieldNumber,
                               Wire::WIRETYPE_LENGTH_DELIMITED, at);
    uint8_t* const length = at++;
    at = Wire::WriteUInt32ToArray(v1::Settled::kGroupFieldNumber, group.value, at);
    at = Wire::WriteUInt64ToArray(v1::Settled::kEpochFieldNumber, epoch.value, at);
    *length = at - length - 1;
  }
  response.resize(at - first);
}

}  // namespace

pod::ProposeCall to_call(const v1::ProposeRequest& request) {
  return {.epoch = Epoch(request.epoch()),
          .shards = to_vector<uint32_t>(request.shards()),
          .primaries = to_vector<int32_t>(request.primaries()),
          .tags = to_vector<uint32_t>(request.tags()),
          .at_once = request.at_once(),
          .lost_through = {request.lost_through().begin(), request.lost_through().end()},
          .born = {request.born().begin(), request.born().end()}};
}

pod::ReadCall to_call(const v1::ReadRequest& request) {
  return {.epoch = Epoch(request.epoch()),
          .shards = to_vector<uint32_t>(request.shards()),
          .early = request.early()};
}

pod::KeepAliveCall to_call(const v1::KeepAliveRequest& request) {
  return {request.ttl_ms() * 1ms, ServerId(request.server()), request.life(), request.leaving(),
          request.first_stamp()};
}

pod::WatchCall to_call(const v1::WatchRequest& request) {
  return {.from_epoch = Epoch(request.from_epoch()),
          .groups = to_vector<GroupId>(request.groups()),
          .primary = request.has_primary() ? std::optional(request.primary()) : std::nullopt,
          .resume_after = to_vector<Epoch>(request.resume_after()),
          .fold = true,
          .early = request.early(),
          .life = request.has_life() ? std::optional(request.life()) : std::nullopt,
          .skips = request.skip_unchanged()};
}

static_assert(ownership::kRecordsFormat == pod::kNewestFormat);

bool wants_records(const v1::WatchRequest& request) {
  return request.records_format() == ownership::kRecordsFormat && !request.has_primary() &&
         !request.has_life();
}

Result<pod::FollowCall> to_follow_call(const v1::WatchRequest& request) {
  pod::FollowCall call{.groups = to_vector<GroupId>(request.groups())};
  for (const std::string& bytes : request.cursors()) {
    const auto cursor = decode<ownership::Cursor>(bytes);
    if (!cursor) return fail("a cursor is malformed; leave `records_format` out for a plain watch");
    call.cursors.push_back(*cursor);
  }
  return call;
}

v1::Answers to_message(const pod::Answers& answers) {
  v1::Answers out;
  fill(out.mutable_outcomes(), answers.outcomes);
  fill(out.mutable_epochs(), answers.epochs);
  fill(out.mutable_primaries(), answers.primaries);
  fill(out.mutable_tags(), answers.tags);
  return out;
}

v1::ReadLogResponse to_message(const std::optional<pod::LogPiece>& piece) {
  v1::ReadLogResponse out;
  out.set_available(piece.has_value());
  if (piece) out.set_piece(encode(*piece));
  return out;
}

v1::DescribeResponse describe_response(const Backend& backend) {
  const auto layout = backend.layout();
  v1::DescribeResponse out;
  out.set_pod_id(to_text(backend.config.pod.id));
  out.set_pod_toml(backend.config.pod.to_toml());
  out.set_map(encode(layout->map()));
  out.set_groups(layout->groups());
  out.set_keys_digest(backend.keys.get()->digest);
  out.set_protocol(this_release().protocol);
  out.set_format(this_release().format);
  out.set_now_unix_ns(wall_now().time_since_epoch() / 1ns);
  return out;
}

v1::DescribeResponse installed_response(const Config& config) {
  v1::DescribeResponse response;
  v1::DescribeResponse::Installed& out = *response.mutable_installed();
  const Result<Installed> installed = examine_installed(config.file);
  const Result<std::string> pod_toml =
      installed.and_then([&](const Installed&) { return Config::load(config.file); })
          .and_then([&](const Config& next) -> Result<std::string> {
            if (next.secrets.pod_key == config.secrets.pod_key)
              return read_file(config.server.pod_file);
            return fail(
                "secrets.toml has a new key of the pod, which the memory hosts lack. Put the old "
                "one back, or restart the whole pod first");
          });
  if (!pod_toml) {
    out.set_trouble(pod_toml.error());
    return response;
  }
  out.set_protocol(installed->release.protocol);
  out.set_format(installed->release.format);
  out.set_version(installed->version);
  out.set_pod_toml(*pod_toml);
  return response;
}

v1::RecoverResponse to_message(const pod::Recovery& recovery) {
  v1::RecoverResponse out;
  out.set_possible(recovery.possible);
  out.set_done(recovery.done);
  out.set_known_through(recovery.known_through.value);
  out.set_lost_through(recovery.lost_through.value);
  out.set_detail(recovery.detail);
  fill(out.mutable_awaiting_vouch(), recovery.awaiting_vouch);
  out.set_preview(recovery.preview);
  fill(out.mutable_unreadable(), recovery.unreadable);
  if (recovery.unread_through != Epoch(0)) {
    v1::RecoverResponse::Epochs& epochs = *out.add_also_lost();
    epochs.set_first(1);
    epochs.set_last(recovery.unread_through.value);
    epochs.set_unread(true);
  }
  for (const auto [first, last] : recovery.also_lost) {
    v1::RecoverResponse::Epochs& epochs = *out.add_also_lost();
    epochs.set_first(first);
    epochs.set_last(last);
  }
  return out;
}

pod::VouchCall to_call(const v1::VouchRequest& request) {
  pod::VouchCall call;
  for (const auto& memory : request.memories()) {
    call.memories.push_back({ServerId(memory.server()), Incarnation(memory.incarnation())});
  }
  return call;
}

v1::VouchResponse to_message(const std::vector<GroupId>& unheard) {
  v1::VouchResponse out;
  fill(out.mutable_unheard_groups(), unheard);
  return out;
}

void append(std::string& response, const pod::Settled& settled) {
  append_unchanged(response, settled.unchanged, settled.epoch);
  v1::Settled out;
  out.set_group(settled.group.value);
  out.set_epoch(settled.epoch.value);
  fill_columns(out, settled);
  fill(out.mutable_renewed(), settled.renewed);
  fill(out.mutable_vacant(), settled.vacant);
  out.set_skipped(settled.skipped);
  append_field(response, v1::WatchResponse::kSettledFieldNumber, out);
}

void append(std::string& response, const pod::Failover& failover) {
  v1::Failover out;
  out.set_group(failover.group.value);
  out.set_epoch(failover.epoch.value);
  fill_columns(out, failover);
  fill(out.mutable_vacant(), failover.vacant);
  append_field(response, v1::WatchResponse::kFailoversFieldNumber, out);
}

void append(std::string& response, const Bytes& records) {
  begin_field(response, v1::WatchResponse::kRecordsFieldNumber, records.size());
  response += records;
}

void append(std::string& response, const ownership::Candidates& drawn) {
  v1::Draw out;
  for (const RackId rack : drawn.racks()) out.add_racks(rack.value);
  for (const auto [zone, weight] : drawn.labels().listed) {
    out.add_zones(zone.value);
    out.add_weights(weight);
  }
  out.set_candidates(drawn.count());
  out.set_seed(drawn.seed());
  out.set_rule(drawn.rule());
  append_field(response, v1::WatchResponse::kDrawFieldNumber, out);
}

v1::PingResponse ping_response(const v1::PingRequest& request, const pod::Readiness& readiness,
                               const Backend& backend) {
  const auto layout = backend.layout();
  const pod::Shape& shape = layout->shape();
  v1::PingResponse out;
  out.set_server(backend.config.server.id.value);
  out.set_ready(readiness.ready);
  const int64_t time_ns = readiness.time.time_since_epoch() / 1ns;
  readiness.ready ? out.set_memories_time_unix_ns(time_ns) : out.set_guessed_time_unix_ns(time_ns);
  out.set_uptime_ns(readiness.uptime / 1ns);
  for (const GroupId group : readiness.near_groups) out.add_near_groups(group.value);
  for (const GroupId group : readiness.rescued_groups) out.add_rescued_groups(group.value);
  for (const auto& [group, epoch] : readiness.ahead) {
    (*out.mutable_ahead())[group.value] = epoch.value;
  }
  for (const auto& [group, lag] : readiness.behind) {
    (*out.mutable_behind_ms())[group.value] = lag / 1ms;
  }
  out.set_pod_id(to_text(shape.pod));
  out.set_first_pod(shape.first_pod().value);
  out.set_timeout_ms(backend.tuning.timeout / 1ms);
  out.set_epoch_ms(shape.epoch / 1ms);
  out.set_genesis_unix_ns(shape.genesis.time_since_epoch().count());
  out.set_shards(shape.shards);
  out.set_groups(layout->groups());
  out.set_protocol(this_release().protocol);
  out.set_memory_protocol(backend.gauges().memory_protocol.get());
  if (request.keys()) {
    const auto keys = backend.keys.get();
    out.set_keys_digest(keys->digest);
    out.set_reload_failed(backend.keys.reload_failed);
    out.set_process_dir_trouble(backend.process_dir_trouble());
    const auto fill = [](v1::PingResponse::Unserved& told, pod::Unserved::Tally tally) {
      told.set_count(tally.count);
      told.set_example(tally.example);
    };
    fill(*out.mutable_not_taken_over(), readiness.unserved.not_taken_over);
    fill(*out.mutable_resigned(), readiness.unserved.resigned);
    out.set_dismissed(last_dismissal(backend.config.server));
    out.set_turned_away(just_turned_away(backend.config.server));
    for (std::string& name : backend.keys.settings_not_in_force())
      out.add_settings_not_in_force(std::move(name));
    out.set_pod_key_waits(keys->pod_key_waits);
    if (keys->expiry) out.set_certificate_expiry_unix_s(keys->expiry->time_since_epoch().count());
    const auto settings = backend.config.pod.settings();
    out.mutable_settings()->insert(settings.begin(), settings.end());
  }
  const pod::PodMap& map = layout->map();
  out.set_map_version(map.version);
  if (!request.has_servers_from_map() || map.version < request.servers_from_map()) return out;
  for (const auto& [server, number] : map.machines)
    (*out.mutable_machines())[server.value] = number;
  for (ServerId id; id.value < layout->servers(); ++id) {
    if (map.standing_of(id) == pod::Standing::kRemoved) continue;
    out.add_servers(address_of(id, map, backend.config.pod).of(Port::kGrpc));
  }
  return out;
}

pod::GetCandidatesCall to_call(const v1::GetCandidatesRequest& request) {
  return {to_vector<uint32_t>(request.shards())};
}

void fill_set(v1::GetCandidatesResponse::Candidates& out, const pod::CandidatesAnswer& set) {
  out.set_version(set.version);
  out.set_lost_through(set.lost_through.value);
  out.set_in_doubt(set.in_doubt);
  out.set_born(set.born.value);
  out.set_is_new(set.is_new);
  out.set_vacant(set.is_vacant);
  out.set_may_be_reset(set.may_be_reset);
  for (const ServerId server : set.servers) out.add_servers(server.value);
  for (const ServerId server : set.homes) out.add_homes(server.value);
}

v1::GetCandidatesResponse to_message(const pod::CandidateSets& sets) {
  v1::GetCandidatesResponse out;
  for (const auto& set : sets) {
    auto& candidates = *out.add_candidates();
    candidates.set_unavailable(!set);
    if (set) fill_set(candidates, *set);
  }
  return out;
}

pod::SetCandidatesCall to_call(const v1::SetCandidatesRequest& request) {
  pod::SetCandidatesCall call;
  if (!request.force()) call.primary = ServerId(request.primary());
  call.is_interim = request.interim() && !request.force();
  if (request.has_life()) call.life = request.life();
  call.entries.reserve(request.entries_size());
  for (const auto& entry : request.entries()) {
    call.entries.push_back({entry.shard(),
                            Epoch(entry.epoch()),
                            entry.version(),
                            {},
                            Epoch(entry.lost_through()),
                            entry.unchanged(),
                            entry.reset()});
    for (const uint32_t server : entry.servers()) call.entries.back().servers.emplace_back(server);
    if (entry.has_born()) call.entries.back().born = Epoch(entry.born());
  }
  return call;
}

v1::RebalanceResponse to_message(const pod::Imbalance& imbalance) {
  v1::RebalanceResponse out;
  out.set_shards_to_move(imbalance.shards_to_move);
  out.set_moves_made(imbalance.moves_made);
  for (const pod::Imbalance::Share& share : imbalance.shares) {
    out.add_primaries_now(share.now);
    out.add_primaries_after(share.after);
  }
  fill(out.mutable_unheard_groups(), imbalance.unheard);
  return out;
}

v1::SetCandidatesResponse to_message(const pod::SetAnswers& answers) {
  v1::SetCandidatesResponse out;
  for (const auto& [verdict, version, set] : answers) {
    out.add_verdicts(static_cast<v1::SetCandidatesResponse::Verdict>(verdict));
    out.add_versions(version);
  }
  return out;
}

}  // namespace tenure::server
