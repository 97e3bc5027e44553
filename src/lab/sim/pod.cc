#include "lab/sim/pod.h"
#include "pod/map/operators_word.h"

namespace tenure::sim {

Pod::Pod(Harness& own_harness) : harness(own_harness), wire(own_harness), machines(own_harness) {
  std::vector<Incarnation> incarnations(harness.layout.servers());
  for (Incarnation& incarnation : incarnations) incarnation = Incarnation(harness.rng.next() | 1);
  for (const ServerId id : servers()) {
    memories.emplace_back(*this, id, incarnations);
    processes.emplace_back(*this, id).start();
    daemons.emplace_back(harness, processes.back());
  }
}

std::vector<ServerId> Pod::servers() const {
  std::vector<ServerId> ids;
  for (ServerId id; id.value < harness.layout.servers(); ++id) {
    if (!harness.layout.is_removed(id)) ids.push_back(id);
  }
  return ids;
}

Process& Pod::any_process() {
  const size_t first = harness.rng.below(processes.size());
  for (size_t i = 0; i < processes.size(); ++i) {
    if (Process& next = processes[(first + i) % processes.size()]; next.running()) return next;
  }
  return processes[first];
}

void Pod::skew(ServerId id, Duration by) {
  process(id).skew(by);
  memory(id).skew(by);
}

Duration Pod::majority_lead() const {
  std::vector<Duration> leads;
  for (const Memory& memory : memories) leads.push_back(memory.greatest_lead());
  std::ranges::sort(leads, std::greater());
  return leads[harness.plan.shape.replicas / 2];
}

void Pod::vouch() {
  pod::VouchCall call;
  for (const ServerId id : servers()) {
    if (!memory(id).running() || suspicion.is_old_copy(id)) continue;
    call.memories.push_back({id, memory(id).incarnation()});
    suspicion.note_vouch(call.memories.back());
  }
  harness.note("an operator vouches for {} memories", call.memories.size());
  any_process().call([call](pod::Node& node) { std::ignore = node.vouch(call, [](auto) {}); });
}

pod::RecoverCall Pod::with_word(pod::RecoverCall call, const pod::Node& via) const {
  call.answers_for_clocks = call.none_may_begin = true;
  if (via.layout().map().version >= harness.layout.map().version) {
    call.servers_in_newest_map = pod::count_servers(via.layout());
  }
  return call;
}

Pod::Words Pod::first_words() const {
  const bool has_storm = harness.plan.storm.length > 0ns;
  const bool is_forward = !has_storm || mix(harness.plan.seed) % 2 == 0;
  return {is_forward, is_forward};
}

void Pod::recover(GroupId group, bool without_vouch, Words words) {
  if (without_vouch) suspicion.note_declined(group);
  any_process().call([=, this](pod::Node& node) {
    pod::RecoverCall call = with_word({group, true, without_vouch}, node);
    call.answers_for_clocks = words.answers_for_clocks;
    call.none_may_begin = words.none_may_begin;
    std::ignore = node.recover(call, [=, this](const pod::Recovery& recovery) {
      const auto says = [&](const char* text) {
        return recovery.detail.find(text) != std::string::npos;
      };
      harness.note("recovery of g{}: {}: {}", group, recovery.done ? "done" : "not done",
                   recovery.detail);
      is_map_in_doubt = says("Start every server");
      if (recovery.done) harness.count("recovered by an operator");
      if (recovery.done && words == Words{}) harness.count("recovered by default");
      const Words asked{words.answers_for_clocks || says("or add --after-epoch"),
                        words.none_may_begin || says("add --unbegun-is-gone")};
      if (asked != words) {
        harness.count("recovery asked for a word");
        return harness.scheduler.after(0ns, [=, this] { recover(group, without_vouch, asked); });
      }
      if (!says("Look at the loss again")) return;
      harness.scheduler.after(0ns, [=, this] {
        any_process().call([=, this](pod::Node& other) {
          std::ignore = other.recover(with_word({group, false, without_vouch}, other), [](auto) {});
        });
      });
    });
  });
}

void Pod::replace(ServerId id) {
  process(id).crash();
  if (process(id).machine() < harness.layout.map().machine_of(id)) {
    process(id).configure(harness.layout);
  }
  memory(id).die(Death::kKilled);
  memory(id).start(Back::kEmpty);
  process(id).start();
}

void Pod::follow(const pod::Layout& layout) {
  if (layout.map().version <= harness.layout.map().version) return;
  harness.earlier_layouts.push_back(std::exchange(harness.layout, layout));
  // A restart of the map may have forgotten a removal.
  for (const ServerId id : servers()) {
    const pod::Layout& before = harness.earlier_layouts.back();
    if (id.value >= before.servers() || !before.is_removed(id)) continue;
    harness.scheduler.after(0ns, [this, id] {
      memory(id).start(Back::kEmpty);
      process(id).start();
    });
  }
  harness.most_shards = std::max(harness.most_shards, layout.shape().shards);
  // An id comes a second time if a restart of the map has forgotten the first.
  for (ServerId id(harness.earlier_layouts.back().servers()); id.value < layout.servers(); ++id) {
    if (id.value == processes.size()) {
      wire.add_server();
      memories.emplace_back(*this, id, std::span<const Incarnation>());
      daemons.emplace_back(harness, processes.emplace_back(*this, id));
    }
    process(id).configure(layout);
    harness.scheduler.after(harness.rng.across(1ms, harness.plan.tuning.timeout),
                            [this, id] { replace(id); });
  }
  harness.scheduler.after(0ns, [this] {
    for (ServerId id; id.value < harness.layout.servers(); ++id) {
      if (!harness.layout.is_removed(id)) continue;
      process(id).crash();
      memory(id).die(Death::kKilled);
    }
  });
}

// A message may reach a later life of the process than the one that it was meant for.
void Pod::carry_message(Traffic traffic, ServerId from, ServerId to, Bytes message) {
  ++volume_.messages;
  hooks.sending(traffic, from, to, message);
  if (hooks.loses(message)) return;
  harness.absorb(checksum(message, 0));
  const uint64_t machine = process(from).machine();
  const uint16_t protocol = process(from).launcher().protocol();
  wire.carry(traffic, from, to, [=, this, message = std::move(message)]() mutable {
    // As the fabric does. Memory hosts here take every machine, like real ones that have just
    // started.
    Process& receiver = process(to);
    if (receiver.running() && machine < receiver.node().layout().map().machine_of(from)) return;
    if (protocol == receiver.launcher().protocol()) receiver.receive(from, std::move(message));
  });
}

void Pod::carry_probe(ServerId from, ServerId to) {
  ++volume_.messages;
  hooks.sending(Traffic::kSignal, from, to, {});
  wire.carry(Traffic::kSignal, from, to, [=, this] {
    if (process(from).launcher().protocol() == process(to).launcher().protocol())
      process(to).receive_probe(from);
  });
}

void Pod::carry_request(ServerId from, uint64_t life, ServerId to, memory::Request request) {
  ++volume_.requests;
  harness.absorb(request.ops.size());
  wire.carry(Traffic::kRequest, from, to,
             [this, from, life, to, request = std::move(request)]() mutable {
               memory(to).arrive(from, life, std::move(request));
             });
}

void Pod::carry_reply(ServerId from, ServerId to, uint64_t life, memory::Reply reply) {
  for (const auto& completion : reply.completions) volume_.reply_bytes += completion.data.size();
  harness.absorb(volume_.reply_bytes);
  wire.carry(Traffic::kReply, from, to, [this, from, to, life, reply = std::move(reply)]() mutable {
    if (process(to).life() == life) process(to).receive(from, std::move(reply));
  });
}

}  // namespace tenure::sim
