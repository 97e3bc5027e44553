#pragma once

#include "lab/etcd/desk.h"

namespace tenure::etcd {

class Client final : public bench::Client {
 public:
  Client(const Plan& plan, Desk& desk) : plan_(plan), desk_(desk), outbox_(plan) {}
  ~Client() override;

  // Never at once: every value is decided at its tick.
  void propose(const pod::ProposeCall& call, Done done) override;
  void read(const pod::ReadCall& call, Done done) override;
  void watch(Epoch from, std::span<const GroupId> groups,
             std::function<void(pod::Settled)> settled) override;

 private:
  struct Watch {
    Epoch from;
    std::vector<GroupId> groups;
    std::function<void(pod::Settled)> settled;
  };

  Done one_at_a_time(Done done);
  void follow(std::stop_token stop, const Watch& watch);
  void announce(const Watch& watch, Epoch epoch, std::span<const Choice> choices);

  const Plan& plan_;
  Desk& desk_;
  Outbox outbox_;
  std::mutex calling_back_;
  std::vector<std::jthread> watchers_;
};

}  // namespace tenure::etcd
