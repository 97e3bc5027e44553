#include "lab/sim/incidents.h"

#include <algorithm>

#include "lab/sim/trace_text.h"

namespace tenure::sim {

void Incidents::go_through(const Incident& incident) {
  if (harness_.failure()) return;
  harness_.scheduler.run_for(harness_.rng.between(0ns, harness_.plan.shape.epoch));
  harness_.count(fmt::format("incident: {}", name(incident.trouble)));
  harness_.note("INCIDENT {}", describe(incident));
  const std::optional<Bounds> before = stopwatch_.bounds();
  const std::optional<Bounds> wider = before && incident.victims == Victims::kAllButOne
                                          ? bounds_for_lone_survivor(harness_.plan)
                                          : std::nullopt;
  if (wider) stopwatch_.hold_to(wider);
  const Undo undo = begin(incident);
  const Duration part = incident.length / (incident.meanwhile.size() + 1);
  for (const Incident& inner : incident.meanwhile) {
    harness_.scheduler.run_for(part);
    go_through(inner);
  }
  harness_.scheduler.run_for(part);
  if (incident.for_good || harness_.failure()) return;
  harness_.note("the incident is over: {}", name(incident.trouble));
  undo();
  harness_.scheduler.run_for(kTimeToReturn + 2 * harness_.plan.shape.epoch);
  if (wider) stopwatch_.hold_to(before);
}

Incidents::Undo Incidents::begin(const Incident& incident) {
  Rng& rng = harness_.rng;
  const Servers servers = pick(incident.victims);
  const pod::Tuning& tuning = harness_.plan.tuning;
  harness_.note("it picks {}", fmt::join(servers, ","));
  switch (incident.trouble) {
    case Trouble::kProcessesDie:
      return kill(servers, true, false);
    case Trouble::kProcessesExit:
      for (const ServerId id : servers) pod_.process(id).exit();
      return kill(servers, true, false);
    case Trouble::kMemoriesDie:
      return kill(servers, false, true);
    case Trouble::kServersDie:
      return kill(servers, true, true);
    case Trouble::kProcessesPause:
      return pause(servers, false);
    case Trouble::kMachineStalls:
      return pause(pod_.machines.neighbours(servers.front()), true);
    case Trouble::kMessagesCut:
    case Trouble::kMemoriesCut:
    case Trouble::kAllCut:
    case Trouble::kPairsCut:
      return cut(servers, incident.trouble);
    case Trouble::kSlowLinks:
      return degrade(servers, {.delay = rng.across(1ms, tuning.timeout / 2)});
    case Trouble::kJitter:
      return degrade(servers, {.jitter = rng.across(1ms, tuning.timeout / 2)});
    case Trouble::kLoss:
      return lose_packets(servers);
    case Trouble::kSlowDisks:
      return slow_disks(servers);
    case Trouble::kOverload:
      return overload();
    case Trouble::kProcessClocksWrong:
      return set_clocks_wrong(servers, {});
    case Trouble::kHostClocksWrong: {
      const GroupId group(rng.below(harness_.layout.groups()));
      return set_clocks_wrong(servers, rng.sample(harness_.layout.first_memories(group),
                                                  harness_.plan.shape.replicas / 2));
    }
    case Trouble::kAllClocksAhead:
      return set_all_clocks_ahead();
    case Trouble::kBlackout:
      return black_out(servers);
    case Trouble::kDaemonsHang:
    case Trouble::kDaemonsExit:
    case Trouble::kDaemonsLeave:
      return stop_daemons(servers, incident.trouble);
  }
  return {};
}

Incidents::Servers Incidents::pick(Victims victims) {
  const pod::Layout& layout = harness_.layout;
  Servers servers = pod_.servers();
  std::erase_if(servers, [&](ServerId id) { return !pod_.process(id).running(); });
  const ServerId one = harness_.rng.among(servers);
  switch (victims) {
    case Victims::kOne:
      return {one};
    case Victims::kLeader:
      return {some_leader()};
    case Victims::kMapReplica:
      for (const auto& member : map_auditor_.log_oracle().last_decided().record.after) {
        if (pod_.memory(member.memory).running()) return {member.memory};
      }
      return {one};
    case Victims::kRack:
      std::erase_if(servers,
                    [&](ServerId id) { return layout.rack_of(id) != layout.rack_of(one); });
      return servers;
    case Victims::kCell:
      std::erase_if(servers,
                    [&](ServerId id) { return layout.cell_of(id) != layout.cell_of(one); });
      return servers;
    case Victims::kMajority:
      return harness_.rng.sample(servers, servers.size() / 2 + 1);
    case Victims::kAllButOne:
      std::erase(servers, one);
      return servers;
    case Victims::kAll:
      return servers;
  }
  return {};
}

ServerId Incidents::some_leader() {
  Servers leaders = pod_.servers();
  std::erase_if(leaders, [&](ServerId id) {
    return !pod_.process(id).running() || pod_.process(id).node().led_groups().empty();
  });
  return leaders.empty() ? pod_.any_process().id() : harness_.rng.among(leaders);
}

Incidents::Undo Incidents::kill(const Servers& servers, bool processes, bool memories) {
  // A cell that loses power with writes unsynced rightly waits for an operator.
  const Death death = harness_.plan.sync_writes ? Death::kPowerCut : Death::kKilled;
  for (const ServerId id : servers) {
    if (processes) pod_.process(id).crash();
    if (memories) pod_.memory(id).die(death);
  }
  return [=, this] {
    for (const ServerId id : servers) {
      if (memories) pod_.memory(id).start(Back::kIntact);
      if (processes) pod_.process(id).start();
    }
  };
}

Incidents::Undo Incidents::pause(const Servers& servers, bool memories) {
  for (const ServerId id : servers) {
    pod_.process(id).pause();
    if (memories) pod_.memory(id).pause();
  }
  return [=, this] {
    for (const ServerId id : servers) {
      if (memories) pod_.memory(id).resume();
      pod_.process(id).resume();
    }
  };
}

Incidents::Undo Incidents::stop_daemons(const Servers& servers, Trouble how) {
  for (const ServerId id : servers) pod_.daemon(id).stop(how);
  return [=, this] {
    for (const ServerId id : servers) pod_.daemon(id).undo(how);
  };
}

Incidents::Undo Incidents::cut(const Servers& servers, Trouble links) {
  Cut cut{.picked = std::vector(pod_.processes.size(), false),
          .messages = links != Trouble::kMemoriesCut,
          .memory = links != Trouble::kMessagesCut,
          .one_way = harness_.rng.chance(0.3)};
  for (const ServerId id : servers) cut.picked[id.value] = true;
  if (links == Trouble::kPairsCut) {
    // A cell-mate and a leader, which everyone else still reaches.
    const auto cell = harness_.layout.servers_in(harness_.layout.cell_of(servers.front()));
    cut.only_from = {harness_.rng.among(cell)};
    cut.only_from.push_back(some_leader());
  }
  harness_.note("one way {}, only from {}", cut.one_way, fmt::join(cut.only_from, ","));
  return [this, handle = pod_.wire.cut(std::move(cut))] { pod_.wire.heal(handle); };
}

Incidents::Undo Incidents::degrade(const Servers& servers, Link link) {
  harness_.note("delay {:.1f} ms, jitter {:.1f} ms, loss {}", in_ms(link.delay), in_ms(link.jitter),
                link.loss);
  for (const ServerId id : servers) pod_.wire.degrade(id, link);
  return [=, this] {
    for (const ServerId id : servers) pod_.wire.degrade(id, {});
  };
}

// Any number of tries may be lost in a row, so no time can be promised until it is over.
Incidents::Undo Incidents::lose_packets(const Servers& servers) {
  stopwatch_.allow_delays_until(kNever);
  return [this, mend = degrade(servers, {.loss = harness_.rng.among({0.01, 0.05, 0.2})})] {
    mend();
    stopwatch_.allow_delays_until(harness_.now() + kTimeToReturn);
  };
}

// They may cost their own latency, and only where a group cannot do without them.
Incidents::Undo Incidents::slow_disks(const Servers& servers) {
  const Duration sync = harness_.rng.across(10ms, 2s);
  for (const ServerId id : servers) pod_.memory(id).slow_disk(sync);
  const bool may_delay = servers.size() > harness_.plan.shape.replicas / 2;
  if (may_delay) stopwatch_.discount(kSyncsToSettle * sync);
  return [=, this] {
    for (const ServerId id : servers) pod_.memory(id).slow_disk(0ns);
    stopwatch_.discount(0ns);
    if (may_delay) stopwatch_.allow_delays_until(harness_.now() + kTimeToReturn);
  };
}

// Nothing is promised meanwhile but safety. What must not happen is that the work which lateness
// brings keeps the pod late once it has its cores back.
Incidents::Undo Incidents::overload() {
  const uint32_t times = harness_.rng.among({10, 30, 100, 300});
  harness_.note("all work takes {} times as long", times);
  pod_.machines.slow_down(times);
  stopwatch_.look_away_until(kNever);
  return [this] {
    pod_.machines.slow_down(1);
    stopwatch_.look_away_until(harness_.now() + kTimeToReturn);
  };
}

// They are all wrong alike, so that they bear each other out. Some processes start with them so.
Incidents::Undo Incidents::set_clocks_wrong(const Servers& processes, const Servers& memories) {
  const auto skew = [=, this](Duration by) {
    harness_.note("their clocks are off by {:.3f} s, and those of memories {}", in_seconds(by),
                  fmt::join(memories, ","));
    for (const ServerId id : processes) pod_.process(id).skew(by);
    for (const ServerId id : memories) pod_.memory(id).skew(by);
  };
  skew(harness_.rng.clock_error());
  if (harness_.rng.chance(0.5)) kill({harness_.rng.among(processes)}, true, false)();
  return [skew] { skew(0ns); };
}

// Nothing can tell, so the future is sealed. From then on the log is ahead of time.
Incidents::Undo Incidents::set_all_clocks_ahead() {
  const Duration by = harness_.rng.across(2min, 2h);
  harness_.note("every clock is {:.0f} s ahead", in_seconds(by));
  for (const ServerId id : pod_.servers()) pod_.skew(id, by);
  stopwatch_.hold_to(bounds_ahead_of_time(harness_.plan));
  return [this] {
    for (const ServerId id : pod_.servers()) pod_.skew(id, 0ns);
  };
}

Incidents::Undo Incidents::black_out(const Servers& lost) {
  Servers others = pod_.servers();
  std::erase_if(others, [&](ServerId id) {
    return std::ranges::count(lost, id) > 0 || !pod_.memory(id).running();
  });
  kill(lost, true, true);
  return [this, restore = kill(others, true, true)] {
    restore();
    harness_.scheduler.run_for(harness_.plan.tuning.replace_after);
  };
}

}  // namespace tenure::sim
