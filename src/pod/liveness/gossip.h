#pragma once

#include <deque>

#include "pod/core/context.h"
#include "pod/core/membership.h"
#include "pod/core/routes.h"
#include "pod/liveness/news.h"
#include "pod/liveness/ring.h"
#include "pod/world.h"

namespace tenure::pod {

// Spreads the membership view and the routes, and carries probes.
//
// A leader sends its news in waves to its neighbours on the ring and to its own cell, and all that
// it knows to one that has just joined. At each beat it also sends one of them a part of its view,
// so that whatever was lost is made good. All of it may be merged in any order.
// A probe and its reply each carry what their sender knows of its own cell.
// Whoever is told something that it knows to be out of date says so.
class Gossip {
 public:
  Gossip(const Context& context, const Membership& membership, const Routes& routes,
         Network& network, Prober& prober, const Ring& ring)
      : context_(context),
        membership_(membership),
        routes_(routes),
        network_(network),
        prober_(prober),
        ring_(ring) {}

  void beat() { has_beaten_ = true; }
  // After what it says has been merged into the view.
  void take(ServerId from, const Signal& signal);
  bool has_answers_to_send() const { return !answers_.empty(); }
  // This process has found a death itself, so that is sent without a pause.
  void hurry() { next_wave_at_ = kLongAgo; }
  // Its own sign has changed, and its cell should not have to wait for a beat to read that.
  void tell_own_cell();
  // To one that has asked this process about a group which another leads.
  void tell_route(ServerId to, GroupId group);
  // Every member of them, since their leaders may have exited too.
  void tell_next_cells();
  // Only one that `leads` spreads news. Returns when to call again.
  Instant advance(bool leads);

  // Whether anything has changed within the timeout.
  bool has_recent_changes() const { return context_.now() < changes_recent_until_; }

 private:
  // By then a leader that has died has been replaced.
  static constexpr size_t kBeatsOfRecentNews = 5;

  struct Answer {
    bool is_reply = false;
    // Of which its sender had old news. It may have started afresh, and then what it writes would
    // never beat what is remembered here.
    std::set<ServerId> servers;
    std::set<GroupId> groups;
  };

  uint64_t version() const { return membership_.version() + routes_.version(); }
  std::vector<ServerId> audience() const;
  void send_wave();
  std::vector<ServerId> passed_over_in(std::span<const ServerId> audience);
  void tell_next();
  void send_answers();
  Signal own_cell(Signal::Kind kind) const;
  void send(ServerId to, Bytes message);
  uint32_t view_size() const {
    return std::max(context_.layout.servers(), context_.layout.groups());
  }
  Signal part_of_view(uint32_t first, uint32_t count) const;
  std::vector<Bytes> in_datagrams(const Signal& signal) const;

  const Context& context_;
  const Membership& membership_;
  const Routes& routes_;
  Network& network_;
  Prober& prober_;
  const Ring& ring_;
  std::map<ServerId, Answer> answers_;
  News news_{context_.layout, membership_, routes_};
  std::map<ServerId, uint64_t> listeners_;  // Of the last wave, and the edition that each has.
  std::deque<uint64_t> editions_at_beats_ = std::deque<uint64_t>(kBeatsOfRecentNews);
  uint64_t seen_version_ = 0;
  uint64_t sent_version_ = 0;
  Instant changes_recent_until_ = kLongAgo;
  Instant next_wave_at_ = kLongAgo;
  bool has_beaten_ = false;
  bool is_wave_due_ = false;
  size_t turn_ = 0;
  size_t scale_in_turn_ = 0;
};

}  // namespace tenure::pod
