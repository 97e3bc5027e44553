#pragma once

#include "pod/asking/router.h"
#include "pod/serving/tenures.h"

namespace tenure::pod {

// The tenures in one group that the daemon has resigned. A leader keeps no resignation for which it
// has no taker, so each is sent again after a pause, until the tenure is taken over or has ended.
class Resignations {
 public:
  Resignations(const Context& context, Router& router, GroupId group, Tenures& tenures)
      : context_(context), router_(router), group_(group), tenures_(tenures) {}
  Resignations(const Resignations&) = delete;
  Resignations& operator=(const Resignations&) = delete;
  ~Resignations();

  // Does nothing for a tenure that is over, or is resigned already.
  void add(uint32_t shard, Epoch token);

  // Returns when to call again.
  Instant advance(size_t& effort);

 private:
  bool stands(uint32_t shard, Epoch token) const;
  void send_some(size_t& effort);

  const Context& context_;
  Router& router_;
  const GroupId group_;
  Tenures& tenures_;
  absl::btree_map<uint32_t, Epoch> tokens_;  // By shard. Some may no longer stand.
  absl::btree_set<uint32_t> unsent_;         // Shards.
  std::map<uint64_t, QueryId> unanswered_;   // By the number of the request.
  uint64_t requests_ = 0;
  Instant repeat_at_ = kNever;  // Never, exactly if `tokens_` has been found empty.
};

}  // namespace tenure::pod
