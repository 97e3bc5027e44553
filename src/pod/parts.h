#pragma once

#include "pod/asking/fanout_cache.h"
#include "pod/asking/splitter.h"
#include "pod/asking/watches.h"
#include "pod/leading/rescue.h"
#include "pod/liveness/gossip.h"
#include "pod/map/reconciler.h"
#include "pod/node.h"

namespace tenure::pod {

// The parts of one process, wired together: which of them gets each message, and the order of their
// turns in a step.
struct Node::Parts {
  Parts(const Layout& layout, const Tuning& tuning, ServerId self, uint64_t seed, Now now,
        Network& network, Observer& observer)
      : context(layout, tuning, self, seed, now, network, observer) {}

  void begin_step(Now now);
  Instant end_step();
  CellState* cell_state_in(CellId cell);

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
    const CallId id = context.next_call();
    return begin(id).map([id] { return id; });
  }

  Context context;
  Batcher batcher{context, [this](const Path& from, Item item) { deliver(from, std::move(item)); }};
  Prober prober{context.layout, context.pace, context.clock, context.self};
  Ring ring{context.layout, context.membership, prober, context.home};
  Gossip gossip{context, prober, ring};
  Relays relays{context, batcher, ring};
  CellState home{context, batcher, relays, prober, context.home};
  Rescue rescue{context, prober, [this](CellId cell) {
                  return std::make_unique<CellState>(context, batcher, relays, prober, cell);
                }};
  Router router{context, batcher, prober, ring};
  Splitter splitter{context, router};
  Subscriptions subscriptions{context, batcher, ring};
  FanoutCache fanout_cache{context, batcher, router, subscriptions};
  Watches watches{context, router, subscriptions};
  MapCache map_cache{context, batcher};
  MapLog map_log{context, relays, map_cache};
  Reconciler reconciler{context, ring, splitter, map_log};

 private:
  void deliver(const Path& from, Item item);
  void take(Incoming incoming);
  void beat();
  void clear_stale_routes();
  void follow_map();
  Instant advance();
  void review();
  // Rises with anything that may change who is judged dead, or who should lead.
  uint64_t news() const;
  bool is_on_duty() const;

  WallTime last_beat_ = context.pace.last_beat(context.clock.time());
  uint64_t beats_ = 0;
  uint64_t news_seen_ = 0;
};

}  // namespace tenure::pod
