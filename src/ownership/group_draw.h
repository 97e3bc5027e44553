#pragma once

#include <memory>

#include "ownership/candidates.h"
#include "ownership/rows_by_server.h"

namespace tenure::ownership {

// All that a view reads of the pod's fixed shape: which shards a table's rows are, and the
// candidates that were drawn for them. By default it is a pod's only group, and any server will do.
struct GroupDraw {
  // So many rows take a few tenths of a millisecond to draw.
  static constexpr uint32_t kRowsInSlice = 1 << 13;

  Candidates candidates{{}, 0, 0};
  GroupId group;
  uint32_t groups = 1;
  // The candidates of the first rows, one row after another. Copies share it, so they belong to one
  // thread.
  std::shared_ptr<std::vector<uint16_t>> ahead = std::make_shared<std::vector<uint16_t>>();
  std::shared_ptr<RowsByServer> ahead_by_server = std::make_shared<RowsByServer>();

  uint32_t shard_of(uint32_t row) const { return row * groups + group.value; }
  Candidates::List of(uint32_t row) const;
  // Empty unless the row has been drawn ahead.
  std::span<const uint16_t> drawn_ahead(uint32_t row) const {
    const size_t first = size_t{row} * candidates.count();
    if (first >= ahead->size()) return {};
    return std::span(*ahead).subspan(first, candidates.count());
  }
  // To draw a shard's candidates takes ten times as long as the rest of its failover, so whoever
  // has time before a fault draws them ahead. This does one slice of the first `rows`, and returns
  // whether any are left. It changes no result.
  bool draw_ahead(uint32_t rows) const;
  // Draws ahead through the last of these rows, which rise, unless they are few among those that
  // this would draw. A shard with no live candidate is looked at again in every epoch.
  void draw_if_dense(std::span<const uint32_t> rows) const;
};

}  // namespace tenure::ownership
