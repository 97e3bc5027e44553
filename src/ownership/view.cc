#include "ownership/view.h"

#include <algorithm>

#include "base/planted.h"

namespace tenure::ownership {
namespace {

bool rises(const auto& items, auto key) {
  return std::ranges::adjacent_find(items, std::ranges::greater_equal(), key) == items.end();
}

bool has_sound_excusal(const View& view) {
  if (!view.excusal) return true;
  const auto are_of_view = [&](const std::vector<ServerId>& servers) {
    return rises(servers, std::identity()) &&
           (servers.empty() || servers.back().value < view.servers.size());
  };
  const auto is_gone = [&](ServerId id) { return view.servers[id.value].is_gone; };
  const Excusal& excusal = *view.excusal;
  return view.rule >= View::kFirstRuleThatExcuses && excusal.min_copies > 0 &&
         are_of_view(excusal.dead) && are_of_view(excusal.unaware) &&
         std::ranges::all_of(excusal.dead, is_gone);
}

}  // namespace

bool View::is_sound() const {
  const auto is_possible = [](Server server) {
    return !server.is_gone || server.life == Life::kDead;
  };
  return rule >= 1 && rule <= kRule && std::ranges::all_of(servers, is_possible) &&
         servers.size() <= kMaxServers && rises(pins, &View::Pin::instance) &&
         rises(runs, &Run::server) && (runs.empty() || runs.back().server.value < servers.size()) &&
         has_sound_excusal(*this);
}

bool View::has_restarted(int32_t primary) const {
  return std::ranges::binary_search(runs, ServerId(primary), {}, &Run::server);
}

Dealer::Dealer(const View& view) {
  for (const View::Server server : view.servers) life_ = std::min(life_, server.life);
  for (uint16_t id = 0; id < view.servers.size() && life_ != Life::kDead; ++id) {
    if (view.servers[id].life == life_) eligible_.push_back({id, view.servers[id].room});
  }
  if (eligible_.empty()) {
    eligible_.push_back({static_cast<uint16_t>(kNoPrimary), 0});
  } else {
    const size_t first = view.turn % view.servers.size();
    std::ranges::rotate(eligible_,
                        std::ranges::lower_bound(eligible_, first, {}, &Eligible::server));
  }
  next_room_ = std::ranges::max(eligible_, {}, &Eligible::room).room;
  level_ = next_room_ + 1;
}

void Dealer::deal(std::span<uint16_t> takers) {
  // Once every server is in the round, all rounds are the same. Several are then taken as one.
  while (next_room_ < 0 && round_.size() < takers.size()) {
    const std::vector<uint16_t> round = round_;
    round_.insert(round_.end(), round.begin(), round.end());
  }
  while (!takers.empty()) {
    if (dealt_ == round_.size()) begin_round();
    const size_t count = std::min(takers.size(), round_.size() - dealt_);
    std::copy_n(&round_[std::exchange(dealt_, dealt_ + count)], count, takers.begin());
    takers = takers.subspan(count);
  }
}

void Dealer::begin_round() {
  dealt_ = 0;
  if (next_room_ < 0 || --level_ > next_room_) return;
  round_.clear();
  next_room_ = -1;
  for (const auto [server, room] : eligible_) {
    if (room >= level_) {
      round_.push_back(server);
    } else {
      next_room_ = std::max<int64_t>(next_room_, room);
    }
  }
}

Row Rule::next_row(Row row, const Shard& shard) {
  row.is_ended |= view_.has_restarted(row.value.primary);
  if (!is_orphan(row, shard) || (row.hops >= kMostHops && !planted(Bug::kThirdHop))) return row;
  const Life best = best_life(shard.candidates);
  const View::Server primary = view_.of(row.value.primary);
  const bool is_kept =
      view_.keeps_primaries && !primary.is_gone && is_among(shard.candidates, row.value.primary);
  // A server that may gain nothing still gets its own shard anew, if nobody else is to have it.
  const bool is_renewed = view_.rule >= 2 && !primary.is_gone && primary.life == Life::kDead &&
                          is_among(shard.candidates, row.value.primary) &&
                          (is_kept || best == Life::kDead);
  if (!is_renewed && (!is_sure(best) || (is_kept && !is_sure(primary.life)))) return row;
  const auto is_eligible = [&](Value value) {
    if (is_renewed) return value.primary == row.value.primary;
    return view_.of(value.primary).life == best && is_among(shard.candidates, value.primary);
  };
  const auto hop = [&](Epoch epoch, Value value) {
    return Row{epoch, value, static_cast<uint8_t>(row.hops + 1)};
  };

  for (Epoch epoch = row.epoch; epoch < view_.furthest;) {
    ++epoch;
    const auto at_once = std::ranges::find(shard.at_once, epoch, &Shard::AtOnce::epoch);
    if (at_once != shard.at_once.end()) {
      if (is_eligible(at_once->value)) return hop(epoch, at_once->value);
      // A move that is decided waits for its server too, and takes effect at its tick.
      const int32_t next = at_once->value.primary;
      if (view_.rule >= 4 && is_kept && !view_.of(next).is_gone && is_among(shard.candidates, next))
        return row;
      continue;
    }
    if (const auto value = pin(shard.index, epoch); value && is_eligible(*value)) {
      return hop(epoch, *value);
    }
    const bool is_ranked = shard.candidates.is_chosen && !shard.candidates.empty();
    // After another value, the old tag would be one that nobody has proposed.
    const bool keeps_tag = view_.rule == 2 || (view_.rule > 2 && epoch == row.epoch + 1);
    if (is_kept && keeps_tag) return hop(epoch, row.value);
    const bool stays = is_kept || is_renewed || (!is_ranked && is_eligible(row.value));
    return hop(epoch, {stays ? row.value.primary : taker(shard.candidates), 0});
  }
  return row;
}

Life Rule::best_life(std::span<const ServerId> candidates) const {
  if (candidates.empty()) return dealer_.life();
  Life best = Life::kDead;
  for (const ServerId server : candidates) best = std::min(best, view_.of(server.value).life);
  return best;
}

int32_t Rule::taker(std::span<const ServerId> candidates) {
  const Life best = best_life(candidates);
  if (best == Life::kDead) return kNoPrimary;
  for (const ServerId server : candidates) {
    if (view_.of(server.value).life == best) return server.value;
  }
  return dealer_.next();
}

bool Rule::is_orphan(Row row, const Shard& shard) const {
  return view_.of(row.value.primary).is_gone ? view_.fills_vacancies && !shard.is_withheld
                                             : row.is_ended;
}

std::optional<Value> Rule::pin(uint32_t index, Epoch epoch) const {
  const std::pair instance(index, epoch);
  const auto found = std::ranges::lower_bound(view_.pins, instance, {}, &View::Pin::instance);
  if (found == view_.pins.end() || found->instance() != instance) return std::nullopt;
  return found->value;
}

}  // namespace tenure::ownership

