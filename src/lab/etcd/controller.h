#pragma once

#include <mutex>

#include "lab/etcd/member.h"
#include "lab/etcd/placer.h"

namespace tenure::etcd {

// Shows life once a heartbeat. Every server does this.
[[noreturn]] void beat(const Plan& plan, ServerId self);

// Follows the seals through the member on its own server, and writes the next seal or failover
// whenever that member is etcd's leader. So etcd's election is the only one, and no write is
// forwarded.
class Controller {
 public:
  Controller(const Plan& plan, ServerId self, Inbox inbox);

  [[noreturn]] void run();

 private:
  void read_datagrams();
  // Call these two with the lock. The next is a seal if one is due, or else a failover.
  bool is_all_well(const std::vector<Health>& health);
  std::optional<Seal> plan_next(const std::vector<Health>& health);
  // Returns once it may have been written, or there is reason to look again.
  void write_next();
  void keep_checkpoints(const std::stop_token& stop);
  Duration patience() const;

  const Plan& plan_;
  ServerId self_;
  Inbox inbox_;
  Member member_;
  Detector detector_;
  Placer placer_;
  int64_t written_after_ = -1;  // The revision that its last write followed.
  // The revision and the health by which no failover was needed. Looking again costs a millisecond.
  std::pair<int64_t, std::vector<Health>> all_well_;

  std::mutex mutex_;
  Table table_;  // Shared with the thread that follows the member.
};

}  // namespace tenure::etcd
