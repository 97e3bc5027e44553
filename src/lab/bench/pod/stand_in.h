#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <tenure/serve.h>

#include <deque>

#include "lab/bench/pod/tenure_file.h"

namespace tenure::bench {

// Stands in for one server's storage daemon in a local pod. It holds its tenures with the Serve
// stream, and releases at once whatever it is asked for.
//
// If it keeps sets, it also drops dead servers from them, takes a shard's drawn candidates back in
// once they are alive, and writes down all that it is told. It has no copies to compare, so a
// takeover costs it no time.
class StandIn {
 public:
  StandIn(const server::LocalPod& pod, ServerId server, Duration ttl, bool keeps_sets);

  // Waits for news, for at most a quarter of the ttl. Fails once the pod has ended this run.
  Result<> step();

 private:
  struct Tenure {
    Epoch token;
    uint64_t version = 0;
    ownership::ServerList set;
  };

  void keep_sets(const tenure_event& event);
  void take_set(const tenure_event& event);
  // Returns whether it has asked for anything.
  bool drop_copies();
  void lose(uint32_t shard);
  void refill_some();

  const ownership::Candidates& homes_;
  const std::unique_ptr<tenure_link, decltype(&tenure_close)> link_;
  std::optional<TenureFile> file_;
  TenureNotes notes_;
  absl::flat_hash_map<uint32_t, Tenure> tenures_;
  absl::flat_hash_set<uint32_t> short_sets_;
  absl::flat_hash_set<uint32_t> to_drop_;  // Servers.
  std::deque<uint32_t> to_refill_;
  std::vector<bool> is_dead_ = std::vector<bool>(kMaxServers);
  Instant review_at_ = kNever;  // Of all the short sets.
  Instant refill_at_ = kLongAgo;
};

}  // namespace tenure::bench
