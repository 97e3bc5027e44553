#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "lab/sim/launcher.h"
#include "lab/sim/wire.h"
#include "pod/node.h"

namespace tenure::sim {

class Pod;

// One server's process: the real Node, and a stand-in for the operating system around it.
class Process : pod::Network, pod::Observer {
 public:
  using Call = absl::AnyInvocable<void(pod::Node&)>;

  Process(Pod& pod, ServerId id);

  ServerId id() const { return id_; }
  bool running() const { return running_; }
  bool live() const { return pulses() && hangs_ == 0; }
  // Whether its pulse thread runs, whatever its loop does.
  bool pulses() const { return running_ && pauses_ == 0; }
  // Changes whenever the process starts or dies.
  uint64_t life() const { return life_; }
  Instant started_at() const { return started_at_; }
  // Only while it is running.
  const pod::Node& node() const { return *node_; }
  Now clocks() const;
  // The number of the machine that it runs on.
  uint64_t machine() const;

  // For its next start.
  void configure(const pod::Layout& layout) {
    first_layout_ = layout;
    empty_disk();
  }
  // Otherwise its disk is emptied at every start.
  void keep_disk() { keeps_disk_ = true; }
  // Whether the order of its daemon's runs outlasts it. Otherwise its RAM is emptied at every
  // start.
  bool keeps_runs() const;
  void empty_disk() {
    kept_map_.reset();
    kept_waits_.clear();
  }
  void put_on_disk(pod::PodMap map) { kept_map_ = std::move(map); }
  pod::Generation generation() const { return generation_; }
  bool is_between_programs() const { return is_between_programs_; }
  Launcher& launcher() { return launcher_; }
  // It does not run yet if it must wait for its release.
  void start(pod::Generation handed_on = {});
  // In the middle of a step too: then the rest of the step's effects never leave.
  void crash();
  // The same, but its kernel knows, and its connections close.
  void exit();
  // What its kernel tells its memory host.
  uint32_t exited() const { return exited_; }
  // Pauses nest, and outlast a crash.
  void pause();
  void resume();
  // Likewise, but only its main loop stands still.
  void hang();
  void unhang();
  // Only its pulse thread stands still, for so long.
  void stall_pulses(Duration length);
  // Only its own wall clock, and not that of its memory host.
  void skew(Duration by) { skew_ = by; }
  // From now on, most requests that write stay in the fabric, and so does all that follows them.
  void hold_writes() { holding_ = true; }
  // Returns whether anything had been held.
  bool release_writes();

  // Each is handled in the next step, and lost if the process dies first.
  void call(Call call) { enqueue(std::move(call)); }
  // Sets `stream`, unless the caller has moved on by then. A refusal fails the run.
  void watch(pod::WatchCall request, pod::WatchSink sink, std::function<bool()> is_current,
             std::optional<pod::CallId>& stream);
  void receive(ServerId from, Bytes message) { enqueue(Message{from, std::move(message)}); }
  void receive(ServerId from, memory::Reply reply);
  // Its pulse thread answers.
  void receive_probe(ServerId from);

 private:
  struct Message {
    ServerId from;
    Bytes bytes;
  };
  struct Answer {
    ServerId from;
    memory::Reply reply;
  };
  using Input = std::variant<Message, Answer, Call>;
  struct Held {
    ServerId memory;
    uint64_t life;
    memory::Request request;
  };

  void post(ServerId memory, memory::Request request) override;
  void send(ServerId process, Bytes message) override;
  void signal(ServerId process, Bytes message) override;
  void probe(ServerId process) override;
  void on_event(Event event, GroupId group, std::string_view detail) override;
  void on_verdict(const pod::Report& verdict) override;
  void on_runs(const std::vector<pod::DaemonRun>& runs) override;
  void on_map(const pod::Layout& layout) override;
  void on_map_forgotten() override;
  void on_superseded(pod::Generation later) override;
  void on_waits(ByteView waits) override { kept_waits_ = waits; }

  void run(pod::Generation generation);
  void carry(Traffic traffic, ServerId to, Bytes message);
  bool should_hold(ServerId memory, const memory::Request& request);
  void enqueue(Input input);
  void wake_after(Instant due);
  void ask_for_core();
  // The pulse thread is charged no CPU.
  void pulse_at(Instant due);
  void pulse();
  // Returns how long it took.
  Duration step();
  // Pays for handling so many bytes, and then sends them.
  template <typename Send>
  void send_after_handling(size_t bytes, Send send);

  Pod& pod_;
  Harness& harness_;
  ServerId id_;
  Launcher launcher_{pod_, id_};
  pod::Layout first_layout_;             // All that its configuration says.
  std::optional<pod::PodMap> kept_map_;  // On its disk.
  bool keeps_disk_;
  std::vector<pod::DaemonRun> kept_runs_;
  Bytes kept_waits_;  // Even through a power cut, so that safety is seen not to rest on their loss.
  std::unique_ptr<pod::Node> node_;
  bool running_ = false;
  pod::Generation generation_;
  bool is_between_programs_ = false;
  bool stepping_ = false;
  uint64_t life_ = 0;
  Instant started_at_;
  uint32_t exited_ = 0;
  uint32_t pauses_ = 0;
  uint32_t hangs_ = 0;
  Instant pulses_stall_until_ = kLongAgo;
  Duration skew_{};
  Duration uptime_at_genesis_{};  // Keeps the monotonic clocks of two processes unrelated.

  std::vector<Input> inbox_;
  Instant next_step_ = kNever;
  bool awaits_core_ = false;
  Instant busy_until_{};  // Within a step: with the work so far.
  uint32_t restless_steps_ = 0;

  Instant next_pulse_ = kNever;
  std::vector<Answer> pulse_inbox_;
  std::vector<ServerId> probers_;  // Those whose probes wait for the end of a pause.

  bool holding_ = false;
  std::vector<Held> held_;
};

}  // namespace tenure::sim
