#include "fuzz/small_pod.h"

#include "base/check.h"
#include "pod/format.h"
#include "pod/liveness/pulser.h"

namespace tenure::fuzz {
namespace {

const pod::Tuning kTuning{.heartbeat = 50ms,
                          .timeout = 120ms,
                          .patience = 300ms,
                          .replace_after = 300ms,
                          .scrub_pause = 100ms,
                          .checkpoint_bytes = 64};
// Far more than any honest fan-out cache takes.
constexpr int kMostStepsAtOnce = 10'000;

}  // namespace

class SmallPod::Process final : pod::Network, pod::Observer {
 public:
  Process(SmallPod& pod, ServerId self)
      : pod_(pod),
        self_(self),
        node_(layout(), kTuning, self, ++pod.starts_, pod.now_, *this, *this) {}

  void step() {
    node_.begin_step(pod_.now_);
    for (const auto& event : std::exchange(events, {})) event(node_);
    due = node_.end_step();
  }

  std::vector<std::function<void(pod::Node&)>> events;
  Instant due = kLongAgo;

 private:
  void post(ServerId memory, memory::Request request) override {
    TENURE_CHECK(memory.value < kServers);
    memory::Host& host = *pod_.memories_[memory.value].host;
    host.receive({self_, 1}, std::move(request), pod_.now_.instant);
    pod_.advance(host);
  }
  void send(ServerId process, Bytes message) override {
    TENURE_CHECK(process.value < kServers);
    pod_.on_message(message);
    pod_.deliver(process, [from = self_, message = std::move(message)](pod::Node& node) {
      node.on_message(from, message);
    });
  }
  void signal(ServerId process, Bytes message) override {
    TENURE_CHECK(message.size() <= pod::kMaxSignalBytes);
    send(process, std::move(message));
  }
  void probe(ServerId process) override {
    pod_.deliver(process, [pod = &pod_, process, prober = self_](pod::Node& probed) {
      Bytes answer = probed.pulser().answer_probe(pod->now_.instant).value_or("");
      pod->on_message(answer);
      pod->deliver(prober, [=](pod::Node& node) { node.on_message(process, answer); });
    });
  }
  void on_map(const pod::Layout&) override {}
  void on_map_forgotten() override {}
  void on_verdict(const pod::Report&) override {}
  void on_event(Event, GroupId group, std::string_view) override {
    TENURE_CHECK(group.value < layout().groups());
  }

  SmallPod& pod_;
  ServerId self_;
  pod::Node node_;
};

const pod::Layout& SmallPod::layout() {
  static const pod::Layout kLayout = [] {
    pod::Shape shape{.pod = kPod, .shards = 20, .replicas = 3, .epoch = 100ms};
    for (uint32_t i = 0; i < kServers; ++i) shape.racks.emplace_back(i % 3);
    return pod::Layout::make(shape).value();
  }();
  return kLayout;
}

ServerId SmallPod::server_of(uint8_t process) {
  return layout().servers_in(CellId(0))[process % kProcesses];
}

SmallPod::SmallPod(const SmallPod* earlier)
    : now_(earlier ? earlier->now_ : Now{Instant(1h), layout().shape().genesis}) {
  std::vector<Incarnation> incarnations;
  for (ServerId id; id.value < kServers; ++id) incarnations.push_back(incarnation_of(id));
  for (ServerId id; id.value < kServers; ++id) {
    for (const auto& write : format_memory(layout(), id, incarnations)) {
      store(id).write(write.to, write.data);
    }
    if (earlier) store(id) = earlier->memories_[id.value].store;
    const auto cell = layout().servers_in(layout().cell_of(id));
    const auto on_reply = [this, id](memory::Sender to, memory::Reply reply) {
      if (to.route == 0) return;
      this->on_reply(reply);
      deliver(to.server, [id, reply = std::move(reply)](pod::Node& node) mutable {
        node.on_reply(id, std::move(reply));
      });
    };
    memory::HostSettings settings{id, {cell.begin(), cell.end()}, kTuning.timeout};
    settings.wall_clock = [this] { return now_.wall; };
    memories_[id.value].host.emplace(std::move(settings), memory::Identity{incarnation_of(id)},
                                     store(id), on_reply);
  }
  for (uint8_t process = 0; process < kProcesses; ++process) restart(process);
}

SmallPod::~SmallPod() = default;

void SmallPod::wait(Duration duration) {
  for (const Instant end = now_.instant + duration; now_.instant < end;) {
    Instant next = end;
    for (const auto& process : processes_) next = std::min(next, process->due);
    const Duration passed = std::max<Duration>(next - now_.instant, 1ms);
    now_ = {now_.instant + passed, now_.wall + passed};
    for (const auto& process : processes_) {
      if (process->due <= now_.instant) process->step();
    }
    settle();
  }
}

void SmallPod::step(uint8_t process, const std::function<void(pod::Node&)>& events) {
  deliver(server_of(process), events);
  settle();
}

void SmallPod::restart(uint8_t process) {
  processes_[process % kProcesses].reset();
  processes_[process % kProcesses] = std::make_unique<Process>(*this, server_of(process));
}

void SmallPod::post(ServerId from, ServerId memory, memory::Verb verb) {
  memory::Host& host = *memories_[memory.value].host;
  host.receive({from, 0}, {{{{}, memory::Attach{}}}}, now_.instant);
  host.receive({from, 0}, {{{{}, std::move(verb)}}}, now_.instant);
  advance(host);
}

void SmallPod::advance(memory::Host& host) const {
  while (host.advance(now_.instant, 1000) <= now_.instant) {
  }
}

void SmallPod::deliver(ServerId to, std::function<void(pod::Node&)> event) {
  for (uint8_t process = 0; process < kProcesses; ++process) {
    if (server_of(process) == to && processes_[process]) {
      return processes_[process]->events.push_back(std::move(event));
    }
  }
}

void SmallPod::settle() {
  for (int steps = 0, before = -1; steps != before;) {
    before = steps;
    for (const auto& process : processes_) {
      if (process->events.empty()) continue;
      process->step();
      TENURE_CHECK(++steps < kMostStepsAtOnce);
    }
  }
}

}  // namespace tenure::fuzz
