#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "memory/host.h"
#include "memory/ram_store.h"
#include "pod/harness/command.h"
#include "pod/harness/reporter.h"
#include "pod/node.h"

namespace tenure::pod::script {

// A few real processes and memory hosts, with nothing left to chance. Work takes no time, whatever
// is sent takes kDelay, and nothing is lost unless a script has cut its way.
class ScriptedPod {
 public:
  static constexpr Duration kDelay = 100us;
  // Time enough for an answer that needs only a few round trips.
  static constexpr Duration kCallTime = 10ms;

  struct Server {
    // Null while it is down.
    std::unique_ptr<Node> node;
    std::unique_ptr<memory::Host> host;
    memory::RamStore store;
    memory::Identity identity;
    bool is_paused = false;
    uint32_t exited_process = 0;
    Duration process_skew{};
    Duration memory_skew{};
    uint64_t daemon_life = 0;
    bool is_daemon_calling = false;
  };

  // It is formatted and started now, one epoch before its first tick.
  ScriptedPod(Shape shape, const Tuning& tuning, Reporter::Shown shown);
  ~ScriptedPod();

  Transcript& transcript() { return transcript_; }
  const Layout& layout() const { return reporter_.layout(); }
  WallTime time() const { return now_.wall; }
  Server& server(ServerId id) { return servers_[id]; }
  const std::map<ServerId, Server>& servers() const { return servers_; }

  void wait(Duration duration);
  // In that process's next step. It is dropped if the process is down.
  void deliver(ServerId process, std::function<void(Node&)> event);

  void start_process(ServerId id);
  // With `exits`, its connections close and its kernel tells its host. Otherwise it just vanishes.
  void stop_process(ServerId id, bool exits);
  // Any origin but kKept gives it a new incarnation.
  void start_memory(ServerId id, memory::Origin origin);
  void cut(ServerId process, ServerId other, Half half) { cuts_.emplace(process, other, half); }
  void heal() { cuts_.clear(); }

  // Makes a call through the process that the command names as `via`. `make` is given a function
  // with which to put an answer into the transcript. One that comes after kCallTime names its call.
  using Say = std::function<void(const std::string&)>;
  using MakeCall = std::function<Node::Accepted(Node&, const Say&)>;
  void begin_call(Command& command, const MakeCall& make);
  // The same, but it waits for the answer, however long that takes.
  void call(Command& command, const MakeCall& make);
  // These run at the end of every command.
  std::vector<std::function<void()>> summaries;
  std::map<std::string, std::pair<const Node*, CallId>> watches;  // By their names.

 private:
  class Wiring;

  void after(Duration delay, std::function<void()> event);
  void run_due();
  void deliver_call(Command& command, const MakeCall& make, const Say& say);
  void advance_host(ServerId id);
  void call_from_daemons();

  const Tuning tuning_;
  Now now_;
  Transcript transcript_;
  Reporter reporter_;
  uint64_t starts_ = 0;
  std::multimap<Instant, std::function<void()>> events_;
  std::set<std::tuple<ServerId, ServerId, Half>> cuts_;
  std::map<ServerId, std::unique_ptr<Wiring>> wirings_;  // They outlive the nodes.
  std::map<ServerId, Server> servers_;
  std::map<ServerId, Instant> hosts_due_;
  std::map<ServerId, Instant> daemons_heard_;
};

}  // namespace tenure::pod::script
