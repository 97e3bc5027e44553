#pragma once

#include <mutex>

#include "lab/etcd/chooser.h"
#include "lab/etcd/member.h"
#include "lab/etcd/roll_call.h"

namespace tenure::etcd {

// Shows life once a heartbeat, and at every tick. Every server does this.
[[noreturn]] void beat(const Plan& plan, ServerId self);

// Follows the seals through the member on its own server, and writes the next one whenever that
// member is etcd's leader. So etcd's election is the only one, and no write is forwarded.
class Settler {
 public:
  Settler(const Plan& plan, ServerId self, Inbox inbox);

  [[noreturn]] void run();

 private:
  void read_letters();
  // Returns once the epoch may have been sealed, or there is reason to look again.
  void try_to_seal(Epoch epoch);
  Epoch settled();

  const Plan& plan_;
  ServerId self_;
  Inbox inbox_;
  Member member_;
  RollCall roll_call_;
  Chooser chooser_;
  Epoch sealed_here_;
  Epoch checkpointed_;

  std::mutex mutex_;
  Table table_;  // Shared with the thread that follows the member.
};

}  // namespace tenure::etcd
