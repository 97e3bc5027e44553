#include "ownership/moves.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::ownership {

void Moves::begin(Epoch epoch) {
  // History only grows at its end.
  TENURE_CHECK(starts_.empty() || starts_.back().epoch < epoch);
  starts_.push_back({epoch, count_});
}

void Moves::add(Epoch epoch, std::span<const uint32_t> indexes, const Rows& rows) {
  const std::span primaries = rows.primaries();
  const std::span tags = rows.tags();
  while (!indexes.empty()) {
    if (starts_.empty() || starts_.back().epoch != epoch) begin(epoch);
    size_t place = count_ % kMovesInPage;
    Page& page = place == 0 ? pages_.emplace_back() : pages_.back();
    const std::span some = indexes.first(std::min(indexes.size(), kMovesInPage - place));
    for (const uint32_t index : some) {
      page.indexes[place] = index;
      page.tags[place] = tags[index];
      page.primaries[place++] = static_cast<int16_t>(primaries[index]);
    }
    count_ += some.size();
    indexes = indexes.subspan(some.size());
  }
}

// Only whole pages go, so that the other moves keep their places.
void Moves::forget_through(Epoch epoch) {
  const uint32_t first = first_after(epoch);
  if (first == count_) {
    *this = {};
    return;
  }
  unlink();
  first_linked_ = UINT32_MAX;
  const uint32_t pages = first / kMovesInPage;
  pages_.erase(pages_.begin(), pages_.begin() + pages);
  count_ -= pages * kMovesInPage;
  std::erase_if(starts_, [&](const Start& start) { return start.epoch <= epoch; });
  for (Start& start : starts_) start.number -= pages * kMovesInPage;
}

std::optional<Epoch> Moves::first_from(Epoch epoch) const {
  const auto start = std::ranges::lower_bound(starts_, epoch, {}, &Start::epoch);
  return start == starts_.end() ? std::nullopt : std::optional(start->epoch);
}

Value Moves::value_in(Epoch epoch, uint32_t index, const Rows& now) const {
  return undo_from(first_after(epoch), index, now);
}

uint32_t Moves::first_after(Epoch epoch) const {
  const auto start = std::ranges::upper_bound(starts_, epoch, {}, &Start::epoch);
  return start == starts_.end() ? count_ : start->number;
}

inline Assignment Moves::before(uint32_t number) const {
  const Page& page = pages_[number / kMovesInPage];
  const uint32_t place = number % kMovesInPage;
  return {page.indexes[place], {page.primaries[place], page.tags[place]}};
}

void Moves::undo_after(Epoch epoch, std::span<uint16_t> primaries) const {
  const uint32_t first = first_after(epoch);
  for (uint32_t number = count_; number > first; --number) {
    const auto [index, value] = before(number - 1);
    primaries[index] = static_cast<uint16_t>(value.primary);
  }
  undone_ += count_ - first;
}

std::vector<uint32_t> Moves::indexes_after(Epoch epoch) const {
  std::vector<uint32_t> indexes;
  for (uint32_t number = first_after(epoch); number < count_; ++number)
    indexes.push_back(before(number).index);
  return indexes;
}

Value Moves::undo_from(uint32_t first, uint32_t index, const Rows& now) const {
  if (first == count_) return now[index];
  link_from(first, now.size());
  uint32_t earliest = 0;
  for (uint32_t at = last_[index]; at > first; at = previous_[at - 1 - first_linked_]) {
    earliest = at;
    ++undone_;
  }
  return earliest == 0 ? now[index] : before(earliest - 1).value;
}

void Moves::unlink() const {
  for (uint32_t place = 0; place < previous_.size(); ++place)
    last_[before(first_linked_ + place).index] = 0;
  previous_.clear();
}

void Moves::link_from(uint32_t first, uint32_t rows) const {
  if (first < first_linked_) {
    // It begins again, with at least twice as many, so that all beginnings cost no more than two.
    const auto twice = static_cast<uint32_t>(std::min<size_t>(2 * previous_.size(), count_));
    unlink();
    first_linked_ = std::min(first, count_ - twice);
  }
  last_.resize(rows);
  auto number = first_linked_ + static_cast<uint32_t>(previous_.size());
  previous_.resize(count_ - first_linked_);
  for (; number < count_; ++number)
    previous_[number - first_linked_] = std::exchange(last_[before(number).index], number + 1);
}

}  // namespace tenure::ownership
