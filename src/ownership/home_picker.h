// The one rule for where the pod puts a copy: as few of a shard's homes as can be share a zone, and
// then a rack. Of the servers that do equally well, it takes the emptiest for its weight.
#pragma once

#include <set>
#include <tuple>

#include "base/label.h"
#include "ownership/candidate_set.h"

namespace tenure::ownership {

class HomePicker {
 public:
  struct Server {
    RackId rack;
    Label label;
    bool stays = true;     // Otherwise it is never picked, and crowds no other home.
    bool is_ready = true;  // Otherwise it is picked only for a spread that no ready server gives.
    uint32_t homes = 0;    // Of how many shards it is a home.
  };
  // How many of a shard's other homes share a server's zone, and its rack. Less is better.
  using Crowding = std::pair<int, int>;

  // `servers` are by id. `turn` breaks ties, so that small groups do not all fill the same servers.
  explicit HomePicker(std::vector<Server> servers, uint32_t turn = 0);

  std::span<const Server> servers() const { return servers_; }
  // Whether a home is to be given up. One that the picker has never heard of is left alone.
  bool goes(ServerId id) const { return id.value < servers_.size() && !servers_[id.value].stays; }
  // Of `server` in the place of the home `old`.
  Crowding crowding(ServerId server, std::span<const ServerId> homes, ServerId old) const;
  // The server to put in the place of `old`, which is then counted as having one more home. Empty
  // if all that stay are homes already.
  std::optional<ServerId> pick(std::span<const ServerId> homes, ServerId old);
  void count(ServerId id, int more_homes);

 private:
  using Rank = std::tuple<bool, double, uint64_t, ServerId>;

  Rank rank_of(ServerId id) const;

  std::vector<Server> servers_;
  uint32_t turn_;
  std::set<Rank> ranks_;                // Of those that stay, the best first.
  std::vector<ServerId> one_per_zone_;  // Likewise of those that stay.
};

}  // namespace tenure::ownership
