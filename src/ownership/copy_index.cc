#include "ownership/copy_index.h"

#include <array>

namespace tenure::ownership {

std::span<const uint32_t> CopyIndex::rows_with(const Servers& servers, uint32_t size,
                                               const CandidateStore& chosen,
                                               const GroupDraw& draw) {
  if ((servers & ~servers_).none()) return rows_;
  servers_ |= servers;
  std::array<uint8_t, kMaxServers> is_sought{};
  for (size_t server = 0; server < kMaxServers; ++server) is_sought[server] = servers_[server];
  rows_.clear();
  for (uint32_t row = 0; row < size; ++row) {
    uint8_t has_any = 0;
    if (chosen.source_of(row) != CandidateStore::Source::kDrawn) {
      for (const ServerId id : chosen.servers_of(row)) has_any |= is_sought[id.value % kMaxServers];
    } else if (const std::span<const uint16_t> drawn = draw.drawn_ahead(row); !drawn.empty()) {
      for (const uint16_t id : drawn) has_any |= is_sought[id];
    } else {
      for (const ServerId id : draw.of(row)) has_any |= is_sought[id.value];
    }
    if (has_any != 0) rows_.push_back(row);
  }
  return rows_;
}

}  // namespace tenure::ownership
