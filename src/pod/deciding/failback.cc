#include "pod/deciding/failback.h"

#include "base/planted.h"

namespace tenure::pod {
namespace {

// A look costs more than a seal does. While the servers stay as they are, only new candidates or
// clients' moves can put a shard out of place, and that can wait.
constexpr uint64_t kSealsPerIdleLook = 8;

}  // namespace

using ownership::Life;

Failback::Failback(const Context& context, GroupId group, const ownership::Table& table,
                   uint64_t& effort)
    : context_(context), group_(group), table_(table), effort_(effort) {}

std::vector<ownership::Assignment> Failback::next_moves(std::vector<Life> lives,
                                                        const Eligibility& eligibility) {
  const Duration wait = context_.tuning.failback_after;
  const bool is_rebalancing = seals_to_rebalance_ > 0;
  if (wait == 0ns && !is_rebalancing) return {};
  for (size_t server = 0; server < lives.size() && !is_rebalancing; ++server) {
    const bool is_new = eligibility.serving_since(ServerId(server)) > context_.now() - wait &&
                        !planted(Bug::kGoHomeAtOnce);
    if (lives[server] == Life::kAlive && is_new) lives[server] = Life::kDoubtful;
  }
  const bool is_turn = (++seals_ + group_.value) % kSealsPerIdleLook == 0;
  if (lives == at_rest_under_ && !is_turn && !is_rebalancing) return {};

  auto found = moves(lives, (table_.values().size() + kEpochsForAll - 1) / kEpochsForAll);
  seals_to_rebalance_ = is_rebalancing && !found.empty() ? seals_to_rebalance_ - 1 : 0;
  at_rest_under_ = found.empty() ? std::move(lives) : std::vector<Life>();
  return found;
}

Imbalance Failback::rebalance(Lives lives, bool confirmed) {
  std::map<ServerId, Imbalance::Share> shares;
  for (const ownership::Value value : table_.values_in_force()) {
    if (value.primary == ownership::kNoPrimary) continue;
    Imbalance::Share& share = shares[ServerId(value.primary)];
    share.after = ++share.now;
  }
  const auto all = moves(lives, SIZE_MAX);
  for (const auto& [index, value] : all) {
    --shares[ServerId(table_.values()[index].primary)].after;
    ++shares[ServerId(value.primary)].after;
  }
  if (confirmed && !all.empty()) seals_to_rebalance_ = kEpochsForAll;

  Imbalance imbalance{.shards_to_move = all.size()};
  for (const auto& [server, share] : shares) {
    imbalance.shares.push_back({server, share.now, share.after});
  }
  return imbalance;
}

std::vector<ownership::Assignment> Failback::moves(Lives lives, size_t most) {
  effort_ += table_.values().size();
  return moves_home(table_, {lives, group_.value, most});
}

}  // namespace tenure::pod
