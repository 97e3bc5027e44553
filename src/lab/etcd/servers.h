#pragma once

#include <deque>
#include <mutex>

#include "lab/bench/system.h"
#include "lab/etcd/plan.h"
#include "server/launch/programs.h"

namespace tenure::etcd {

// The programs of every server. Its "process" is its controller and its member, if it has one,
// which live and die together. There are no memory hosts, so a fault of a memory does nothing. A
// member's files are in RAM, and outlast even a power cut.
class Servers final : public bench::Machines, public bench::Internals {
 public:
  explicit Servers(const Plan& plan);
  ~Servers() override;

  Result<> start_members();
  // They take the plan as it is now.
  Result<> start_controllers();

  void signal(bench::Target target, int number) override;
  Result<> prepare_restart(bench::Target target, bool lost_power, scenario::Back back,
                           Instant struck) override;
  Result<> start(bench::Target target) override;
  State state(bench::Target target) override;

  std::vector<pid_t> pids() override;

 private:
  struct Server {
    std::mutex mutex;
    server::Running controller;
    server::Running member;
  };

  Result<> start_member(ServerId id);
  Result<> start_controller(ServerId id);
  void kill(ServerId id);

  const Plan& plan_;
  server::Path dir_;
  server::Spawner spawner_{true};
  std::deque<Server> servers_;
};

}  // namespace tenure::etcd
