#include <tenure/replica.h>

#include "actions.h"
#include "base/huge_pages.h"
#include "replica/replica.h"
#include "sets.h"

namespace replica = tenure::replica;

// A step is always open for the inputs, and tenure_replica_next ends it.
struct tenure_replica {  // NOLINT(readability-identifier-naming)
  explicit tenure_replica(const replica::Options& options) : core(options) { core.begin_step({}); }

  replica::Replica core;
  replica::Actions actions;
  tenure::Instant due{};
  std::string error;
};

namespace {

tenure::ByteView view_of(const void* data, size_t size) {
  return {static_cast<const char*>(data), size};
}

replica::Data copy_of(const void* data, size_t size) {
  return size == 0 ? nullptr : std::make_shared<const tenure::Bytes>(view_of(data, size));
}

void take_step(tenure_replica& self, tenure::Instant now) {
  replica::Output& output = self.core.end_step();
  self.due = output.next_step;
  self.actions.add(output);
  self.core.begin_step(now);
}

}  // namespace

tenure_replica* tenure_replica_open(const tenure_replica_options* given) {
  replica::Options options{.self = tenure::ServerId(given->server),
                           .seed = given->seed,
                           .advise = tenure::prefer_huge_pages};
  if (given->min_copies != 0) options.min_copies = given->min_copies;
  if (given->patience_ms != 0) options.patience = std::chrono::milliseconds(given->patience_ms);
  if (given->most_fills != 0) options.most_fills = given->most_fills;
  return new tenure_replica(options);
}

void tenure_replica_load(tenure_replica* self, uint32_t shard, const tenure_stamp* stamp) {
  using tenure::Epoch;
  self->core.load(
      shard,
      {Epoch(stamp->token), stamp->version, {Epoch(stamp->write_token), stamp->write_count}});
}

void tenure_replica_close(tenure_replica* self) { delete self; }

bool tenure_replica_next(tenure_replica* self, uint64_t now_us, tenure_action* action) {
  const tenure::Instant now{std::chrono::microseconds(now_us)};
  if (self->actions.empty()) take_step(*self, now);
  // The step that has just begun has the tick.
  if (self->actions.empty() && now >= self->due) take_step(*self, now);
  if (self->actions.empty()) return false;
  *action = self->actions.pop();
  return true;
}

uint64_t tenure_replica_due_us(const tenure_replica* self) {
  return self->due.time_since_epoch() / std::chrono::microseconds(1);
}

void tenure_replica_write(tenure_replica* self, uint64_t call, uint32_t shard, const void* data,
                          size_t size) {
  self->core.write(call, shard, copy_of(data, size));
}

void tenure_replica_read(tenure_replica* self, uint64_t call, uint32_t shard, const void* query,
                         size_t size) {
  self->core.read(call, shard, copy_of(query, size));
}

const char* tenure_replica_receive(tenure_replica* self, uint32_t from, const void* data,
                                   size_t size) {
  replica::Frame frame =
      tenure::decode<replica::Frame>(view_of(data, size)).value_or(replica::Frame());
  if (frame.empty()) return "a message is damaged. Carry all its bytes, and no others";
  std::vector<replica::Data> pieces;
  for (tenure::Bytes& piece : std::span(frame).subspan(1))
    pieces.push_back(std::make_shared<const tenure::Bytes>(std::move(piece)));
  const auto taken = self->core.receive(tenure::ServerId(from), frame.front(), pieces);
  if (taken) return nullptr;
  self->error = taken.error();
  return self->error.c_str();
}

void tenure_replica_finish(tenure_replica* self, uint64_t job, const void* result, size_t size,
                           bool is_last) {
  self->core.finish(replica::JobId(job), copy_of(result, size), is_last);
  self->actions.forget(replica::JobId(job));
}

void tenure_replica_event(tenure_replica* self, const tenure_event* event) {
  const replica::Servers homes = replica::servers_from_c(event->homes, event->home_count);
  self->core.take(replica::Event{
      static_cast<replica::Event::Kind>(event->kind), event->shard, tenure::Epoch(event->token),
      replica::set_from_c(event->set, homes), tenure::ServerId(event->server)});
}

void tenure_replica_found(tenure_replica* self, uint64_t id, const tenure_found* found,
                          size_t count, const uint32_t* servers, size_t server_count) {
  replica::LookupAnswer answer{id};
  for (const tenure_found& one : std::span(found, count)) {
    answer.entries.push_back(
        {one.shard, tenure::Epoch(one.epoch),
         one.primary < 0 ? std::nullopt : std::optional(tenure::ServerId(one.primary)),
         replica::set_from_c(one.set, replica::servers_from_c(one.homes, one.home_count)),
         one.vacant});
  }
  for (const uint32_t server : std::span(servers, server_count))
    answer.servers.emplace_back(server);
  self->core.take(answer);
}

void tenure_replica_judged(tenure_replica* self, const void* data, size_t size, uint32_t verdict) {
  self->core.take(replica::interim_call_from(view_of(data, size)),
                  static_cast<replica::Verdict>(verdict));
}
