#include "pod/leading/candidacy.h"

#include "base/planted.h"
#include "ownership/set_request.h"

namespace tenure::pod {

bool Candidacy::is_behind() const {
  return table_.map_version() > layout_.map().version && !planted(Bug::kGoByOldMap);
}

// A log of format 1 names no map, but shards that this one lacks were added by another. In format
// 2 a map that is new enough and lacks some has been restarted, and has forgotten them.
uint32_t Candidacy::known_shards() const {
  if (is_behind()) return 0;
  return layout_.map().format < 2 ? layout_.shards_in(group_) : UINT32_MAX;
}

ownership::Candidates::List Candidacy::of(uint32_t index) const {
  if (index < known_shards() || (!is_behind() && table_.set_of(index).version > 0)) {
    return candidates_of(table_, index, layout_.candidates(), layout_.shard_at(group_, index));
  }
  const int32_t primary = table_.in_force(index).value.primary;
  return {ServerId(is_left_out(table_, index, primary) ? ownership::kNoPrimary : primary)};
}

// Whoever the missing map has drained, it too would choose a server that is the last in its set.
ownership::Candidates::List Candidacy::of(uint32_t index,
                                          std::span<const ownership::Life> lives) const {
  if (!is_behind()) return of(index);
  ownership::Candidates::List left;
  for (const ServerId server : table_.set_of(index).servers) {
    if (server.value >= lives.size() || lives[server.value] != ownership::Life::kDead) {
      left.push_back(server);
    }
  }
  return left.size() == 1 ? left : of(index);
}

bool Candidacy::is_as_born(uint32_t index) const {
  return table_.set_of(index).version == 0 &&
         !layout_.candidates().chosen(layout_.shard_at(group_, index));
}

}  // namespace tenure::pod
