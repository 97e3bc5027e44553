#include "pod/harness/scripted_pod.h"

#include <stdexcept>

#include "pod/format.h"
#include "pod/liveness/pulser.h"

namespace tenure::pod::script {
namespace {

constexpr Duration kLongestCall = 10s;
constexpr Duration kDaemonPeriod = 10ms;
constexpr Duration kDaemonTtl = 50ms;

}  // namespace

// One run of a process: its way to the others, and what waits for its next step.
class ScriptedPod::Wiring final : public Network, public Observer {
 public:
  Wiring(ScriptedPod& pod, ServerId self) : run(++pod.starts_), pod_(pod), self_(self) {}

  const uint64_t run;
  std::vector<std::function<void(Node&)>> inbox;
  Instant due = kLongAgo;
  Instant pulse_due = kLongAgo;

  void pulse(Pulser& pulser) {
    const Pulser::Turn turn = pulser.step(pod_.now_.instant);
    for (const auto& [memory, request] : turn.requests) {
      post_after(request.wants_reply ? pod_.tuning_.heartbeat / 2 : kDelay, memory, request);
    }
    if (turn.wakes_loop) due = kLongAgo;
    pulse_due = turn.due;
  }

 private:
  void post(ServerId memory, memory::Request request) override {
    post_after(kDelay, memory, request);
  }
  void post_after(Duration delay, ServerId memory, const memory::Request& request) {
    if (pod_.cuts_.contains({self_, memory, Half::kMemory})) return;
    pod_.after(delay, [&pod = pod_, from = memory::Sender{self_, run}, memory, request] {
      const auto& host = pod.server(memory).host;
      if (!host) return;
      pod.reporter_.on_request(from.server, memory, request);
      host->receive(from, request, pod.now_.instant);
      pod.advance_host(memory);
    });
  }
  void send(ServerId process, Bytes message) override {
    if (pod_.cuts_.contains({self_, process, Half::kProcess})) return;
    pod_.after(kDelay, [&pod = pod_, from = self_, process, message] {
      pod.deliver(process, [=](Node& node) { node.on_message(from, message); });
    });
  }
  void signal(ServerId process, Bytes message) override { send(process, std::move(message)); }
  void probe(ServerId process) override {
    if (pod_.cuts_.contains({self_, process, Half::kProcess})) return;
    pod_.after(kDelay, [&pod = pod_, from = self_, process] {
      const Server& probed = pod.server(process);
      if (!probed.node || probed.is_paused) return;
      if (const auto answer = probed.node->pulser().answer_probe(pod.now_.instant)) {
        pod.wirings_.at(process)->send(from, *answer);
      }
    });
  }

  void on_event(Event event, GroupId group, std::string_view detail) override {
    pod_.reporter_.on_event(self_, event, group, detail);
  }
  void on_verdict(const Report& verdict) override { pod_.reporter_.on_verdict(verdict); }
  void on_death_news(const Death& death) override { pod_.reporter_.on_death_news(death); }
  void on_map(const Layout& layout) override { pod_.reporter_.on_map(layout); }
  void on_map_forgotten() override {
    pod_.transcript_.list("process(es) {} must be started afresh", self_.value);
  }

