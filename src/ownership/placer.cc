#include "ownership/placer.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::ownership {

bool is_among(std::span<const ServerId> candidates, int32_t primary) {
  return candidates.empty() || std::ranges::count(candidates, ServerId(primary));
}

Placer::Placer(std::span<const Life> lives, std::span<const Value> values, uint32_t turn,
               bool by_preference)
    : lives_(lives),
      turn_(turn % lives.size()),
      by_preference_(by_preference),
      load_(lives.size()) {
  TENURE_CHECK(lives.size() <= kLoadUnit);
  for (const Value value : values) {
    if (static_cast<uint32_t>(value.primary) < load_.size()) ++load_[value.primary];
  }
}

int32_t Placer::best_of(const Candidates::List& candidates) {
  if (candidates.empty()) return best_of_all();
  const bool by_load = !by_preference_ && !candidates.is_chosen;
  // Who is dead is as good as random, so this has no branch on it.
  Rank best = UINT64_MAX;
  for (uint32_t place = 0; place < candidates.size(); ++place) {
    const uint32_t server = candidates[place].value;
    // A set in the log may name a server that this leader's map has yet to hear of.
    if (server >= lives_.size()) continue;
    best = std::min(best, rank_of(server, by_load ? load_[server] : 0, place));
  }
  if (best == UINT64_MAX) return kNoPrimary;
  const uint32_t server = candidates[best % kLoadUnit].value;
  return lives_[server] == Life::kDead ? kNoPrimary : static_cast<int32_t>(server);
}

int32_t Placer::place(const Candidates::List& candidates) {
  const int32_t best = best_of(candidates);
  if (best == kNoPrimary) return best;
  if (candidates.empty()) {
    TENURE_CHECK(!queue_.empty());
    const Rank idlest = queue_.top();
    queue_.pop();
    queue_.push(idlest + kLoadUnit);
  } else {
    ++load_[best];
  }
  return best;
}

int32_t Placer::best_of_all() {
  if (!std::exchange(queued_, true)) {
    for (uint32_t distance = 0; distance < lives_.size(); ++distance) {
      const uint32_t server = server_at(distance);
      if (lives_[server] == Life::kDead) continue;
      queue_.push(rank_of(server, load_[server], distance));
    }
  }
  return queue_.empty() ? kNoPrimary : static_cast<int32_t>(server_at(queue_.top() % kLoadUnit));
}

}  // namespace tenure::ownership
