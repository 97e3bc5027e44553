#pragma once

#include <deque>
#include <functional>

#include "lab/sim/daemon.h"
#include "lab/sim/machines.h"
#include "lab/sim/memory.h"
#include "lab/sim/process.h"
#include "lab/sim/suspicion.h"
#include "lab/sim/wire.h"

namespace tenure::sim {

// Where the checks and the faults look into a pod. Each runs in the middle of a step.
struct Hooks {
  // Before the request leaves.
  std::function<void(ServerId process, ServerId memory, const memory::Request&)> posting =
      [](auto&&...) {};
  // A host is about to say that this guarded write has landed.
  std::function<void(ServerId memory, const memory::Write&)> acknowledging = [](auto&&...) {};
  std::function<void(Traffic, ServerId from, ServerId to, ByteView message)> sending =
      [](auto&&...) {};
  // Whether that message is lost on its way.
  std::function<bool(ByteView message)> loses = [](ByteView) { return false; };
  std::function<void(ServerId process, Event, GroupId)> event = [](auto&&...) {};
  std::function<void(ServerId process, const pod::PodMap&)> adopting = [](auto&&...) {};
  std::function<void(const pod::Report&)> verdict = [](auto&&...) {};
};

// The servers of one run, formatted and started, and the wire between them.
class Pod {
 public:
  explicit Pod(Harness& harness);

  Harness& harness;
  Wire wire;
  Machines machines;
  Hooks hooks;
  Suspicion suspicion{harness};
  uint64_t ballots = 0;  // Taken so far.
  std::map<GroupId, uint64_t> ballots_in;
  bool is_map_in_doubt = false;          // The last recovery was refused for that.
  std::set<pod::Generation> taken_back;  // Those that an operator has begun without a map.
  std::deque<Process> processes;
  std::deque<Memory> memories;
  std::deque<Daemon> daemons;

  Process& process(ServerId id) { return processes[id.value]; }
  Memory& memory(ServerId id) { return memories[id.value]; }
  Daemon& daemon(ServerId id) { return daemons[id.value]; }
  // Since when its process and its daemon have both been in their present runs.
  Instant started_at(ServerId id) {
    return std::max(process(id).started_at(), daemon(id).started_at());
  }
  // Those that have not been removed.
  std::vector<ServerId> servers() const;
  // A running one, if there is any.
  Process& any_process();

  // Sets the clock of the server's machine wrong, for its process and its memory host alike.
  void skew(ServerId id, Duration by);
  // How far ahead the clocks of enough memory hosts to be a group's majority have been.
  Duration majority_lead() const;

  // The call with an operator's word about the map, if the newest that any process has had is that
  // node's. The operator is truthful, and restarts the map where that word would be false.
  pod::RecoverCall with_word(pod::RecoverCall call, const pod::Node& via) const;
  // The operator's words for the clocks and for first folders, which no recovery has by default.
  struct Words {
    bool answers_for_clocks;
    bool none_may_begin;
    bool operator==(const Words&) const = default;
  };
  // What an operator does with `tenure recover`, who adds a word if a refusal asks for it.
  void recover(GroupId group, bool without_vouch = false, Words words = {true, true});
  // Half of the random storms begin each recovery with none. This draws no random number.
  Words first_words() const;
  // And with `tenure vouch`, for every running memory that is no old copy.
  void vouch();
  // Puts a blank machine in the server's place.
  void replace(ServerId id);
  // A process goes by this layout now. If it is the first, machines are brought and taken away.
  void follow(const pod::Layout& layout);

  void carry_message(Traffic traffic, ServerId from, ServerId to, Bytes message);
  void carry_probe(ServerId from, ServerId to);
  void carry_request(ServerId from, uint64_t life, ServerId memory, memory::Request request);
  void carry_reply(ServerId memory, ServerId to, uint64_t life, memory::Reply reply);

  struct Volume {
    uint64_t requests = 0;
    uint64_t reply_bytes = 0;
    uint64_t messages = 0;
  };
  const Volume& volume() const { return volume_; }

 private:
  Volume volume_;
};

}  // namespace tenure::sim
