#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>

#include "ownership/births.h"

namespace tenure::ownership {

// Which rows of a group's table are shards, and what came of each request to create one.
//
// A row is vacant if its shard has been deleted, or if a birth beyond it made the table grow. A
// shard is known by its index and the epoch of its birth, which is 0 if the pod was formatted with
// it or the pod map added it. No vacant row has an Origin.
class Registry {
 public:
  // Both bound a checkpoint's size.
  static constexpr size_t kMostCreated = 1 << 18;
  static constexpr size_t kMostRemembered = 1 << 14;

  // Of a shard that was created by request, and still exists.
  struct Origin {
    RequestId request;
    Epoch born;
    uint64_t first_version = 0;  // Of its set, as long as only the pod has changed that.
    uint64_t first_map = 0;      // See first_map_of(). It is stored apart.
    TENURE_FIELDS(request, born, first_version)
  };
  // A request that was refused has `born` 0, and so does a deleted shard that no request made.
  struct Outcome {
    RequestId request;
    uint32_t index = 0;
    Epoch born;
    std::optional<uint32_t> elsewhere;  // As in its RefusedRequest.
    Epoch noted_by;                     // The epoch that was next to settle then, or a later one.
    TENURE_FIELDS(request, index, born)
  };

  // False beyond the table.
  bool is_vacant(uint32_t index) const {
    return index / kBits < vacant_.size() && (vacant_[index / kBits] >> index % kBits & 1) != 0;
  }
  uint32_t vacancies() const { return vacancies_; }
  std::optional<uint32_t> first_vacant_from(uint32_t index) const;
  size_t created() const { return origins_.size(); }
  // All zeros unless a request made the present shard.
  Origin origin_of(uint32_t index) const;
  // A call that names only the number, and was made on an older version of the pod map than this,
  // may be meant for another shard than the present one. It errs high for shards that are old.
  uint64_t first_map_of(uint32_t index) const;
  // It knows every request whose shard exists, and the last kMostRemembered others.
  std::optional<Outcome> outcome_of(RequestId request) const;
  // True of every request whose outcome it has dropped, and by chance of ever more others. It is
  // false of any that cannot have had an outcome before first_remembered().
  bool may_have_forgotten(RequestId request, Epoch not_before) const;
  Epoch first_remembered() const { return forgotten_through_ + 1; }
  // No shard that exists was born later.
  Epoch last_birth() const { return last_birth_; }
  bool remembers_death(uint32_t index, Epoch born) const;
  // Up to this epoch, a proposal for the row may have been meant for a shard that is deleted. It is
  // 0 once that epoch has settled.
  Epoch barred_through(uint32_t index) const;
  bool has_bars() const { return !bars_.empty(); }

  void set_vacant(uint32_t index, bool is);
  void note_birth(uint32_t index, Origin origin);
  // It does nothing unless a request made the present shard.
  void raise_first_map(uint32_t index, uint64_t version);
  // The shard has a number that another may have had. The log may lag the pod map, so the next map
  // that it follows may be older than this shard too. Only the one after that counts as later.
  void note_reuse(uint32_t index, uint64_t followed) { raise_first_map(index, followed + 2); }
  // The log goes from the one map to the other. Returns how many shards it has looked at.
  size_t follow_map(uint64_t followed, uint64_t next);
  // The pod itself has replaced this version of the shard's set by the next.
  void note_eviction(uint32_t index, uint64_t version);
  void note_death(uint32_t index, Epoch barred_through);
  void note_refusal(RefusedRequest refusal) {
    remember({.request = refusal.request, .elsewhere = refusal.elsewhere});
  }
  void note_seal(Epoch settled);

  // No bytes stand for one that has never been changed.
  Bytes stored() const;
  // Empty unless the bytes are those of a table with so many rows, which has settled that epoch.
  static std::optional<Registry> restored(ByteView bytes, uint32_t rows, Epoch settled);
  // What first_map_of() says of each created shard. There are no bytes if it has never been raised.
  Bytes stored_first_maps() const;
  bool restore_first_maps(ByteView bytes);

 private:
  static constexpr uint32_t kBits = 32;
  // Only so many of the last versions are told apart, so that each takes ten bits in a checkpoint.
  static constexpr uint64_t kFirstMapsKept = (1 << 10) - 1;

  uint64_t oldest_first_map() const {
    return newest_first_map_ - std::min(newest_first_map_, kFirstMapsKept);
  }
  void remember(Outcome outcome);
  void add_to_index(Outcome outcome) const;

  std::vector<uint32_t> vacant_;  // A bit for each row.
  uint32_t vacancies_ = 0;
  absl::btree_map<uint32_t, Origin> origins_;
  std::deque<Outcome> past_;  // The oldest first.
  // A Bloom filter of the requests that have left past_. It holds only the words that are not 0.
  absl::btree_map<uint32_t, uint64_t> forgotten_;
  Epoch forgotten_through_;  // The highest `noted_by` among those.
  Epoch settled_;
  Epoch last_birth_;
  uint64_t newest_first_map_ = 0;
  absl::btree_map<uint32_t, Epoch> bars_;
  absl::btree_set<std::pair<Epoch, uint32_t>> bars_by_end_;  // The same, the other way round.
  // It is made at the first look-up, so neither a takeover nor a client's table pays for it.
  mutable std::optional<absl::flat_hash_map<uint64_t, Outcome>> by_request_;
};

}  // namespace tenure::ownership
