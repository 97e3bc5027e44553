#pragma once

#include <memory>

#include "ownership/candidates.h"

namespace tenure::ownership {

// All that a view reads of the pod's fixed shape: which shards a table's rows are, and the
// candidates that were drawn for them. By default it is a pod's only group, and any server will do.
struct GroupDraw {
  Candidates candidates{{}, 0, 0};
  GroupId group;
  uint32_t groups = 1;
  // For a table that has only some of the group's shards: each row's index in the group.
  std::shared_ptr<const std::vector<uint32_t>> indexes;

  uint32_t index_of(uint32_t row) const { return indexes ? (*indexes)[row] : row; }
  uint32_t shard_of(uint32_t row) const { return index_of(row) * groups + group.value; }
};

}  // namespace tenure::ownership
