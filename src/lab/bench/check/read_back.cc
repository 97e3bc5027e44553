#include "lab/bench/check/read_back.h"

#include <algorithm>

namespace tenure::bench {
namespace {

using Unwatched = GroupChecker::Unwatched;

// Holds one memory's copy of a group against what clients were told.
class Comparison {
 public:
  Comparison(const History& history, std::span<const Unwatched> unwatched)
      : history_(history),
        unwatched_(unwatched),
        replayed_(history.blank()),
        next_(history.first()),
        agrees_(history.next() - history.first() + unwatched.size()) {}

  StoredVisitor visitor() {
    return {.settled = std::bind_front(&Comparison::on_settled, this),
            .early = std::bind_front(&Comparison::on_early, this)};
  }

  // For each epoch of the history, and then for each unwatched decision.
  const std::vector<bool>& agrees() const { return agrees_; }
  // The first instance of which the memory holds another value.
  const std::optional<Unwatched>& conflict() const { return conflict_; }

 private:
  void on_settled(Epoch epoch, std::span<const Value> values) {
    std::vector<Value> grown;
    if (values.size() < replayed_.size()) {
      grown.assign(values.begin(), values.end());
      grown.resize(replayed_.size());
      values = grown;
    }
    if (values.size() != replayed_.size()) return;
    if (!history_.holds(epoch)) {
      for (const Unwatched& told : unwatched_in(epoch)) compare(told, values[told.index]);
      return;
    }
    if (epoch + 1 < next_) return;
    for (; next_ <= epoch; ++next_) {
      for (const auto& [index, value] : history_.changes_in(next_)) replayed_[index] = value;
    }
    if (std::memcmp(values.data(), replayed_.data(), values.size_bytes()) == 0) {
      agrees_[epoch - history_.first()] = true;
    } else if (!conflict_) {
      const auto other = std::ranges::mismatch(values, replayed_).in1;
      conflict_ = {epoch, static_cast<uint32_t>(other - values.begin()), *other};
    }
  }

  void on_early(Epoch epoch, uint32_t index, Value value) {
    const auto told = unwatched_in(epoch);
    const auto found = std::ranges::lower_bound(told, index, {}, &Unwatched::index);
    if (found != told.end() && found->index == index) compare(*found, value);
  }

  std::span<const Unwatched> unwatched_in(Epoch epoch) const {
    return std::ranges::equal_range(unwatched_, epoch, {}, &Unwatched::epoch);
  }

  void compare(const Unwatched& told, Value stored) {
    if (told.value == stored) {
      agrees_[agrees_.size() - unwatched_.size() + (&told - unwatched_.data())] = true;
    } else if (!conflict_) {
      conflict_ = {told.epoch, told.index, stored};
    }
  }

  const History& history_;
  std::span<const Unwatched> unwatched_;
  std::vector<Value> replayed_;  // The history's values in the epoch before next_.
  Epoch next_;
  std::vector<bool> agrees_;
  std::optional<Unwatched> conflict_;
};

}  // namespace

uint64_t read_back(const GroupChecker& told, std::span<const ServerId> memories, uint32_t needed,
                   Internals& internals, Violations& violations) {
  const History& history = told.history();
  const size_t epochs = history.next() - history.first();
  const std::vector<Unwatched> unwatched = told.unwatched();

  std::vector<uint32_t> holders(epochs + unwatched.size());
  for (const ServerId memory : memories) {
    Comparison all(history, unwatched);
    internals.read_back(told.group(), memory, true, all.visitor());
    for (size_t i = 0; i < holders.size(); ++i) holders[i] += all.agrees()[i];
    if (!all.conflict()) continue;

    // The record that a memory accepted last may be a loser. Those in its log may not.
    Comparison decided(history, unwatched);
    internals.read_back(told.group(), memory, false, decided.visitor());
    if (const auto& other = decided.conflict()) {
      violations.add(Rule::kStored, "memory {} holds {} for shard {} epoch {}, unlike clients",
                     memory, to_text(other->value), told.shard_at(other->index), other->epoch);
    }
  }
  for (size_t i = 0; i < holders.size(); ++i) {
    if (holders[i] >= needed) continue;
    violations.add(Rule::kStored, "what was told of group {} epoch {} is on {} memories, not {}",
                   told.group(), i < epochs ? history.first() + i : unwatched[i - epochs].epoch,
                   holders[i], needed);
  }
  return std::reduce(holders.begin(), holders.begin() + epochs, uint64_t{0});
}

}  // namespace tenure::bench
