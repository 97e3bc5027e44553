#include "lab/bench/check/table_checker.h"

#include <algorithm>

namespace tenure::bench {

void TableChecker::take(const TableChange& change) {
  Epoch furthest = change.settled;
  for (const TableChange::Entry& entry : change.entries)
    furthest = std::max(furthest, entry.failover);
  waiting_.push_back({change, furthest});
}

uint64_t TableChecker::catch_up() {
  uint64_t entries = 0;
  for (; !waiting_.empty() && waiting_.front().furthest < history_.next(); waiting_.pop_front())
    entries += check(waiting_.front().change);
  return entries;
}

uint64_t TableChecker::check(const TableChange& change) {
  if (in_table_.empty()) {
    in_table_ = decided_ = history_.blank();
    failovers_.resize(in_table_.size());
  }
  const auto shard_at = [&](uint32_t index) {
    return index * geometry_.groups + change.group.value;
  };
  for (const auto& [index, value, failover] : change.entries) {
    if (std::max(failover, change.settled) < failovers_[index]) {
      violations_.add(Rule::kFreshness, "the table took back epoch {} of shard {}",
                      failovers_[index], shard_at(index));
    }
    in_table_[index] = value;
    failovers_[index] = failover;
  }
  if (change.settled < settled_) {
    violations_.add(Rule::kFreshness, "the table went back from epoch {} of group {} to epoch {}",
                    settled_, change.group, change.settled);
    return 0;
  }
  settled_ = change.settled;
  if (!history_.holds(settled_)) return 0;

  for (; next_ <= settled_; ++next_) {
    for (const auto& [index, value] : history_.changes_in(next_)) decided_[index] = value;
  }
  for (uint32_t index = 0; index < in_table_.size(); ++index) {
    const Epoch epoch = std::max(failovers_[index], settled_);
    const Value decided = epoch > settled_ ? history_.value_at(epoch, index) : decided_[index];
    if (decided == in_table_[index]) continue;
    violations_.add(Rule::kAgreement, "shard {} epoch {} was {}, but the table gave {}",
                    shard_at(index), epoch, to_text(decided), to_text(in_table_[index]));
  }
  return in_table_.size();
}

}  // namespace tenure::bench
