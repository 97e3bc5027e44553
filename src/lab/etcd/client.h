#pragma once

#include "lab/etcd/datagrams.h"
#include "lab/etcd/frontend.h"

namespace tenure::etcd {

// Sends proposals to the controllers, and has the frontend answer. Callbacks run one at a time.
class Client final : public bench::Client {
 public:
  Client(const Plan& plan, Frontend& frontend) : plan_(plan), frontend_(frontend), outbox_(plan) {}
  ~Client() override;

  // Never at once: every value is decided at its tick.
  void propose(const pod::ProposeCall& call, Done done) override;
  void read(const pod::ReadCall& call, Done done) override;
  void watch(Epoch from, std::span<const GroupId> groups, bench::Watcher watcher) override;

 private:
  Done one_at_a_time(Done done);

  const Plan& plan_;
  Frontend& frontend_;
  Outbox outbox_;
  std::mutex calling_back_;
  std::vector<std::jthread> watchers_;
};

}  // namespace tenure::etcd
