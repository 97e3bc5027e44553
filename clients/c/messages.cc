#include "messages.h"

#include <algorithm>
#include <array>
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
enum : protozero::pbf_tag_type { kTakenOver = 7, kResignations };
}  // namespace of_request
namespace of_hello {
enum : protozero::pbf_tag_type {
  kServer = 1,
  kTtlMs,
  kResume,
  kLastId,
  kNonce,
  kColumns,
  kKeepsSets
};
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
enum : protozero::pbf_tag_type { kEvents = 1, kResume, kFirstPod, kMachine };
}
namespace of_event {
enum : protozero::pbf_tag_type { kKind = 1, kShard, kToken, kVersion, kServers, kLostThrough };
enum : protozero::pbf_tag_type { kInDoubt = 7, kServer, kId, kReason, kWithinMs };
enum : protozero::pbf_tag_type { kBorn = 20, kIsNew, kMore, kHomes };
}  // namespace of_event

// Many changes travel in one request, and the process answers each with that request's id.
uint64_t id_of_change(uint64_t request_id, uint32_t shard) { return request_id << 32 | shard; }

using ServerArray = std::span<uint32_t, TENURE_MAX_SERVERS>;

void read_servers(protozero::pbf_reader& in, ServerArray servers, uint32_t& count) {
  for (const uint32_t server : in.get_packed_uint32()) {
    if (count == servers.size()) throw protozero::invalid_length_exception();
    servers[count++] = server;
  }
}

// A number of one byte needs no call.
[[gnu::always_inline]] inline uint64_t pop(std::string_view& column) {
  const char* next = column.data();
  const uint64_t first = protozero::decode_varint(&next, next + column.size());
  column.remove_prefix(next - column.data());
  return first;
}

// Returns the count.
uint32_t pop_servers(std::string_view& column, uint64_t count, ServerArray servers) {
  if (count > servers.size()) throw protozero::invalid_length_exception();
  for (uint32_t& server : servers.first(count)) server = pop(column);
  return count;
}

}  // namespace

std::string hello(uint32_t server, uint32_t ttl_ms, const std::string& resume, uint64_t last_id,
                  uint64_t nonce, bool keeps_sets) {
  std::string bytes;
  pbf_writer request(bytes);
  pbf_writer out(request, of_request::kHello);
  out.add_uint32(of_hello::kServer, server);
  out.add_uint32(of_hello::kTtlMs, ttl_ms);
  out.add_bytes(of_hello::kResume, resume);
  out.add_uint64(of_hello::kLastId, last_id);
  out.add_uint64(of_hello::kNonce, nonce);
  out.add_bool(of_hello::kColumns, true);
  out.add_bool(of_hello::kKeepsSets, keeps_sets);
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
  resigned_.clear();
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
  // Within one request, resignations come last.
  if (resigned_.contains(shard)) begin_request();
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

void Requests::resign(uint32_t shard, uint64_t token) {
  write_tenure(of_request::kResignations, shard, token);
  resigned_.insert(shard);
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
  resigned_.clear();
  bytes_ = 0;
  last_taken_id_ += requests_.size();
  return std::exchange(requests_, {});
}

std::optional<Place> place_in(std::string_view response) {
  const auto number = [response](protozero::pbf_tag_type field) -> uint64_t {
    protozero::pbf_reader in(response.data(), response.size());
    return in.next(field, protozero::pbf_wire_type::varint) ? in.get_uint64() : 0;
  };
  const uint64_t first_pod = number(of_response::kFirstPod);
  if (first_pod == 0) return std::nullopt;
  return Place{first_pod, number(of_response::kMachine)};
}

std::string Events::begin(std::string_view response) {
  response_ = response;
  unread_ = protozero::pbf_reader(response_);
  columns_ = {};
  protozero::pbf_reader in(response_);
  const bool has_one = in.next(of_response::kResume, protozero::pbf_wire_type::length_delimited);
  return has_one ? in.get_string() : "";
}

bool Events::next(tenure_event& event) {
  if (!columns_.shards.empty()) {
    event = last_;
    step_in_columns(event);
  } else if (unread_.next(of_response::kEvents, protozero::pbf_wire_type::length_delimited)) {
    last_ = {};
    reason_.clear();
    columns_ = {};
    for (protozero::pbf_reader in = unread_.get_message(); in.next();) read_field(in);
    event = last_;
    // Those in the columns have lists of their own, which may be shorter.
    std::ranges::fill(last_.set.servers, 0);
    std::ranges::fill(last_.homes, 0);
  } else {
    return false;
  }
  event.reason = reason_.c_str();
  if (event.id != 0) event.id = id_of_change(event.id, event.shard);
  return true;
}

void Events::read_field(protozero::pbf_reader& in) {
  tenure_event& fields = last_;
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
    reason_ = in.get_string();
  } else if (tag == of_event::kMore) {
    read_columns(in.get_message());
  } else if (tag == of_event::kServers) {
    read_servers(in, fields.set.servers, fields.set.count);
  } else if (tag == of_event::kHomes) {
    read_servers(in, fields.homes, fields.home_count);
  } else {
    in.skip();
  }
}

void Events::read_columns(protozero::pbf_reader in) {
  // In the order of their numbers in tenure.proto, which begin at 1.
  const std::array columns{&columns_.shards,  &columns_.tokens,     &columns_.versions,
                           &columns_.borns,   &columns_.ids,        &columns_.sizes,
                           &columns_.servers, &columns_.home_sizes, &columns_.homes,
                           &columns_.are_new};
  while (in.next()) {
    if (in.tag() <= columns.size() &&
        in.has_wire_type(protozero::pbf_wire_type::length_delimited)) {
      const protozero::data_view bytes = in.get_view();
      *columns[in.tag() - 1] = {bytes.data(), bytes.size()};
    } else {
      in.skip();
    }
  }
}

void Events::step_in_columns(tenure_event& event) {
  event.shard = pop(columns_.shards);
  event.token = pop(columns_.tokens);
  event.set.version = pop(columns_.versions);
  event.set.born = pop(columns_.borns);
  event.set.is_new = pop(columns_.are_new) != 0;
  event.id = pop(columns_.ids);
  event.set.count = pop_servers(columns_.servers, pop(columns_.sizes), event.set.servers);
  if (const uint64_t size = pop(columns_.home_sizes); size > 0) {
    event.home_count = pop_servers(columns_.homes, size - 1, event.homes);
  } else {
    event.home_count = event.set.count;
    std::ranges::copy(event.set.servers, event.homes);
  }
}

}  // namespace tenure::serve
