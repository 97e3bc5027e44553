#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <tenure/serve.h>

#include <deque>

#include "lab/bench/pod/tenure_file.h"
#include "server/config/server_file.h"

namespace tenure::bench {

// Stands in for one server's storage daemon. It holds its tenures with the Serve stream, through
// the C library, and at once reports each takeover and releases whatever it is asked for.
//
// If it keeps sets, it also drops dead servers from them, adds the live homes that they lack, and
// drops their other servers once they have every home. It has no copies to compare, so a takeover
// costs it no time. Its own work must not show in the bench's figures: an event costs it one
// look-up in a table that does not grow.
class StandIn {
 public:
  struct Duties {
    bool keeps_sets = false;
    bool keeps_notes = false;  // It writes down all that it is told, for the bench.
  };

  // Its notes go into `folder`.
  StandIn(const server::Config& config, const std::filesystem::path& folder, Duration ttl,
          Duties duties);

  // Waits for news, for at most a third of the ttl. Fails once the pod has ended this run.
  Result<> step();

 private:
  struct Tenure {
    Epoch token;
    uint64_t version = 0;
    ownership::ServerList set;
    ownership::ServerList homes;
    Instant grows_from;  // Its set is left as it is until then.
  };

  // Returns 1 if there may be more, and otherwise what tenure_next() did.
  int take_events();
  void follow(const tenure_event& event);
  void take_set(const tenure_event& event);
  // Returns whether it has asked for anything.
  bool drop_copies();
  void lose(uint32_t shard);
  bool lacks_live_home(const Tenure& tenure) const;
  bool should_change(const Tenure& tenure) const;
  void refill_some();
  // Returns whether it has asked for another set.
  bool refill(uint32_t shard);

  const Duties duties_;
  const std::unique_ptr<tenure_link, decltype(&tenure_close)> link_;
  std::optional<TenureFile> file_;
  TenureNotes notes_;
  absl::flat_hash_map<uint32_t, Tenure> tenures_;
  Instant woke_at_;
  absl::flat_hash_set<uint32_t> to_drop_;  // Servers.
  std::vector<bool> is_dead_ = std::vector<bool>(kMaxServers);
  // A set that should change is in one of these two lists, unless a review is due or the change
  // has been asked for.
  std::deque<std::pair<Instant, uint32_t>> told_short_;  // When it may grow, and its shard.
  std::vector<uint32_t> found_short_;                    // By the last review.
  Instant review_at_ = kNever;                           // Of all sets, after a server's return.
  Instant refill_at_ = kLongAgo;
};

}  // namespace tenure::bench
