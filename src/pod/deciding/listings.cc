#include "pod/deciding/listings.h"

#include <algorithm>

#include "base/planted.h"
#include "pod/deciding/answers.h"

namespace tenure::pod {
namespace {

// A shorter run of epochs without news is soon gone through one by one.
constexpr uint64_t kLeastEpochsToSkip = 1024;
constexpr size_t kEnoughEntriesInPage = 1 << 15;
constexpr size_t kRowsSearchedPerEntry = 16;

// Every birth and death is listed, so a watcher that is told of a vacancy hears of its end.
ownership::Value as_listed(const ownership::Table& table, Epoch epoch, uint32_t index,
                           ownership::Value value) {
  const bool is_vacant = value.primary == ownership::kNoPrimary &&
                         (table.is_vacant(index) || table.born(index) > epoch);
  return is_vacant ? ownership::Value{kVacantInPage, value.tag} : value;
}

// Each of these returns its effort, which is about the number of shards that it has listed.
size_t list_whole(const ownership::Table& table, Epoch epoch, auto& page) {
  const uint32_t shards = table.values().size();
  const bool is_last = epoch == table.settled();
  for (uint32_t index = 0; index < shards; ++index) {
    const ownership::Value value = is_last ? table.values()[index] : table.value_in(epoch, index);
    page.add(value.primary, index, as_listed(table, epoch, index, value));
  }
  return shards;
}

// Each daemon that begins asks for this, and has few of the shards. So it only scans one column.
size_t list_whole(const ownership::Table& table, Epoch epoch, TenurePageWriter& page) {
  const std::vector<uint16_t> primaries = table.primaries_in(epoch);
  size_t listed = 0;
  for (uint32_t index = 0; index < primaries.size(); ++index) {
    const auto primary = static_cast<int16_t>(primaries[index]);
    if (!page.wants(primary)) continue;
    page.add(primary, index, {primary});
    ++listed;
  }
  return listed + primaries.size() / kRowsSearchedPerEntry;
}

size_t list_changes(const ownership::Table& table, Epoch epoch, uint32_t skipped, auto& page) {
  const std::vector<uint32_t> renewals = table.renewals_in(epoch);
  const bool has_shares = page.has_shares();
  const auto list_move = [&](uint32_t index, ownership::Value from, ownership::Value to) {
    const ownership::Value listed = as_listed(table, epoch, index, to);
    if (from.primary == to.primary) {
      page.add(to.primary, index, listed, std::ranges::binary_search(renewals, index));
    } else {
      page.add(to.primary, index, listed);
      if (has_shares) page.add(from.primary, index, listed);
    }
  };
  table.for_each_move_in(epoch, list_move, skipped);
  for (const uint32_t index : renewals) {
    if (table.has_moved_in(epoch, index)) continue;
    const ownership::Value value = table.value_in(epoch, index);
    page.add(value.primary, index, as_listed(table, epoch, index, value), true);
  }
  // Or a watcher would hear of an added shard only once it has a primary.
  const auto [first, end] = table.additions_in(epoch);
  for (uint32_t index = first; index < std::min(end, table.size()); ++index) {
    if (table.has_moved_in(epoch, index) || std::ranges::binary_search(renewals, index)) continue;
    const ownership::Value value = table.value_in(epoch, index);
    if (value.primary == ownership::kNoPrimary)
      page.add(value.primary, index, as_listed(table, epoch, index, value));
  }
  const size_t searched = table.has_new_runs_in(epoch) ? table.size() / kRowsSearchedPerEntry : 0;
  return table.move_count_in(epoch) - skipped + (end - first) + std::max(renewals.size(), searched);
}

// It concerns the primary of each of the shard's instances from the last settled one on.
size_t list_failover(const ownership::Table& table, uint32_t number, auto& page) {
  const Epoch epoch = table.failovers()[number];
  const Epoch first = planted(Bug::kNarrowFilter) ? epoch : table.settled() + 1;
  page.begin_listing(epoch, number);
  size_t moves = 0;
  table.for_each_in_failover(number, [&](uint32_t index, ownership::Value value) {
    ++moves;
    const ownership::Value listed = as_listed(table, epoch, index, value);
    page.add(value.primary, index, listed);
    if (!page.has_shares()) return;
    page.add(table.values()[index].primary, index, listed);
    for (Epoch between = first; between < epoch; ++between) {
      const auto passed = table.early_value(between, index);
      if (!passed) break;
      page.add(passed->primary, index, listed);
    }
  });
  return moves;
}

// It leaves out the first `skipped` moves of the topic's epoch.
Topic list_from(const ownership::Table& table, Topic topic, uint32_t skipped, auto& page,
                uint64_t& effort) {
  const auto has_room = [&, end = effort + kEnoughEntriesInPage, undone = table.moves_undone()] {
    return effort + (table.moves_undone() - undone) / kMovesUndonePerEffort < end;
  };
  if (topic.epoch > table.settled()) {
    while (topic.offset < table.failovers().size() && has_room()) {
      effort += list_failover(table, topic.offset++, page);
    }
    return topic;
  }
  const Epoch end = topic.epoch + kMostEpochsInPage;
  Epoch epoch = topic.epoch;
  do {
    page.begin_listing(epoch);
    const bool is_whole = topic.stage == Topic::Stage::kWhole && epoch == topic.epoch;
    effort += is_whole ? list_whole(table, epoch, page)
                       : list_changes(table, epoch, std::exchange(skipped, 0), page);
    if (topic == Topic::whole_alone(epoch)) return Topic::changes(epoch + 1);
  } while (table.knows(++epoch) && epoch < end && has_room());
  const Epoch news = table.knows(epoch) ? table.first_news_from(epoch) : epoch;
  return Topic::changes(news >= end + kLeastEpochsToSkip ? news : epoch);
}

}  // namespace

Topic list_values(const ownership::Table& table, Topic topic, PageWriter& page, uint64_t& effort) {
  return list_from(table, topic, 0, page, effort);
}

Topic list_tenures(const ownership::Table& table, Topic topic, TenurePageWriter& page,
                   uint64_t& effort) {
  const bool is_whole = topic.stage == Topic::Stage::kWhole;
  const uint32_t skipped = is_whole ? 0 : table.moves_repeating(topic.epoch, topic.offset);
  Topic next = list_from(table, topic, skipped, page, effort);
  const ownership::SetNews& sets = table.set_news();
  const bool is_unsettled = next.epoch == topic.epoch;
  if (is_unsettled) next.branch = std::max(topic.branch, sets.in(topic.epoch).count());
  sets.for_each(topic.epoch, topic.branch, is_unsettled ? next.epoch + 1 : next.epoch,
                [&](uint32_t index) {
                  ++effort;
                  page.add_change(index);
                });
  effort += page.count_sets();
  return next;
}

}  // namespace tenure::pod