  ScriptedPod& pod_;
  const ServerId self_;
};

ScriptedPod::ScriptedPod(Shape shape, const Tuning& tuning, Reporter::Shown shown)
    : tuning_(tuning),
      now_{Instant(1h), shape.genesis},
      reporter_(transcript_, Layout::make(shape).value(), shown) {
  std::vector<Incarnation> incarnations;
  for (ServerId id; id.value < layout().servers(); ++id) {
    start_memory(id, memory::Origin::kEmpty);
    incarnations.push_back(server(id).identity.incarnation);
  }
  for (ServerId id; id.value < layout().servers(); ++id) {
    for (const memory::Write& write : format_memory(layout(), id, incarnations)) {
      server(id).store.write(write.to, write.data);
    }
    start_process(id);
  }
  if (tuning.keepalive) call_from_daemons();
}

ScriptedPod::~ScriptedPod() = default;

void ScriptedPod::wait(Duration duration) {
  const Instant end = now_.instant + duration;
  for (run_due(); now_.instant < end; run_due()) {
    Instant next = events_.empty() ? end : std::min(end, events_.begin()->first);
    for (const auto& [id, server] : servers_) {
      if (server.node && !server.is_paused)
        next = std::min({next, wirings_.at(id)->due, wirings_.at(id)->pulse_due});
      if (server.host) next = std::min(next, hosts_due_[id]);
    }
    const Duration passed = std::max<Duration>(next - now_.instant, 1us);
    now_ = {now_.instant + passed, now_.wall + passed};
  }
}

void ScriptedPod::run_due() {
  while (!events_.empty() && events_.begin()->first <= now_.instant) {
    events_.extract(events_.begin()).mapped()();
  }
  for (auto& [id, server] : servers_) {
    if (server.host && hosts_due_[id] <= now_.instant) advance_host(id);
    if (!server.node || server.is_paused) continue;
    Wiring& wiring = *wirings_.at(id);
    if (wiring.pulse_due <= now_.instant) wiring.pulse(server.node->pulser());
    if (wiring.inbox.empty() && wiring.due > now_.instant) continue;
    server.node->begin_step({now_.instant, now_.wall + server.process_skew});
    for (const auto& event : std::exchange(wiring.inbox, {})) event(*server.node);
    wiring.due = server.node->end_step();
  }
}

void ScriptedPod::after(Duration delay, std::function<void()> event) {
  events_.emplace(now_.instant + delay, std::move(event));
}

void ScriptedPod::deliver(ServerId process, std::function<void(Node&)> event) {
  if (server(process).node) wirings_.at(process)->inbox.push_back(std::move(event));
}

void ScriptedPod::advance_host(ServerId id) {
  hosts_due_[id] = server(id).host->advance(now_.instant, UINT64_MAX);
}

void ScriptedPod::start_process(ServerId id) {
  Server& started = server(id);
  if (started.node) throw std::invalid_argument("that process is running");
  Wiring& wiring = *(wirings_[id] = std::make_unique<Wiring>(*this, id));
  started.is_paused = false;
  started.node =
      std::make_unique<Node>(layout(), tuning_, id, wiring.run,
                             Now{now_.instant, now_.wall + started.process_skew}, wiring, wiring);
}

void ScriptedPod::stop_process(ServerId id, bool exits) {
  const std::unique_ptr<Node> node = std::move(server(id).node);
  if (!node) throw std::invalid_argument("that process is not running");
  reporter_.on_exit(id);
  if (!exits) return;
  server(id).exited_process = node->incarnation();
  for (const auto& [other, any] : servers_) {
    const bool host_tells = server(id).host && layout().cell_of(other) == layout().cell_of(id) &&
                            !cuts_.contains({other, id, Half::kMemory});
    if (!host_tells && cuts_.contains({id, other, Half::kProcess})) continue;
    deliver(other, [id](Node& peer) { peer.on_closed(id); });
  }
}

void ScriptedPod::start_memory(ServerId id, memory::Origin origin) {
  Server& started = server(id);
  if (started.host) throw std::invalid_argument("that memory is running");
  if (origin != memory::Origin::kKept) {
    const bool has_files = origin == memory::Origin::kUnwitnessed;
    const auto condition = has_files ? memory::Condition::kSound : memory::Condition::kMissing;
    started.identity =
        memory::judge({.files = {condition, started.identity, {}, true}}, Incarnation(++starts_));
    if (!has_files) started.store = memory::RamStore();
  }
  const auto cell = layout().servers_in(layout().cell_of(id));
  memory::HostSettings settings{id, {cell.begin(), cell.end()}, tuning_.timeout};
  settings.wall_clock = [this, &started] { return now_.wall + started.memory_skew; };
  settings.exited_process = [&started] { return started.exited_process; };
  const auto on_reply = [this, id](memory::Sender to, const memory::Reply& reply) {
    if (cuts_.contains({to.server, id, Half::kMemory})) return;
    after(kDelay, [=, this] {
      if (wirings_.at(to.server)->run != to.route) return;
      if (!Pulser::awaits(reply))
        return deliver(to.server, [=](Node& node) { node.on_reply(id, reply); });
      if (const auto& node = server(to.server).node) node->pulser().on_reply(id, reply);
    });
  };
  started.host =
      std::make_unique<memory::Host>(settings, started.identity, started.store, on_reply);
}

void ScriptedPod::call_from_daemons() {
  for (const auto& [id, server] : servers_) {
    if (server.is_daemon_calling) {
      const KeepAliveCall call{kDaemonTtl, id, server.daemon_life};
      deliver(id, [call](Node& node) { node.keep_alive(call); });
      daemons_heard_[id] = now_.instant;
    } else if (daemons_heard_[id] + kDaemonTtl == now_.instant) {
      deliver(id, &Node::note_daemon_silence);
    }
  }
  after(kDaemonPeriod, [this] { call_from_daemons(); });
}

void ScriptedPod::deliver_call(Command& command, const MakeCall& make, const Say& say) {
  // The last server is the least likely to lead, so that a call has a way to go.
  const auto last = std::find_if(servers_.rbegin(), servers_.rend(),
                                 [](const auto& entry) { return entry.second.node != nullptr; });
  const ServerId via(command.number("via", last->first.value));
  if (!server(via).node || server(via).is_paused) throw std::invalid_argument("it is not running");
  deliver(via, [=](Node& node) {
    if (const Node::Accepted accepted = make(node, say); !accepted) {
      say("rejected: " + accepted.error().message);
    }
  });
}

void ScriptedPod::begin_call(Command& command, const MakeCall& make) {
  deliver_call(command, make,
               [this, line = command.line(), until = now_.instant + kCallTime](const auto& text) {
                 transcript_.say(now_.instant <= until ? text : fmt::format("[{}] {}", line, text));
               });
  wait(kCallTime);
}

void ScriptedPod::call(Command& command, const MakeCall& make) {
  std::vector<std::string> answer;
  deliver_call(command, make, [&](const std::string& line) { answer.push_back(line); });
  for (const Instant end = now_.instant + kLongestCall; answer.empty(); wait(kCallTime)) {
    if (now_.instant >= end) throw std::runtime_error("the call was never answered");
  }
  for (const std::string& line : answer) transcript_.say(line);
}

}  // namespace tenure::pod::script
