#include "pod/core/packet_scheduler.h"

#include <algorithm>
#include <vector>

namespace tenure::pod {
namespace {

// In packets. journal/packet-scheduler.md has the runs from which these come.
struct Allowance {
  double without_share;
  double for_each_share;
  double of(uint32_t shares) const { return std::max(without_share, for_each_share * shares); }
};
constexpr Allowance kBurst{256, 512};
constexpr Allowance kFirstsInBeat{1, 4};
constexpr Allowance kRepeatsAtOnce{32, 32};
constexpr Allowance kRepeatsInBeat{1, 3};
constexpr double kShareOfBurstForAll = 0.75;
// A part may miss one beat, and keep its place.
constexpr uint64_t kBeatsToForgetWish = 2;

}  // namespace

double PacketScheduler::most_in(double beats, uint32_t shares) {
  return kBurst.of(shares) + kRepeatsAtOnce.of(shares) +
         beats * (kFirstsInBeat.of(shares) + kRepeatsInBeat.of(shares));
}

bool PacketScheduler::Bucket::take(int packets, double size) {
  if (spent + packets > size) return false;
  spent += packets;
  return true;
}

bool PacketScheduler::take_from_burst(Urgency urgency, int packets) {
  const double part = urgency == Urgency::kForVerdict ? 1 : kShareOfBurstForAll;
  return urgency != Urgency::kRepeat && firsts_.take(packets, kBurst.of(shares_) * part);
}

bool PacketScheduler::take_repeats(int packets) {
  is_anyone_ahead_ = is_anyone_ahead_ || !repeats_.take(packets, kRepeatsAtOnce.of(shares_));
  return !is_anyone_ahead_;
}

void PacketScheduler::beat(uint32_t shares) {
  ++beat_;
  shares_ = shares;
  const Instant now = clock_.now();
  const double beats = in_us(now - std::exchange(refilled_at_, now)) / in_us(pace_.beat);
  // What was sent under shares that are long gone is not owed, or a former rescuer would be mute.
  if (shares >= most_shares_ || now >= most_shares_at_ + pace_.calm) {
    most_shares_ = shares;
    most_shares_at_ = now;
  }
  firsts_.spent = std::min(firsts_.spent, kBurst.of(most_shares_));
  repeats_.spent = std::min(repeats_.spent, kRepeatsAtOnce.of(most_shares_));
  firsts_.refill(beats * kFirstsInBeat.of(shares));
  repeats_.refill(beats * kRepeatsInBeat.of(shares));
  std::erase_if(waiting_, [&](const auto& entry) {
    return entry.second.wished_in + kBeatsToForgetWish < beat_;
  });
  give_turns();
}

// The burst goes to the most urgent. The repeats go round the errands, so that hundreds of probes
// do not keep a process from asking for its own board.
void PacketScheduler::give_turns() {
  std::vector<std::pair<Errand, Waiting*>> queue;
  for (auto& [wish, waiting] : waiting_) {
    if (!waiting.has_turn) queue.emplace_back(wish.errand, &waiting);
  }
  std::ranges::stable_sort(queue, {}, [](const auto& entry) { return entry.second->since; });
  for (const Urgency urgency : {Urgency::kForVerdict, Urgency::kFirst}) {
    for (const auto& [errand, waiting] : queue) {
      if (waiting->urgency == urgency)
        waiting->has_turn = take_from_burst(urgency, waiting->packets);
    }
  }
  std::erase_if(queue, [](const auto& entry) { return entry.second->has_turn; });
  is_anyone_ahead_ = false;
  while (!queue.empty()) {
    const auto next = std::ranges::min_element(
        queue, {}, [&](const auto& entry) { return served_[static_cast<size_t>(entry.first)]; });
    if (!take_repeats(next->second->packets)) return;
    next->second->has_turn = true;
    served_[static_cast<size_t>(next->first)] = ++turns_;
    queue.erase(next);
  }
}

bool PacketScheduler::may_send(Wish wish, Urgency urgency, int packets) {
  // Its own memory is on the same machine.
  if (wish == Wish{Errand::kAttach, self_.value}) return true;
  const auto found = waiting_.find(wish);
  const bool has_turn = found != waiting_.end() && found->second.has_turn;
  if (has_turn || take_from_burst(urgency, packets) || take_repeats(packets)) {
    if (found != waiting_.end()) waiting_.erase(found);
    return true;
  }
  Waiting& waiting = waiting_.try_emplace(wish, Waiting{clock_.now()}).first->second;
  waiting.urgency = waiting.wished_in == beat_ ? std::min(waiting.urgency, urgency) : urgency;
  waiting.wished_in = beat_;
  waiting.packets = packets;
  return false;
}

}  // namespace tenure::pod
