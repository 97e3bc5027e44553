#pragma once

#include "pod/context.h"
#include "pod/messages.h"

namespace tenure::pod {

// How a process learns about other cells, and tells them of its own.
//
// Whoever wants to know about a cell subscribes to its speaker and its leaders, which send a
// summary at every beat. When those stop, it asks every process of the cell at once, so it need not
// wait for a succession there. A cell in which nobody answers is silent, and counts as dead.
class Gossip {
 public:
  explicit Gossip(Context& context);

  // Keeps this cell's news coming for a while.
  void want(CellId cell);
  void want_all();
  void on_signal(ServerId from, const Signal& signal);

  // The home cell's first process in line, and whether its board has all of this period's beats.
  void set_home(ServerId speaker, bool complete);
  void beat();
  // Returns when to call again.
  Instant advance();

  // Whether a cell has fallen silent since this was last asked.
  bool take_news() { return std::exchange(news_, false); }
  bool has_subscribers() const { return !subscribers_.empty(); }
  // Whether the cell is silent, or has no process that is fit to lead.
  bool needs_rescue(CellId cell) const;
  // Who acts for a cell: its speaker, or else that of the next cell which needs no rescue.
  ServerId stand_in(CellId cell) const;
  // Direct, unless the process is seen alive and yet does not answer.
  Path path_to(ServerId process) const;

 private:
  struct Cell {
    Instant wanted_until = kLongAgo;
    Instant heard = kLongAgo;
    Instant swept = kLongAgo;
    std::optional<Instant> overdue_since;
    bool silent = false;
    ServerId speaker;
    ServerId informant;  // Any process there that answers.
  };
  struct Peer {
    Instant heard = kLongAgo;
    Instant asked = kLongAgo;
    Instant unanswered_since = kNever;
    Instant needed_until = kLongAgo;
  };

  Instant tend(CellId cell);
  void subscribe(CellId cell);
  void sweep(CellId cell, Duration every);
  void take(ServerId from, const Summary& summary);
  Instant publish();
  Summary summarise() const;
  void signal(ServerId to, std::optional<Summary> summary);
  bool answers(ServerId process) const;

  Context& context_;
  std::vector<Cell> cells_;
  std::vector<Peer> peers_;
  Instant tend_at_ = kLongAgo;
  bool news_ = false;

  std::map<ServerId, Instant> subscribers_;  // And when each subscription ends.
  bool complete_ = false;
  Instant publish_at_ = kNever;
  bool published_complete_ = false;
  uint64_t published_leader_changes_ = 0;
  Bytes published_claims_;
};

}  // namespace tenure::pod
