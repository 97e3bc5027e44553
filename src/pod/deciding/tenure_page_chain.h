#pragma once

#include <deque>

#include "pod/core/page.h"
#include "pod/core/watch_messages.h"

namespace tenure::pod {

// The pages of tenures that a leader has written lately, each with the shares of all servers.
//
// An answer stays true, so a daemon that is behind is given the pages that the others had, and then
// stands at the topics at which they stood. If it were given a fresh page, each slow daemon would
// reach a topic of its own, and would cost the leader a listing of the whole group.
class TenurePageChain {
 public:
  bool has(Topic topic) const { return link_from(topic) != nullptr; }
  // How many pages it has ever been given.
  uint64_t count() const { return count_; }
  void add(Topic topic, Topic next, SharedPage page, Instant until);
  void forget_old(Instant now);

  // It must have the topic. For one server, the answer goes on through the pages that follow.
  WatchReply answer(Topic topic, std::span<const int32_t> primaries) const;

 private:
  struct Link {
    Topic topic;
    Topic next;
    SharedPage page;
    Instant until;
  };

  const Link* link_from(Topic topic) const;
  void forget_oldest();

  std::deque<Link> links_;  // The oldest first.
  size_t bytes_ = 0;        // Of their pages.
  uint64_t count_ = 0;
};

}  // namespace tenure::pod
