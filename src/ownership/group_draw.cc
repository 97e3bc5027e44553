#include "ownership/group_draw.h"

#include <algorithm>

namespace tenure::ownership {

Candidates::List GroupDraw::of(uint32_t row) const {
  const std::span<const uint16_t> drawn = drawn_ahead(row);
  return drawn.empty() ? candidates.of(shard_of(row))
                       : Candidates::List(drawn.begin(), drawn.end());
}

bool GroupDraw::draw_ahead(uint32_t rows) const {
  const size_t count = candidates.count();
  if (count == 0) return false;
  auto row = static_cast<uint32_t>(ahead->size() / count);
  if (row == 0) ahead->reserve(rows * count);
  for (const uint32_t end = std::min(rows, row + kRowsInSlice); row < end; ++row) {
    for (const ServerId server : candidates.of(shard_of(row))) {
      ahead->push_back(server.value);
      ahead_by_server->note(row, server);
    }
  }
  return row < rows;
}

void GroupDraw::draw_if_dense(std::span<const uint32_t> rows) const {
  constexpr size_t kMostDrawnForEachWanted = 3;
  if (rows.empty() || candidates.count() == 0) return;
  const size_t drawn = ahead->size() / candidates.count();
  if (rows.back() < drawn || rows.back() - drawn >= rows.size() * kMostDrawnForEachWanted) return;
  while (draw_ahead(rows.back() + 1)) continue;
}

}  // namespace tenure::ownership
