#include "ownership/copy_index.h"

#include <array>

#include "ownership/table.h"

namespace tenure::ownership {

std::span<const CopyIndex::Entry> CopyIndex::rows_with(const Servers& servers, const Table& table) {
  if ((servers & ~servers_).any()) {
    servers_ |= servers;
    find_rows(table);
    forget_primaries();
  }
  if (!std::exchange(has_primaries_, true)) {
    for (auto& [row, primary] : entries_) primary = table.in_force(row).value.primary;
  }
  return entries_;
}

void CopyIndex::find_rows(const Table& table) {
  std::array<uint8_t, kMaxServers> is_sought{};
  for (size_t server = 0; server < kMaxServers; ++server) is_sought[server] = servers_[server];
  const CandidateStore& chosen = table.chosen();
  const GroupDraw& draw = table.draw();
  entries_.clear();
  for (uint32_t row = 0, size = table.size(); row < size; ++row) {
    uint8_t has_any = 0;
    if (chosen.source_of(row) != CandidateStore::Source::kDrawn) {
      for (const ServerId id : chosen.servers_of(row)) has_any |= is_sought[id.value % kMaxServers];
    } else if (const std::span<const uint16_t> drawn = draw.drawn_ahead(row); !drawn.empty()) {
      for (const uint16_t id : drawn) has_any |= is_sought[id];
    } else {
      for (const ServerId id : draw.of(row)) has_any |= is_sought[id.value];
    }
    if (has_any != 0) entries_.push_back({row, kNoPrimary});
  }
}

}  // namespace tenure::ownership
