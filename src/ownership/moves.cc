#include "ownership/moves.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::ownership {

void Moves::add(Epoch epoch, uint32_t index, Value from) {
  const auto number = static_cast<uint32_t>(undo_.size());
  if (starts_.empty() || starts_.back().epoch != epoch) {
    // History only grows at its end.
    TENURE_CHECK(starts_.empty() || starts_.back().epoch < epoch);
    starts_.push_back({epoch, number});
  }
  if (index >= last_undo_.size()) last_undo_.resize(index + 1);
  undo_.push_back({index, std::exchange(last_undo_[index], number), from});
}

std::optional<Epoch> Moves::first_from(Epoch epoch) const {
  const auto start = std::ranges::lower_bound(starts_, epoch, {}, &Start::epoch);
  return start == starts_.end() ? std::nullopt : std::optional(start->epoch);
}

Value Moves::value_in(Epoch epoch, uint32_t index, const Rows& now) const {
  return undo_from(first_undo_after(epoch), index, now[index]);
}

std::vector<Move> Moves::in(Epoch epoch, const Rows& now) const {
  const uint32_t end = first_undo_after(epoch);
  uint32_t next = first_undo_after(epoch - 1);
  std::vector<Move> moves;
  moves.reserve(end - next);
  for (; next < end; ++next) {
    const uint32_t index = undo_[next].index;
    moves.push_back({index, undo_[next].from, undo_from(end, index, now[index])});
  }
  return moves;
}

uint32_t Moves::first_undo_after(Epoch epoch) const {
  const auto start = std::ranges::upper_bound(starts_, epoch, {}, &Start::epoch);
  return start == starts_.end() ? undo_.size() : start->undo;
}

Value Moves::undo_from(uint32_t first, uint32_t index, Value value) const {
  if (index >= last_undo_.size()) return value;
  for (uint32_t at = last_undo_[index]; at >= first; at = undo_[at].previous) {
    value = undo_[at].from;
    ++undone_;
  }
  return value;
}

}  // namespace tenure::ownership
