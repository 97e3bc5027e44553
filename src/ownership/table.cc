#include "ownership/table.h"

#include <algorithm>

#include "base/overloaded.h"

namespace tenure::ownership {

Value Table::value_in(Epoch epoch, uint32_t index) const {
  if (index >= values_.size()) return {};
  return epoch == settled_ ? values_[index] : undo_from(first_undo_after(epoch), index);
}

std::vector<Move> Table::moves_in(Epoch epoch) const {
  const uint32_t end = first_undo_after(epoch);
  uint32_t next = first_undo_after(epoch - 1);
  std::vector<Move> moves;
  moves.reserve(end - next);
  for (; next < end; ++next) {
    moves.push_back({undo_[next].index, undo_[next].from, undo_from(end, undo_[next].index)});
  }
  return moves;
}

uint32_t Table::first_undo_after(Epoch epoch) const {
  const auto start = std::ranges::upper_bound(starts_, epoch, {}, &Start::epoch);
  return start == starts_.end() ? undo_.size() : start->undo;
}

Value Table::undo_from(uint32_t first, uint32_t index) const {
  Value value = values_[index];
  for (uint32_t at = last_undo_[index]; at >= first; at = undo_[at].previous)
    value = undo_[at].from;
  return value;
}

std::optional<Value> Table::early_value(Epoch epoch, uint32_t index) const {
  const auto values = early_.find(epoch);
  if (values == early_.end()) return std::nullopt;
  const auto value = values->second.find(index);
  return value == values->second.end() ? std::nullopt : std::optional(value->second);
}

size_t Table::early_count() const {
  size_t count = 0;
  for (const auto& [epoch, values] : early_) count += values.size();
  return count;
}

bool Table::can_follow(const Change& change) const {
  const Overloaded follows{[&](const Seal& seal) { return fits(seal.epoch, seal.changes); },
                           [&](const std::vector<Early>& earlies) { return fits(earlies); },
                           [&](Growth growth) {
                             return growth.shards >= values_.size() &&
                                    growth.shards <= kMaxShardsPerGroup;
                           }};
  return std::visit(follows, change);
}

std::optional<Change> Table::parse(ByteView bytes) const {
  auto change = decode<Change>(bytes);
  if (change && !can_follow(*change)) change.reset();
  return change;
}

void Table::apply(const Change& change) {
  std::visit(Overloaded{[&](const Seal& seal) { settle(seal); },
                        [&](const std::vector<Early>& earlies) { decide_early(earlies); },
                        [&](Growth growth) { grow(growth.shards); }},
             change);
}

bool Table::apply(ByteView bytes) {
  const auto change = parse(bytes);
  if (change) apply(*change);
  return change.has_value();
}

void Table::grow(size_t shards) {
  values_.resize(shards);
  last_undo_.resize(shards);
}

void Table::settle(const Seal& seal) {
  for (; !early_.empty() && early_.begin()->first <= seal.epoch; early_.erase(early_.begin())) {
    const auto& [epoch, values] = *early_.begin();
    for (const auto& [index, value] : values) set(epoch, index, value);
  }
  // Growing by steps would touch twice the memory, just when a failover is waiting.
  if (undo_.size() == 1) undo_.reserve(1 + seal.changes.size());
  for (const Assignment& change : seal.changes) set(seal.epoch, change.index, change.value);
  settled_ = seal.epoch;
  is_decision_ = true;
}

void Table::set(Epoch epoch, uint32_t index, Value value) {
  if (values_[index] == value) return;
  const auto number = static_cast<uint32_t>(undo_.size());
  if (starts_.empty() || starts_.back().epoch != epoch) starts_.push_back({epoch, number});
  undo_.push_back(
      {index, std::exchange(last_undo_[index], number), std::exchange(values_[index], value)});
}

void Table::decide_early(const std::vector<Early>& earlies) {
  for (const Early& early : earlies) {
    auto& values = early_[early.epoch];
    // The first value for an instance stays.
    for (const Assignment& assignment : early.values) {
      values.try_emplace(assignment.index, assignment.value);
    }
  }
}

void Table::write_off(Epoch through) {
  const Epoch known = last_loss_ && !is_decision_ ? last_loss_->known_through : settled_;
  settled_ = std::max({settled_, through, early_.empty() ? Epoch() : early_.rbegin()->first});
  last_loss_ = {known, settled_};
  is_decision_ = false;
  restored_at_ = settled_;
  early_.clear();
}

Bytes Table::snapshot() const {
  Snapshot snapshot{settled_, is_decision_, values_, {}, last_loss_};
  for (const auto& [epoch, values] : early_) {
    Early& early = snapshot.earlies.emplace_back(Early{epoch});
    for (const auto& [index, value] : values) early.values.push_back({index, value});
  }
  return encode(snapshot);
}

bool Table::restore(ByteView bytes) {
  if (auto snapshot = decode<Snapshot>(bytes)) return restore(*std::move(snapshot));
  *this = Table(first_shards_);
  return bytes.empty();
}

bool Table::restore(Snapshot snapshot) {
  const uint32_t shards = first_shards_;
  *this = Table(0);
  first_shards_ = shards;
  restored_at_ = settled_ = snapshot.settled;
  is_decision_ = snapshot.is_decision;
  values_ = std::move(snapshot.values);
  last_loss_ = snapshot.last_loss;
  if (values_.size() < shards || !fits(snapshot.earlies)) {
    *this = Table(shards);
    return false;
  }
  grow(values_.size());
  decide_early(snapshot.earlies);
  return true;
}

bool Table::fits(Epoch epoch, std::span<const Assignment> assignments) const {
  return epoch > settled_ && std::ranges::all_of(assignments, [&](const Assignment& assignment) {
           return assignment.index < values_.size();
         });
}

bool Table::fits(const std::vector<Early>& earlies) const {
  return std::ranges::all_of(earlies,
                             [&](const Early& early) { return fits(early.epoch, early.values); });
}

}  // namespace tenure::ownership
