// What each gRPC method does, once its caller has been let in. All run on the RpcLoop's thread.
#pragma once

#include "server/api/backend.h"
#include "server/api/daemon_calls.h"
#include "server/api/encodings.h"
#include "server/api/health_checks.h"
#include "server/api/rpc.h"
#include "server/api/token_use.h"

namespace tenure::server {

struct Api {
  Backend& backend;
  RpcLoop& loop;
  Buffers& buffers;
  Encodings& encodings;
  DaemonCalls daemon{backend, loop};
  HealthChecks health{backend, loop};
  TokenUse tokens{};
  // What the Node's thread has posted for all watches, and the loop has yet to take. In entries.
  std::atomic<size_t> posted_for_watches = 0;
  size_t calls_for_paths = 0;  // Those whose trials have yet to end.
};

// tenure.v1.Tenure
void serve_propose(Api& api, Rpc& rpc);
void serve_read(Api& api, Rpc& rpc);
void serve_watch(Api& api, Rpc& rpc);
void serve_keep_alive(Api& api, Rpc& rpc);
void serve_daemon(Api& api, Rpc& rpc);
void serve_candidates(Api& api, Rpc& rpc);
void serve_set_candidates(Api& api, Rpc& rpc);
void serve_create_shard(Api& api, Rpc& rpc);
void serve_delete_shard(Api& api, Rpc& rpc);
void serve_get_shard(Api& api, Rpc& rpc);
void serve_status(Api& api, Rpc& rpc);
void serve_list_shards(Api& api, Rpc& rpc);
void serve_ping(Api& api, Rpc& rpc);
void serve_try_paths(Api& api, Rpc& rpc);
void serve_begin(Api& api, Rpc& rpc);
void serve_recover(Api& api, Rpc& rpc);
void serve_vouch(Api& api, Rpc& rpc);
void serve_change(Api& api, Rpc& rpc);
void serve_rebalance(Api& api, Rpc& rpc);
void serve_describe(Api& api, Rpc& rpc);
void serve_read_log(Api& api, Rpc& rpc);

// The standard services.
void serve_health_check(Api& api, Rpc& rpc);
void serve_health_watch(Api& api, Rpc& rpc);
void serve_reflection(Api& api, Rpc& rpc);

void refuse(Rpc& rpc, const pod::Rejection& rejection);

// A function for any thread, which has the call shed unless it has ended.
std::function<void()> shedding(Api& api, Rpc& rpc);

}  // namespace tenure::server
