#include "ownership/hops.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::ownership {

std::optional<Value> Hops::value_in(Epoch epoch, uint32_t row) const {
  for (size_t nth = 0; nth < count_of(row); ++nth) {
    if (const Hop hop = hop_at(nth, row); hop.epoch == epoch) return hop.value;
  }
  return std::nullopt;
}

std::vector<uint32_t> Hops::rows() const {
  std::vector<uint32_t> rows;
  for (uint32_t number = 0; number < epochs_.size(); ++number) {
    for_each(number, [&](uint32_t row, Value) {
      if (columns_[0][row].failover == number + 1) rows.push_back(row);
    });
  }
  std::ranges::sort(rows);
  return rows;
}

void Hops::overlay(uint32_t first, std::span<uint16_t> primaries) const {
  for (size_t nth = 0; nth < kMostHops; ++nth) {
    const std::span column = std::span(columns_[nth]).first(ends_[nth]);
    const size_t end = std::min(column.size(), first + primaries.size());
    for (size_t row = first; row < end; ++row) {
      // Which shards have moved is as good as random, so this has no branch on it.
      const auto has_hop = static_cast<uint16_t>(-int{column[row].failover != 0});
      primaries[row - first] ^= (primaries[row - first] ^ column[row].primary) & has_hop;
    }
  }
}

bool Hops::begin(Epoch epoch) {
  if (epochs_.size() == kMostFailovers) return false;
  epochs_.push_back(epoch);
  blocks_.emplace_back();
  return true;
}

void Hops::add(const Rows& settled, uint32_t row, Value value) {
  const uint8_t count = count_of(row);
  TENURE_CHECK(Rows::can_hold(value) && (count == 0 || last_of(row).epoch < epochs_.back()));
  const auto failover = static_cast<uint16_t>(epochs_.size());
  const auto primary = static_cast<uint16_t>(value.primary);
  count_move(count == 0 ? settled.primaries()[row] : columns_[count - 1][row].primary, primary);
  ++count_;
  note_block_of(row);
  column_through(count == 0 ? 0 : 1, row, settled)[row] = {primary, failover, value.tag != 0};
  if (value.tag != 0) tags_[{row, failover}] = value.tag;
}

void Hops::add_first(const Rows& settled, std::span<const uint32_t> rows,
                     std::span<const uint16_t> takers) {
  if (rows.empty()) return;
  count_ += rows.size();
  const std::span column = column_through(0, rows.back(), settled);
  const std::span primaries = settled.primaries();
  const auto failover = static_cast<uint16_t>(epochs_.size());
  for (size_t place = 0; place < rows.size(); ++place) {
    if (place == 0 || rows[place] / kRowsInBlock != rows[place - 1] / kRowsInBlock)
      note_block_of(rows[place]);
    column[rows[place]] = {takers[place], failover, false};
    count_move(primaries[rows[place]], takers[place]);
  }
}

std::span<Hops::Cell> Hops::column_through(size_t nth, uint32_t row, const Rows& settled) {
  columns_[nth].resize(settled.size());
  ends_[nth] = std::max(ends_[nth], row + 1);
  return columns_[nth];
}

void Hops::forget_through(Epoch epoch, const Rows& settled) {
  std::vector<std::pair<Epoch, std::vector<Assignment>>> later;
  for (uint32_t number = 0; number < epochs_.size(); ++number) {
    if (epochs_[number] <= epoch) continue;
    auto& hops = later.emplace_back(epochs_[number], std::vector<Assignment>()).second;
    for_each(number, [&](uint32_t row, Value value) { hops.push_back({row, value}); });
  }
  clear();
  for (const auto& [its_epoch, hops] : later) {
    begin(its_epoch);
    for (const auto& [row, value] : hops) add(settled, row, value);
  }
}

void Hops::clear() {
  for (size_t nth = 0; nth < kMostHops; ++nth) {
    const uint32_t end = std::exchange(ends_[nth], 0);
    for (const auto& blocks : blocks_) {
      for (const uint32_t block : blocks) {
        const uint32_t first = std::min(block * kRowsInBlock, end);
        std::fill_n(columns_[nth].begin() + first, std::min(kRowsInBlock, end - first), Cell());
      }
    }
  }
  epochs_.clear();
  blocks_.clear();
  count_ = between_servers_ = 0;
  tags_.clear();
  gains_.clear();
}

void Hops::shrink() {
  for (size_t nth = 0; nth < kMostHops; ++nth) {
    if (ends_[nth] == 0) columns_[nth] = std::vector<Cell>();
  }
}

uint32_t Hops::tag_of(Cell cell, uint32_t row) const {
  return tags_.at({row, uint16_t{cell.failover}});
}

}  // namespace tenure::ownership
