// A page of a listing of shards. It asks every group for the rows in one range of shard numbers.

#include <algorithm>

#include "pod/asking/splitter.h"

namespace tenure::pod {

Accepted Splitter::list_shards(CallId id, const ListShardsCall& call,
                               std::function<void(ShardListing)> done) {
  const Layout& layout = context_.layout;
  const auto& [primary, home, only_short] = call.filter;
  if (primary && (*primary < ownership::kNoPrimary || *primary >= int64_t{layout.servers()}))
    return unknown_server(layout, *primary);
  if (home && home->value >= layout.servers()) return unknown_server(layout, home->value);
  if (const Duration wait = admission_.admit_call(); wait > 0ns && call.modesty == Modesty::kNone)
    return busy_for(wait);

  const uint64_t groups = layout.groups();
  const uint64_t end = call.from + std::min<uint64_t>(kMostShardsInPage, kMostRowsInPage * groups);
  const auto rows_before = [groups](uint64_t shard, GroupId group) {
    return static_cast<uint32_t>(std::min<uint64_t>((shard + groups - 1 - group.value) / groups,
                                                    ownership::kMaxShardsPerGroup));
  };
  const auto page = std::make_shared<ShardListing>();
  Accepted accepted = open_until(id, call.deadline, call.modesty, end - call.from,
                                 [page, done = std::move(done)] { done(std::move(*page)); });
  if (!accepted) return accepted;
  for (GroupId group; group.value < groups; ++group) {
    if (std::ranges::count(call.without_groups, group) > 0) continue;
    const uint32_t first = rows_before(call.from, group);
    const uint32_t last = rows_before(end, group);
    if (layout.shards_in(group) > last) page->next = end;
    page->unavailable.push_back(group);
    if (router_.is_abandoned(group)) continue;
    ask(id, group, ListShardsRequest{first, last - first, call.filter}, kLongAgo,
        [page = page.get(), group, last, end](Reply& reply) {
          auto* listing = std::get_if<GroupListing>(&reply);
          if (!listing) return;
          std::erase(page->unavailable, group);
          if (listing->rows > last) page->next = end;
          page->groups.push_back(std::move(*listing));
        });
  }
  if (calls_.at(id).unanswered == 0) finish(id);
  return {};
}

}  // namespace tenure::pod
