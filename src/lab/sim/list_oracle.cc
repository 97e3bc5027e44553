#include "lab/sim/list_oracle.h"

#include <algorithm>

namespace tenure::sim {
namespace {

ListOracle::List as_list(std::span<const ServerId> servers) {
  return {servers.begin(), servers.end()};
}

}  // namespace

void ListOracle::asked(const ownership::Lists& by_shard) {
  for (size_t place = 0; place < by_shard.size(); ++place) {
    asked_.emplace(by_shard.keys[place], as_list(by_shard.at(place)));
  }
}

std::vector<uint32_t> ListOracle::decided(GroupId group, const ownership::NewLists& record) {
  std::vector<uint32_t> listed;
  const uint32_t announced = std::max(announced_[group], harness_.layout.first_shards_in(group));
  for (size_t place = 0; place < record.lists.size(); ++place) {
    const uint32_t shard = harness_.layout.shard_at(group, record.lists.keys[place]);
    const List list = as_list(record.lists.at(place));
    Shard& known = shards_[shard];
    const pod::Layout& layout = harness_.layout;
    const auto is_gone = [&](ServerId id) {
      return id.value >= layout.servers() || layout.is_removed(id);
    };
    const bool restores_draw = known.list && !known.list->empty() &&
                               std::ranges::all_of(*known.list, is_gone) &&
                               std::ranges::equal(list, layout.candidates().of(shard));
    if (!asked_.contains({shard, list}) &&
        !(restores_draw && record.lists.keys[place] >= announced)) {
      harness_.fail("candidates", "shard {} was given the list {}, which nobody asked for", shard,
                    fmt::join(list, ","));
    } else if (record.ticket < known.ticket) {
      harness_.fail("candidates", "shard {} was given the list of change {} after that of {}",
                    shard, record.ticket, known.ticket);
    }
    harness_.count("lists decided");
    // Of two lists for a shard in one change, the first holds.
    if (std::exchange(known.ticket, record.ticket) == record.ticket) continue;
    put(shard, list);
    listed.push_back(shard);
  }
  return listed;
}

void ListOracle::put(uint32_t shard, std::span<const ServerId> list) {
  Shard& known = shards_[shard];
  known.history.push_back(known.list.emplace(as_list(list)));
}

void ListOracle::check(uint32_t shard, const ownership::Table& checkpoint, bool restarts_log) {
  using Source = ownership::CandidateStore::Source;
  const uint32_t index = harness_.layout.index_of_shard(shard);
  announced(harness_.layout.group_of_shard(shard), checkpoint.announced());
  const Source source = checkpoint.chosen().source_of(index);
  if (checkpoint.chosen().has_set(index)) return;
  std::optional<List> kept;
  if (source == Source::kList) kept = as_list(checkpoint.chosen().servers_of(index));
  if (!kept && !shards_.contains(shard)) return;

  Shard& known = shards_[shard];
  if (restarts_log) known.ticket = 0;
  if (kept == known.list) return;
  if (!restarts_log) {
    harness_.fail("agreement", "a checkpoint has another list for shard {} than the log", shard);
  } else if (kept && !std::ranges::count(known.history, *kept)) {
    harness_.fail("recovery", "shard {} resumes with a list that it never had", shard);
  } else if (index < checkpoint.values().size() && !checkpoint.is_withheld(index) &&
             !harness_.map_was_restarted) {
    harness_.fail("recovery", "shard {} resumes with an older list, and is not withheld", shard);
  }
  harness_.count("lists that a recovery took back");
  known.list = kept;
}

const ListOracle::List* ListOracle::list_of(uint32_t shard) const {
  const auto found = shards_.find(shard);
  return found != shards_.end() && found->second.list ? &*found->second.list : nullptr;
}

std::vector<uint32_t> ListOracle::shards() const {
  std::vector<uint32_t> all;
  for (const auto& [shard, known] : shards_) all.push_back(shard);
  return all;
}

}  // namespace tenure::sim
