// Replicated shards for a storage daemon: the primary-copy protocol, and its link with the pod.
// Build with `pkg-config --cflags --libs tenure-replica`. docs/data-path.md is the guide.
//
// Hand it what happens, and then call tenure_replica_next until that returns 0, doing each action.
// It makes every call of the pod itself. You keep the disk, and carry its messages between servers.
// Only tenure_replica_open and tenure_replica_close ever wait, and its only threads are those that
// look up names, as in serve.h. One thread at a time may use it, and one replica at a time may use
// a server's disk. It copies the bytes that it is given.
#ifndef TENURE_REPLICA_H
#define TENURE_REPLICA_H

#include <stddef.h>
#include <tenure/serve.h>

#ifdef __cplusplus
extern "C" {
#endif

struct tenure_replica;

// Only `pod` is needed, and a 0 in any other field chooses the default. The strings are copied.
struct tenure_replica_options {
  struct tenure_options pod;  // This server's own process. `keeps_sets` is implied.
  // "host:port,host:port" of other processes. The replica learns them all from the first process
  // that answers, so it needs these only to serve if it starts while its own process is down.
  const char* other_addresses;
  uint32_t min_copies;  // The pod's. 2.
  // How long a copy may be silent before it is dropped, unless the pod has called it dead. 500.
  uint32_t patience_ms;
  uint32_t most_fills;  // At a time, from this server. 16.
  bool tells_events;    // Return each event of the pod as a TENURE_DO_NOTE.
  // Whether this server may serve that shard, which was `born` in that epoch. If not, its calls are
  // answered with TENURE_NOT_PRIMARY, and the server is given no copy of it. It must not use the
  // replica. NULL: it may.
  bool (*serves)(void* context, uint32_t shard, uint64_t born);
  void* context;
  bool waits_for_every_disk;  // Has no effect: a shard always waits for a blank disk.
  // You heed an action's `sets_aside`. Otherwise such a copy waits until an operator moves it away.
  bool sets_copies_aside;
};

#define TENURE_WRITE_TOKEN_BITS ((UINT64_C(1) << 44) - 1)

// Store one for each shard, with every bit of it. A copy that has none, or one whose token is 0, is
// blank. Keep and load that of an erased copy too: a recovery then knows that no disk is missing.
struct tenure_stamp {
  uint64_t token;
  // The set's version is in the low 24 bits. The rest mark the pod and the shard's birth.
  uint64_t version;
  // The token is in TENURE_WRITE_TOKEN_BITS. The rest tell of the shard's history and its servers.
  uint64_t write_token;
  uint64_t write_count;
};

enum tenure_outcome {
  TENURE_DONE = 0,
  TENURE_NOT_PRIMARY = 1,  // Nothing has happened. Ask the shard's primary.
  TENURE_BUSY = 2,    // Nothing has happened. Too many calls are open, or this one has waited long.
  TENURE_UNKNOWN = 3  // The write may have taken effect, or may yet.
};

enum tenure_action_kind {
  // Carry `data` to tenure_replica_receive at `server`. It may be lost, repeated or overtaken.
  // One that is damaged on the way is dropped.
  TENURE_DO_SEND = 1,
  TENURE_DO_ANSWER = 2,  // The call `id` has `outcome`, and its result is `data`.
  TENURE_DO_LOG = 3,     // Log `data`. It says what waits or has failed, and what to do about it.
  TENURE_DO_NOTE = 4,    // The pod has said `event`. The replica has already acted on it.

  // Jobs, for this server's copy of `shard`. Store the `stamp` with each that `has_stamp`. Do the
  // jobs of one shard in order, and finish them in that order, each once it is synced. Never finish
  // one that has failed.
  //
  // Apply `data`, with the same effect at every copy. The primary's result goes to the client. A
  // write without a stamp is for the copy that is being filled.
  TENURE_DO_WRITE = 10,
  TENURE_DO_READ = 11,   // The result answers the query in `data`.
  TENURE_DO_STAMP = 12,  // There is only the stamp to store.
  TENURE_DO_ERASE = 13,  // Delete the data. The old stamp must go first, and the new come last.
  // The result is piece number `piece` of the copy. A small shard is one piece. `data` is the
  // result of applying the piece before, and is empty for the first.
  TENURE_DO_READ_PIECE = 14,
  // Piece 1 begins a fill, and gives up any earlier one. The last piece has a stamp, and makes the
  // filled copy the shard's. Until then the disk must hold all that the old stamp stands for.
  TENURE_DO_APPLY_PIECE = 15
};

// A job's `data` lasts until it is finished. All other pointers last until the next action.
struct tenure_action {
  enum tenure_action_kind kind;
  uint32_t shard;
  uint32_t server;  // The receiver of a message, or the primary that has sent a job with a stamp.
  uint32_t piece;
  uint64_t id;  // Of a call or a job.
  const char* data;
  size_t size;
  enum tenure_outcome outcome;
  bool has_stamp;
  // With a WRITE or a STAMP: the shard goes on from this copy, which has restarted or was chosen by
  // a reset or a recovery. A disk that turns up later may have acknowledged writes that it lacks.
  bool may_lack_writes;
  // With an ERASE or piece 1: the old copy may have acknowledged writes that the shard has given
  // up. Keep it somewhere else, for an operator.
  bool sets_aside;
  struct tenure_stamp stamp;
  const struct tenure_event* event;
};

// It never returns NULL: tenure_replica_next reports errors. That function's first call begins a
// new run of the daemon, which ends any earlier one on this server.
struct tenure_replica* tenure_replica_open(const struct tenure_replica_options* options);
// Once for each copy on the disk, before any other call. A copy of another pod ends the replica.
void tenure_replica_load(struct tenure_replica* replica, uint32_t shard,
                         const struct tenure_stamp* stamp);
// Has the shards fail over at once, and frees the replica. It waits for up to the ttl, or a second.
void tenure_replica_close(struct tenure_replica* replica);

// Whenever this is readable, call tenure_replica_next until that returns 0. It never changes.
int tenure_replica_fd(const struct tenure_replica* replica);

// Returns 1 with an action, 0 if there is none now, or -1 if the replica has ended for good, as
// when a newer run has begun, or its server has been replaced. It also tells the pod that the
// daemon is well, so call it from the loop that serves the data. However much there is to do, it
// returns 0 after at most 4,096 actions, so that you can read your sockets. The descriptor then
// stays readable.
int tenure_replica_next(struct tenure_replica* replica, struct tenure_action* action);

// Why the replica has ended, or why it has no link with its own process now. NULL if all is well.
const char* tenure_replica_error(const struct tenure_replica* replica);

// From clients. Each `call` gets one TENURE_DO_ANSWER. Reads and writes are linearizable.
void tenure_replica_write(struct tenure_replica* replica, uint64_t call, uint32_t shard,
                          const void* data, size_t size);
void tenure_replica_read(struct tenure_replica* replica, uint64_t call, uint32_t shard,
                         const void* query, size_t size);
// Likewise, but the answer is TENURE_NOT_PRIMARY unless the shard was `born` in that epoch. Use
// these if numbers of deleted shards are used again: a server that is cut off may not know of a
// deletion.
void tenure_replica_write_born(struct tenure_replica* replica, uint64_t call, uint32_t shard,
                               uint64_t born, const void* data, size_t size);
void tenure_replica_read_born(struct tenure_replica* replica, uint64_t call, uint32_t shard,
                              uint64_t born, const void* query, size_t size);
// Reads pass the writes that wait for copies. This answers those writes with TENURE_BUSY, so no
// earlier write of this server can take effect after a later read has been answered.
void tenure_replica_withdraw_writes(struct tenure_replica* replica, uint32_t shard);

// You must be sure who sent it. Returns NULL, or else a text for the log that lasts until the next
// call of this function.
const char* tenure_replica_receive(struct tenure_replica* replica, uint32_t from, const void* data,
                                   size_t size);
// `is_last` counts only for a TENURE_DO_READ_PIECE. An id that is no open job's is only logged.
void tenure_replica_finish(struct tenure_replica* replica, uint64_t job, const void* result,
                           size_t size, bool is_last);

#ifdef __cplusplus
}
#endif

#endif
