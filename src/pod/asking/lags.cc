#include "pod/asking/lags.h"

namespace tenure::pod {

// A group that keeps the time of its own cell seems late here, if this cell's clocks are ahead. It
// takes a while to be sure, since no two processes see a leap of all clocks at once.
void Lags::take(const GroupSet& groups, std::span<const LeadersClock> clocks) {
  GroupSet skewed;
  for (const LeadersClock& clock : clocks) {
    if (!groups.has(clock.group)) continue;
    clocks_[clock.group] = clock;
    const Duration lag = context_.clock.offset() - clock.offset;
    if (clock.settled >= context_.current_epoch()) {
      note_ahead(clock.group, clock.settled);
    } else if (clock.held_back > 0ns) {
      // The age of the settled epoch is no measure of this, since it may include an outage.
      note_behind(clock.group, clock.held_back);
    }
    if (lag <= context_.layout.shape().epoch) continue;
    skewed.add(clock.group);
    const Instant since = skewed_since_.try_emplace(clock.group, context_.now()).first->second;
    if (context_.now() - since >= context_.tuning.timeout) {
      note_behind(clock.group, lag + clock.held_back);
    }
  }
  std::erase_if(skewed_since_,
                [&](const auto& one) { return groups.has(one.first) && !skewed.has(one.first); });
  std::erase_if(ahead_, [now = context_.current_epoch()](auto one) { return one.second < now; });
}

void Lags::note_settled(const GroupSet& groups, Epoch epoch) {
  if (epoch <= context_.current_epoch() + 1) return;
  for (const GroupId group : groups.list()) note_ahead(group, epoch);
}

void Lags::note_ahead(GroupId group, Epoch epoch) {
  ahead_[group] = std::max(ahead_[group], epoch);
}

void Lags::note_behind(GroupId group, Duration lag) {
  behind_[group] = {lag, context_.clock.offset(),
                    context_.now() + context_.layout.shape().epoch + context_.tuning.patience};
}

// A cell's cache needs all of them, since its own subscribers may have another time than it has.
std::vector<LeadersClock> Lags::clocks_for(const Subscription& subscription, Instant arrived,
                                           const GroupSet& groups) const {
  constexpr Duration kMostOffset{Codec<Duration>::kMostNs};
  std::vector<LeadersClock> clocks;
  for (auto [group, clock] : clocks_) {
    if (!groups.has(group)) continue;
    clock.offset = std::clamp(clock.offset + arrived.time_since_epoch() - subscription.sent,
                              -kMostOffset, kMostOffset);
    const bool lags = subscription.offset - clock.offset > context_.layout.shape().epoch;
    if (subscription.line.slice || lags || clock.settled != Epoch(0)) clocks.push_back(clock);
  }
  return clocks;
}

std::vector<std::pair<GroupId, Epoch>> Lags::ahead() const {
  std::vector<std::pair<GroupId, Epoch>> still;
  std::ranges::copy_if(ahead_, std::back_inserter(still),
                       [&](const auto& one) { return one.second > context_.current_epoch(); });
  return still;
}

std::vector<std::pair<GroupId, Duration>> Lags::behind() const {
  std::vector<std::pair<GroupId, Duration>> still;
  for (const auto& [group, lag] : behind_) {
    // If the time has been set back since, the group is behind it by that much less.
    const Duration length = lag.length - std::max(lag.offset - context_.clock.offset(), 0ns);
    if (context_.now() < lag.lapses && length > 0ns) still.emplace_back(group, length);
  }
  return still;
}

}  // namespace tenure::pod
