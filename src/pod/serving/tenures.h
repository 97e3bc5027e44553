#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>

#include "pod/core/tenure_news.h"
#include "pod/serve_calls.h"
#include "pod/serving/service_counts.h"
#include "pod/status.h"

namespace tenure::pod {

// The tenures of one run of the storage daemon in one group, and what it has yet to be told of
// them. It keeps the latest state of each shard and no queue of events, so its size does not depend
// on how slow the daemon is.
class Tenures {
 public:
  static constexpr uint64_t kNoRequest = 0;

  struct Tenure {
    Epoch since;  // The token, or if the shard is not held, the epoch that took it.
    CandidatesAnswer set;
    Epoch told;             // The token that the daemon has, or 0.
    uint64_t began_on = 0;  // The version of the pod map. All that the daemon knows is younger.
    // No OutOfSync of an earlier request applies to the set. It is the request that took the shard
    // over or last changed its set, or else the first to come after the set gained a server.
    uint64_t checked_in = kNoRequest;
    uint64_t taken_over_in = kNoRequest;  // Unless a change has done that.
    uint64_t skipped_by = kNoRequest;     // The last OutOfSync that has left the set alone.
    uint32_t shard = 0;
    Service service = Service::kServed;
    bool is_held = false;
    bool needs_no_takeover = false;  // It has had none, and `checked_in` rests on the pod's word.
    bool has_fenced = false;  // The daemon has taken it over, or the shard has had no other tenure.
    bool has_new_skip = false;
    bool is_drop_refused = false;  // That is why it was skipped.
    bool has_new_set = false;
    bool is_untold = false;  // The shard is in `untold_`.

    bool is_known_to_daemon() const { return is_held && told == since; }
  };

  // The shard's news of the highest epoch wins, since a failover comes ahead of the epochs before
  // it, and more than once. No later page has news of an epoch before `unsettled`.
  void take(std::span<const TenureNews> page, Epoch unsettled, uint64_t map_version);

  // Null unless the daemon has been given this token, and the tenure is not known to be over.
  const Tenure* find(uint32_t shard, Epoch token) const;
  const Tenure& at(uint32_t shard) const { return *tenures_.at(shard); }
  bool empty() const { return tenures_.empty(); }
  bool has_copy_on(ServerId server) const { return copies_.contains(server); }
  // Whether some tenure whose set has that server passes the test. It stops at the first.
  bool is_any_copy_on(ServerId server, absl::FunctionRef<bool(const Tenure&)> passes) const;
  // Appends the shards whose sets have that server.
  void list_copies_on(ServerId server, std::vector<uint32_t>& shards);

  void note_out_of_sync(uint64_t request) { last_out_of_sync_ = request; }
  uint64_t last_out_of_sync() const { return last_out_of_sync_; }

  // Whether the daemon has yet to take over a shard that it knows to have a copy on that server.
  bool awaits_takeover(ServerId server);
  // Has the daemon told that the last OutOfSync has skipped the shard, unless it knows that.
  void note_skipped(uint32_t shard, bool is_refused = false);

  // These four do nothing for a tenure that is over.
  void note_takeover(uint32_t shard, Epoch token, uint64_t request);
  // That request has made this version of the set.
  void note_change(uint32_t shard, Epoch token, uint64_t request, uint64_t version);
  // No set replaces one of a higher version. The homes stay, since only pages bring those in order.
  void take_set(uint32_t shard, Epoch token, CandidatesAnswer set);
  // Has the event told with the shard's set, in place of any such event that is still untold.
  void answer(ServeEvent verdict);
  // Does nothing unless the shard has been held since this epoch. It asks again only after the
  // deadline, since that move has then been called off.
  void ask_to_release(uint32_t shard, Epoch epoch, ServerId next, Instant now, Duration within);
  // Whether it is the first answer to that.
  bool take_release(uint32_t shard, Epoch token);

  // These two are in unserved.cc.
  void note_resignation(uint32_t shard, Epoch token);
  // Adds the tenures in that state. One that is awaited counts only if its token is before
  // `before`.
  void add_unserved(Service service, Epoch before, Unserved::Tally& tally) const;
  bool has_copies() const { return !copies_.empty(); }

  bool has_news() const { return !untold_.empty(); }
  size_t shards_with_news() const { return untold_.size(); }
  // Adds events while a response has room. `numbers` counts those of the run.
  void tell(std::vector<ServeEvent>& events, uint64_t& numbers, Instant now);

 private:
  struct Ask {
    ServerId next;
    Instant deadline = kLongAgo;
    bool is_told = false;
    bool is_answered = false;
  };

  struct Copies {
    size_t count = 0;              // Of the sets that have the server.
    std::vector<uint32_t> shards;  // Those whose sets have it, and some whose sets have had it.
  };

  // The entry of each one's shard, or null. A gain or a loss makes its entry.
  std::vector<Tenure*> fetch_entries(std::span<const TenureNews> page);
  // Null if the shard has none.
  Tenure* entry_of(uint32_t shard) const;
  Tenure& make_entry(uint32_t shard);
  void gain(const TenureNews& gain, Tenure& tenure, uint64_t map_version);
  void lose(Epoch epoch, Tenure& tenure);
  void update_homes(Tenure& tenure, const CandidatesAnswer& set);
  void update_set(uint32_t shard, Tenure& tenure, const CandidatesAnswer& set);
  void replace_set(uint32_t shard, Tenure& tenure, const CandidatesAnswer& set);
  void note_untold(Tenure& tenure) {
    if (!std::exchange(tenure.is_untold, true)) untold_.push_back(&tenure);
  }
  void prune(ServerId server, std::vector<uint32_t>& shards) const;
  void tell_of(uint32_t shard, Tenure& tenure, std::vector<ServeEvent>& events, uint64_t& numbers,
               Instant now);
  // Returns whether the shard is no longer kept as one that is lost.
  bool forget_if_over(uint32_t shard);

  // By shard. Its order is random, so nothing may go by that. The entries lie outside it, because
  // it grows in the middle of a failover, and would then have to copy them all.
  absl::flat_hash_map<uint32_t, std::unique_ptr<Tenure>> tenures_;
  absl::flat_hash_map<ServerId, Copies> copies_;  // Of the servers that some set has.
  absl::btree_map<uint32_t, ServeEvent> verdicts_;
  absl::btree_map<uint32_t, Ask> asks_;
  // Those of shards that have been forgotten. They are used again, and never freed.
  std::vector<std::unique_ptr<Tenure>> spare_;
  // The entries whose `is_untold` is set, the oldest first. A spare one keeps its place.
  std::deque<Tenure*> untold_;
  absl::btree_set<uint32_t> lost_;  // Each is kept while older news of it may still come.
  ServiceCounts counts_;
  mutable std::array<uint32_t, 2> examples_{};  // The last awaited and resigned shards reported.
  Epoch unsettled_;
  uint64_t last_out_of_sync_ = kNoRequest;
};

}  // namespace tenure::pod
