#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "pod/core/tenure_news.h"
#include "pod/serve_calls.h"
#include "pod/serving/tenure_rows.h"
#include "pod/status.h"

namespace tenure::pod {

// The tenures of one run of the storage daemon in one group, and what it has yet to be told of
// them. It keeps the latest state of each shard and no queue of events, so its size does not depend
// on how slow the daemon is.
class Tenures {
 public:
  using Tenure = pod::Tenure;
  static constexpr uint64_t kNoRequest = Tenure::kNoRequest;

  // The homes of most shards follow from `draw`.
  explicit Tenures(const ownership::Candidates& draw) : draw_(draw) {}

  // For whatever it is told next.
  void set_time(Instant now) { now_ = now; }
  // Before the entries of a page.
  void expect(size_t entries);
  // At most TenureShareReader::kEntriesAtOnce. The shard's news of the highest epoch wins, since a
  // failover comes ahead of the epochs before it, and more than once.
  void take(std::span<const TenureNews> entries, uint64_t map_version);
  // After them. No later page has news of an earlier epoch.
  void note_unsettled(Epoch epoch);

  // Null unless the daemon has been given this token, and the tenure is not known to be over.
  const Tenure* find(uint32_t shard, Epoch token) const;
  const Tenure& at(uint32_t shard) const { return row_of(shard); }
  // Whoever is about to look up many shards calls these two for each, some look-ups apart.
  void prefetch_place(uint32_t shard) const { rows_.prefetch(shard); }
  void prefetch_tenure(uint32_t shard) const { rows_.prefetch_row(rows_.find(shard)); }
  bool empty() const { return rows_.empty(); }
  size_t size() const { return rows_.size(); }
  // It has heard of every tenure with an earlier token.
  Epoch unsettled() const { return unsettled_; }
  // Rises when a tenure begins, is taken over or is resigned, and when its set gains a server.
  uint64_t changes() const { return changes_; }
  void for_each_held(auto visit) const {
    rows_.find_if([&](const Tenure& tenure) {
      if (tenure.is_held) visit(tenure);
      return false;
    });
  }
  bool has_copy_on(ServerId server) const { return rows_.has_copy_on(server); }
  // Whether some tenure whose set has that server passes the test. It stops at the first.
  bool is_any_copy_on(ServerId server, absl::FunctionRef<bool(const Tenure&)> passes) const;
  // Appends the shards whose sets have that server.
  void list_copies_on(ServerId server, std::vector<uint32_t>& shards) const;

  void note_out_of_sync(uint64_t request) { last_out_of_sync_ = request; }
  uint64_t last_out_of_sync() const { return last_out_of_sync_; }

  // Whether the daemon has yet to take over a shard that it knows to have a copy on that server.
  bool awaits_takeover(ServerId server) const;
  // Has the daemon told that the last OutOfSync has skipped the shard, unless it knows that.
  void note_skipped(uint32_t shard, bool is_refused = false);

  // These five do nothing for a tenure that is over.
  void note_request(uint32_t shard, Epoch token);  // For a change, which may be its takeover.
  void note_takeover(uint32_t shard, Epoch token, uint64_t request);
  // That request has made this version of the set.
  void note_change(uint32_t shard, Epoch token, uint64_t request, uint64_t version);
  // No set replaces one of a higher version. The homes stay, since only pages bring those in order.
  void take_set(uint32_t shard, Epoch token, const CandidatesAnswer& set);
  // Has the event told with the shard's set, in place of any such event that is still untold.
  void answer(const ServeEvent& verdict);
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
  bool has_copies() const { return rows_.has_copies(); }

  bool has_news() const { return !untold_.empty(); }
  // Adds events while a response has room.
  void tell(ServeEvents& events, Instant now);

 private:
  struct Verdict {
    ServeEvent::Kind kind{};
    uint64_t id = 0;
    std::string_view reason;
  };
  struct Ask {
    ServerId next;
    Instant deadline = kLongAgo;
    bool is_told = false;
    bool is_answered = false;
  };

  // The shard must have one.
  Tenure& row_of(uint32_t shard) const;
  void gain(const TenureNews& gain, Tenure& tenure, uint64_t map_version);
  void lose(Epoch epoch, Tenure& tenure);
  // Returns whether they have changed.
  bool put_homes(Tenure& tenure, const TenureNews& news);
  void update_set(Tenure& tenure, const CandidatesAnswer& set);
  // All but the homes.
  void replace_set(Tenure& tenure, const CandidatesAnswer& set);
  void note_untold(Tenure& tenure) {
    if (!std::exchange(tenure.is_untold, true)) untold_.push_back(&tenure);
  }
  void tell_of(Tenure& tenure, ServeEvents& events, Instant now);
  // Returns whether the shard is no longer kept as one that is lost.
  bool forget_if_over(uint32_t shard);

  const ownership::Candidates& draw_;
  TenureRows rows_;
  absl::flat_hash_map<uint32_t, Verdict> verdicts_;
  absl::flat_hash_map<uint32_t, Ask> asks_;
  // The rows whose `is_untold` is set, the oldest first. A free one keeps its place.
  std::deque<Tenure*> untold_;
  absl::btree_set<uint32_t> lost_;  // Each is kept while older news of it may still come.
  ServiceCounts counts_;
  mutable std::array<uint32_t, 2> examples_{};  // The last awaited and resigned shards reported.
  Epoch unsettled_;
  Instant now_;
  uint64_t changes_ = 0;
  uint64_t last_out_of_sync_ = kNoRequest;
};

}  // namespace tenure::pod
