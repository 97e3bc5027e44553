#include "lab/sim/process.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "lab/sim/pod.h"
#include "lab/sim/trace_text.h"
#include "pod/liveness/pulser.h"
#include "pod/map/first_layout.h"

namespace tenure::sim {
namespace {

// A Node that asks this often in a row to be run again at once would burn a core.
constexpr uint32_t kMostRestlessSteps = 200;
constexpr Duration kMostPulseDelay = 100us;

bool writes_under_grant(const memory::Op& op) {
  const auto* write = std::get_if<memory::Write>(&op.verb);
  return write && write->guard;
}

size_t bytes_in(const memory::Reply& reply) {
  size_t bytes = 0;
  for (const memory::Completion& completion : reply.completions) bytes += completion.data.size();
  return bytes;
}

}  // namespace

Process::Process(Pod& pod, ServerId id)
    : pod_(pod),
      harness_(pod.harness),
      id_(id),
      first_layout_(pod.harness.layout),
      keeps_disk_(harness_.plan.storm.changes > 0 && (harness_.plan.seed + id.value) % 3 == 0) {}

Now Process::clocks() const {
  return {harness_.now() + uptime_at_genesis_, harness_.wall() + skew_};
}

uint64_t Process::machine() const { return first_layout_.map().machine_of(id_); }

void Process::start(pod::Generation handed_on) {
  if (running_ || launcher_.is_waiting()) return;
  if (harness_.is_forgotten(id_) || harness_.layout.is_removed(id_)) return;
  is_between_programs_ = false;
  launcher_.launch(pod::first_layout(first_layout_, kept_map_, id_), handed_on,
                   std::bind_front(&Process::run, this));
}

void Process::run(pod::Generation generation) {
  if (harness_.is_forgotten(id_) || harness_.layout.is_removed(id_)) return;
  TENURE_CHECK(!stepping_);
  harness_.note("p{} starts", id_);
  harness_.on_fault();
  running_ = true;
  started_at_ = harness_.now();
  exited_ = 0;
  ++life_;
  uptime_at_genesis_ = harness_.rng.across(1ms, 1000h);
  pod::Tuning tuning = harness_.plan.tuning;
  tuning.machine = machine();
  tuning.generation = generation_ = generation;
  node_ = std::make_unique<pod::Node>(pod::first_layout(first_layout_, kept_map_, id_), tuning, id_,
                                      harness_.rng.next(), clocks(), static_cast<Network&>(*this),
                                      static_cast<Observer&>(*this), pod::stopped_watch,
                                      harness_.cores);
  node_->recall_runs(kept_runs_);
  node_->recall_waits(kept_waits_);
  wake_after(harness_.now());
  node_->pulser().note_real_time(!harness_.plan.conditions.pulses_wait);
  pulse_at(harness_.now());
}

void Process::crash() {
  launcher_.abandon();
  is_between_programs_ = false;
  if (!running_) return;
  harness_.note("p{} dies", id_);
  harness_.on_fault();
  running_ = false;
  ++life_;
  inbox_.clear();
  pulse_inbox_.clear();
  probers_.clear();
  next_step_ = next_pulse_ = kNever;
  if (!stepping_) node_.reset();
}

void Process::exit() {
  if (!running_) return crash();
  exited_ = node_->incarnation();
  const auto leads = [](const Process& any) {
    return any.running_ && !any.node_->led_groups().empty();
  };
  const bool led = leads(*this);
  crash();
  // Its memory host tells its cell-mates. And a cell's leader has a connection with each of them.
  for (const ServerId mate : harness_.layout.servers_in(harness_.layout.cell_of(id_))) {
    if (mate == id_ ||
        !(led || !pod_.memory(id_).seemed_dead_since(harness_.now()) || leads(pod_.process(mate))))
      continue;
    pod_.wire.carry(Traffic::kMessage, id_, mate, [this, mate] {
      pod_.process(mate).call([closed = id_](pod::Node& node) { node.on_closed(closed); });
    });
  }
}

void Process::pause() {
  harness_.on_fault();
  ++pauses_;
}

void Process::resume() {
  harness_.on_fault();
  if (--pauses_ > 0 || !running_) return;
  wake_after(harness_.now());
  if (next_pulse_ == kNever) pulse_at(harness_.now());
  for (const ServerId prober : std::exchange(probers_, {})) receive_probe(prober);
}

void Process::hang() {
  harness_.on_fault();
  ++hangs_;
}

void Process::unhang() {
  harness_.on_fault();
  if (--hangs_ == 0 && running_) wake_after(harness_.now());
}

void Process::stall_pulses(Duration length) {
  harness_.on_fault();
  pulses_stall_until_ = harness_.now() + length;
  pulse_at(pulses_stall_until_);
}

void Process::pulse_at(Instant due) {
  const Conditions& conditions = harness_.plan.conditions;
  const Duration most = conditions.pulses_wait ? conditions.step_delay : kMostPulseDelay;
  next_pulse_ = due + harness_.rng.between(conditions.pulses_wait ? most / 2 : 0ns, most);
  harness_.scheduler.at(next_pulse_, [this] {
    if (next_pulse_ != harness_.now()) return;
    next_pulse_ = kNever;
    if (pulses()) pulse();
  });
}

void Process::pulse() {
  pod::Pulser& pulser = node_->pulser();
  for (Answer& answer : pulse_inbox_) pulser.on_reply(answer.from, std::move(answer.reply));
  pulse_inbox_.clear();
  pod::Pulser::Turn turn = pulser.step(clocks().instant);
  for (auto& [memory, request] : turn.requests) {
    if (!request.wants_reply) {
      pod_.carry_request(id_, life_, memory, std::move(request));
      continue;
    }
    // A real host keeps the read for that long.
    harness_.scheduler.after(
        harness_.plan.tuning.heartbeat / 2,
        [this, life = life_, to = memory, read = std::move(request)]() mutable {
          pod_.carry_request(id_, life, to, std::move(read));
        });
  }
  if (turn.wakes_loop) wake_after(harness_.now());
  pulse_at(turn.due - uptime_at_genesis_);
}

void Process::receive(ServerId from, memory::Reply reply) {
  if (launcher_.is_waiting()) {
    launcher_.receive(reply);
  } else if (!pod::Pulser::awaits(reply)) {
    enqueue(Answer{from, std::move(reply)});
  } else if (running_) {
    pulse_inbox_.push_back({from, std::move(reply)});
  }
}

void Process::probe(ServerId process) {
  send_after_handling(0, [=, this] { pod_.carry_probe(id_, process); });
}

void Process::receive_probe(ServerId from) {
  if (!running_ || harness_.now() < pulses_stall_until_) return;
  if (!pulses()) {
    if (!std::ranges::count(probers_, from)) probers_.push_back(from);
  } else if (std::optional<Bytes> answer = node_->pulser().answer_probe(clocks().instant)) {
    pod_.carry_message(Traffic::kSignal, id_, from, *std::move(answer));
  }
}

void Process::enqueue(Input input) {
  if (!running_) return;
  inbox_.push_back(std::move(input));
  if (inbox_.size() == 1) wake_after(harness_.now());
}

void Process::wake_after(Instant due) {
  if (due >= next_step_) return;
  const Duration most = harness_.plan.conditions.step_delay;
  const Instant when =
      std::max({due, harness_.now(), busy_until_}) + harness_.rng.between(most / 2, most);
  if (when >= next_step_) return;
  next_step_ = when;
  harness_.scheduler.at(when, [this] {
    if (next_step_ != harness_.now()) return;
    next_step_ = kNever;
    if (live()) ask_for_core();
  });
}

void Process::ask_for_core() {
  if (std::exchange(awaits_core_, true)) return;
  pod_.machines.run(id_, [this] {
    awaits_core_ = false;
    return live() ? step() : 0ns;
  });
}

Duration Process::step() {
  const Machines& machines = pod_.machines;
  stepping_ = true;
  next_step_ = kNever;
  if (machines.charge()) busy_until_ = harness_.now() + machines.waking();
  const auto handle = [&](size_t bytes) {
    if (machines.charge()) busy_until_ += machines.handling(bytes);
  };
  std::vector<Input> inputs = std::exchange(inbox_, {});
  node_->begin_step(clocks());
  for (Input& input : inputs) {
    std::visit(Overloaded{
                   [&](Message& message) {
                     handle(message.bytes.size());
                     node_->on_message(message.from, message.bytes);
                   },
                   [&](Answer& answer) {
                     handle(bytes_in(answer.reply));
                     node_->on_reply(answer.from, std::move(answer.reply));
                   },
                   [&](Call& call) {
                     handle(0);
                     call(*node_);
                   },
               },
               input);
  }
  const Instant due = node_->end_step();
  stepping_ = false;
  const Duration took = std::max(busy_until_ - harness_.now(), 0ns);
  if (!running_) {
    node_.reset();
    return took;
  }

  restless_steps_ = inputs.empty() && due <= clocks().instant ? restless_steps_ + 1 : 0;
  if (restless_steps_ > kMostRestlessSteps) harness_.fail("spin", "p{} never sleeps", id_);
  if (due != kNever) wake_after(due - uptime_at_genesis_);
  return took;
}

template <typename Send>
void Process::send_after_handling(size_t bytes, Send send) {
  if (!running_) return;
  if (!pod_.machines.charge()) return send();
  busy_until_ += pod_.machines.handling(bytes);
  harness_.scheduler.at(busy_until_, [this, life = life_, send = std::move(send)]() mutable {
    if (life == life_) send();
  });
}

void Process::post(ServerId memory, memory::Request request) {
  if (running_) pod_.hooks.posting(id_, memory, request);
  if (!running_) return;
  if (holding_ && should_hold(memory, request)) {
    held_.push_back({memory, life_, std::move(request)});
  } else {
    const size_t bytes = bytes_in(request);
    send_after_handling(bytes, [this, memory, request = std::move(request)]() mutable {
      pod_.carry_request(id_, life_, memory, std::move(request));
    });
  }
}

bool Process::should_hold(ServerId memory, const memory::Request& request) {
  const auto same_memory = [&](const Held& held) { return held.memory == memory; };
  return std::any_of(held_.begin(), held_.end(), same_memory) ||
         (std::any_of(request.ops.begin(), request.ops.end(), writes_under_grant) &&
          harness_.rng.chance(0.8));
}

bool Process::release_writes() {
  holding_ = false;
  const bool any = !held_.empty();
  for (Held& held : std::exchange(held_, {})) {
    pod_.carry_request(id_, held.life, held.memory, std::move(held.request));
  }
  return any;
}

void Process::watch(pod::WatchCall request, pod::WatchSink sink, std::function<bool()> is_current,
                    std::optional<pod::CallId>& stream) {
  call([this, &stream, request = std::move(request), sink = std::move(sink),
        is_current = std::move(is_current)](pod::Node& node) {
    if (!is_current()) return;
    const auto accepted = node.watch(request, sink);
    if (!accepted) {
      return harness_.fail("call", "a watch was rejected: {}", accepted.error().message);
    }
    stream = *accepted;
  });
}

void Process::send(ServerId process, Bytes message) {
  carry(Traffic::kMessage, process, std::move(message));
}

void Process::signal(ServerId process, Bytes message) {
  if (message.size() > pod::kMaxSignalBytes) {
    harness_.fail("signal", "p{} sent a signal of {} bytes", id_, message.size());
  }
  carry(Traffic::kSignal, process, std::move(message));
}

void Process::carry(Traffic traffic, ServerId to, Bytes message) {
  const size_t bytes = message.size();
  send_after_handling(bytes, [=, this, message = std::move(message)]() mutable {
    pod_.carry_message(traffic, id_, to, std::move(message));
  });
}

void Process::on_verdict(const pod::Report& verdict) {
  harness_.note("p{} finds p{} {}", id_, verdict.server, name(verdict.health));
  pod_.hooks.verdict(verdict);
}

bool Process::keeps_runs() const { return mix(harness_.plan.seed) % 2 == 0; }

void Process::on_runs(const std::vector<pod::DaemonRun>& runs) {
  if (keeps_runs()) kept_runs_ = runs;
}

void Process::on_map(const pod::Layout& layout) {
  if (!running_) return;
  harness_.note("p{} goes by pod map {}", id_, layout.map().version);
  const bool is_replaced = machine() < layout.map().machine_of(id_);
  if (keeps_disk_ && !layout.is_removed(id_) && !is_replaced) kept_map_ = layout.map();
  pod_.hooks.adopting(id_, layout.map());
  pod_.follow(layout);
  if (!is_replaced) return;
  // The daemon ends its step, and stops.
  harness_.count("replaced machines stopped");
  harness_.scheduler.after(0ns, [this, life = life_] {
    if (life == life_) crash();
  });
}

// The daemon stops, and is started again unless its own configuration is of the forgotten map.
void Process::on_map_forgotten() {
  if (!running_) return;
  harness_.count("processes stopped by a forgotten map");
  empty_disk();
  crash();
  harness_.scheduler.after(harness_.plan.tuning.timeout, [this] { start(); });
}

// The daemon ends its step, and replaces its program.
void Process::on_superseded(pod::Generation later) {
  if (!running_) return;
  const bool has_map = node_->layout().map().last_switch.generation == later;
  harness_.count(has_map ? "made way by the map" : "made way by a key");
  harness_.scheduler.after(0ns, [this, later, life = life_] {
    if (life != life_) return;
    exit();
    is_between_programs_ = true;
    const Duration starting = harness_.rng.across(1ms, harness_.plan.tuning.timeout);
    harness_.scheduler.after(starting, [this, later] {
      if (is_between_programs_) start(later);
    });
  });
}

void Process::on_event(Event event, GroupId group, std::string_view detail) {
  if (!running_) return;
  harness_.note("p{} g{}: {} {}", id_, group, name(event), detail);
  harness_.count(name(event));
  pod_.ballots += event == Event::kBallot;
  if (event == Event::kBallot) ++pod_.ballots_in[group];
  pod_.hooks.event(id_, event, group);
}

}  // namespace tenure::sim
