#pragma once

#include <list>
#include <set>

#include "pod/asking/page.h"

namespace tenure::pod {

// Fills the orders that this process is sent. In a large pod, news of who holds which shard goes
//
//   leaders -> the exchange of their slice -> the exchange of each cell -> that cell's watches
//
// so that each server can follow its own shards without asking every leader. An exchange only joins
// orders for the same topic, and keeps the answers for a moment. A settled epoch never changes, so
// any process may be an exchange, and one that dies takes nothing with it.
class Exchange {
 public:
  Exchange(Context& context, Courier& courier, Asker& asker, Orders& orders)
      : context_(context), courier_(courier), asker_(asker), orders_(orders) {}

  void take(const Path& from, Order order);
  // Returns when to call again.
  Instant advance();

 private:
  struct Held {
    Path from;
    Order order;
    Instant due;  // By then it gets whatever there is.
  };
  // The orders that one page will fill.
  struct Queue {
    Topic topic;
    std::vector<int32_t> primaries;  // As for a Page.
    Instant opens_at;
    std::unique_ptr<Page> page;  // Null until it opens.
    std::map<OrderId, Held> held;
    std::set<OrderId> early;  // The orders that came before it opened.
    Instant used_at;
    Instant due = kLongAgo;
  };

  bool is_sound(const Order& order) const;
  std::vector<int32_t> widen(const Order& order) const;
  Queue* queue_for(const Order& order);
  void serve(Queue& queue, size_t& entries_sent);
  void close_idle();
  Duration linger() const;

  Context& context_;
  Courier& courier_;
  Asker& asker_;
  Orders& orders_;
  std::list<Queue> queues_;  // The most recently used last.
};

}  // namespace tenure::pod
