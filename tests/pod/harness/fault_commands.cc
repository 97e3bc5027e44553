// Time, and what may befall a pod.

#include <stdexcept>

#include "pod/harness/scripted_pod.h"

namespace tenure::pod::script {
namespace {

using Act = std::function<void(ScriptedPod&, ServerId)>;

// For commands of the form "kill process 0-2".
auto to_each(std::map<std::string, Act> acts) {
  return [acts = std::move(acts)](ScriptedPod& pod, Command& command) {
    const Act& act = acts.at(command.word());
    for (const ServerId id : servers_in(command.word())) act(pod, id);
  };
}

void kill_memory(ScriptedPod& pod, ServerId id) { pod.server(id).host.reset(); }

void kill_server(ScriptedPod& pod, ServerId id) {
  pod.stop_process(id, false);
  kill_memory(pod, id);
}

void end_daemon(ScriptedPod& pod, ServerId id) {
  pod.server(id).is_daemon_calling = false;
  const KeepAliveCall call{.server = id, .life = pod.server(id).daemon_life, .leaving = true};
  pod.deliver(id, [call](Node& node) { node.keep_alive(call); });
}

void start(ScriptedPod& pod, Command& command) {
  using memory::Origin;
  const Origin origin = command.flag("empty")         ? Origin::kEmpty
                        : command.flag("unwitnessed") ? Origin::kUnwitnessed
                                                      : Origin::kKept;
  const std::string what = command.word();
  for (const ServerId id : servers_in(command.word())) {
    if (what == "daemon") {
      ++pod.server(id).daemon_life;
      pod.server(id).is_daemon_calling = true;
    }
    if (what == "memory" || what == "server") pod.start_memory(id, origin);
    if (what == "process" || what == "server") pod.start_process(id);
  }
}

void cut(ScriptedPod& pod, Command& command) {
  const std::string what = command.word();
  const std::vector<ServerId> these = servers_in(command.word());
  if (command.word() != "from") throw std::invalid_argument("say: cut WHAT THESE from THOSE");
  for (const ServerId other : servers_in(command.word())) {
    for (const ServerId one : these) {
      if (what != "messages") pod.cut(one, other, Half::kMemory);
      if (what == "server") pod.cut(other, one, Half::kMemory);
      if (what == "access") continue;
      pod.cut(one, other, Half::kProcess);
      pod.cut(other, one, Half::kProcess);
    }
  }
}

void skew(ScriptedPod& pod, Command& command) {
  const bool is_memory = command.word() == "memory";
  const std::vector<ServerId> servers = servers_in(command.word());
  const Duration by = duration_in(command.word());
  for (const ServerId id : servers) {
    (is_memory ? pod.server(id).memory_skew : pod.server(id).process_skew) = by;
  }
}

// A quarter of an epoch after the tick its seals are done, and there is time before the next.
void tick(ScriptedPod& pod, Command& command) {
  const Layout& layout = pod.layout();
  const WallTime end = layout.tick_of(Epoch(std::stoul(command.word()))) + layout.shape().epoch / 4;
  if (end < pod.time()) throw std::invalid_argument("that tick is past");
  pod.wait(end - pod.time());
}

Act set(bool ScriptedPod::Server::*state, bool value) {
  return [=](ScriptedPod& pod, ServerId id) { pod.server(id).*state = value; };
}

Act set_disk(memory::Access health) {
  return [=](ScriptedPod& pod, ServerId id) { pod.server(id).store.set_health(health); };
}

}  // namespace

Commands fault_commands() {
  using Server = ScriptedPod::Server;
  return {
      {"wait", [](ScriptedPod& pod, Command& command) { pod.wait(duration_in(command.word())); }},
      {"tick", tick},
      {"kill",
       to_each({{"process", [](ScriptedPod& pod, ServerId id) { pod.stop_process(id, true); }},
                {"memory", kill_memory},
                {"server", kill_server},
                {"daemon", end_daemon}})},
      {"start", start},
      {"pause", to_each({{"process", set(&Server::is_paused, true)},
                         {"daemon", set(&Server::is_daemon_calling, false)}})},
      {"resume", to_each({{"process", set(&Server::is_paused, false)},
                          {"daemon", set(&Server::is_daemon_calling, true)}})},
      {"fill", to_each({{"disk", set_disk(memory::Access::kFailed)}})},
      {"clear", to_each({{"disk", set_disk(memory::Access::kDone)}})},
      {"cut", cut},
      {"heal", [](ScriptedPod& pod, Command&) { pod.heal(); }},
      {"skew", skew},
  };
}

}  // namespace tenure::pod::script
