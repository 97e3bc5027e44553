#pragma once

#include "lab/sim/clients.h"

namespace tenure::sim {

// Stands in for the programs that create and delete shards, and has every answer checked. Rivals
// ask for the same number, and requests are repeated long after they have been answered.
class Provisioner {
 public:
  using Done = std::function<void(const pod::ShardAnswer&)>;

  Provisioner(Pod& pod, Auditor& auditor, Clients& clients)
      : pod_(pod), harness_(pod.harness), auditor_(auditor), clients_(clients) {}

  // At random, at the plan's rate.
  void start();
  void stop() { running_ = false; }

  // `done` never runs if the process dies first.
  void ask(Process& via, const pod::ShardCall& call, Done done = {});

 private:
  void act();
  void create(std::optional<uint32_t> shard);
  void ask_again_and_again(const pod::ShardCall& call);
  // Through a process that may not have heard of it.
  void use(uint32_t shard);

  Pod& pod_;
  Harness& harness_;
  Auditor& auditor_;
  Clients& clients_;
  bool running_ = false;
  ownership::RequestId last_request_;
  std::vector<uint32_t> created_;
};

}  // namespace tenure::sim
