#pragma once

#include <deque>

#include "consensus/leader.h"
#include "pod/core/context.h"
#include "pod/core/messages.h"
#include "pod/core/page.h"
#include "pod/deciding/tenure_page_chain.h"

namespace tenure::pod {

// A leader's answers to watches. It writes each page once, however many processes ask and whichever
// shares they want. It keeps nothing for any one of them.
class Publisher {
 public:
  Publisher(const Context& context, GroupId group, const consensus::Leader& leader,
            const ownership::Table& table, uint64_t& effort)
      : context_(context), group_(group), leader_(leader), table_(table), effort_(effort) {}

  // Call it before any other, once a record may have been decided. Returns whether there is news.
  bool note_decisions();
  // Call it once a record may have been proposed. A checkpoint will empty the log's tail, and a
  // follower that is a moment late must not need all the rows for that.
  void note_proposal();

  // For a watch of an epoch that has not settled: whether it can be answered all the same.
  bool has_news_for(const WatchRequest& watch) const;
  // Whether the answer needs the table that knows the watch's epoch. Any other takes the newest.
  bool needs_history(const WatchRequest& watch) const;
  // Whether it is a daemon's watch, and its page has been written. To answer it then costs a copy.
  bool has_page_for(const WatchRequest& watch) const;
  // It rises whenever has_page_for() may have become true.
  uint64_t pages_for_daemons() const { return chain_.count(); }
  // If it is a daemon's watch and the table has news for it, writes its page now and returns true.
  // It uses only what is this group's own, and needs no note_decisions() before it.
  bool write_ahead(const WatchRequest& watch);
  Reply answer(const ownership::Table& table, const WatchRequest& watch);

 private:
  struct Written {
    Channel channel;
    Topic topic;
    Topic next;
    SharedPage page;
  };
  struct InForce {
    Epoch settled;
    size_t failovers = 0;
    uint64_t urgent_sets = 0;  // As in ownership::SetNews.
    friend bool operator==(InForce, InForce) = default;
  };
  struct Segment {
    consensus::Position checkpoint;
    consensus::Run changes;  // All entries after it.
    Instant until;
  };

  uint64_t branch() const;
  // Returns the topic after the page, which is no later than `topic` if there is no news.
  Topic extend_chain(const ownership::Table& table, Topic topic);
  WatchReply answer_from_chain(const ownership::Table& table, const WatchRequest& watch);
  WatchReply answer_from_page(const ownership::Table& table, const WatchRequest& watch);
  Written write(const ownership::Table& table, Channel channel, Topic topic);
  // Empty if they are not at hand, or the cursor is not of this log.
  std::optional<ownership::Records> records_after(ownership::Cursor cursor) const;

  const Context& context_;
  const GroupId group_;
  const consensus::Leader& leader_;
  const ownership::Table& table_;
  uint64_t& effort_;
  InForce in_force_;
  // The end of the last seal, failover or checkpoint. Other records wait for the next of those.
  consensus::Position news_end_;
  std::deque<Written> written_;  // Since then, the newest first.
  std::deque<Segment> earlier_;  // The oldest first.
  TenurePageChain chain_;
};

}  // namespace tenure::pod
