#include "server/api/serve_messages.h"

#include <algorithm>

#include "pod/asking/list_check.h"

namespace tenure::server {
namespace {

// No number may wrap round to another server's.
ServerId server_numbered(uint32_t number) {
  return ServerId(std::min<uint32_t>(number, kMaxServers));
}

}  // namespace

ServeParts to_parts(const v1::ServeRequest& request) {
  ServeParts parts{.id = request.id()};
  if (request.has_hello()) {
    const auto& hello = request.hello();
    parts.hello = {server_numbered(hello.server()), hello.ttl_ms() * 1ms, hello.resume(),
                   hello.last_id(), hello.nonce()};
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
  parts.needs_id = entries > 0;
  if (request.leaving()) with_room().leaving = true;
  if (request.id() != 0 || entries > 0) with_room().has_more = false;
  return parts;
}

void write_into(v1::ServeResponse& response, const pod::ServeNews& news) {
  response.Clear();
  response.set_resume(news.resume);
  for (const pod::ServeEvent& event : news.events) {
    v1::ServeEvent& out = *response.add_events();
    out.set_kind(static_cast<v1::ServeEvent::Kind>(event.kind));
    out.set_shard(event.shard);
    out.set_token(event.token.value);
    out.set_version(event.set.version);
    for (const ServerId server : event.set.servers) out.add_servers(server.value);
    out.set_lost_through(event.set.lost_through.value);
    out.set_in_doubt(event.set.in_doubt);
    out.set_born(event.set.born.value);
    out.set_is_new(event.set.is_new);
    out.set_server(event.server.value);
    out.set_id(event.id);
    if (!event.reason.empty()) out.set_reason(std::string(event.reason));
    out.set_within_ms(event.within / 1ms);
    out.set_number(event.number);
  }
}

}  // namespace tenure::server
