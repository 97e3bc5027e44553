#include "server/api/serve_messages.h"

#include <algorithm>
#include <protozero/pbf_writer.hpp>

#include "pod/asking/list_check.h"

namespace tenure::server {
namespace {

// No number may wrap round to another server's.
ServerId server_numbered(uint32_t number) {
  return ServerId(std::min<uint32_t>(number, kMaxServers));
}

using v1::ServeEvent;

// Like the generated code, it leaves out the fields that are 0.
void write_fields(protozero::pbf_writer& out, const pod::ServeEvent& event) {
  const auto number = [&](int field, uint64_t value) {
    if (value != 0) out.add_uint64(field, value);
  };
  const auto list = [&](int field, std::span<const ServerId> servers) {
    protozero::packed_field_uint32 packed(out, field);
    for (const ServerId server : servers) packed.add_element(server.value);
  };
  number(ServeEvent::kKindFieldNumber, static_cast<uint8_t>(event.kind));
  number(ServeEvent::kShardFieldNumber, event.shard);
  number(ServeEvent::kTokenFieldNumber, event.token.value);
  number(ServeEvent::kVersionFieldNumber, event.set.version);
  list(ServeEvent::kServersFieldNumber, event.set.servers);
  list(ServeEvent::kHomesFieldNumber, event.set.homes);
  number(ServeEvent::kLostThroughFieldNumber, event.set.lost_through.value);
  number(ServeEvent::kInDoubtFieldNumber, uint64_t{event.set.in_doubt});
  number(ServeEvent::kBornFieldNumber, event.set.born.value);
  number(ServeEvent::kIsNewFieldNumber, uint64_t{event.set.is_new});
  number(ServeEvent::kServerFieldNumber, event.server.value);
  number(ServeEvent::kIdFieldNumber, event.id);
  number(ServeEvent::kWithinMsFieldNumber, event.within / 1ms);
  number(ServeEvent::kNumberFieldNumber, event.number);
  if (!event.reason.empty())
    out.add_string(ServeEvent::kReasonFieldNumber, event.reason.data(), event.reason.size());
}

void write_columns(protozero::pbf_writer& event, const pod::ServeEvents& events, size_t run) {
  using Events = pod::ServeEvents;
  static_assert(Events::kColumns == int{ServeEvent::Columns::kAreNewFieldNumber});
  if (events.column_of(run, Events::kShards).empty()) return;
  protozero::pbf_writer out(event, ServeEvent::kMoreFieldNumber);
  for (uint8_t column = 0; column < Events::kColumns; ++column) {
    const ByteView bytes = events.column_of(run, Events::Column(column));
    if (!bytes.empty()) out.add_bytes(column + 1, bytes.data(), bytes.size());
  }
}

}  // namespace

ServeParts to_parts(const v1::ServeRequest& request) {
  ServeParts parts{.id = request.id()};
  if (request.has_hello()) {
    const auto& hello = request.hello();
    parts.hello = {server_numbered(hello.server()),
                   hello.ttl_ms() * 1ms,
                   hello.resume(),
                   hello.last_id(),
                   hello.nonce(),
                   hello.keeps_sets()};
    parts.wants_columns = hello.columns();
  }
  size_t entries = 0;
  const auto with_room = [&]() -> pod::ServeRequest& {
    if (entries++ % pod::kMostServeEntries == 0)
      parts.requests.push_back({.id = request.id(), .has_more = true});
    return parts.requests.back();
  };
  for (const auto& change : request.changes()) {
    pod::SetCandidatesCall::Entry entry{.shard = change.shard(),
                                        .epoch = Epoch(change.token()),
                                        .version = change.version(),
                                        .lost_through = Epoch(change.lost_through())};
    for (const uint32_t server : change.servers()) entry.servers.push_back(server_numbered(server));
    if (parts.sets) parts.sets = pod::check_list(kMaxServers, entry, /*may_be_any=*/false);
    with_room().changes.push_back(std::move(entry));
  }
  for (const auto& tenure : request.taken_over()) {
    with_room().taken_over.push_back({tenure.shard(), Epoch(tenure.token())});
  }
  for (const auto& copy : request.out_of_sync()) {
    pod::ServeRequest& part = with_room();
    part.out_of_sync.push_back(server_numbered(copy.server()));
    part.predates_taken_over = copy.seen() != 0;
  }
  for (const auto& release : request.releases()) {
    with_room().releases.push_back({release.shard(), Epoch(release.token())});
  }
  for (const auto& tenure : request.resignations()) {
    with_room().resignations.push_back({tenure.shard(), Epoch(tenure.token())});
  }
  parts.entries = entries;
  if (request.leaving()) with_room().leaving = true;
  if (request.id() != 0 || entries > 0) with_room().has_more = false;
  return parts;
}

std::string encode_response(const pod::ServeNews& news, bool has_columns) {
  std::string bytes;
  protozero::pbf_writer response(bytes);
  response.add_bytes(v1::ServeResponse::kResumeFieldNumber, news.resume);
  if (!has_columns) {
    for (const pod::ServeEvent& event : news.events.unpacked()) {
      protozero::pbf_writer out(response, v1::ServeResponse::kEventsFieldNumber);
      write_fields(out, event);
    }
    return bytes;
  }
  for (size_t run = 0; run < news.events.runs(); ++run) {
    protozero::pbf_writer out(response, v1::ServeResponse::kEventsFieldNumber);
    write_fields(out, news.events.first_of(run));
    write_columns(out, news.events, run);
  }
  return bytes;
}

void add_place(std::string& response, PodId first_pod, uint64_t machine) {
  protozero::pbf_writer out(response);
  out.add_uint64(v1::ServeResponse::kFirstPodFieldNumber, first_pod.value);
  out.add_uint64(v1::ServeResponse::kMachineFieldNumber, machine);
}

}  // namespace tenure::server
