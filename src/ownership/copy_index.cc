#include "ownership/copy_index.h"

#include <array>

#include "ownership/table.h"

namespace tenure::ownership {
namespace {

constexpr uint32_t kUncountedPasses = 8;

void make_rising(auto& rows) {
  if (!std::ranges::is_sorted(rows)) std::ranges::sort(rows);
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
}

}  // namespace

std::vector<std::vector<uint32_t>> CopyIndex::rows_of(std::span<const OutOfSync> entries,
                                                      const Table& table) {
  for (const uint32_t row : std::exchange(changed_, {})) file(row, servers_, table);
  Servers fresh;
  for (const OutOfSync& entry : entries) {
    for (const ServerId server : entry.servers) fresh[server.value] = !servers_[server.value];
  }
  if (fresh.any()) file_all(fresh, table);

  std::vector<std::vector<uint32_t>> found;
  for (const OutOfSync& entry : entries) {
    std::vector<uint32_t>& rows = found.emplace_back();
    for (const ServerId server : entry.servers) {
      const std::span more = rows_under({entry.primary.value, server.value}, table);
      rows.insert(rows.end(), more.begin(), more.end());
    }
    make_rising(rows);
  }
  return found;
}

void CopyIndex::clear() {
  servers_.reset();
  rows_ = decltype(rows_)();
  changed_ = decltype(changed_)();
  room_ = 0;
}

void CopyIndex::note_changed(std::span<const uint32_t> rows) {
  if (rows.size() >= room_) return clear();
  room_ -= rows.size();
  changed_.insert(changed_.end(), rows.begin(), rows.end());
}

void CopyIndex::file_all(const Servers& servers, const Table& table) {
  if (servers_.none()) room_ = size_t{table.size()} + 1;
  servers_ |= servers;
  if (++passes_ > kUncountedPasses) rows_visited_ += table.size();

  std::array<uint8_t, kMaxServers> is_sought{};
  for (size_t server = 0; server < kMaxServers; ++server) is_sought[server] = servers[server];
  const CandidateStore& chosen = table.chosen();
  const GroupDraw& draw = table.draw();
  for (uint32_t row = 0, size = table.size(); row < size; ++row) {
    uint8_t has_any = 0;
    if (chosen.source_of(row) != CandidateStore::Source::kDrawn) {
      for (const ServerId id : chosen.servers_of(row)) has_any |= is_sought[id.value % kMaxServers];
    } else if (const std::span<const uint16_t> drawn = draw.drawn_ahead(row); !drawn.empty()) {
      for (const uint16_t id : drawn) has_any |= is_sought[id];
    } else {
      for (const ServerId id : draw.of(row)) has_any |= is_sought[id.value];
    }
    if (has_any != 0) file(row, servers, table);
  }
}

void CopyIndex::file(uint32_t row, const Servers& servers, const Table& table) {
  const int32_t primary = table.in_force(row).value.primary;
  if (primary == kNoPrimary) return;
  for (const ServerId id : table.candidates_of(row)) {
    if (id.value < kMaxServers && servers[id.value]) rows_[Key(primary, id.value)].push_back(row);
  }
}

std::span<const uint32_t> CopyIndex::rows_under(Key key, const Table& table) {
  const auto found = rows_.find(key);
  if (found == rows_.end()) return {};
  auto& rows = found->second;
  rows_visited_ += rows.size();
  const auto has_left = [&](uint32_t row) {
    return table.in_force(row).value.primary != key.first ||
           std::ranges::count(table.candidates_of(row), ServerId(key.second)) == 0;
  };
  rows.erase(std::remove_if(rows.begin(), rows.end(), has_left), rows.end());
  make_rising(rows);
  return rows;
}

}  // namespace tenure::ownership
