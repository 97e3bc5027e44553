#pragma once

#include <deque>
#include <memory>

#include "memory/host.h"
#include "memory/ram_store.h"
#include "pod/node.h"

namespace tenure::fuzz {

// A pod that starts in a millisecond, on a network without delay or loss. It has two cells, and
// processes only on the first two servers of the first, so that they lead, follow and rescue.
class SmallPod {
 public:
  static constexpr uint32_t kServers = 9;
  static constexpr uint32_t kProcesses = 2;
  static constexpr PodId kPod{7};

  // A new pod, or new processes on a copy of another pod's memories.
  explicit SmallPod(const SmallPod* earlier = nullptr);
  ~SmallPod();

  static const pod::Layout& layout();
  static ServerId server_of(uint8_t process);
  static Incarnation incarnation_of(ServerId memory) { return Incarnation(memory.value + 1); }

  void wait(Duration duration);
  // One step of a process, and all that follows from it at once.
  void step(uint8_t process, const std::function<void(pod::Node&)>& events);
  void restart(uint8_t process);

  // As if that process had posted it. The reply is dropped.
  void post(ServerId from, ServerId memory, memory::Verb verb);
  // Behind the host's back.
  memory::RamStore& store(ServerId memory) { return memories_[memory.value].store; }

  // They see, and may change, what is on its way to a process.
  std::function<void(memory::Reply&)> on_reply = [](memory::Reply&) {};
  std::function<void(Bytes&)> on_message = [](Bytes&) {};

 private:
  class Process;
  struct Memory {
    memory::RamStore store;
    std::optional<memory::Host> host;
  };

  void advance(memory::Host& host) const;
  void deliver(ServerId to, std::function<void(pod::Node&)> event);
  void settle();

  Now now_;
  uint64_t starts_ = 0;
  std::array<Memory, kServers> memories_;
  std::array<std::unique_ptr<Process>, kProcesses> processes_;
};

}  // namespace tenure::fuzz
