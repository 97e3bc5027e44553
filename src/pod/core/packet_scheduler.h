#pragma once

#include <array>
#include <map>

#include "base/ids.h"
#include "pod/core/clock.h"

namespace tenure::pod {

// Chooses which of a process's background packets leave: probes, rounds, reads of boards, requests
// for places and searches for relays.
//
// Loss looks like deaths, and so does lateness. Both make every part want to send more, which would
// keep a network congested or a machine overloaded for good. So the parts only say what they want.
// First asks come out of a burst, which keeps a failover quick. Repeats share a fixed rate. What
// finds no room waits for its turn, and nothing is queued but the wish.
//
// Invariant: within any n beats it lets no more than most_in(n) packets go.
class PacketScheduler {
 public:
  enum class Errand : uint8_t { kProbe, kRound, kAside, kAttach, kRead, kWholeRead, kRelay };
  enum class Urgency : uint8_t {
    kForVerdict,  // A verdict or its failover waits for it. It may use all of the burst.
    kFirst,       // It leaves a part of the burst to those.
    kRepeat,
  };
  struct Wish {
    Errand errand;
    uint32_t target;  // Any number that tells the wishes of one errand apart.
    friend auto operator<=>(const Wish&, const Wish&) = default;
  };

  PacketScheduler(const Pace& pace, const Clock& clock, ServerId self)
      : pace_(pace), clock_(clock), self_(self) {}

  // Before the parts beat. A process has a share for each cell that it leads, and none otherwise.
  void beat(uint32_t shares);
  // Between two beats, for an heir that must not wait for the next.
  void note_shares(uint32_t shares) { shares_ = shares; }
  // Whether the packets may leave now. If not, the wish keeps its place for as long as it is made
  // again at every beat.
  bool may_send(Wish wish, Urgency urgency, int packets = 1);
  bool has_waiting() const { return !waiting_.empty(); }

  static double most_in(double beats, uint32_t shares);

 private:
  // A token bucket. Its size changes with the shares, so it counts what has been taken out.
  struct Bucket {
    double spent = 0;
    bool take(int packets, double size);
    void refill(double packets) { spent = std::max(spent - packets, 0.0); }
  };
  struct Waiting {
    Instant since;
    uint64_t wished_in = 0;  // Which beat.
    Urgency urgency = Urgency::kRepeat;
    int packets = 0;
    bool has_turn = false;  // Its packets are paid for.
  };

  bool take_from_burst(Urgency urgency, int packets);
  bool take_repeats(int packets);
  void give_turns();

  const Pace pace_;
  const Clock& clock_;
  const ServerId self_;
  uint32_t shares_ = 0;
  uint32_t most_shares_ = 0;  // Lately.
  Instant most_shares_at_ = kLongAgo;
  uint64_t beat_ = 0;
  Instant refilled_at_ = clock_.now();
  Bucket firsts_;
  Bucket repeats_;
  std::map<Wish, Waiting> waiting_;
  uint64_t turns_ = 0;
  std::array<uint64_t, static_cast<size_t>(Errand::kRelay) + 1> served_{};  // In which turn last.
  bool is_anyone_ahead_ = false;  // Some wish is still without a turn.
};

}  // namespace tenure::pod
