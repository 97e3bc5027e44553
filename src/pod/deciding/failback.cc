#include "pod/deciding/failback.h"

#include "base/planted.h"

namespace tenure::pod {
namespace {

// A look costs more than a seal does. While the servers stay as they are, only new candidates or
// clients' moves can put a shard out of place, and that can wait.
constexpr uint64_t kSealsPerIdleLook = 8;
// So many shards take a few tenths of a millisecond.
constexpr uint32_t kLeastShardsInSlice = 1 << 13;
constexpr uint32_t kMostSlices = 16;

}  // namespace

using ownership::Life;

Failback::Failback(const Context& context, GroupId group, const ownership::Table& table,
                   uint64_t& effort)
    : context_(context), group_(group), table_(table), effort_(effort) {}

std::vector<ownership::Assignment> Failback::next_moves(std::vector<Life> lives,
                                                        const Eligibility& eligibility) {
  const Duration wait = context_.tuning.failback_after;
  // No seal of an announced restart comes here, and the operator's word must not outlast that.
  if (table_.settled() > confirmed_in_ + kEpochsForAll) seals_to_rebalance_ = 0;
  const bool is_rebalancing = seals_to_rebalance_ > 0;
  if (wait == 0ns && !is_rebalancing) return {};
  for (size_t server = 0; server < lives.size() && !is_rebalancing; ++server) {
    const bool is_new = eligibility.serving_since(ServerId(server)) > context_.now() - wait &&
                        !planted(Bug::kGoHomeAtOnce);
    if (lives[server] == Life::kAlive && is_new) lives[server] = Life::kDoubtful;
  }
  const bool is_turn = (++seals_ + group_.value) % kSealsPerIdleLook == 0;
  const uint32_t shards = table_.size();
  const uint32_t slices = std::clamp(shards / kLeastShardsInSlice, 1U, kMostSlices);
  if (std::exchange(looked_under_, lives) != lives) empty_looks_ = 0;
  if (empty_looks_ >= slices && !is_turn) return {};

  const ownership::HomingInput input{.lives = lives,
                                     .turn = group_.value,
                                     .most = (shards + kEpochsForAll - 1) / kEpochsForAll,
                                     .first = shards * slice_ / slices,
                                     .end = shards * (slice_ + 1) / slices,
                                     .labels = context_.layout.map().labels};
  auto found = moves_home(table_, input);
  effort_ += found.empty() ? input.end - input.first : shards;
  if (found.size() < input.most) slice_ = (slice_ + 1) % slices;
  empty_looks_ = found.empty() ? std::min(empty_looks_ + 1, slices) : 0;
  seals_to_rebalance_ = is_rebalancing && empty_looks_ < slices ? seals_to_rebalance_ - 1 : 0;
  return found;
}

Imbalance Failback::rebalance(Lives lives, bool confirmed) {
  effort_ += table_.size();
  const auto all = moves_home(
      table_, {.lives = lives, .turn = group_.value, .labels = context_.layout.map().labels});
  std::vector<int32_t> gains(kMaxServers);
  for (const auto& [index, value] : all) {
    --gains[table_.values()[index].primary];
    ++gains[value.primary];
  }
  if (confirmed && !all.empty()) {
    seals_to_rebalance_ = kEpochsForAll;
    confirmed_in_ = table_.settled();
    empty_looks_ = 0;
  }

  Imbalance imbalance{.shards_to_move = all.size()};
  for (ServerId server; server.value < kMaxServers; ++server) {
    const uint32_t now = table_.held_in_force(server.value);
    const uint32_t after = now + gains[server.value];
    if (now > 0 || after > 0) imbalance.shares.push_back({server, now, after});
  }
  return imbalance;
}

}  // namespace tenure::pod
