// The messages of ListShards.

#include <set>

#include "server/api/messages.h"

namespace tenure::server {

pod::ListShardsCall to_call(const v1::ListShardsRequest& request) {
  pod::ListShardsCall call{.from = request.first(), .filter = {.only_short = request.only_short()}};
  if (request.has_primary()) call.filter.primary = request.primary();
  if (request.has_home())
    call.filter.home = ServerId(std::min<uint32_t>(request.home(), kMaxServers));
  const std::set<uint32_t> groups(request.without_groups().begin(), request.without_groups().end());
  for (const uint32_t group : groups) {
    if (GroupId(group).value == group) call.without_groups.emplace_back(group);
  }
  return call;
}

v1::ListShardsResponse to_message(const pod::ShardListing& listing) {
  v1::ListShardsResponse out;
  if (listing.next) out.set_next(*listing.next);
  for (const GroupId group : listing.unavailable) out.add_unavailable_groups(group.value);
  std::vector<std::vector<pod::ListedShard>> by_group;
  std::vector<std::pair<uint32_t, const pod::ListedShard*>> in_order;
  for (const pod::GroupListing& group : listing.groups) {
    using Shards = std::vector<pod::ListedShard>;
    by_group.push_back(decode<Shards>(group.shards).value_or(Shards()));
    for (const pod::ListedShard& one : by_group.back()) in_order.emplace_back(one.shard, &one);
  }
  std::ranges::sort(in_order);
  for (const auto& [shard, one] : in_order) {
    out.add_shards(shard);
    out.add_borns(one->set.born.value);
    out.add_primaries(one->value.primary);
    out.add_tags(one->value.tag);
    out.add_tokens(one->token.value);
    out.add_versions(one->set.version);
    out.add_is_short(one->is_short);
    out.add_in_doubt(one->set.in_doubt);
    out.add_set_sizes(one->set.servers.size());
    for (const ServerId server : one->set.servers) out.add_sets(server.value);
    out.add_home_sizes(one->set.homes.size());
    for (const ServerId server : one->set.homes) out.add_homes(server.value);
  }
  return out;
}

}  // namespace tenure::server
