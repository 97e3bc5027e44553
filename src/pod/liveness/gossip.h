#pragma once

#include "pod/liveness/cells.h"
#include "pod/liveness/peers.h"

namespace tenure::pod {

// How a process learns about other cells.
//
// Whoever wants to know about a cell subscribes to its speaker and its leaders, which send a
// summary at every beat. When those stop, it asks every process of the cell at once, so it need not
// wait for a succession there. A cell in which nobody answers is silent, and soon counts as dead.
//
// In a large pod only a hub does that for every cell, and the others subscribe to the hub. It is
// the speaker of the first cell that is not silent. Anyone else who is asked passes its news on.
class Gossip {
 public:
  explicit Gossip(Context& context);
  // Follows the context's layout.
  void rearrange();

  // These keep news coming for a while: straight from one cell, or of all in any way.
  void want(CellId cell);
  void want_all();
  // Of all, and promptly of their leaders.
  void want_routes();

  // This process has begun to follow the pod through us, and may well be its cell's new speaker.
  void on_follower(ServerId from);
  void on_summary(ServerId from, ByteView summary);
  // Sends a summary, and with it renews any subscription to that process.
  void tell(ServerId to, Bytes summary) { peers_.tell(to, std::move(summary)); }
  // Asks for a summary, which makes a resting process look at its board.
  void ask(ServerId process) { peers_.ask(process); }

  void set_home_speaker(std::optional<ServerId> speaker);
  // Once each time that this process becomes the speaker: the hub, which should be sent a summary.
  std::optional<ServerId> take_hub_to_greet();
  void pulse();
  // Returns when to call again.
  Instant advance();

  // Rises whenever a group or a cell is heard to have a new leader.
  uint64_t leader_changes() const { return context_.roster.leader_changes() + lead_changes_; }
  // Whether a cell has fallen silent, or been found dead, since this was last asked.
  bool take_news() { return std::exchange(news_, false); }
  // Whether no news is wanted.
  bool is_idle() const { return any_wanted_until_ < context_.now(); }
  const Cells& cells() const { return cells_; }
  // Direct, unless the process is seen alive and yet does not answer.
  Path path_to(ServerId process) const;

 private:
  using Cell = Cells::Cell;

  void want(CellId cell, Instant until);
  // In hub.cc, with take_hub_to_greet() and on_follower().
  void find_hub();
  void watch_wards();

  Instant tend(CellId cell);
  Instant tend_overdue(CellId cell);
  void subscribe(CellId cell);
  void subscribe_to_rescuers(CellId cell);
  bool sweep(CellId cell, Duration every);
  void take(const CellView& view, std::optional<ServerId> first_hand_from);

  Context& context_;
  Cells cells_{context_};
  Peers peers_{context_};
  SweepBudget sweeps_{context_};
  CellId last_swept_;
  Grace::Hindsight hindsight_{context_.tuning, context_.cadence};
  Instant tend_at_ = kLongAgo;

  Instant all_wanted_until_ = kLongAgo;
  Instant routes_wanted_until_ = kLongAgo;
  Instant any_wanted_until_ = kLongAgo;

  std::optional<ServerId> hub_;  // Unless it is this process.
  bool is_hub_ = false;
  bool knows_speaker_ = false;
  bool is_new_speaker_ = false;
  Instant callers_until_ = kLongAgo;  // A hub sweeps no cell while speakers are calling on it.

  uint64_t lead_changes_ = 0;
  bool news_ = false;
};

}  // namespace tenure::pod
