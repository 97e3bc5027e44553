#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "pod/asking/lags.h"
#include "pod/asking/router.h"
#include "pod/asking/subscriptions.h"
#include "pod/core/page.h"

namespace tenure::pod {

// The answers that this process has or awaits, for its own watches and for those who subscribe to
// it. However many want a topic of a group, it is fetched once and kept for a moment
// (journal/shared-watches.md). No table is kept, so a process may begin or stop doing this at will.
//
// Coming epochs cost a leader one answer each. All else could be asked for without end, so it is
// rationed: a process has only a few such requests open for each group, and the rest queue here.
// A leader works on a request though its watch be cancelled, so neither bound ends with the watch.
class Feeds {
 public:
  enum class Source : uint8_t { kLeaders, kSlices, kCell };
  struct Key {
    Topic topic;
    Channel channel;
    Source source{};
    friend auto operator<=>(const Key&, const Key&) = default;
  };
  class Reader;

  Feeds(const Context& context, Router& router, Subscriptions& subscriptions);

  void take(Delivery delivery);
  // Forgets what is old. If `may_ask`, it asks for what has queued, as far as the rations allow.
  // Returns when to call again.
  Instant advance(bool may_ask);
  const Lags& lags() const { return lags_; }

 private:
  // One key's answers. No group is in two of `queued`, `refused`, `asked` and `known`.
  struct Feed {
    Key key;
    uint64_t number = 0;  // Its place in a queue.
    GroupSet queued;
    GroupSet refused;  // They are queued again after a pause.
    GroupSet asked;
    GroupSet rationed;  // Those of `asked` that have a place in a ration.
    GroupSet known;
    absl::btree_map<GroupId, QueryId> queries;
    // For kNewRuns. Runs join only until the first group is asked, so every answer is for them all.
    std::vector<NewRun> runs;
    Needs next;  // The known groups, by the topic that follows.
    absl::btree_map<GroupId, SharedPage> pages;
    // By their numbers, for a fixed order. One that wants several nonces may be here twice.
    absl::btree_multimap<uint64_t, Reader*> readers;
  };
  // No kind of request waits for another.
  enum class Lane : uint8_t { kNumbers, kNewRuns, kTablesAndHistory, kRecords };
  struct Ration {
    std::vector<uint8_t> open;  // By group.
    GroupSet full;
    GroupSet may_ask;  // Those that may have both room and a queue.
    std::map<uint64_t, Feed*> queue;
    Instant next_number_at = kLongAgo;
  };
  struct Kept {
    Feed* feed;
    GroupSet groups;
    size_t bytes = 0;
    Instant until;
  };

  Feed& open(Key key);
  void want(Feed& feed, const GroupSet& groups, bool is_callers);
  void close_if_unused(Feed& feed);
  bool is_coming(Topic topic) const;
  Ration& ration_for(const Key& key);
  void enqueue(Feed& feed, const GroupSet& groups);
  Instant ask_queued(Ration& ration);
  void ask(Feed& feed, const GroupSet& groups);
  void ask_leader(Feed& feed, GroupId group);
  bool take(Feed& feed, GroupId group, Reply& reply, Instant asked);
  bool take(Feed& feed, Delivery::Answer answer);
  void stop_asking(Feed& feed, const GroupSet& groups);
  void forget_old();

  const Context& context_;
  Router& router_;
  Subscriptions& subscriptions_;
  Lags lags_{context_};
  std::map<Key, Feed> feeds_;
  // Each source has its own, since a process may be its own fan-out cache.
  std::map<std::pair<Source, Lane>, Ration> rations_;
  uint64_t last_number_ = 0;
  uint64_t nonce_;  // No topic that has it has been asked for yet.
  Instant review_at_ = kLongAgo;
  bool has_refusals_ = false;
  size_t bytes_kept_ = 0;
  std::deque<Kept> kept_;  // The oldest first.
};

// One watch's or one subscriber's places in the feeds. It must not outlive them.
class Feeds::Reader {
 public:
  // These groups go from that topic to the next. A page is of one group, and may be null.
  using Visit =
      std::function<void(Topic topic, Topic next, const GroupSet& groups, const SharedPage& page)>;

  // `wake` is called when there may be more to read. It must only take note.
  Reader(Feeds& feeds, std::function<void()> wake)
      : feeds_(feeds), number_(++feeds.last_number_), wake_(std::move(wake)) {}
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;
  ~Reader() { keep_only({}); }

  // A topic `is_callers` if no answer has named it, so that it may be anything.
  void want(const Key& key, const GroupSet& groups, bool is_callers = false);
  // For kNewRuns. They share a request to each group with all runs that come before it has left.
  void begin_runs(const Key& key, const std::vector<NewRun>& runs);
  void keep_only(const Needs& needs);
  // Hands out what has been answered, which is then no longer wanted, until `effort` has reached
  // `most_effort`. The visitor adds its own, and must not call this reader.
  void read(size_t& effort, size_t most_effort, const Visit& visit);
  // Whether it wants the changes of this epoch in some group.
  bool awaits(Epoch epoch) const;

 private:
  friend class Feeds;
  struct Place {
    Feed* feed = nullptr;
    GroupSet groups;
  };

  void leave_empty_places();

  Feeds& feeds_;
  const uint64_t number_;
  const std::function<void()> wake_;
  std::map<Key, Place> places_;
};

}  // namespace tenure::pod
