#pragma once

#include <optional>
#include <set>
#include <vector>

#include "pod/core/clock.h"
#include "pod/core/packet_scheduler.h"
#include "pod/layout.h"

namespace tenure::pod {

// Which processes answer this one's messages. It knows only of those that it is asked to probe, so
// whoever acts on its word must keep asking, once a beat.
//
// However much is asked, a process gets one probe in a beat, and fewer once it has been silent for
// the timeout or if the scheduler has no room. A probe that is left out changes no finding: silence
// is counted in probes that were sent. While replies are slow it waits longer for them.
class Prober {
 public:
  Prober(const Layout& layout, const Pace& pace, const Clock& clock, PacketScheduler& scheduler,
         ServerId self);
  // Follows the layout.
  void rearrange() { peers_.resize(layout_.servers()); }
  void beat();

  void probe(ServerId process) { ask(process, false); }
  // For a judge that could condemn the process, or for one that may spare it. These go first.
  // Probes from before its last sign of life, which was `heard` by any way, count for nothing.
  void probe_for_verdict(ServerId process, Instant heard = kLongAgo);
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
  // Whether it ignores probes, and has had all that a verdict takes: either none was left out
  // within the last timeout, or a judge has since sent a timeout's worth.
  bool has_had_its_probes(ServerId process) const;
  // Rises whenever a process begins to answer or to ignore.
  uint64_t version() const { return version_; }

 private:
  struct Peer {
    uint64_t probed_in = 0;  // Which beat.
    Instant wanted_at = kLongAgo;
    Duration unforgotten{};           // The Prober's, at that time.
    Instant wanted_since = kLongAgo;  // Without a gap of a timeout.
    Instant left_out_at = kLongAgo;   // When it was last wanted, and got no probe in that beat.
    Instant waited_at = kLongAgo;     // The same, for want of room.
    Duration round_trip{};            // The longest since `wanted_since`.
    Instant judged_at = kLongAgo;     // When it was last wanted for a verdict.
    Instant heard = kLongAgo;         // As the judge said then.
    int64_t probes_for_verdict = 0;   // Since its last answer, and without such a gap.
    Instant asked_at = kLongAgo;      // The first time since its last answer.
    Instant probed_at = kLongAgo;
    Instant answered_at = kLongAgo;
    Instant deadline = kNever;  // For an answer, if one is owed.
    bool ignores = false;
    bool waits_for_turn = false;
  };

  void ask(ServerId process, bool is_for_verdict);
  PacketScheduler::Urgency urgency_of(const Peer& peer, bool is_for_verdict) const;
  // Whether its last probe had to wait for the scheduler, or its next one does.
  bool has_waited(const Peer& peer) const;
  void send(ServerId process, Peer& peer);

  const Layout& layout_;
  const Pace pace_;
  const Clock& clock_;
  PacketScheduler& scheduler_;
  const ServerId self_;
  std::vector<Peer> peers_;
  std::set<std::pair<Instant, ServerId>> deadlines_;  // Those that are still to come.
  std::vector<ServerId> due_;
  Duration slowest_round_trip_{};
  uint64_t beat_ = 1;
  Instant beat_at_ = clock_.now();
  Duration unforgotten_{};  // The time so far that does not count towards forgetting.
  uint32_t sent_in_beat_ = 0;
  uint64_t version_ = 0;
};

}  // namespace tenure::pod
