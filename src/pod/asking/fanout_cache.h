#pragma once

#include "pod/asking/feeds.h"

namespace tenure::pod {

// Fills the subscriptions that this process is sent. In a large pod, news goes this way:
//
//   leaders -> the cache of their slice -> the cache of each cell -> that cell's watches
//
// So each server can follow its own shards, or the records, without asking every leader. A
// subscriber reads this process's feeds just as a watch does. So any process may be a fan-out
// cache, and one that dies takes nothing with it.
//
// New runs of storage daemons go the other way, and each cache joins them into batches
// (journal/runs-in-batches.md).
class FanoutCache {
 public:
  FanoutCache(const Context& context, const Membership& membership, Batcher& batcher,
              const Subscriptions& subscriptions, Feeds& feeds)
      : context_(context),
        membership_(membership),
        batcher_(batcher),
        subscriptions_(subscriptions),
        feeds_(feeds) {}

  void take(const Path& from, Subscription subscription);
  void begin_step() { effort_in_step_ = 0; }
  // Returns when to call again.
  Instant advance();
  bool has_subscribers() const { return !subscribers_.empty(); }

 private:
  using Name = std::pair<Path, Line>;
  struct Subscriber {
    explicit Subscriber(Feeds& feeds) : reader(feeds, [this] { has_news = true; }) {}

    Feeds::Reader reader;
    Subscription subscription;  // Without its needs.
    Instant arrived;            // On the monotonic clock.
    Channel channel;            // Which this process fetches for it.
    bool has_news = false;
    bool is_answered = false;
    bool is_reminded = false;  // Since it was answered.
    // By then it gets whatever there is. Once it is answered: when it is forgotten.
    Instant due;
    Instant answered_at = kLongAgo;
    std::vector<Delivery::Answer> answers;
    size_t bytes = 0;  // Of those.
    // The answers for new runs, until a subscription shows that they have arrived.
    std::vector<Delivery::Answer> begun;
    GroupSet groups;            // All that it follows.
    GroupSet yet_to_fail_over;  // Those that have had no part in the present burst of failovers.
    Instant burst_ends = kLongAgo;
  };

  bool is_sound(const Subscription& subscription) const;
  Channel widen(const Name& name) const;
  static Feeds::Key key_for(const Subscriber& subscriber, Topic topic);
  static void want(Subscriber& subscriber, const Needs& needs);
  static void repeat_beginnings(Subscriber& subscriber, Needs& needs);
  Instant remind(const Path& path, Subscriber& subscriber);
  void gather(Subscriber& subscriber);
  bool ends_burst(Subscriber& subscriber, const GroupSet& failed_over) const;
  void deliver(const Path& path, Subscriber& subscriber);

  const Context& context_;
  const Membership& membership_;
  Batcher& batcher_;
  const Subscriptions& subscriptions_;
  Feeds& feeds_;
  std::map<Name, Subscriber> subscribers_;
  Name next_turn_;  // Where the last step ran out of time.
  size_t effort_in_step_ = 0;
};

}  // namespace tenure::pod
