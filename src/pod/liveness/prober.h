#pragma once

#include <optional>
#include <set>
#include <vector>

#include "pod/core/clock.h"
#include "pod/layout.h"

namespace tenure::pod {

// Which processes answer this one's messages. It knows only of those that it is asked to probe, so
// whoever acts on its word must keep asking, once a beat.
//
// However much is asked, a process gets one probe in a beat, and fewer once it has been silent for
// the timeout. There is a limit on the sum too: being late must never make more work.
// Nor must the lateness of others, so while replies are slow it waits longer for them.
class Prober {
 public:
  Prober(const Layout& layout, const Pace& pace, const Clock& clock, ServerId self);
  // Follows the layout.
  void rearrange() { peers_.resize(layout_.servers()); }
  void beat();
  // While it holds, everyone gets fewer probes, and whoever ignores one far fewer.
  void note_congestion(bool is_congested) { is_congested_ = is_congested; }

  void probe(ServerId process);
  // Those who are to be sent a probe now.
  std::vector<ServerId> take_due() { return std::exchange(due_, {}); }
  void on_reply(ServerId from);
  // It owes no answer to the probes that it has had so far.
  void forgive(ServerId process);
  // Returns when to call again.
  Instant advance();

  // Of a process that has not been probed lately, neither is true.
  bool answers(ServerId process) const;
  bool ignores(ServerId process) const;
  Instant answered_at(ServerId process) const { return peers_[process.value].answered_at; }
  // Of one that ignores probes: since when.
  Instant ignores_since(ServerId process) const { return peers_[process.value].deadline; }
  // When any process had last been answering without a gap for `Pace::forgiving`.
  Instant steady_at() const { return steady_at_; }
  // Rises whenever a process begins to answer or to ignore.
  uint64_t version() const { return version_; }

 private:
  struct Peer {
    uint64_t wanted_in = 0;       // Which beat.
    Instant asked_at = kLongAgo;  // The first time since its last answer.
    Instant probed_at = kLongAgo;
    Instant answered_at = kLongAgo;
    Instant answers_since = kLongAgo;
    Instant deadline = kNever;  // For an answer, if one is owed.
    bool ignores = false;
  };

  const Layout& layout_;
  const Pace pace_;
  const Clock& clock_;
  const ServerId self_;
  std::vector<Peer> peers_;
  std::set<std::pair<Instant, ServerId>> deadlines_;  // Those that are still to come.
  std::vector<ServerId> due_;
  Duration slowest_round_trip_{};
  uint64_t beat_ = 1;
  uint32_t sent_in_beat_ = 0;
  uint64_t long_silent_in_beat_ = 0;  // Of those that it has been asked to probe.
  uint64_t back_off_beats_;           // From one probe of such a process to the next.
  uint64_t version_ = 0;
  Instant steady_at_ = kLongAgo;
  bool is_congested_ = false;
};

}  // namespace tenure::pod
