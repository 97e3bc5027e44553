#include "ownership/short_sets.h"

#include <algorithm>

#include "ownership/table.h"

namespace tenure::ownership {
namespace {

// Nobody has said how many copies a shard without homes should have. But its members should be
// copies, as many as the pod needs, and no fewer than before a drain.
size_t copies_wanted(const Table& table, uint32_t index, size_t members, size_t min_copies) {
  if (const size_t homes = table.homes_of(index).size(); homes > 0) return homes;
  size_t wanted = std::max(members, min_copies);
  for (const DrainedCopies::Copy& copy : table.drained_copies().missing_from(index, table))
    wanted = std::max<size_t>(wanted, copy.members);
  return wanted;
}

struct Copies {
  size_t count = 0;
  bool is_short = false;
};

// A status asks this of every shard, and for most of them it needs to copy no list.
Copies copies_of(const CopyCount& copies, uint32_t index, uint32_t min_copies,
                 ServerList* lacking) {
  const Table& table = copies.table();
  std::span members = table.chosen().servers_of(index);
  Candidates::List drawn;
  if (members.empty()) members = drawn = table.candidates_of(index);
  if (members.empty()) return {};
  const size_t count = copies.of(index, members, lacking).likely;
  const size_t drawn_homes = table.homes().is_drawn(index) ? table.draw().candidates.count() : 0;
  if (drawn_homes > 0 && count >= drawn_homes) return {count, false};
  return {count, count < copies_wanted(table, index, members.size(), min_copies)};
}

}  // namespace

bool is_short(const CopyCount& copies, uint32_t index, uint32_t min_copies) {
  return copies_of(copies, index, min_copies, nullptr).is_short;
}

ShortSets find_short_sets(const CopyCount& copies, uint32_t min_copies,
                          std::span<const ServerId> in_maintenance) {
  const Table& table = copies.table();
  const std::span lives = copies.lives();
  const auto is_expected_back = [&](ServerId id) {
    return std::ranges::binary_search(in_maintenance, id);
  };
  const bool may_draws_be_short =
      table.draw().candidates.count() > 0 &&
      (copies.needs_proof() || std::ranges::count(lives, Life::kDead) > 0);
  const uint32_t last_chosen = std::max(table.chosen().size(), table.homes().size());
  const uint32_t end = may_draws_be_short ? table.size() : std::min(table.size(), last_chosen);
  ShortSets found;
  std::vector<uint32_t> absences(lives.size());
  for (uint32_t index = 0; index < end; ++index) {
    ServerList unconfirmed;
    const auto [count, is_short] = copies_of(copies, index, min_copies, &unconfirmed);
    for (const ServerId id : unconfirmed) ++absences[id.value];
    if (!is_short) continue;
    const Candidates::List members = table.candidates_of(index);
    ServerList expected = table.homes_of(index);
    for (const DrainedCopies::Copy& copy : table.drained_copies().missing_from(index, table))
      expected.push_back(copy.server);
    ServerList others;
    std::ranges::remove_copy_if(members, std::back_inserter(others), is_expected_back);
    size_t copies_after_maintenance =
        copies.of(index, others).likely + members.size() - others.size();
    for (const ServerId id : expected) {
      if (std::ranges::count(members, id) > 0) continue;
      copies_after_maintenance += size_t{is_expected_back(id)};
      if (id.value < absences.size()) ++absences[id.value];
    }
    found.unplanned +=
        copies_after_maintenance < copies_wanted(table, index, members.size(), min_copies);
    found.all.add({1, table.draw().shard_of(index)});
    found.with_one_copy += count <= 1;
  }
  for (ServerId id; id.value < absences.size(); ++id) {
    if (absences[id.value] > 0) found.absentees.push_back({id, absences[id.value]});
  }
  return found;
}

}  // namespace tenure::ownership
