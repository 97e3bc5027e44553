#include "pod/deciding/tenure_pages.h"

#include <algorithm>

#include "base/planted.h"
#include "pod/core/tenure_news.h"
#include "pod/deciding/answers.h"

namespace tenure::pod {
namespace {

bool renews(const Settled& settled, uint32_t shard) {
  return std::ranges::binary_search(settled.renewed, shard) && !planted(Bug::kServeHidesRenewal);
}

bool renews(const Failover&, uint32_t) { return !planted(Bug::kServeHidesRenewal); }

TenureNews tenures_listed(int32_t server, const auto& listing, Epoch whole, const Layout& layout,
                          const ownership::Table& table) {
  TenureNews news{.epoch = listing.epoch,
                  .witness = table.incarnation_of_first_process(ServerId(server))};
  GetSetsRequest gained;
  for (size_t entry = 0; entry < listing.shards.size(); ++entry) {
    const uint32_t index = layout.index_of_shard(listing.shards[entry]);
    if (listing.primaries[entry] != server) {
      news.lost.push_back(listing.shards[entry]);
    } else if (table.is_vacant(index) || table.born(index) > listing.epoch) {
      continue;  // That shard has been deleted since, and the set is no longer its own.
    } else if (listing.epoch == whole || table.tenure_began(index) >= listing.epoch) {
      gained.indexes.push_back(index);
    }
  }
  news.gained.reserve(gained.indexes.size());
  for (std::optional<CandidatesAnswer>& set : sets_of(layout, table, gained)) {
    const uint32_t shard = layout.shard_at(listing.group, gained.indexes[news.gained.size()]);
    // A loss may have taken the record of an earlier run.
    const bool is_own_copy_whole = (set->version == 0 && !table.last_loss() &&
                                    !set->servers.empty() && table.daemon_runs_of(server) == 1) ||
                                   planted(Bug::kServeDropsUnseen);
    news.gained.push_back({shard, renews(listing, shard), *std::move(set), is_own_copy_whole});
  }
  return news;
}

std::vector<TenureNews> tenures_of(int32_t server, const Page::Expansion& share, Epoch whole,
                                   const Layout& layout, const ownership::Table& table) {
  std::vector<TenureNews> all;
  const auto add = [&](const auto& listing) {
    all.push_back(tenures_listed(server, *listing, whole, layout, table));
  };
  std::ranges::for_each(share.epochs, add);
  std::ranges::for_each(share.failovers, add);
  std::erase_if(all,
                [](const TenureNews& news) { return news.gained.empty() && news.lost.empty(); });
  return all;
}

TenureNews sets_changed(const GetSetsRequest& changed, GroupId group, const Layout& layout,
                        const ownership::Table& table) {
  TenureNews news;
  for (std::optional<CandidatesAnswer>& set : sets_of(layout, table, changed)) {
    const uint32_t index = changed.indexes[news.sets.size()];
    news.sets.push_back(
        {layout.shard_at(group, index), table.tenure_began(index), *std::move(set)});
  }
  return news;
}

}  // namespace

Bytes tenures_in(Page& shares, std::span<const int32_t> primaries, Topic topic, Topic next,
                 const Layout& layout, const ownership::Table& table, uint64_t& effort) {
  std::map<int32_t, GetSetsRequest> changed;  // By primary.
  table.set_news().for_each(topic.epoch, next.epoch, [&](uint32_t index) {
    ++effort;
    if (index >= table.size() || planted(Bug::kServeHidesOperator)) return;
    const int32_t primary = table.in_force(index).value.primary;
    if (primaries.empty() || std::ranges::count(primaries, primary) > 0)
      changed[primary].indexes.push_back(index);
  });
  // However often a set has changed, the page has only its last state.
  for (auto& [primary, sets] : changed) {
    std::ranges::sort(sets.indexes);
    sets.indexes.erase(std::unique(sets.indexes.begin(), sets.indexes.end()), sets.indexes.end());
  }

  const Epoch whole = topic.stage == Topic::Stage::kWhole ? topic.epoch : Epoch();
  Bytes page;
  const auto add = [&](int32_t server) {
    auto all = tenures_of(server, shares.expand(layout, server, effort), whole, layout, table);
    if (changed.contains(server))
      all.push_back(sets_changed(changed[server], shares.group(), layout, table));
    for (const TenureNews& news : all)
      effort += (news.gained.size() + news.sets.size()) * kWeightOfList;
    if (!all.empty()) put_share(page, server, encode(all));
  };
  if (shares.bytes().empty() && changed.empty()) return page;
  std::ranges::for_each(primaries, add);
  for (uint32_t server = 0; primaries.empty() && server < layout.servers(); ++server) add(server);
  return page;
}

}  // namespace tenure::pod
