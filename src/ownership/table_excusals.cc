// What a view's excusal does to a table's sets.

#include <algorithm>
#include <bit>

#include "base/planted.h"
#include "ownership/sweep.h"
#include "ownership/table.h"

namespace tenure::ownership {

// One excusal's way through a table, which it does not change. The table has had the view's
// failovers.
class Table::ExcusalPass {
 public:
  ExcusalPass(const Table& table, const View& view)
      : table_(table), min_copies_(view.excusal->min_copies) {
    parts_.fill(kUnaware);
    for (ServerId id; id.value < view.servers.size(); ++id) {
      const View::Server server = view.servers[id.value];
      const bool counts = !server.is_gone && table.roster_.stays(id);
      parts_[id.value] = counts ? kCounts + (is_sure(server.life) ? kSure : 0) : 0;
      may_be_primary_[id.value] = !server.is_gone;
    }
    for (const ServerId id : view.excusal->unaware) {
      if (planted(Bug::kExcuseForUnaware)) break;
      parts_[id.value] += kUnaware;
      may_be_primary_[id.value] = false;
    }
    for (const ServerId id : view.excusal->dead) {
      parts_[id.value] = kExcused;
      is_excused_[id.value] = true;
      planes_ |= RowsByServer::plane_of(id);
    }
  }

  const CandidateStore::ServerFlags& excused() const { return is_excused_; }

  // Those of the block from `first` on whose sets lose a server.
  std::span<const uint32_t> rows_at(uint32_t first) {
    const uint32_t end = std::min(table_.size(), first + Sweep::kRowsInBlock);
    while (table_.draw_.draw_ahead(end)) continue;
    const std::span rows = std::span(rows_).first(find_by_servers(first, end));
    return {rows.begin(), std::remove_if(rows.begin(), rows.end(), [&](uint32_t row) {
              return !may_shrink(sum_of_set(row)) || is_spared(row);
            })};
  }

 private:
  // Each server of a set adds its part to a sum, which then has four counts of one byte each.
  static constexpr uint32_t kExcused = 1;
  static constexpr uint32_t kCounts = 1 << 8;
  static constexpr uint32_t kSure = 1 << 16;
  static constexpr uint32_t kUnaware = 1 << 24;

  uint32_t sum_of(const auto& servers) const {
    uint32_t sum = 0;
    for (const auto id : servers) sum += parts_[std::min(ServerId(id).value, kMaxServers)];
    return sum;
  }

  uint32_t sum_of_set(uint32_t row) const {
    return table_.chosen_.source_of(row) == CandidateStore::Source::kDrawn
               ? sum_of(table_.draw_.drawn_ahead(row))
               : sum_of(table_.chosen_.servers_of(row));
  }

  bool may_shrink(uint32_t sum) const {
    const bool has_enough = sum / kCounts % kCounts >= min_copies_ || planted(Bug::kExcuseTooMany);
    return sum % kCounts > 0 && has_enough && sum >= kSure && sum < kUnaware;
  }

  // The rows that may have an excused server. All of them are fetched side by side.
  size_t find_by_servers(uint32_t first, uint32_t end) {
    std::array<uint64_t, Sweep::kRowsInBlock / RowsByServer::kRowsInWord> words{};
    table_.draw_.ahead_by_server->mark(planes_, first, words);
    table_.chosen_.rows_by_server().mark(planes_, first, words);
    size_t found = 0;
    for (uint64_t word : words) {
      for (; word != 0; word &= word - 1) {
        const uint32_t row = first + std::countr_zero(word);
        if (row >= end) return found;
        rows_[found++] = row;
        table_.chosen_.prefetch(row);
        tenure::prefetch(table_.draw_.drawn_ahead(row).data());
      }
      first += RowsByServer::kRowsInWord;
    }
    return found;
  }

  bool is_spared(uint32_t row) const {
    const auto primary = static_cast<uint32_t>(table_.primary_in_force(row));
    if (primary >= kMaxServers || !may_be_primary_[primary]) return true;
    if (table_.is_in_doubt(row) && !planted(Bug::kExcuseInDoubt)) return true;
    // An old list may name a server twice.
    if (min_copies_ > 1 && names_one_twice(table_.chosen_.servers_of(row))) return true;
    // A value that was decided at once is final, so its server will be named whatever the set says.
    return !table_.early_.empty() && !planted(Bug::kExcuseDespitePromise) &&
           std::ranges::any_of(table_.values_ahead(row), [this](Value value) {
             return value.primary != kNoPrimary && is_excused_[value.primary % kMaxServers];
           });
  }

  static bool names_one_twice(std::span<const ServerId> servers) {
    for (auto next = servers.begin(); next != servers.end(); ++next) {
      if (std::find(servers.begin(), next, *next) != next) return true;
    }
    return false;
  }

  const Table& table_;
  const uint32_t min_copies_;
  std::array<uint32_t, kMaxServers + 1> parts_;  // By server. The last is for any other number.
  std::array<bool, kMaxServers> may_be_primary_{};
  CandidateStore::ServerFlags is_excused_{};
  RowsByServer::Planes planes_ = 0;  // Of the excused servers.
  std::array<uint32_t, Sweep::kRowsInBlock> rows_;
};

bool Table::would_excuse(const View& view) const {
  ExcusalPass pass(*this, view);
  for (uint32_t first = 0; first < size(); first += Sweep::kRowsInBlock) {
    if (!pass.rows_at(first).empty()) return true;
  }
  return false;
}

void Table::excuse(const View& view) {
  // To change a set takes about as long as to look at so many rows.
  constexpr uint64_t kRowsVisitedPerSet = 8;
  ExcusalPass pass(*this, view);
  rows_visited_ += size();
  for (uint32_t first = 0; first < size(); first += Sweep::kRowsInBlock) {
    const std::span<const uint32_t> rows = pass.rows_at(first);
    if (rows.empty()) continue;
    chosen_.make_room_for(size());
    for (const uint32_t row : rows) {
      if (registry_.created() > 0) registry_.note_eviction(row, chosen_.version_of(row));
      chosen_.excuse(row, pass.excused(), draw_.drawn_ahead(row));
    }
    if (!planted(Bug::kExcuseUntold)) set_news_.add_urgent(settled_ + 1, rows);
    rows_visited_ += rows.size() * kRowsVisitedPerSet;
  }
}

}  // namespace tenure::ownership
