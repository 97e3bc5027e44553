#include "cli/remote/copy_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/random.h"

namespace tenure::cli {
namespace {

using ownership::HomePicker;

class CopyPlanner {
 public:
  CopyPlanner(ownership::Lists homes, std::vector<HomePicker::Server> servers)
      : homes_(std::move(homes)), picker_(std::move(servers)), places_(picker_.servers().size()) {
    for (uint32_t place = 0; place < homes_.size(); ++place) {
      for (const ServerId id : homes_.at(place)) {
        if (id.value < places_.size()) places_[id.value].push_back(place);
      }
    }
    // Otherwise a new rack would get only the lowest numbers, and those may all be busy together.
    Random random(1);
    for (std::vector<uint32_t>& places : places_) {
      for (size_t left = places.size(); left > 1; --left)
        std::swap(places[left - 1], places[random.below(left)]);
    }
  }

  void replace_homes_that_go() {
    for (ServerId from; from.value < places_.size(); ++from) {
      if (!picker_.goes(from)) continue;
      for (const uint32_t place : places_[from.value]) {
        if (const auto to = picker_.pick(homes_.at(place), from)) move(place, from, *to);
      }
    }
  }

  // Always from the fullest to the emptiest, so that no server gains a home only to give one up.
  void even_out() {
    for (ServerId id; id.value < places_.size(); ++id) {
      if (picker_.goes(id) || !picker_.servers()[id.value].is_ready) continue;
      givers_.insert(load_of(id, 0));
      takers_.insert(load_of(id, 1));
    }
    while (!givers_.empty()) {
      if (!give_one(*givers_.rbegin())) givers_.erase(std::prev(givers_.end()));
    }
  }

  std::vector<HomeMove> moves;

 private:
  using Load = std::pair<double, ServerId>;

  Load load_of(ServerId id, int more_homes) const {
    const HomePicker::Server& server = picker_.servers()[id.value];
    return {static_cast<double>(server.homes + more_homes) / server.label.weight, id};
  }

  bool give_one(Load giver) {
    const ServerId from = giver.second;
    for (const Load& taker : takers_) {
      if (taker.first >= giver.first) break;
      const ServerId to = taker.second;
      const std::optional<uint32_t> place = next_to_move(from, to);
      if (!place) continue;
      move(*place, from, to);
      count(from, -1);
      count(to, 1);
      return true;
    }
    return false;
  }

  // A shard that suits no server of a rack now will not later, so it is tried once for each rack.
  std::optional<uint32_t> next_to_move(ServerId from, ServerId to) {
    const HomePicker::Server& taker = picker_.servers()[to.value];
    const std::vector<uint32_t>& places = places_[from.value];
    size_t& tried = tried_[{from.value, taker.label.zone.value, taker.rack.value}];
    while (tried < places.size()) {
      const uint32_t place = places[tried++];
      const std::span<const ServerId> homes = homes_.at(place);
      if (std::ranges::count(homes, from) == 0 || std::ranges::count(homes, to) > 0) continue;
      const auto [zone_before, rack_before] = picker_.crowding(from, homes, from);
      const auto [zone_after, rack_after] = picker_.crowding(to, homes, from);
      if (zone_after <= zone_before && rack_after <= rack_before) return place;
    }
    return std::nullopt;
  }

  void count(ServerId id, int more_homes) {
    givers_.erase(load_of(id, 0));
    takers_.erase(load_of(id, 1));
    picker_.count(id, more_homes);
    givers_.insert(load_of(id, 0));
    takers_.insert(load_of(id, 1));
  }

  void move(uint32_t place, ServerId from, ServerId to) {
    const auto end = homes_.servers.begin() + homes_.ends[place];
    std::replace(end - std::ssize(homes_.at(place)), end, from, to);
    moves.push_back({homes_.keys[place], from, to});
  }

  ownership::Lists homes_;
  HomePicker picker_;
  std::vector<std::vector<uint32_t>> places_;  // By server: the lists that had it at first.
  std::set<Load> givers_;                      // By the load that each has.
  std::set<Load> takers_;                      // By the load that each would have.
  // By giver, and by the takers' zone and rack: how many of the giver's places have been tried.
  absl::flat_hash_map<std::tuple<uint32_t, uint32_t, uint32_t>, size_t> tried_;
};

}  // namespace

std::vector<HomeMove> plan_home_moves(ownership::Lists homes,
                                      std::vector<HomePicker::Server> servers) {
  CopyPlanner planner(std::move(homes), std::move(servers));
  planner.replace_homes_that_go();
  planner.even_out();
  return std::move(planner.moves);
}

}  // namespace tenure::cli
