#include "messages.h"

#include <algorithm>
#include <protozero/pbf_writer.hpp>
#include <span>
#include <utility>

namespace tenure::serve {
namespace {

using protozero::pbf_writer;

// The process parses a request of this size without delaying the next.
constexpr size_t kEnoughRequestBytes = 48 << 10;
constexpr size_t kMostWaitingBytes = 48 << 20;

// The numbers of the fields, as in tenure.proto.
namespace of_request {
enum : protozero::pbf_tag_type { kHello = 1, kId, kChanges, kOutOfSync, kReleases, kLeaving };
enum : protozero::pbf_tag_type { kTakenOver = 7 };
}  // namespace of_request
namespace of_hello {
enum : protozero::pbf_tag_type { kServer = 1, kTtlMs, kResume, kLastId, kNonce };
}
namespace of_change {
enum : protozero::pbf_tag_type { kShard = 1, kToken, kVersion, kServers, kLostThrough };
}
namespace of_out_of_sync {
enum : protozero::pbf_tag_type { kServer = 1 };
}
namespace of_tenure {
enum : protozero::pbf_tag_type { kShard = 1, kToken };
}
namespace of_response {
enum : protozero::pbf_tag_type { kEvents = 1, kResume };
}
namespace of_event {
enum : protozero::pbf_tag_type { kKind = 1, kShard, kToken, kVersion, kServers, kLostThrough };
enum : protozero::pbf_tag_type { kInDoubt = 7, kServer, kId, kReason, kWithinMs };
enum : protozero::pbf_tag_type { kBorn = 20, kIsNew };
}  // namespace of_event

// Many changes travel in one request, and the process answers each with that request's id.
uint64_t id_of_change(uint64_t request_id, uint32_t shard) { return request_id << 32 | shard; }

void read_field(protozero::pbf_reader& in, Event& event) {
  tenure_event& fields = event.fields;
  const protozero::pbf_tag_type tag = in.tag();
  if (in.has_wire_type(protozero::pbf_wire_type::varint)) {
    const uint64_t value = in.get_uint64();
    if (tag == of_event::kKind && value <= TENURE_SKIPPED) fields.kind = tenure_kind(value);
    if (tag == of_event::kShard) fields.shard = value;
    if (tag == of_event::kToken) fields.token = value;
    if (tag == of_event::kVersion) fields.set.version = value;
    if (tag == of_event::kLostThrough) fields.set.lost_through = value;
    if (tag == of_event::kInDoubt) fields.set.in_doubt = value != 0;
    if (tag == of_event::kBorn) fields.set.born = value;
    if (tag == of_event::kIsNew) fields.set.is_new = value != 0;
    if (tag == of_event::kServer) fields.server = value;
    if (tag == of_event::kId) fields.id = value;
    if (tag == of_event::kWithinMs) fields.within_ms = value;
    return;
  }
  if (!in.has_wire_type(protozero::pbf_wire_type::length_delimited)) return in.skip();
  if (tag == of_event::kReason) {
    event.reason = in.get_string();
  } else if (tag == of_event::kServers) {
    for (const uint32_t server : in.get_packed_uint32()) {
      if (fields.set.count == TENURE_MAX_SERVERS) throw protozero::invalid_length_exception();
      fields.set.servers[fields.set.count++] = server;
    }
  } else {
    in.skip();
  }
}

}  // namespace

std::string hello(uint32_t server, uint32_t ttl_ms, const std::string& resume, uint64_t last_id,
                  uint64_t nonce) {
  std::string bytes;
  pbf_writer request(bytes);
  pbf_writer out(request, of_request::kHello);
  out.add_uint32(of_hello::kServer, server);
  out.add_uint32(of_hello::kTtlMs, ttl_ms);
  out.add_bytes(of_hello::kResume, resume);
  out.add_uint64(of_hello::kLastId, last_id);
  out.add_uint64(of_hello::kNonce, nonce);
  out.commit();
  return bytes;
}

std::string farewell() {
  std::string bytes;
  pbf_writer(bytes).add_bool(of_request::kLeaving, true);
  return bytes;
}

void Requests::begin_request() {
  changed_.clear();
  if (!requests_.empty()) bytes_ += requests_.back().size();
  std::string& request = requests_.emplace_back();
  pbf_writer(request).add_uint64(of_request::kId, last_taken_id_ + requests_.size());
}

std::string& Requests::with_room() {
  if (requests_.empty() || requests_.back().size() >= kEnoughRequestBytes) begin_request();
  return requests_.back();
}

// A count that is too high is sent as none, which the process calls malformed.
uint64_t Requests::change_set(uint32_t shard, uint64_t token, const tenure_set& set) {
  // Within one request, changes come first.
  const std::span servers(set.servers, set.count <= TENURE_MAX_SERVERS ? set.count : 0);
  if (std::ranges::any_of(servers,
                          [&](uint32_t server) { return out_of_sync_.contains(server); })) {
    follow_out_of_sync();
  }
  if (changed_.contains(shard)) begin_request();
  pbf_writer request(with_room());
  changed_.insert(shard);
  pbf_writer out(request, of_request::kChanges);
  out.add_uint32(of_change::kShard, shard);
  out.add_uint64(of_change::kToken, token);
  out.add_uint64(of_change::kVersion, set.version);
  out.add_packed_uint32(of_change::kServers, servers.begin(), servers.end());
  out.add_uint64(of_change::kLostThrough, set.lost_through);
  return id_of_change(last_taken_id_ + requests_.size(), shard);
}

void Requests::taken_over(uint32_t shard, uint64_t token) {
  if (!out_of_sync_.empty()) follow_out_of_sync();
  write_tenure(of_request::kTakenOver, shard, token);
}

// Those of one request have no order, so each server gets a request of its own.
void Requests::out_of_sync(uint32_t server) {
  if (!out_of_sync_.insert(server).second) return;
  if (out_of_sync_.size() > 1) begin_request();
  pbf_writer request(with_room());
  pbf_writer out(request, of_request::kOutOfSync);
  out.add_uint32(of_out_of_sync::kServer, server);
}

void Requests::release(uint32_t shard, uint64_t token) {
  write_tenure(of_request::kReleases, shard, token);
}

void Requests::write_tenure(protozero::pbf_tag_type field, uint32_t shard, uint64_t token) {
  pbf_writer request(with_room());
  pbf_writer out(request, field);
  out.add_uint32(of_tenure::kShard, shard);
  out.add_uint64(of_tenure::kToken, token);
}

bool Requests::is_overfull() const { return bytes_ > kMostWaitingBytes; }

void Requests::follow_out_of_sync() {
  out_of_sync_.clear();
  begin_request();
}

std::vector<std::string> Requests::take() {
  out_of_sync_.clear();
  changed_.clear();
  bytes_ = 0;
  last_taken_id_ += requests_.size();
  return std::exchange(requests_, {});
}

std::string resume_in(std::string_view response) {
  protozero::pbf_reader in(response.data(), response.size());
  const bool has_one = in.next(of_response::kResume, protozero::pbf_wire_type::length_delimited);
  return has_one ? in.get_string() : "";
}

std::optional<Event> next_event(protozero::pbf_reader& response) {
  if (!response.next(of_response::kEvents, protozero::pbf_wire_type::length_delimited)) {
    return std::nullopt;
  }
  Event event;
  for (protozero::pbf_reader in = response.get_message(); in.next();) read_field(in, event);
  if (event.fields.id != 0) event.fields.id = id_of_change(event.fields.id, event.fields.shard);
  return event;
}

}  // namespace tenure::serve
