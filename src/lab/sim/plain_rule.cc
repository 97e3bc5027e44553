#include "lab/sim/plain_rule.h"

#include <algorithm>
#include <set>

namespace tenure::sim {
namespace {

class PlainRule {
 public:
  using Life = ownership::Life;
  using Value = ownership::Value;

  explicit PlainRule(const ownership::View& view) : view_(view) {
    for (const ownership::View::Server server : view.servers) room_.push_back(server.room);
  }

  bool is_gone(const PlainShard& shard) const { return view_.of(shard.value.primary).is_gone; }

  // The candidates that are not dead, and than which none has a better life, in order.
  std::vector<int32_t> eligible_for(const PlainShard& shard) const {
    std::vector<int32_t> servers;
    for (const ServerId id : shard.candidates) servers.push_back(static_cast<int32_t>(id.value));
    for (size_t step = 0; shard.candidates.empty() && step < view_.servers.size(); ++step) {
      servers.push_back(static_cast<int32_t>((view_.turn + step) % view_.servers.size()));
    }
    Life best = Life::kDoubtfulDrained;
    for (const int32_t server : servers) best = std::min(best, view_.of(server).life);
    std::erase_if(servers, [&](int32_t server) { return view_.of(server).life != best; });
    return servers;
  }

  int32_t taker_of(const PlainShard& shard) {
    const std::vector<int32_t> eligible = eligible_for(shard);
    if (eligible.empty()) return ownership::kNoPrimary;
    if (!shard.candidates.empty()) return eligible.front();
    const int32_t taker =
        *std::ranges::max_element(eligible, {}, [&](int32_t server) { return room_[server]; });
    --room_[taker];
    return taker;
  }

  std::optional<std::pair<Epoch, Value>> failover_of(const PlainShard& shard) {
    const bool is_orphan =
        is_gone(shard) ? view_.fills_vacancies && !shard.is_withheld : shard.is_of_old_run;
    if (!is_orphan || shard.unsettled_failovers >= 2) return std::nullopt;
    std::vector<int32_t> eligible = eligible_for(shard);
    const auto is_eligible = [&](Value value) {
      return std::ranges::count(eligible, value.primary) > 0;
    };
    const Life life = eligible.empty() ? Life::kDead : view_.of(eligible.front()).life;
    const auto may_hold = [&](int32_t server) {
      return !view_.of(server).is_gone &&
             (shard.candidates.empty() || std::ranges::count(shard.candidates, ServerId(server)));
    };
    const bool may_stay = may_hold(shard.value.primary);
    const bool must_stay = view_.keeps_primaries && may_stay;
    const Life own = view_.of(shard.value.primary).life;
    if (view_.rule > 1 && own == Life::kDead && may_stay && (must_stay || eligible.empty())) {
      eligible = {shard.value.primary};
    } else if ((life != Life::kAlive && life != Life::kDrained) ||
               (must_stay && own != Life::kAlive && own != Life::kDrained)) {
      return std::nullopt;
    }

    Epoch epoch = shard.epoch + 1;
    for (; shard.at_once.contains(epoch) && !is_eligible(shard.at_once.at(epoch)); ++epoch) {
      if (view_.rule > 3 && must_stay && may_hold(shard.at_once.at(epoch).primary))
        return std::nullopt;
    }
    if (epoch > view_.furthest) return std::nullopt;
    if (shard.at_once.contains(epoch)) return {{epoch, shard.at_once.at(epoch)}};
    for (const ownership::View::Pin& pin : view_.pins) {
      if (pin.index == shard.index && pin.epoch == epoch && is_eligible(pin.value)) {
        return {{epoch, pin.value}};
      }
    }
    const bool has_order = shard.is_chosen && !shard.candidates.empty();
    const bool follows_itself = epoch == shard.epoch + 1;
    if (must_stay && view_.rule > 1 && (view_.rule == 2 || follows_itself))
      return {{epoch, shard.value}};
    if (must_stay || (is_eligible(shard.value) && (!has_order || own == Life::kDead)))
      return {{epoch, {shard.value.primary, 0}}};
    return {{epoch, {taker_of(shard), 0}}};
  }

 private:
  const ownership::View& view_;
  std::vector<int64_t> room_;  // By server: its room, less the shards that it has been dealt.
};

}  // namespace

std::vector<ownership::Early> plain_failovers(const ownership::View& view,
                                              const std::vector<PlainShard>& shards) {
  PlainRule rule(view);
  std::map<Epoch, std::vector<ownership::Assignment>> moves;
  for (const PlainShard& shard : shards) {
    if (const auto move = rule.failover_of(shard))
      moves[move->first].push_back({shard.index, move->second});
  }
  std::vector<ownership::Early> failovers;
  for (auto& [epoch, values] : moves) failovers.push_back({epoch, std::move(values)});
  return failovers;
}

std::optional<ownership::ServerList> plain_excusal(const ownership::View& view,
                                                   const ownership::Roster& roster,
                                                   const PlainShard& shard) {
  const ownership::Excusal& excusal = view.excusal.value();
  const auto is_excused = [&](ServerId id) { return std::ranges::count(excusal.dead, id) > 0; };
  const auto is_unaware = [&](ServerId id) {
    return id.value >= view.servers.size() || std::ranges::count(excusal.unaware, id) > 0;
  };
  const auto counts = [&](ServerId id) {
    return !view.of(static_cast<int32_t>(id.value)).is_gone && roster.stays(id);
  };
  const auto is_surely_alive = [&](ServerId id) {
    const ownership::Life life = view.of(static_cast<int32_t>(id.value)).life;
    return counts(id) && (life == ownership::Life::kAlive || life == ownership::Life::kDrained);
  };
  if (view.of(shard.value.primary).is_gone || is_unaware(ServerId(shard.value.primary)))
    return std::nullopt;
  for (const auto& [epoch, value] : shard.at_once) {
    if (epoch != shard.epoch && is_excused(ServerId(value.primary))) return std::nullopt;
  }
  const std::set distinct(shard.candidates.begin(), shard.candidates.end());
  if (excusal.min_copies > 1 && distinct.size() < shard.candidates.size()) return std::nullopt;
  ownership::ServerList rest;
  std::ranges::remove_copy_if(shard.candidates, std::back_inserter(rest), is_excused);
  if (rest.size() == shard.candidates.size() || std::ranges::any_of(rest, is_unaware) ||
      std::ranges::count_if(rest, counts) < excusal.min_copies ||
      std::ranges::none_of(rest, is_surely_alive)) {
    return std::nullopt;
  }
  return rest;
}

std::vector<ownership::Assignment> plain_placements(const ownership::View& view,
                                                    const std::vector<PlainShard>& shards) {
  PlainRule rule(view);
  std::vector<ownership::Assignment> changes;
  for (const PlainShard& shard : shards) {
    if (!rule.is_gone(shard) || shard.is_withheld) continue;
    const int32_t taker = view.fills_vacancies ? rule.taker_of(shard) : ownership::kNoPrimary;
    if (taker != shard.value.primary) changes.push_back({shard.index, {taker, 0}});
  }
  return changes;
}

}  // namespace tenure::sim
