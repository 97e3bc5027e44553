#include <fmt/core.h>
#include <tenure/replica.h>

#include "frames.h"
#include "host.h"
#include "replica/lineage.h"
#include "replica/origin.h"

namespace replica = tenure::replica;

struct tenure_replica : replica::Host {  // NOLINT(readability-identifier-naming)
  using Host::Host;

  std::string damage;  // Of the last message that was not taken.
};

// Programs and bindings that were built for an earlier release load this library too, and users
// keep stamps in files. So these never grow.
static_assert(sizeof(tenure_stamp) == 32 && sizeof(tenure_options) == 72 &&
              sizeof(tenure_action) == 88 && sizeof(tenure_replica_options) <= 120);

namespace {

tenure::ByteView view_of(const void* data, size_t size) {
  return {static_cast<const char*>(data), size};
}

replica::Data copy_of(const void* data, size_t size) {
  return size == 0 ? nullptr : std::make_shared<const tenure::Bytes>(view_of(data, size));
}

}  // namespace

tenure_replica* tenure_replica_open(const tenure_replica_options* options) {
  return new tenure_replica(*options);
}

void tenure_replica_load(tenure_replica* self, uint32_t shard, const tenure_stamp* stamp) {
  using tenure::Epoch;
  const replica::WriteId last_write{Epoch(stamp->write_token), stamp->write_count};
  self->load(shard, replica::with_lineage_unpacked(replica::stamp_from_stored(
                        Epoch(stamp->token), stamp->version, last_write)));
}

void tenure_replica_close(tenure_replica* self) {
  if (self != nullptr) std::unique_ptr<tenure_replica>(self)->leave();
}

int tenure_replica_fd(const tenure_replica* self) { return self->descriptor(); }

int tenure_replica_next(tenure_replica* self, tenure_action* action) { return self->next(*action); }

const char* tenure_replica_error(const tenure_replica* self) { return self->error(); }

void tenure_replica_write(tenure_replica* self, uint64_t call, uint32_t shard, const void* data,
                          size_t size) {
  self->core().write(call, shard, copy_of(data, size));
}

void tenure_replica_read(tenure_replica* self, uint64_t call, uint32_t shard, const void* query,
                         size_t size) {
  self->core().read(call, shard, copy_of(query, size));
}

void tenure_replica_write_born(tenure_replica* self, uint64_t call, uint32_t shard, uint64_t born,
                               const void* data, size_t size) {
  self->core().write(call, shard, copy_of(data, size), tenure::Epoch(born));
}

void tenure_replica_read_born(tenure_replica* self, uint64_t call, uint32_t shard, uint64_t born,
                              const void* query, size_t size) {
  self->core().read(call, shard, copy_of(query, size), tenure::Epoch(born));
}

void tenure_replica_withdraw_writes(tenure_replica* self, uint32_t shard) {
  self->core().withdraw_writes(shard);
}

const char* tenure_replica_receive(tenure_replica* self, uint32_t from, const void* data,
                                   size_t size) {
  if (from == self->server().value || from >= tenure::kMaxServers)
    return "a message names no other server as its sender. Give the id of the one that sent it";
  const tenure::ServerId sender(from);
  const auto message = replica::message_in(view_of(data, size), sender, self->server());
  if (!message) {
    self->damage = fmt::format(
        "a message from server {} is dropped, since it is damaged, is between other servers, or is "
        "from an older replica library. Carry all its bytes, and no others",
        from);
    return self->damage.c_str();
  }
  const auto taken = self->core().receive(sender, message->header, message->data);
  if (taken) return nullptr;
  self->damage = taken.error();
  return self->damage.c_str();
}

void tenure_replica_finish(tenure_replica* self, uint64_t job, const void* result, size_t size,
                           bool is_last) {
  self->finish(job, copy_of(result, size), is_last);
}
