// Replicated shards for a storage daemon: the primary-copy protocol, with no I/O, threads or clock.
// Build with `pkg-config --cflags --libs tenure-replica`. docs/replica.md is the guide.
//
// Hand it what happens, and then call tenure_replica_next until that returns false, doing each
// action. One thread at a time may use it, and one replica at a time may use a server's disk. It
// copies the bytes that it is given.
#ifndef TENURE_REPLICA_H
#define TENURE_REPLICA_H

#include <stddef.h>
#include <tenure/serve.h>

#ifdef __cplusplus
extern "C" {
#endif

struct tenure_replica;

// A 0 in any but the first two chooses the default.
struct tenure_replica_options {
  uint32_t server;
  uint64_t seed;        // Random, and different each time that the daemon starts.
  uint32_t min_copies;  // The pod's. 2.
  // How long a copy may be silent before it is dropped, unless the pod has called it dead. 500.
  uint32_t patience_ms;
  uint32_t most_fills;  // At a time, from this server. 16.
};

// Store one for each shard. A copy that has none, or one whose token is 0, is blank.
struct tenure_stamp {
  uint64_t token;
  uint64_t version;
  uint64_t write_token;
  uint64_t write_count;
};

enum tenure_outcome {
  TENURE_DONE = 0,
  TENURE_NOT_PRIMARY = 1,  // Nothing has happened. Ask the shard's primary.
  TENURE_BUSY = 2,         // Nothing has happened. The shard has too many open calls.
  TENURE_UNKNOWN = 3       // The write may have taken effect, or may yet.
};

enum tenure_action_kind {
  // Carry `data` to tenure_replica_receive at `server`. It may be lost, repeated or overtaken.
  TENURE_DO_SEND = 1,
  TENURE_DO_ANSWER = 2,  // The call `id` has `outcome`, and its result is `data`.
  TENURE_DO_LOG = 3,     // `data` says why `shard` waits and what an operator can do.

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
  // result
  // of applying the piece before, and is empty for the first.
  TENURE_DO_READ_PIECE = 14,
  // Piece 1 begins a fill, and gives up any earlier one. The last piece has a stamp, and makes the
  // filled copy the shard's. Until then the disk must hold all that the old stamp stands for.
  TENURE_DO_APPLY_PIECE = 15,

  // Call the function of serve.h that has this name, with `shard`, `token` and perhaps `set`.
  TENURE_DO_CHANGE_SET = 20,
  TENURE_DO_TAKEN_OVER = 21,
  TENURE_DO_RELEASE = 22,
  TENURE_DO_RESIGN = 23,

  // Calls of tenure.proto, to any process of the pod. One that fails needs no answer.
  //
  // For `shards`: Read with `early`, then GetCandidates with `partial`, and then Status if
  // `wants_servers`. Keep to that order, and pass `id` and the results to tenure_replica_found.
  TENURE_DO_LOOK_UP = 30,
  // SetCandidates with `interim`, for `shard`, `token` and `set`. If the set has no servers, the
  // entry says `unchanged`. Pass `data` and the verdict to tenure_replica_judged.
  TENURE_DO_CALL_AS_INTERIM = 31,
  // Propose `server` for `shard` in the coming epoch, with `set.lost_through`.
  TENURE_DO_PROPOSE = 32
};

// A job's `data` lasts until it is finished. All other pointers last until the next action.
struct tenure_action {
  enum tenure_action_kind kind;
  uint32_t shard;
  uint32_t server;
  uint32_t piece;
  uint64_t id;  // Of a call, a job or a lookup.
  const char* data;
  size_t size;
  enum tenure_outcome outcome;
  bool has_stamp;
  bool wants_servers;
  struct tenure_stamp stamp;
  uint64_t token;
  struct tenure_set set;
  const uint32_t* shards;
  size_t shard_count;
};

// What a lookup has found of one shard.
struct tenure_found {
  uint32_t shard;
  int32_t primary;  // -1: none.
  uint64_t epoch;   // Of the read.
  struct tenure_set set;
  bool vacant;
  uint32_t home_count;
  uint32_t homes[TENURE_MAX_SERVERS];
};

struct tenure_replica* tenure_replica_open(const struct tenure_replica_options* options);
// Once for each copy on the disk, before any other call.
void tenure_replica_load(struct tenure_replica* replica, uint32_t shard,
                         const struct tenure_stamp* stamp);
void tenure_replica_close(struct tenure_replica* replica);

// Returns whether there is an action. `now_us` is any monotonic time in microseconds. Call it again
// by tenure_replica_due_us at the latest.
bool tenure_replica_next(struct tenure_replica* replica, uint64_t now_us,
                         struct tenure_action* action);
uint64_t tenure_replica_due_us(const struct tenure_replica* replica);

// From clients. Each `call` gets one TENURE_DO_ANSWER. Reads and writes are linearizable.
void tenure_replica_write(struct tenure_replica* replica, uint64_t call, uint32_t shard,
                          const void* data, size_t size);
void tenure_replica_read(struct tenure_replica* replica, uint64_t call, uint32_t shard,
                         const void* query, size_t size);

// You must be sure who sent it. Returns NULL, or else a text for the log that lasts until the next
// call of this function.
const char* tenure_replica_receive(struct tenure_replica* replica, uint32_t from, const void* data,
                                   size_t size);
// `is_last` counts only for a TENURE_DO_READ_PIECE.
void tenure_replica_finish(struct tenure_replica* replica, uint64_t job, const void* result,
                           size_t size, bool is_last);

// Every event of a link that was opened with `keeps_sets`.
void tenure_replica_event(struct tenure_replica* replica, const struct tenure_event* event);
// Leave out the shards whose groups did not answer. `servers` are all that have not been removed.
void tenure_replica_found(struct tenure_replica* replica, uint64_t id,
                          const struct tenure_found* found, size_t count, const uint32_t* servers,
                          size_t server_count);
// `verdict` is numbered as in SetCandidatesResponse.
void tenure_replica_judged(struct tenure_replica* replica, const void* data, size_t size,
                           uint32_t verdict);

#ifdef __cplusplus
}
#endif

#endif
