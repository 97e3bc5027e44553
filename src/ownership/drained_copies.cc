#include "ownership/drained_copies.h"

#include <algorithm>

#include "ownership/table.h"

namespace tenure::ownership {
namespace {

// An operator who shrinks a set, or gives the shard homes, has said how many copies it is to have.
bool is_missing(const DrainedCopies::Copy& copy, const Table& table) {
  if (!table.has_shard(copy.index) || table.born(copy.index) != copy.born ||
      !table.roster().stays(copy.server) || !table.homes_of(copy.index).empty() ||
      table.chosen().author_of(copy.index) == Author::an_operator())
    return false;
  const std::span members = table.chosen().servers_of(copy.index);
  return !members.empty() && members.size() < copy.members &&
         std::ranges::count(members, copy.server) == 0;
}

}  // namespace

// A server may be undrained before it is missed, so its copies are kept until the next drain.
uint64_t DrainedCopies::follow(const Roster& next, const Table& table) {
  const auto is_drained = [](const Roster& roster, ServerId id) {
    return roster.of(id).standing == Standing::kDrained;
  };
  const auto is_newly_drained = [&](ServerId id) {
    return is_drained(next, id) && !is_drained(table.roster(), id);
  };
  if (std::ranges::none_of(next.exceptions, is_newly_drained, &Roster::Entry::server)) return 0;
  const uint64_t rows = copies_.size() + table.chosen().size();
  std::erase_if(copies_, [&](const Copy& copy) {
    return !(is_drained(table.roster(), copy.server) && is_drained(next, copy.server)) &&
           !is_missing(copy, table);
  });
  const bool draws_homes = table.draw().candidates.count() > 0;
  for (uint32_t index = 0; index < std::min(table.size(), table.chosen().size()); ++index) {
    if (draws_homes && table.homes().is_drawn(index)) continue;
    const std::span members = table.chosen().servers_of(index);
    for (const ServerId id : members) {
      if (copies_.size() < kMost && is_newly_drained(id) && table.homes_of(index).empty())
        copies_.push_back({index, id, static_cast<uint8_t>(members.size()), table.born(index)});
    }
  }
  std::ranges::stable_sort(copies_, {}, &Copy::index);
  return rows;
}

std::vector<DrainedCopies::Copy> DrainedCopies::missing_from(uint32_t index,
                                                             const Table& table) const {
  std::vector<Copy> missing;
  std::ranges::copy_if(std::ranges::equal_range(copies_, index, {}, &Copy::index),
                       std::back_inserter(missing),
                       [&](const Copy& copy) { return is_missing(copy, table); });
  return missing;
}

void DrainedCopies::restore(std::vector<Copy> copies) {
  copies_ = std::move(copies);
  std::ranges::stable_sort(copies_, {}, &Copy::index);
}

}  // namespace tenure::ownership
