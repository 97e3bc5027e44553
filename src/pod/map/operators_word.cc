#include "pod/map/operators_word.h"

#include <fmt/format.h>

#include "base/planted.h"

namespace tenure::pod {

uint32_t count_servers(const Layout& layout) {
  return std::ranges::count_if(layout.map().servers, [](const PodMap::Server& server) {
    return server.standing != Standing::kRemoved;
  });
}

std::string ask_for_word(const Layout& layout, uint32_t servers_in_newest_map) {
  if (planted(Bug::kAnyMapIsNewest)) return {};
  // This does not say how many the map has, or the operator would only repeat that.
  if (servers_in_newest_map == 0) {
    return "the pod map may be an old one, so groups may have moved, and its log has no quorum to "
           "tell. Start every server "
           "that is off, also any that was added later. Check that `tenure server list` shows the "
           "very servers that the pod has by your own records. Then repeat this with "
           "--map-is-newest SERVERS, where SERVERS is their number, without the removed ones";
  }
  const uint32_t servers = count_servers(layout);
  if (servers == servers_in_newest_map) return {};
  return fmt::format(
      "you count {} servers, and this pod map has {}, so it may be an old one. Compare `tenure "
      "server list` with your records, and start every server that is off: one that has a newer "
      "map passes it on. Only if all that could have one are gone for good, with their disks, give "
      "this map's number as --map-is-newest",
      servers_in_newest_map, servers);
}

}  // namespace tenure::pod
