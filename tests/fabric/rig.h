// A small pod's fabric without its Nodes. The test's own thread plays every process, and each
// memory host is a real program, forked from it.
#pragma once

#include <sys/types.h>

#include <deque>

#include "fabric/transport.h"

namespace tenure::fabric {

inline constexpr Incarnation kIncarnation{7};
inline constexpr ServerId kA{0}, kB{1}, kC{2};

// Each run of the tests has two addresses that no other run has.
std::string own_host(bool second = false);

memory::Request request_of(uint64_t id, memory::Verb verb);
memory::Request read_info(uint64_t id);

struct Process {
  explicit Process(const Config& config);
  // Waits until something happens, or `until`, and collects what is due.
  void turn(Instant until);

  std::unique_ptr<Context> context;
  Transport transport;
  std::deque<memory::Reply> replies;
  std::deque<Bytes> messages;
  ServerId last_sender;
};

class Rig {
 public:
  Rig(uint32_t servers, Carrier carrier);
  ~Rig();

  // Change it before starting a program.
  Config config;
  Config config_of(ServerId server, Half half) const;
  Faults& faults() { return *faults_; }

  Process& start_process(ServerId server);
  void stop_process(ServerId server) { processes_.erase(server); }
  // Returns once it listens.
  void start_host(ServerId server);
  // These return once the host has died, with its wait status, or has stopped.
  int await_death(ServerId host);
  void kill_host(ServerId host);
  void pause_host(ServerId host);
  void resume_host(ServerId host);
  GaugeFile host_gauges(ServerId host) const;

  // Turns every process until the condition holds. False if it never does.
  [[nodiscard]] bool run_until(const std::function<bool()>& done);
  // Likewise, and tries again now and then, as a Node does.
  [[nodiscard]] bool retry_until(const std::function<void()>& attempt,
                                 const std::function<bool()>& done);
  // These return once a link is open and nothing is left on its way.
  void connect_to_host(Process& process, ServerId host);
  void connect_to_process(Process& from, Process& to);
  // Posts it once, and waits for the reply.
  memory::Completion call(Process& process, ServerId host, memory::Verb verb);

 private:
  std::filesystem::path dir_;
  std::optional<Faults> faults_;
  std::map<ServerId, std::unique_ptr<Process>> processes_;
  std::map<ServerId, pid_t> hosts_;
  uint64_t next_id_ = 1 << 20;
};

// In a forked child: drops the parent's descriptors but one, and arranges to die with the parent.
void leave_parent(int kept_descriptor);

}  // namespace tenure::fabric
