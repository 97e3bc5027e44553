// Everything that a Node does to the outside. The daemon and the simulator each implement it.
// Nothing here may call back into the Node.
#pragma once

#include <functional>
#include <span>

#include <string_view>
#include <vector>

#include "base/event.h"
#include "memory/verbs.h"
#include "pod/generation.h"
#include "pod/health.h"

namespace tenure::pod {

class Layout;
struct DaemonRun;

// A jumbo frame. Only the view of a large pod needs more than an ordinary one.
inline constexpr size_t kMaxSignalBytes = 8900;

// Any of these may be lost, late or repeated, and the sender is not told.
class Network {
 public:
  virtual ~Network() = default;

  // Requests to one memory should arrive in order. If they do not, it costs a new grant.
  virtual void post(ServerId memory, memory::Request request) = 0;
  virtual void send(ServerId process, Bytes message) = 0;
  // Need not wake the receiver. It is seen at the latest in the next step there.
  virtual void leave(ServerId process, Bytes message) { send(process, std::move(message)); }
  // A message of at most kMaxSignalBytes, which needs no connection and waits behind no other.
  virtual void signal(ServerId process, Bytes message) = 0;
  // Travels as a signal does, to that process's Pulser, whose answer comes back as a message.
  virtual void probe(ServerId /*process*/) {}
};

// Reads a clock in the middle of a step. It only decides where long work is cut into slices.
using Stopwatch = Instant (*)();
// In a simulation a step takes no time.
inline Instant stopped_watch() { return {}; }

inline void run_in_turn(std::span<const std::function<void()>> works) {
  for (const std::function<void()>& work : works) work();
}

// Does several pieces of work in the middle of a step, and returns when all have ended. The pieces
// share nothing, so no result depends on whether they ran side by side.
struct Cores {
  uint32_t count = 1;  // So many pieces take no longer than one.
  void (*run)(std::span<const std::function<void()>> works) = run_in_turn;
};

using tenure::Event;

// For logs, metrics and addresses. It has no effect on what is decided.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void on_event(Event event, GroupId group, std::string_view detail) = 0;
  // This process has found another dead.
  virtual void on_verdict(const Report& verdict) = 0;
  // It has found its own storage daemon dead, or one of its verdicts has been undone.
  virtual void on_death_news(const Death&) {}
  // A run of its storage daemon has begun. These are for Node::recall_runs, at the next start.
  virtual void on_runs(const std::vector<DaemonRun>&) {}
  // For how long it has waited for which memories. Likewise, for Node::recall_waits.
  virtual void on_waits(ByteView /*waits*/) {}
  // How far it knows logs to be decided. For Node::recall_watermarks, also after a power cut.
  virtual void on_watermarks(ByteView /*watermarks*/) {}
  // Likewise, but it must be kept before this returns, and must not outlast the machine's RAM.
  virtual void on_reach(GroupId, Epoch) {}
  // The process goes by a newer map from now on, and may send to the servers that it adds.
  virtual void on_map(const Layout& layout) = 0;
  // The map was restarted from one that lacks servers which this process knows of. It cannot forget
  // them, so it stays behind until it is started afresh.
  virtual void on_map_forgotten() = 0;
  // Likewise, and its own server is among them. What it knows may be the last copy, and must stay.
  virtual void on_left_out_of_map() { on_map_forgotten(); }
  // The pod has switched releases. This process should stop, and one of that generation start.
  virtual void on_superseded(Generation) {}
};

}  // namespace tenure::pod
