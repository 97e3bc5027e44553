#include "lab/sim/graphs/trial.h"

#include <deque>
#include <set>

#include "lab/sim/graphs/peer.h"
#include "memory/host.h"
#include "memory/ram_store.h"

namespace tenure::sim::graphs {
namespace {

constexpr Duration kOneWay = 1us;
constexpr Duration kLongestWait = 1s;
constexpr pod::Tuning kTuning;

Incarnation incarnation_of(ServerId memory) { return Incarnation(memory.value + 1); }

class Trial {
 public:
  Trial(const pod::Layout& layout, const Graph& graph, Costs costs)
      : layout_(layout), graph_(graph), memories_(graph.servers()), led_(graph.servers(), 1) {
    for (GroupId group; group.value < graph.servers(); ++group) format(group);
    for (ServerId id; id.value < graph.servers(); ++id) start(id, costs);
  }

  Result<Outcome> run(const Dead& dead) {
    for (GroupId group; group.value < graph_.servers(); ++group) {
      appoint(group, ServerId(group.value), ownership::kNoPrimary);
    }
    await_seals();
    if (awaited_ > 0) return fail("{} groups did not start", awaited_);

    for (ServerId id; id.value < dead.size(); ++id) {
      if (dead[id.value]) peers_[id.value].die();
    }
    for (Duration passed{}; passed < kTuning.timeout; passed += kTuning.heartbeat) beat();
    const Instant known = last_seal_ = scheduler_.now();
    std::vector<std::pair<GroupId, ServerId>> successions;
    for (GroupId group; group.value < dead.size(); ++group) {
      if (dead[group.value]) successions.emplace_back(group, succeed(group, dead));
    }
    await_seals();

    outcome_.orphans = successions.size();
    outcome_.unsettled = awaited_;
    outcome_.time = last_seal_ - known;
    // Time for the memories that no seal waited for.
    await([&] { return scheduler_.now() > last_seal_ + kTuning.timeout; });
    for (const auto& [group, leader] : successions) {
      outcome_.short_handed += !std::ranges::all_of(
          graph_.members[group.value], std::bind_front(&Peer::is_attached, &peers_[leader.value]));
    }
    return verdict_.map([&] { return outcome_; });
  }

 private:
  struct Memory {
    memory::RamStore store;
    std::optional<memory::Host> host;
    Instant due = kNever;
  };

  void format(GroupId group) {
    consensus::Members members;
    for (const ServerId id : graph_.members[group.value])
      members.push_back({id, incarnation_of(id)});
    const consensus::LogId log{layout_.shape().pod, group};
    for (const auto& [id, incarnation] : members) {
      memories_[id.value].store.write(
          {memory::Space(group.value), memory::Region::kBuffer0},
          make_buffer(log, {}, first_record(log, members), incarnation, {}));
    }
  }

  void start(ServerId id, Costs costs) {
    const Servers& neighbours = graph_.neighbours[id.value];
    Memory& memory = memories_[id.value];
    memory.host.emplace(
        memory::HostSettings{id, neighbours, kTuning.timeout, costs.permission, costs.attach},
        memory::Identity{incarnation_of(id)}, memory.store,
        [this, id](memory::Sender to, memory::Reply reply) {
          scheduler_.after(kOneWay, [this, id, to, reply = std::move(reply)]() mutable {
            peers_[to.server.value].receive(id, std::move(reply));
          });
        });
    Peer& peer =
        peers_.emplace_back(id, scheduler_, layout_, [this, id](ServerId to, auto request) {
          scheduler_.after(kOneWay, [this, id, to, request = std::move(request)]() mutable {
            memories_[to.value].host->receive({id}, std::move(request), scheduler_.now());
            serve(to);
          });
        });
    for (const ServerId neighbour : neighbours) {
      peer.attach(neighbour);
      sought_.emplace(neighbour, id);
    }
  }

  void serve(ServerId id) {
    Memory& memory = memories_[id.value];
    const Instant due = memory.host->advance(scheduler_.now(), UINT64_MAX);
    if (memory.host->counters().max_remote_accessors > memory::kMaxRemoteAccessors) {
      verdict_ = fail("memory {} has too many accessors", id);
    }
    if (due == kNever || std::exchange(memory.due, due) == due) return;
    scheduler_.at(due, [this, id] { serve(id); });
  }

  // All agree at once on the live process that has or has asked for the most of the group's
  // memories, and of those the one that leads the fewest groups. No real succession does better.
  ServerId succeed(GroupId group, const Dead& dead) {
    const Servers& members = graph_.members[group.value];
    Servers ready = graph_.successors_of(group);
    std::erase_if(ready, [&](ServerId id) { return dead[id.value]; });
    const bool is_stranded = ready.empty();
    for (ServerId id; is_stranded && id.value < dead.size(); ++id) {
      if (!dead[id.value]) ready.push_back(id);
    }
    const ServerId successor = std::ranges::min(ready, {}, [&](ServerId id) {
      const auto lacks = [&](ServerId memory) { return !sought_.contains({memory, id}); };
      return std::pair(std::ranges::count_if(members, lacks), led_[id.value]);
    });

    ++led_[successor.value];
    outcome_.stranded += is_stranded;
    for (const ServerId memory : is_stranded ? members : Servers()) {
      outcome_.attaches += sought_.emplace(memory, successor).second;
      peers_[successor.value].attach(memory);
    }
    appoint(group, successor, static_cast<int32_t>(group.value));
    return successor;
  }

  void appoint(GroupId group, ServerId leader, int32_t primary_before) {
    ++awaited_;
    const auto sealed = [this, primary_before](GroupId of,
                                               std::span<const ownership::Value> before) {
      --awaited_;
      last_seal_ = scheduler_.now();
      if (before.front().primary != primary_before) verdict_ = fail("group {} lost a decision", of);
    };
    peers_[leader.value].lead(group, graph_.members[group.value], sealed);
  }

  void beat() {
    for (Peer& peer : peers_) peer.beat();
    scheduler_.run_for(kTuning.heartbeat);
  }

  void await(const std::function<bool()>& done) {
    for (const Instant end = scheduler_.now() + kLongestWait; !done() && scheduler_.now() < end;)
      beat();
  }
  void await_seals() {
    await([&] { return awaited_ == 0; });
  }

  const pod::Layout& layout_;
  const Graph& graph_;
  Scheduler scheduler_;
  std::vector<Memory> memories_;
  std::deque<Peer> peers_;
  std::set<std::pair<ServerId, ServerId>> sought_;  // Places: a memory, and a process.
  std::vector<uint32_t> led_;                       // By process: how many groups.
  uint32_t awaited_ = 0;
  Instant last_seal_;
  Outcome outcome_;
  Result<> verdict_;
};

}  // namespace

Result<Outcome> run_trial(const pod::Layout& layout, const Graph& graph, const Dead& dead,
                          Costs costs) {
  return Trial(layout, graph, costs).run(dead);
}

}  // namespace tenure::sim::graphs
