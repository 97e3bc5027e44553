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
    for (const ServerId server : candidates.of(shard_of(row))) ahead->push_back(server.value);
  }
  return row < rows;
}

}  // namespace tenure::ownership
