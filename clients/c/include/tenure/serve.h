// A storage daemon's link with its own server's process: the `Serve` stream of tenure.proto.
// Build with `pkg-config --cflags --libs tenure-serve`. docs/data-path-rules.md has the rules.
//
// Only tenure_open and tenure_close ever wait. The link connects again by itself for as long as the
// process is away. If its address has a name, it meanwhile looks that up again, on a short-lived
// thread that takes no signal. It starts no other thread. One thread at a time may use a link.
#ifndef TENURE_SERVE_H
#define TENURE_SERVE_H

#include <stdbool.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TENURE_MAX_SERVERS 16

struct tenure_link;

// Only the first three are needed. The strings are copied.
struct tenure_options {
  const char* address;  // "host:port" of the server's own process.
  uint32_t server;
  // In a pod with `keepalive`, the shards fail over if tenure_next is not called for this long.
  // From 10 to 60,000.
  uint32_t ttl_ms;
  // The pod's write token, if it has tokens, or "file:" and the path of a file that holds it.
  // tenure_next reads that file once a second, so keep it on a disk that cannot hang. The link
  // connects anew with each new token, and its run goes on.
  const char* token;
  const char* pod_id;       // A process of any other pod then counts as away.
  const char* ca_file;      // Whom to trust, in PEM. Set it exactly if the pod has `tls`.
  const char* server_name;  // The name in the process's certificate, if not the address's host.
  const char* cert_file;    // With `key_file`: a certificate in place of the token.
  const char* key_file;
  // The pod takes servers that die out of your sets unasked, so writes resume with the failover.
  // Set it only if you keep the rules in docs/data-path-rules.md, "Let the pod drop dead copies".
  bool keeps_sets;
};

// The copies of a shard that are in sync. The pod names the next primary from among them.
struct tenure_set {
  uint64_t version;  // How often it has been changed.
  // Not 0: a recovery or a restore gave up epochs through this one, and perhaps changes of the set.
  uint64_t lost_through;
  // Tells the shard from others that have had its number. Data kept under another is not its own.
  uint64_t born;
  bool is_new;                           // No primary has changed it since it was made or reset.
  bool in_doubt;                         // Nobody has compared the copies since then.
  uint32_t count;                        // 0: any server.
  uint32_t servers[TENURE_MAX_SERVERS];  // In order of preference.
};

// Pass over any kind that you do not know.
enum tenure_kind {
  // A tenure of `shard` begins, with `token` and `set`. It ends any that you have of that shard:
  // another server may have been the primary in between. No other run is ever given the token.
  TENURE_GAINED = 1,
  TENURE_LOST = 2,      // The tenure of `shard` with `token` is over.
  TENURE_LOST_ALL = 3,  // Every tenure is over. Shards that stay are gained again, with new tokens.
  TENURE_CHANGED = 4,   // `shard` has `set` and `homes` now. New homes raise no version.
  TENURE_DECIDED = 5,   // Likewise, and the change with `id` has been made.
  TENURE_REFUSED = 6,   // The change with `id` does not stand, for `reason`. `shard` has `set` now.
  // `shard` is to move to `server`. Finish its writes, stop serving it, and call tenure_release.
  // Otherwise it moves after `within_ms`. Once released it is lost, or gained anew if the move is
  // called off.
  TENURE_RELEASE = 7,
  TENURE_DEAD = 8,   // The process or the daemon of `server` is dead. This may be wrong.
  TENURE_ALIVE = 9,  // It is not. Every server is alive until you are told otherwise.
  // tenure_out_of_sync has left the set of `shard` alone. Mend the `reason`, and call it again.
  TENURE_SKIPPED = 10
};

struct tenure_event {
  enum tenure_kind kind;
  uint32_t shard;
  // It is no lease. Show it to every copy, and let a copy obey only the highest that it has seen.
  uint64_t token;
  struct tenure_set set;
  uint32_t server;
  uint32_t within_ms;
  uint64_t id;
  const char* reason;  // Never NULL. It lasts until the next call of tenure_next.
  // With `set`: where the shard's copies belong, in order of preference. Fill and add those that
  // the set lacks, and drop its other servers once it has them all.
  uint32_t home_count;  // 0: the shard has no homes.
  uint32_t homes[TENURE_MAX_SERVERS];
};

// Begins a new run of the daemon, which ends any earlier one on that server. Call it once you can
// serve. It may wait to look up a host's name. It never returns NULL: tenure_next reports errors.
struct tenure_link* tenure_open(const struct tenure_options* options);

// Whenever this is readable, call tenure_next until that returns 0. It never changes.
int tenure_fd(const struct tenure_link* link);

// Returns 1 with an event, 0 if there is none now, or -1 if the link has ended for good, as when a
// newer run has begun: then stop serving. It also tells the pod that the daemon is well, so call it
// from the loop that serves the data.
int tenure_next(struct tenure_link* link, struct tenure_event* event);

// Why the link has ended, or why it is not connected now. NULL if all is well.
const char* tenure_error(const struct tenure_link* link);

// What the next five ask for leaves with a later call of tenure_next, and the descriptor is
// readable until then. It is repeated until it is done or the tenure has ended.

// Replaces the set that has `set->version`. Repeat `lost_through` only once you have compared every
// copy. Returns the `id` of the answer, which comes unless the tenure ends or you change the
// shard's set again first. Whatever it is, wait for every copy of both sets until an event gives
// the shard a higher version.
uint64_t tenure_change_set(struct tenure_link* link, uint32_t shard, uint64_t token,
                           const struct tenure_set* set);

// Says that you have fenced and compared the shard's copies, so each one in its set has every
// acknowledged write, or is about to be called out of sync. A change that is decided says the same.
void tenure_taken_over(struct tenure_link* link, uint32_t shard, uint64_t token);

// Takes the server out of the set of each shard that you have taken over so far, unless that would
// leave none, or the set is in doubt. Each new set comes as TENURE_CHANGED. It is cheap to repeat.
// Of this and a change of one set, the later counts.
void tenure_out_of_sync(struct tenure_link* link, uint32_t server);

// Answers TENURE_RELEASE.
void tenure_release(struct tenure_link* link, uint32_t shard, uint64_t token);

// Gives up one shard that you cannot serve, as when its disk has failed. A live member of its set
// gets it, and TENURE_LOST follows. While there is none, the tenure goes on and the pod keeps
// trying. A later tenure_taken_over withdraws the resignation, unless the shard is already moving.
void tenure_resign(struct tenure_link* link, uint32_t shard, uint64_t token);

// Has the shards fail over at once, and frees the link. It waits for up to the ttl, or a second.
void tenure_close(struct tenure_link* link);

#ifdef __cplusplus
}
#endif

#endif
