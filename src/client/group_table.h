#pragma once

#include <optional>

#include "client/owner.h"

namespace tenure::client {

// What a client knows of one group's shards. It does no I/O and has no lock.
class GroupTable {
 public:
  virtual ~GroupTable() = default;

  // 0: none yet.
  virtual uint64_t settled() const = 0;
  // The shard must be of the group. Empty if the table does not have it.
  virtual std::optional<Owner> owner(uint32_t shard) const = 0;
  // Visits each shard for which owner() has an answer, with that answer.
  virtual void for_each(const VisitOwner& visit) const = 0;
};

}  // namespace tenure::client
