// When a shard may be created or deleted. The rules are those of docs/shards.md.
#pragma once

#include <string>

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
  TENURE_FIELDS(kind, index, id, servers, known_loss, born)

  bool is_sound() const;
};

struct ShardVerdict {
  // Numbered as in the client API.
  enum class Kind : uint8_t { kDecided = 1, kConflict, kDeleted, kRefused, kUnavailable };

  Kind kind = Kind::kUnavailable;
  std::optional<uint32_t> index;  // The row that it is about.
  std::string reason;             // Empty if it is decided.
  TENURE_FIELDS(kind, index, reason)
};

// Empty if the request needs a record first, which a Turnover makes.
std::optional<ShardVerdict> verdict_on(const Table& table, const ShardRequest& request);

// The next Births and the next Deaths in the making. Only one of them may be written, and then
// every request is judged again. The table must not change meanwhile.
class Turnover {
 public:
  Turnover(const Table& table, const Servers& servers, Epoch barred_through);

  // For a request that has no verdict. False if it has to wait for the next seal.
  bool take(const ShardRequest& request);
  size_t size() const { return births_.size() + dying_.size() + refused_.size(); }
  std::optional<Change> births() const;
  std::optional<Change> deaths() const;

 private:
  bool take_creation(const ShardRequest& request);
  bool may_hop(uint32_t index) const;

  const Table& table_;
  const View view_;
  Rule rule_{view_};
  const Epoch barred_through_;
  absl::btree_map<uint32_t, Birth> births_;
  absl::btree_set<RequestId> granted_;
  uint32_t free_from_ = 0;  // Every free row before this one is among births_.
  absl::btree_set<uint32_t> dying_;
  absl::btree_set<RequestId> refused_;
};

}  // namespace tenure::ownership
