#pragma once

#include <memory>
#include <tl/expected.hpp>

#include "pod/calls.h"
#include "pod/change_calls.h"
#include "pod/core/tenure_messages.h"
#include "pod/core/verdict_log.h"
#include "pod/layout.h"
#include "pod/list_calls.h"
#include "pod/serve_calls.h"
#include "pod/status.h"
#include "pod/world.h"

namespace tenure::pod {

class Pulser;

// One server's process, as a state machine: events in, effects out. It needs no disk.
//
// One thread owns it, and drives it in steps: begin_step, any number of events and calls, end_step.
// Effects are gathered and leave in end_step, so a step with many events is cheaper than many
// steps. Callbacks run inside a step, and must not call back into the Node.
class Node {
 public:
  template <typename T>
  using Done = std::function<void(T)>;
  using Accepted = tl::expected<CallId, Rejection>;

  // The seed must differ each time that a process starts. The layout may be of any decided
  // map that has this server. The network and the observer must outlive the Node.
  Node(const Layout& layout, const Tuning& tuning, ServerId self, uint64_t seed, Now now,
       Network& network, Observer& observer, Stopwatch stopwatch = stopped_watch, Cores cores = {});
  ~Node();

  void begin_step(Now now);
  // Returns when the next step is due, if no event comes first.
  Instant end_step();
  // For a second thread to drive. Without one the loop pulses by itself, at a higher cost.
  Pulser& pulser();

  // For how long every step has left calls or messages waiting. After a timeout's worth, proposals
  // and reads are refused.
  void note_queue_delay(Duration length);
  void on_message(ServerId from, ByteView message);
  // A connection with that server has closed, or its host has told of an exit. It is only a hint,
  // on which that host is asked.
  void on_closed(ServerId process);
  void on_reply(ServerId memory, memory::Reply reply);

  // `done` runs exactly once for a call that is accepted and not cancelled.
  Accepted propose(ProposeCall call, Done<Answers> done);
  Accepted read(ReadCall call, Done<Answers> done);
  Accepted get_candidates(GetCandidatesCall call, Done<CandidateSets> done);
  Accepted set_candidates(SetCandidatesCall call, Done<SetAnswers> done);
  Accepted shard(const ShardCall& call, Done<ShardAnswer> done);
  Accepted list_shards(const ListShardsCall& call, Done<ShardListing> done);
  // The map does not announce shards that were created by request, and a call that names one of
  // which this process has not heard is rejected. This asks their groups, and so comes first.
  Accepted find_shards(std::span<const uint32_t> shards, Instant deadline,
                       std::function<void()> done);
  Accepted rebalance(RebalanceCall call, Done<Imbalance> done);
  Accepted status(Done<PodStatus> done);
  // The same, without a copy for each of thousands of callers.
  Accepted shared_status(Done<std::shared_ptr<const PodStatus>> done);
  Accepted recover(RecoverCall call, Done<Recovery> done);
  // Tells every group that has one of the memories, and the pod map's log. Yields the groups that
  // did not answer.
  Accepted vouch(VouchCall call, Done<std::vector<GroupId>> done);
  // Yields nothing if the group is unavailable.
  Accepted read_log(LogCall call, Done<std::optional<LogPiece>> done);
  // Done once the change is decided. From then on it is carried out, though the call be cancelled.
  Accepted change(ChangeCall call, Done<Changed> done);
  Accepted watch(WatchCall call, WatchSink sink);
  Accepted follow(FollowCall call, WatchSink sink);
  // Yields what to tell the caller. A rejection that is kBeyondMap becomes kInvalid only once this
  // process has confirmed that its map is the newest. Any other is yielded at once.
  void confirm(Rejection rejection, Done<Rejection> done);
  // From this server's storage daemon. Once its `ttl` has passed and all that had arrived by then
  // has been handed over, whoever reads the daemon's calls says so.
  tl::expected<void, Rejection> keep_alive(const KeepAliveCall& call);
  void note_daemon_silence();
  // The same holds for the requests of a Serve stream.
  Accepted serve(const ServeCall& call, ServeSink sink);
  void take(CallId stream, ServeRequest request);
  // Hand-overs, as in pod/asking/releases.h.
  void listen_for_releases(std::function<void(const ReleaseAsk&)> listener);
  void release(uint32_t shard, Epoch token);
  // What the observer of this server's last process was last told. Before any call of a daemon.
  void recall_runs(std::vector<DaemonRun> runs);
  void recall_waits(ByteView waits);  // Likewise.
  void recall_watermarks(ByteView watermarks, const std::map<GroupId, Epoch>& reaches);
  void resume(CallId watch);
  void cancel(CallId call);

  // Whether this process reaches enough of its cell's memories to lead.
  bool ready() const;
  Readiness readiness() const;
  // Whether other processes wait for it: it leads or sets out to, it is judging a silent cell-mate,
  // or it is their fan-out cache.
  bool is_waited_for() const;
  // Its own server's, as it sees it.
  Unserved unserved() const;
  ServerStatus own_status() const;
  const VerdictLog& verdicts() const;
  // By the newest map that it knows of.
  const Layout& layout() const;
  // Of this run. The memory host of its server should give it out once the process has exited.
  uint32_t incarnation() const;
  // The groups that it leads or is taking over.
  std::vector<GroupStatus> led_groups(bool counts_primaries = false) const;
  // Those that it would lead, if their memories allowed.
  std::vector<GroupStatus> refusing_groups() const;
  // Of the pod map's log, if this process looks after it.
  std::optional<MapStatus> map_status() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tenure::pod