namespace tenure {
namespace {

using ownership::Life;
using ownership::View;

constexpr uint64_t kRepeatsBit = 1;
constexpr uint64_t kGoneBit = 2;
constexpr uint64_t kLifeUnit = 4;
constexpr uint64_t kRoomUnit = 32;

}  // namespace

void Codec<View>::put(Bytes& out, const View& view) {
  std::apply([&](const auto&... field) { (tenure::put(out, field), ...); }, view.fields());
  if (view.rule >= View::kFirstRuleThatExcuses) tenure::put(out, view.excusal);
}

void Codec<View>::get(Reader& in, View& view) {
  std::apply([&](auto&... field) { (tenure::get(in, field), ...); }, view.fields());
  if (view.rule >= View::kFirstRuleThatExcuses) tenure::get(in, view.excusal);
}

void Codec<View::Servers>::put(Bytes& out, const View::Servers& servers) {
  put_varint(out, servers.size());
  for (auto next = servers.begin(); next != servers.end();) {
    const View::Server server = *next;
    const auto end = std::find_if(next, servers.end(), [&](auto other) { return other != server; });
    const uint64_t further = end - std::exchange(next, end) - 1;
    put_varint(out, server.room * kRoomUnit + static_cast<uint64_t>(server.life) * kLifeUnit +
                        (server.is_gone ? kGoneBit : 0) + (further > 0 ? kRepeatsBit : 0));
    if (further > 0) put_varint(out, further);
  }
}

void Codec<View::Servers>::get(Reader& in, View::Servers& servers) {
  const uint64_t count = in.varint();
  if (count > kMaxServers) return in.fail();
  servers.clear();
  while (servers.size() < count && in.ok()) {
    const uint64_t word = in.varint();
    const uint64_t further = (word & kRepeatsBit) != 0 ? in.varint() : 0;
    const auto life = static_cast<Life>(word % kRoomUnit / kLifeUnit);
    const uint64_t room = word / kRoomUnit;
    if (further >= count - servers.size() || life > Life::kDead || room > UINT32_MAX) {
      return in.fail();
    }
    servers.insert(servers.end(), further + 1,
                   {life, (word & kGoneBit) != 0, static_cast<uint32_t>(room)});
  }
}

}  // namespace tenure
