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
  if (index < known_shards()) {
    return candidates_of(table_, index, layout_.candidates(), layout_.shard_at(group_, index));
  }
  const int32_t primary = table_.in_force(index).value.primary;
  return {ServerId(is_left_out(table_, index, primary) ? ownership::kNoPrimary : primary)};
}

bool Candidacy::is_as_born(uint32_t index) const {
  return table_.set_of(index).version == 0 &&
         !layout_.candidates().chosen(layout_.shard_at(group_, index));
}

}  // namespace tenure::pod
