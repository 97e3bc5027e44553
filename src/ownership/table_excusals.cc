// What a view's excusal does to a table's sets.

#include <algorithm>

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
    }
  }

  const CandidateStore::ServerFlags& excused() const { return is_excused_; }

  // Those of the block from `first` on whose sets lose a server.
  std::span<const uint32_t> rows_at(uint32_t first) {
    const uint32_t end = std::min(table_.size(), first + Sweep::kRowsInBlock);
    while (table_.draw_.draw_ahead(end)) continue;
    const std::span rows = std::span(rows_).first(find_by_servers(first, end));
    return {rows.begin(), std::remove_if(rows.begin(), rows.end(), [&](uint32_t row) {
              return !do_enough_stay(sums_[row - first]) || is_spared(row);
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

  bool do_enough_stay(uint32_t sum) const {
    const bool has_enough = sum / kCounts % kCounts >= min_copies_ || planted(Bug::kExcuseTooMany);
    return has_enough && sum >= kSure && sum < kUnaware;
  }

  // The rows that have an excused server. Which those are is as good as random, and so is which
  // rows are drawn, so no loop here has a branch on either.
  size_t find_by_servers(uint32_t first, uint32_t end) {
    const CandidateStore& chosen = table_.chosen_;
    const size_t count = table_.draw_.candidates.count();
    const auto drawn = std::span<const uint16_t>(*table_.draw_.ahead).subspan(first * count);
    const std::span sums = std::span(sums_).first(end - first);
    constexpr size_t kUsualCount = 3;
    for (size_t place = 0; place < sums.size() && count == kUsualCount; ++place) {
      const auto ids = drawn.subspan(place * kUsualCount).first<kUsualCount>();
      sums[place] = parts_[ids[0]] + parts_[ids[1]] + parts_[ids[2]];
    }
    for (size_t place = 0; place < sums.size() && count != kUsualCount; ++place)
      sums[place] = sum_of(drawn.subspan(place * count, count));

    size_t found = 0;
    for (uint32_t row = first; row < std::min(end, chosen.size()); ++row) {
      rows_[found] = row;
      found += size_t{chosen.source_of(row) != CandidateStore::Source::kDrawn};
    }
    for (const uint32_t row : std::span(rows_).first(std::exchange(found, 0)))
      sums[row - first] = sum_of(chosen.servers_of(row));

    for (uint32_t row = first; row < end; ++row) {
      rows_[found] = row;
      found += size_t{sums[row - first] % kCounts > 0};
    }
    return found;
  }

  bool is_spared(uint32_t row) const {
    const auto primary = static_cast<uint32_t>(table_.in_force(row).value.primary);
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
  std::array<uint32_t, Sweep::kRowsInBlock> rows_;
  std::array<uint32_t, Sweep::kRowsInBlock> sums_;  // By place in the block.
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
