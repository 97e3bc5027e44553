#include "sets.h"

#include "base/check.h"

namespace tenure::replica {

Servers servers_from_c(const uint32_t (&servers)[TENURE_MAX_SERVERS], uint32_t count) {
  TENURE_CHECK(count <= TENURE_MAX_SERVERS);
  Servers list;
  for (const uint32_t server : std::span(servers, count)) {
    TENURE_CHECK(server < kMaxServers);
    list.emplace_back(server);
  }
  return list;
}

uint32_t servers_to_c(const Servers& servers, uint32_t (&out)[TENURE_MAX_SERVERS]) {
  TENURE_CHECK(servers.size() <= TENURE_MAX_SERVERS);
  std::ranges::transform(servers, out, &ServerId::value);
  return servers.size();
}

Set set_from_c(const tenure_set& set, Servers homes) {
  return {.version = set.version,
          .members = servers_from_c(set.servers, set.count),
          .homes = std::move(homes),
          .lost_through = Epoch(set.lost_through),
          .born = Epoch(set.born),
          .is_new = set.is_new || set.version == 0,
          .is_in_doubt = set.in_doubt};
}

tenure_set set_to_c(const Set& set) {
  tenure_set made{set.version, set.lost_through.value, set.born.value, set.is_new, set.is_in_doubt};
  made.count = servers_to_c(set.members, made.servers);
  return made;
}

}  // namespace tenure::replica
