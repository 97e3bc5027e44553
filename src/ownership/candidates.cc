#include "ownership/candidates.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/random.h"

namespace tenure::ownership {

Candidates::Candidates(std::span<const RackId> racks, uint32_t count, uint64_t seed, Labels labels,
                       uint32_t rule)
    : racks_(racks.begin(), racks.end()),
      count_(count),
      seed_(seed),
      labels_(std::move(labels)),
      rule_(rule) {
  TENURE_CHECK(count <= kMaxCandidates && count <= racks.size());
  if (count == 0) labels_ = {};
  if (labels_.listed.empty()) return;
  std::map<ZoneId, uint32_t> in_zone;
  std::vector<uint32_t> depths;
  uint32_t weight = 0;
  for (ServerId id; id.value < racks_.size(); ++id) {
    weight_through_.push_back(weight += labels_.of(id).weight);
    depths.push_back(++in_zone[labels_.of(id).zone]);
  }
  // It is half of them, or else the least with which the zones have enough servers.
  std::ranges::sort(depths);
  most_in_zone_ = std::max(count / 2, depths[count - 1]);
  List flawless;
  for (std::vector<ZoneId> full; flawless.size() < count && lengthen(flawless, {}, full);)
    full.clear();
  most_flawless_ = flawless.size();
}

// Adds a server to a flawless list, if need be by exchanging others. A list is a matching of racks
// to zones, and this seeks an augmenting path. So it fails only if no longer list is flawless.
bool Candidates::lengthen(List& list, ServerId first, std::vector<ZoneId>& full_zones) const {
  const auto rack_of = [this](ServerId id) { return racks_[id.value]; };
  const auto zone_of = [this](ServerId id) { return labels_.of(id).zone; };
  for (size_t step = 0; step < racks_.size(); ++step) {
    ServerId server((first.value + step) % racks_.size());
    const ZoneId zone = zone_of(server);
    if (std::ranges::count(full_zones, zone) || std::ranges::count(list, rack_of(server), rack_of))
      continue;
    if (std::cmp_less(std::ranges::count(list, zone, zone_of), most_in_zone_)) {
      list.push_back(server);
      return true;
    }
    full_zones.push_back(zone);
    for (size_t place = list.size(); place-- > 0;) {
      if (zone_of(list[place]) != zone) continue;
      std::swap(list[place], server);
      if (lengthen(list, first, full_zones)) return true;
      std::swap(list[place], server);
    }
  }
  return false;
}

// A small or light zone may be all that is left to draw from. So weights count only in the first
// tries, and after many the servers are gone through in order.
Candidates::List Candidates::draw_by_labels(uint32_t shard) const {
  constexpr uint32_t kWeightedTries = 32;
  constexpr uint32_t kRandomTries = 96;
  constexpr int kSharesRack = 1, kFillsZone = 2, kIsTaken = 4;
  const auto servers = static_cast<uint32_t>(racks_.size());
  Random random(seed_ + shard);
  List list;
  const auto flaws_of = [&](ServerId server) {
    int flaws = 0;
    uint32_t in_zone = 0;
    for (const ServerId other : list) {
      if (other == server) return kIsTaken;
      if (racks_[other.value] == racks_[server.value]) flaws = kSharesRack;
      in_zone += labels_.of(other).zone == labels_.of(server).zone;
    }
    return flaws + (in_zone >= most_in_zone_ ? kFillsZone : 0);
  };
  while (list.size() < count_) {
    ServerId server, best;
    int least = kIsTaken;
    for (uint32_t tries = 0; least > 0 && tries < kRandomTries + servers; ++tries) {
      if (tries >= kRandomTries) {
        server.value = (server.value + 1) % servers;
      } else if (tries >= kWeightedTries || weight_through_.back() == servers) {
        server.value = random.below(servers);
      } else {
        const auto point = static_cast<uint32_t>(random.below(weight_through_.back()));
        server.value = std::ranges::upper_bound(weight_through_, point) - weight_through_.begin();
      }
      if (const int flaws = flaws_of(server); flaws < least) {
        least = flaws;
        best = server;
      }
    }
    std::vector<ZoneId> full_zones;
    const bool may_do_better = least > 0 && rule_ >= 2 && list.size() < most_flawless_;
    if (!may_do_better || !lengthen(list, ServerId(random.below(servers)), full_zones))
      list.push_back(best);
  }
  return list;
}

template <typename Wanted>
bool Candidates::any_of(uint32_t shard, Wanted wanted) const {
  if (!labels_.listed.empty()) return std::ranges::any_of(draw_by_labels(shard), wanted);
  Random random(seed_ + shard);
  RackId taken[kMaxCandidates];
  for (uint32_t drawn = 0; drawn < count_;) {
    const ServerId server(random.below(racks_.size()));
    const RackId rack = racks_[server.value];
    if (std::count(taken, taken + drawn, rack) > 0) continue;
    if (wanted(server)) return true;
    taken[drawn++] = rack;
  }
  return false;
}

Candidates::List Candidates::of(uint32_t shard) const {
  List list;
  any_of(shard, [&](ServerId server) {
    list.push_back(server);
    return false;
  });
  return list;
}

bool Candidates::allows(uint32_t shard, ServerId server) const {
  return count_ == 0 || any_of(shard, [&](ServerId candidate) { return candidate == server; });
}

}  // namespace tenure::ownership
