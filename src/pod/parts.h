#pragma once

#include "pod/asking/fanout_cache.h"
#include "pod/asking/releases.h"
#include "pod/asking/shared_status.h"
#include "pod/asking/splitter.h"
#include "pod/asking/watches.h"
#include "pod/leading/rescue.h"
#include "pod/liveness/rounds.h"
#include "pod/map/map_check.h"
#include "pod/map/reconciler.h"
#include "pod/map/recovery_gate.h"
#include "pod/map/switching.h"
#include "pod/node.h"
#include "pod/serving/daemon_stream.h"
#include "pod/wait_keeper.h"

namespace tenure::pod {

// The parts of one process, wired together: which of them gets each message, and the order of their
// turns in a step.
struct Node::Parts {
  Parts(const Layout& layout, const Tuning& tuning, ServerId self, uint64_t seed, Now now,
        Network& network, Observer& observer, Stopwatch stopwatch, Cores cores);

  void begin_step(Now now);
  Instant end_step();
  CellState* cell_state_in(CellId cell);
  bool leads() const;
  // Work on the pod map goes on from beat to beat, so a process that is asked for it does not rest.
  void stay_awake() { restless_until_ = clock.now() + context.pace.long_patience(); }

  template <typename Visit>
  void for_each_cell_state(Visit visit) {
    visit(home);
    for (const auto& [cell, rescued_cell] : rescue.rescued_cells()) visit(*rescued_cell.cell_state);
  }

  template <typename Condition>
  std::vector<GroupStatus> statuses_where(Condition condition, bool counts_primaries = false) {
    std::vector<GroupStatus> groups;
    for_each_cell_state([&](const CellState& cell_state) {
      for (const auto& group_state : cell_state.group_states()) {
        if (std::invoke(condition, *group_state))
          groups.push_back(group_state->status(counts_primaries));
      }
    });
    return groups;
  }

  template <typename Begin>
  Node::Accepted accept(Begin begin) {
    const CallId id = call_ids.next();
    return begin(id).map([id] { return id; });
  }

  // A part can write only what it is given without const. Those below read the map, the clock, the
  // membership view and the routes, and say what they have found. Only this class writes them.
  Layout layout;
  const Tuning tuning;
  Network& network;
  Observer& observer;
  HostClocks host_clocks{Memories::longest_quiet(tuning)};
  Clock clock;
  const Context context;
  Pulser pulser{context.pace, {clock.monotonic(), clock.time()}};
  Membership membership{layout,       context.pace,        clock,
                        context.self, context.incarnation, context.tuning.machine};
  Routes routes{layout, clock, membership};
  DaemonRuns runs{std::bind_front(&Observer::on_runs, &observer)};
  DaemonMonitor daemons{layout, tuning, clock, membership, context.self, runs};
  Eligibility eligibility{layout, tuning, membership, daemons};
  CopyReports copy_reports{layout, clock, membership};
  Admission admission{layout, tuning, clock};
  CallIds call_ids;

  PacketScheduler scheduler{context.pace, clock, context.self};
  Memories memories{tuning, clock, host_clocks, network, scheduler, mix(context.seed + 2)};
  Watermarks watermarks{context, network, observer};
  Batcher batcher{context, network, memories, watermarks, std::bind_front(&Parts::deliver, this)};
  Prober prober{layout, context.pace, clock, scheduler, context.self};
  Ring ring{layout, membership, prober, context.home};
  Rounds rounds{
      context,   membership,
      routes,    network,
      scheduler, prober,
      ring,      [this](ServerId mate, ByteView round) {
        batcher.send({mate, mate}, round); }};
  Relays relays{context, routes, memories, batcher, scheduler, ring};

  std::map<GroupId, consensus::Waits> waits;
  const LeaderServices services{membership, daemons,  routes,     eligibility,
                                admission,  memories, batcher,    relays,
                                observer,   waits,    watermarks, copy_reports};
  CellState home{context, services, prober, pulser, scheduler, context.home};
  Rescue rescue{context, membership, routes, prober, ring, [this](CellId cell) {
                  return std::make_unique<CellState>(context, services, prober, pulser, scheduler,
                                                     cell);
                }};

  Subscriptions subscriptions{context, membership, batcher, prober, ring};
  Router router{context, membership, routes, subscriptions, batcher, prober, ring};
  Splitter splitter{context, membership, admission, router, watermarks};
  SharedStatus shared_status{context, call_ids, splitter};
  Releases releases{context, router, daemons};
  Feeds feeds{context, router, subscriptions};
  FanoutCache fanout_cache{context, membership, batcher, subscriptions, feeds};
  Watches watches{context, router, feeds, runs};
  DaemonStream daemon_stream{
      {{context, membership, call_ids, splitter}, watches, releases, router, routes},
      membership,
      daemons};

  MapCache map_cache{context, memories, observer, batcher};
  MapLog map_log{context, relays, map_cache, watermarks};
  MapCheck map_check{context, map_log};
  Reconciler reconciler{context, membership, call_ids, ring, splitter, map_log, batcher};
  RecoveryGate recovery_gate{context, call_ids, splitter, map_check, map_cache};
  SwitchWatch switch_watch{context, memories, observer};
  WaitKeeper wait_keeper{context, observer, waits, map_log};

 private:
  void deliver(const Path& from, Item item);
  void take(Incoming incoming);
  void take(const CellState::Review& review);
  void take(ServerId from, const ProbeReply& reply);
  void beat();
  uint32_t shares();
  Instant plan_next_beat();
  void clear_stale_routes();
  void tend_notices();
  void follow_map();
  Instant advance();
  Instant advance(CellState& cell_state);
  Instant spread_news();
  void review();
  // Rises with anything that may change who is judged dead, or who should lead.
  uint64_t news() const;
  bool leads_own_cell() const;

  WallTime last_beat_ = context.pace.last_beat(clock.time());
  WallTime next_beat_ = last_beat_ + context.pace.beat;
  WallTime wakes_for_beat_ = next_beat_;  // Later, if it rests.
  Instant followed_at_ = clock.now();     // When it last did not lead its cell, or was blind.
  Instant missed_own_pulse_at_ = clock.now();
  Instant steady_at_ = kLongAgo;  // When it had last missed none for a timeout.
  Instant restless_until_ = kLongAgo;
  ServerId last_restarted_;
  uint64_t beats_ = 0;
  uint64_t changes_seen_ = 0;
  uint64_t news_seen_ = 0;
  WallTime suspicion_seen_;
  Instant death_seen_ = kLongAgo;
};

}  // namespace tenure::pod
