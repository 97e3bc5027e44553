#include "server/api/serve_messages.h"

#include <algorithm>

#include "pod/asking/list_check.h"

namespace tenure::server {
namespace {

// No number may wrap round to another server's.
ServerId server_numbered(uint32_t number) {
  return ServerId(std::min<uint32_t>(number, kMaxServers));
}

bool fits_in_columns_of(const pod::ServeEvent& first, const pod::ServeEvent& event) {
  return event.kind == first.kind && event.set.lost_through == first.set.lost_through &&
         event.set.in_doubt == first.set.in_doubt && event.set.is_new == first.set.is_new &&
         event.server == first.server && event.within == first.within &&
         event.reason == first.reason;
}

void add_to(v1::ServeEvent::Columns& columns, const pod::ServeEvent& event) {
  columns.add_shards(event.shard);
  columns.add_tokens(event.token.value);
  columns.add_versions(event.set.version);
  columns.add_borns(event.set.born.value);
  columns.add_ids(event.id);
  columns.add_sizes(event.set.servers.size());
  for (const ServerId server : event.set.servers) columns.add_servers(server.value);
  if (event.set.homes == event.set.servers) return;
  columns.mutable_home_sizes()->Resize(columns.shards_size() - 1, 0);
  columns.add_home_sizes(event.set.homes.size() + 1);
  for (const ServerId server : event.set.homes) columns.add_homes(server.value);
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

void write_into(v1::ServeResponse& response, const pod::ServeNews& news, bool has_columns) {
  response.Clear();
  response.set_resume(news.resume);
  for (auto next = news.events.begin(); next != news.events.end();) {
    const pod::ServeEvent& event = *next++;
    v1::ServeEvent& out = *response.add_events();
    out.set_kind(static_cast<v1::ServeEvent::Kind>(event.kind));
    out.set_shard(event.shard);
    out.set_token(event.token.value);
    out.set_version(event.set.version);
    for (const ServerId server : event.set.servers) out.add_servers(server.value);
    for (const ServerId server : event.set.homes) out.add_homes(server.value);
    out.set_lost_through(event.set.lost_through.value);
    out.set_in_doubt(event.set.in_doubt);
    out.set_born(event.set.born.value);
    out.set_is_new(event.set.is_new);
    out.set_server(event.server.value);
    out.set_id(event.id);
    if (!event.reason.empty()) out.set_reason(std::string(event.reason));
    out.set_within_ms(event.within / 1ms);
    out.set_number(event.number);
    for (; has_columns && next != news.events.end() && fits_in_columns_of(event, *next); ++next)
      add_to(*out.mutable_more(), *next);
  }
}

}  // namespace tenure::server
