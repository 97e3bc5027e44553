#include "ownership/view.h"

#include <algorithm>

namespace tenure::ownership {
namespace {

std::pair<uint32_t, Epoch> instance_of(const View::Pin& pin) { return {pin.index, pin.epoch}; }

bool rises(const auto& items, auto key) {
  return std::ranges::adjacent_find(items, std::ranges::greater_equal(), key) == items.end();
}

}  // namespace

bool View::is_sound() const {
  return rule == kRule && servers.size() <= kMaxServers && rises(pins, instance_of) &&
         rises(runs, &Run::server) && (runs.empty() || runs.back().server.value < servers.size());
}

bool View::has_restarted(int32_t primary) const {
  return std::ranges::binary_search(runs, ServerId(primary), {}, &Run::server);
}

Rule::Rule(const View& view) : view_(view) {
  for (const View::Server server : view.servers) best_of_all_ = std::min(best_of_all_, server.life);
  if (best_of_all_ == Life::kDead) {
    slots_ = {kNoPrimary};
    return;
  }
  const bool has_weights = std::ranges::any_of(view.servers, [&](View::Server server) {
    return server.life == best_of_all_ && server.weight > 0;
  });
  for (size_t id = 0; id < view.servers.size(); ++id) {
    const View::Server server = view.servers[id];
    if (server.life != best_of_all_) continue;
    slots_.insert(slots_.end(), has_weights ? server.weight : 1, static_cast<int16_t>(id));
  }
}

Row Rule::next_row(Row row, const Shard& shard) const {
  row.is_ended |= view_.has_restarted(row.value.primary);
  if (!is_orphan(row, shard) || row.hops >= kMostHops) return row;
  const Life best = best_life(shard.candidates);
  if (!is_sure(best)) return row;
  const auto is_eligible = [&](Value value) {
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
      continue;
    }
    if (const auto value = pin(shard.index, epoch); value && is_eligible(*value)) {
      return hop(epoch, *value);
    }
    const bool is_ranked = shard.candidates.is_chosen && !shard.candidates.empty();
    const bool stays = !is_ranked && is_eligible(row.value);
    return hop(epoch, {stays ? row.value.primary : heir(shard.index, shard.candidates), 0});
  }
  return row;
}

Value Rule::sealed_value(Value before, const Shard& shard) const {
  if (!view_.of(before.primary).is_gone || shard.is_withheld) return before;
  const int32_t primary = view_.fills_vacancies ? heir(shard.index, shard.candidates) : kNoPrimary;
  return primary == before.primary ? before : Value{primary, 0};
}

Life Rule::best_life(std::span<const ServerId> candidates) const {
  if (candidates.empty()) return best_of_all_;
  Life best = Life::kDead;
  for (const ServerId server : candidates) best = std::min(best, view_.of(server.value).life);
  return best;
}

int32_t Rule::heir(uint32_t index, std::span<const ServerId> candidates) const {
  const Life best = best_life(candidates);
  if (best == Life::kDead) return kNoPrimary;
  for (const ServerId server : candidates) {
    if (view_.of(server.value).life == best) return server.value;
  }
  return heir_of_all(index);
}

bool Rule::is_orphan(Row row, const Shard& shard) const {
  return view_.of(row.value.primary).is_gone ? view_.fills_vacancies && !shard.is_withheld
                                             : row.is_ended;
}

std::optional<Value> Rule::pin(uint32_t index, Epoch epoch) const {
  const std::pair instance(index, epoch);
  const auto found = std::ranges::lower_bound(view_.pins, instance, {}, instance_of);
  if (found == view_.pins.end() || instance_of(*found) != instance) return std::nullopt;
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
constexpr uint64_t kWeightUnit = 32;

}  // namespace

void Codec<View::Servers>::put(Bytes& out, const View::Servers& servers) {
  put_varint(out, servers.size());
  for (auto next = servers.begin(); next != servers.end();) {
    const View::Server server = *next;
    const auto end = std::find_if(next, servers.end(), [&](auto other) { return other != server; });
    const uint64_t further = end - std::exchange(next, end) - 1;
    put_varint(out, server.weight * kWeightUnit + static_cast<uint64_t>(server.life) * kLifeUnit +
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
    const auto life = static_cast<Life>(word % kWeightUnit / kLifeUnit);
    const uint64_t weight = word / kWeightUnit;
    if (further >= count - servers.size() || life > Life::kDead || weight > UINT8_MAX) {
      return in.fail();
    }
    servers.insert(servers.end(), further + 1,
                   {life, (word & kGoneBit) != 0, static_cast<uint8_t>(weight)});
  }
}

}  // namespace tenure
