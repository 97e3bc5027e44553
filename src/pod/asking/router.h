#pragma once

#include <absl/container/btree_set.h>

#include "pod/asking/connection_checks.h"
#include "pod/asking/cut_checks.h"
#include "pod/asking/subscriptions.h"
#include "pod/core/membership.h"
#include "pod/core/routes.h"
#include "pod/delivery/batcher.h"
#include "pod/liveness/ring.h"

namespace tenure::pod {

// Gets requests answered. Each goes to whoever leads its group, and goes again whenever that or
// the way there changes, or the answer is overdue, until it is answered or withdrawn.
//
// When an answer is late the leader is probed. If it lives and yet ignores that, or takes no
// connection, the request goes by mail: from this process if it is on the leader's board, or else
// from one there that answers. If none does, it is referred to the cell's proxy: the leader of the
// next cell, which takes the board's one spare place. A request is referred once at most. Where
// mail and the proxy both fail, a call's request is answered Unavailable, and its client goes to a
// nearer server. The leader of a watch is also probed after each death (see CutChecks).
//
// A storage daemon has shards in every group, and all daemons ask at once. So in a pod with fan-out
// caches, what a server says of its own shards goes through those, and brings no dial and no probe.
// It takes the ways above only for a group that leaves it unanswered while its cell is in order
// (journal/changes-through-caches.md). While answers to such requests are slow, all of its waits
// for them are longer, since repeats would make the answers slower still.
class Router {
 public:
  // Returns false to have the request asked again later.
  using OnReply = std::function<bool(Reply&)>;

  Router(const Context& context, const Membership& membership, const Routes& routes,
         const Subscriptions& subscriptions, Batcher& batcher, Prober& prober, Ring& ring);

  // No answer is expected before `not_before`.
  QueryId ask(GroupId group, Request request, Instant not_before, OnReply on_reply,
              Modesty modesty = Modesty::kNone);
  void withdraw(QueryId id);
  // Nobody waits for the answer any more, but it is asked until there is one, if there is room. It
  // can no longer be withdrawn.
  void bequeath(QueryId id);
  size_t open() const { return open_.size(); }
  // How long an answer about this server's own shards may well take, by the slowest of late.
  Duration slow_answer() const;
  // Whether the group has been without a leader for so long that waiting is pointless.
  bool is_abandoned(GroupId group);

  void on_response(const Path& from, Response response);
  void on_referral(const Path& from, const Referral& referral);
  // The cells whose proxy this process is, and on whose boards it has to be to send them mail.
  std::vector<CellId> cells_to_visit() const;
  void beat();
  void begin_step() { effort_in_step_ = 0; }
  // Returns when to call again.
  Instant advance();

 private:
  struct Route {
    Path path;
    Ballot ballot;
    bool refers = false;
    bool is_hopeless = false;  // Every way has failed. This one is tried in case it heals.
    friend bool operator==(const Route&, const Route&) = default;
  };
  struct Open {
    CellId cell;
    std::optional<GroupId> group;
    bool needs_leader = true;
    bool is_watch = false;  // A failover may answer it at any moment.
    bool uses_caches = false;
    bool can_wait = false;   // At those caches, for others that go the same way.
    bool is_report = false;  // No write waits for it, so its lateness changes nothing for others.
    Duration first_wait{};
    Bytes item;
    OnReply on_reply;
    Instant not_before;
    std::optional<Route> route;
    Duration wait{};
    Instant sent_at =
        kNever;  // The last time, so that a lost request does not pass for a slow one.
    Instant late_at = kNever;
    Instant again_at = kNever;
    // A late process asks again less often, so that overload does not feed itself. But only the
    // answer to a repeat can put a call off, so a call's request is repeated by then at the latest.
    Instant again_by_unslowed = kNever;
    Instant hopeless_since = kNever;
    Instant ends_at = kNever;  // Only another process's request ends by itself.
    // Who has referred such a request.
    std::optional<Path> referrer;
    bool is_orphan = false;
  };
  struct Visit {
    Instant until;
    Instant off_board_since;
  };
  struct Absence {
    Instant since = kNever;
    Instant checked = kLongAgo;
  };
  // All that the route of an open request depends on.
  using Kind = std::tuple<std::optional<GroupId>, CellId, std::array<bool, 6>>;
  // Of one group's requests through the caches, to the leader that has this ballot.
  struct Passage {
    Ballot ballot;
    Instant unanswered_since = kNever;
    Instant sent_at = kLongAgo;
    Instant avoided_until = kLongAgo;
    Instant straight_since = kNever;  // Requests have gone round the caches, and had no answer.
  };

  Open open_for(Query query, Instant not_before, OnReply on_reply) const;
  Instant late_after(Instant not_before) const;
  std::optional<Route> route_for(const Open& open);
  Kind kind_of(const Open& open) const;
  bool may_use_caches(const Open& open) const;
  void note_answer(const Path& from, const Open& open);
  void note_passage(GroupId group, Ballot ballot);
  std::optional<Route> referral_for(CellId cell);
  Path path_to(ServerId process, bool is_cut_off = false);
  std::optional<Path> connection_to(ServerId process);
  Route route_by_connection(const Open& open, ServerId process, Ballot ballot);
  // Also of a cell that answers probes.
  std::optional<ServerId> proxy_of(CellId cell) const;
  // Goes to that board, or stays there. False once it has had time to get there, and has not.
  bool visit(CellId cell);
  Instant next_beat_needed() const;
  bool is_undeliverable(const Open& open) const;
  void answer(QueryId id, Reply reply);
  // Returns whether it did.
  bool send_if_due(Open& open, const std::optional<Route>& route);
  void send_if_due(Open& open) { send_if_due(open, route_for(open)); }
  void send(Open& open, const Route& route);

  const Context& context_;
  const Membership& membership_;
  const Routes& routes_;
  const Subscriptions& subscriptions_;
  Batcher& batcher_;
  Prober& prober_;
  Ring& ring_;
  ConnectionChecks connections_{context_, batcher_};
  CutChecks cuts_{context_, membership_, prober_};
  absl::btree_set<ServerId> watched_leaders_;  // Since the last review began.
  QueryId last_id_;
  std::map<QueryId, Open> open_;
  std::vector<Absence> absences_;
  std::vector<Passage> passages_;
  Duration slow_answer_{};
  Instant slow_answer_until_ = kLongAgo;
  std::map<CellId, Visit> visits_;
  size_t bytes_of_orphans_ = 0;
  uint64_t news_seen_ = 0;
  uint64_t membership_seen_ = 0;
  // Until then, nothing but news can make a request go again.
  Instant quiet_until_ = kNever;
  Instant quiet_until_unslowed_ = kNever;
  bool is_review_due_ = false;
  std::optional<QueryId> review_from_;  // Where the last step left a review off.
  size_t effort_in_step_ = 0;
};

}  // namespace tenure::pod
