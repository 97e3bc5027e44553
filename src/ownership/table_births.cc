// How a table gains and loses shards.

#include <algorithm>

#include "base/planted.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

bool rises_strictly(const auto& items, auto key) {
  return std::ranges::adjacent_find(items, std::ranges::greater_equal(), key) == items.end();
}

}  // namespace

// A number that has been created or deleted by request has a set, and stays as it is.
void Table::grow(Growth growth) {
  const uint32_t first = announced();
  for (uint32_t index = first; index < std::min(growth.shards, size()); ++index) {
    if (!chosen_.has_set(index)) registry_.set_vacant(index, false);
    // The change that has raised the total gave its homes to another shard, which never came to be.
    registry_.raise_first_map(index, roster_.map_version);
    copy_index_.note(index);
  }
  rows_visited_ += growth.shards - first;
  beyond_doubt_ = std::min(beyond_doubt_, first);
  rows_.grow(std::max(growth.shards, size()));
  unannounced_ = size() - growth.shards;
  if (is_decision_)
    additions_.try_emplace(settled_ + 1, first, first).first->second.second = growth.shards;
  for (uint32_t index = first; growth.is_beyond_doubt && index < growth.shards; ++index)
    end_doubt(index);
}

// After a hole in the log a row may be born or die twice, so neither asks whether it is vacant.
bool Table::fits(const Births& births) const {
  const auto is_sound = [](const Birth& birth) {
    return birth.index < kMaxShardsPerGroup && birth.request != RequestId() &&
           Rows::can_hold({birth.primary}) &&
           std::ranges::all_of(birth.servers, [](ServerId id) { return id.value < kMaxServers; });
  };
  return rises_strictly(births, &Birth::index) && std::ranges::all_of(births, is_sound);
}

bool Table::fits(const Deaths& deaths) const {
  return rises_strictly(deaths.indexes, std::identity()) && are_shards(deaths.indexes);
}

Epoch Table::next_birth_in(uint32_t index) const {
  return (index < size() ? in_force(index).epoch : settled_) + 1;
}

void Table::take_births(const Births& births) {
  std::vector<Assignment> values;
  for (const auto& [index, request, servers, primary, born] : births) {
    // A loss may have taken the records of another shard with this number.
    const bool is_reused = chosen_.has_set(index) || last_loss_;
    const Epoch epoch = born != Epoch() ? born : next_birth_in(index);
    for (uint32_t gap = size(); gap <= index; ++gap, ++unannounced_, ++rows_visited_)
      registry_.set_vacant(gap, gap < index);
    rows_.grow(std::max(size(), index + 1));
    begin_set(index, servers);
    homes_.put(index, servers, draw_);
    // A change of homes that is still on its way was meant for another shard.
    homes_.raise_ticket(index, roster_.map_version);
    registry_.note_birth(index, {request, epoch, chosen_.version_of(index)});
    if (is_reused) registry_.note_reuse(index, roster_.map_version);
    values.push_back({index, {primary}});
  }
  put_in_force(std::move(values));
}

void Table::take_deaths(const Deaths& deaths) {
  std::vector<Assignment> values;
  for (const uint32_t index : deaths.indexes) {
    begin_set(index, {});
    homes_.put_drawn(index);
    registry_.note_death(index, deaths.barred_through);
    values.push_back({index});
  }
  put_in_force(std::move(values));
  for (const RefusedRequest refusal : deaths.refused) registry_.note_refusal(refusal);
}

// The version goes on rising, so no request for an earlier shard's candidates fits this one's.
void Table::begin_set(uint32_t index, std::span<const ServerId> servers) {
  chosen_.put_set(index, chosen_.version_of(index) + 1, servers);
  old_sizes_.erase(index);
  copy_index_.note(index);
  end_doubt(index);
}

bool Table::may_hop(uint32_t index) const {
  // The rest of an epoch's failovers are kept for views.
  constexpr size_t kMostFailoversBeforeHop = Hops::kMostFailovers / 8;
  return failovers().size() < kMostFailoversBeforeHop &&
         (index >= size() || in_force(index).epoch < settled_ + kMostHops);
}

void Table::put_in_force(std::vector<Assignment> values) {
  const auto next_epoch = [this](Assignment value) { return in_force(value.index).epoch + 1; };
  std::ranges::stable_sort(values, {}, next_epoch);
  Epoch begun;
  for (const Assignment value : values) {
    const Epoch epoch = next_epoch(value);
    if (std::exchange(begun, epoch) != epoch && !hops_.begin(epoch)) return;
    add_hop(value.index, value.value);
    ended_.erase(value.index);
  }
}

}  // namespace tenure::ownership
