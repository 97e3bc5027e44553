// When a shard may be created or deleted. The rules are those of docs/shards.md.
#pragma once

#include <string>

#include "base/label.h"
#include "ownership/failover.h"

namespace tenure::ownership {

struct ShardRequest {
  enum class Kind : uint8_t { kShow, kCreate, kDelete };

  Kind kind{};
  std::optional<uint32_t> index;  // Only a creation may have none, and is then given a free one.
  RequestId id;                   // These three are a creation's.
  ServerList servers;             // Empty: those that are drawn.
  Epoch known_loss;               // The end of the last loss that the caller has allowed for.
  Epoch born;                     // Of the shard that is to be deleted.
  // In place of `index`: the number of another group that a creation wants. It is noted here first.
  std::optional<uint32_t> elsewhere;
  bool allows_one_zone = false;
  // The group of its id may have forgotten it. It hears any outcome that it had, and creates
  // nothing.
  bool may_be_forgotten = false;
  // Of a creation, and the same in every try. It has no outcome until this epoch is the next to
  // settle.
  Epoch not_before;
  TENURE_FIELDS(kind, index, id, servers, known_loss, born, elsewhere, allows_one_zone,
                may_be_forgotten, not_before)

  bool is_sound() const;
};

struct ShardVerdict {
  // Numbered as in the client API.
  enum class Kind : uint8_t { kDecided = 1, kConflict, kDeleted, kRefused, kUnavailable };

  Kind kind = Kind::kUnavailable;
  std::optional<uint32_t> index;      // The row that it is about.
  std::string reason;                 // Empty if it is decided.
  std::optional<uint32_t> elsewhere;  // If set, the verdict is up to the group of this number.
  bool may_be_forgotten = false;      // For the request to that group.
  Epoch not_before;  // Not 0: the id may have been forgotten. A new one should name this.
  TENURE_FIELDS(kind, index, reason, elsewhere, may_be_forgotten, not_before)
};

// Empty if the request needs a record first, which a Turnover makes. `zones` is null unless the pod
// has enough to bear the loss of one. `lives` bear only on the reason that a refusal gives.
std::optional<ShardVerdict> verdict_on(const Table& table, const ShardRequest& request,
                                       const Labels* zones, std::span<const Life> lives = {});

// The next Births and the next Deaths in the making. Only one of them may be written, and then
// every request is judged again. The table must not change meanwhile.
class Turnover {
 public:
  Turnover(const Table& table, const Servers& servers, const Labels* zones, Epoch barred_through);

  // For a request that has no verdict. False if it has to wait for the next seal.
  bool take(const ShardRequest& request);
  size_t size() const { return births_.size() + dying_.size() + refused_.size(); }
  std::optional<Change> births() const;
  std::optional<Change> deaths() const;

 private:
  bool take_creation(const ShardRequest& request);

  const Table& table_;
  const View view_;
  Rule rule_{view_};
  const Labels* const zones_;
  const std::vector<Life> lives_;
  const Epoch barred_through_;
  absl::btree_map<uint32_t, Birth> births_;
  absl::btree_set<RequestId> granted_;
  uint32_t free_from_ = 0;  // Every free row before this one is among births_.
  absl::btree_set<uint32_t> dying_;
  absl::btree_map<RequestId, std::optional<uint32_t>> refused_;
};

}  // namespace tenure::ownership
