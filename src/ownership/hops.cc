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

void Hops::overlay(uint32_t first, std::span<uint16_t> primaries) const {
  for (const std::span<const Cell> column : columns_) {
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
  extents_.emplace_back();
  return true;
}

void Hops::add(const Rows& settled, uint32_t row, Value value) {
  const uint8_t count = count_of(row);
  TENURE_CHECK(Rows::can_hold(value) && (count == 0 || last_of(row).epoch < epochs_.back()));
  const auto failover = static_cast<uint16_t>(epochs_.size());
  const auto primary = static_cast<uint16_t>(value.primary);
  count_move(count == 0 ? settled.primaries()[row] : columns_[count - 1][row].primary, primary);
  std::vector<Cell>& column = columns_[count == 0 ? 0 : 1];
  column.resize(settled.size());
  ++count_;
  extents_.back().take_in(row);
  column[row] = {primary, failover, value.tag != 0};
  if (value.tag != 0) tags_[{row, failover}] = value.tag;
}

void Hops::add_first(const Rows& settled, std::span<const uint32_t> rows,
                     std::span<const uint16_t> takers) {
  if (rows.empty()) return;
  count_ += rows.size();
  extents_.back().take_in(rows.front());
  extents_.back().take_in(rows.back());
  columns_[0].resize(settled.size());
  const std::span column(columns_[0]);
  const std::span primaries = settled.primaries();
  const auto failover = static_cast<uint16_t>(epochs_.size());
  for (size_t place = 0; place < rows.size(); ++place) {
    column[rows[place]] = {takers[place], failover, false};
    count_move(primaries[rows[place]], takers[place]);
  }
}

void Hops::forget_through(Epoch epoch, const Rows& settled) {
  Hops old = std::exchange(*this, {});
  for (uint32_t number = 0; number < old.epochs_.size(); ++number) {
    if (old.epochs_[number] <= epoch) continue;
    begin(old.epochs_[number]);
    old.for_each(number, [&](uint32_t row, Value value) { add(settled, row, value); });
  }
  stays_ready_ = old.stays_ready_;
  if (!stays_ready_ || !columns_[0].empty()) return;
  columns_[0].swap(old.columns_[0]);
  columns_[0].clear();
}

void Hops::stay_ready(const Rows& settled) {
  stays_ready_ = true;
  if (!columns_[0].empty()) return;
  columns_[0].resize(settled.size());
  columns_[0].clear();
}

uint32_t Hops::tag_of(Cell cell, uint32_t row) const {
  return tags_.at({row, uint16_t{cell.failover}});
}

}  // namespace tenure::ownership
