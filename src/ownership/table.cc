#include "ownership/table.h"

#include <algorithm>

#include "base/overloaded.h"

namespace tenure::ownership {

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

std::optional<Change> Table::parse(ByteView bytes) const {
  auto change = decode<Change>(bytes);
  const Overloaded follows{[&](const Seal& seal) { return fits(seal.epoch, seal.changes); },
                           [&](const std::vector<Early>& earlies) { return fits(earlies); }};
  if (change && !std::visit(follows, *change)) change.reset();
  return change;
}

void Table::apply(const Change& change) {
  std::visit(Overloaded{[&](const Seal& seal) { settle(seal); },
                        [&](const std::vector<Early>& earlies) { decide_early(earlies); }},
             change);
}

void Table::settle(const Seal& seal) {
  for (; !early_.empty() && early_.begin()->first < seal.epoch; early_.erase(early_.begin())) {
    for (const auto& [index, value] : early_.begin()->second) values_[index] = value;
  }
  if (!moves_) moves_.emplace();
  moves_->clear();
  const auto set = [&](uint32_t index, Value value) {
    if (values_[index] != value) moves_->push_back({index, values_[index].primary});
    values_[index] = value;
  };
  if (const auto early = early_.extract(seal.epoch)) {
    for (const auto& [index, value] : early.mapped()) set(index, value);
  }
  for (const Assignment& change : seal.changes) set(change.index, change.value);
  settled_ = seal.epoch;
  is_decision_ = true;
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
  settled_ = std::max({settled_, through, early_.empty() ? Epoch() : early_.rbegin()->first});
  is_decision_ = false;
  moves_.reset();
  early_.clear();
}

Bytes Table::snapshot() const {
  std::vector<Early> earlies;
  for (const auto& [epoch, values] : early_) {
    Early& early = earlies.emplace_back(Early{epoch});
    for (const auto& [index, value] : values) early.values.push_back({index, value});
  }
  Bytes bytes;
  put(bytes, settled_);
  put(bytes, is_decision_);
  put(bytes, values_);
  put(bytes, earlies);
  return bytes;
}

bool Table::restore(ByteView snapshot) {
  const size_t shards = values_.size();
  *this = Table(shards);
  if (snapshot.empty()) return true;

  Reader in(snapshot);
  std::vector<Early> earlies;
  get(in, settled_);
  get(in, is_decision_);
  get(in, values_);
  get(in, earlies);
  if (!in.ok() || values_.size() != shards || !fits(earlies)) {
    *this = Table(shards);
    return false;
  }
  decide_early(earlies);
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
