#pragma once

#include "pod/leading/office.h"
#include "pod/leading/succession.h"
#include "pod/liveness/board.h"

namespace tenure::pod {

// A process's presence in one cell, its own or one that it rescues: a place on the board, and an
// office for each group.
class Station {
 public:
  Station(Context& context, Courier& courier, Relays& relays, CellId cell);

  void begin_step() { effort_in_step_ = 0; }
  // Follows the context's layout: opens and closes offices.
  void rearrange();
  void beat();
  // `attentive`: others depend on this process to know promptly who is alive here.
  void pulse(bool attentive);
  // `news`: something has been learnt that a seal may be waiting for. Returns when to call again.
  Instant advance(bool attentive, bool news);

  Office* office(GroupId group);
  const std::vector<std::unique_ptr<Office>>& offices() const { return offices_; }
  const Board& board() const { return board_; }
  Board& board() { return board_; }
  CellId cell() const { return cell_; }
  bool leads() const { return leads_; }
  // Whether every group has the leader that it should, and they and the speaker have beaten.
  bool is_calm() const;
  // Someone outside misses this cell's speaker, so the board deserves a look.
  void alert();
  // Whether a group that this process leads has yet to settle the tick that is at hand.
  bool is_sealing() const;
  // Whether the last advance() found the board changed.
  bool had_news() const { return had_news_; }
  // The first in line of the cell's processes that are not even late. It may be empty while warming
  // up.
  std::optional<ServerId> speaker() const { return speaker_; }
  std::vector<ServerStatus> census() const;

 private:
  // In turn, for as long as the step has effort left.
  Instant advance_offices();
  void open_offices();
  void consider();
  void consider(size_t slot, std::span<const Contender> contenders);
  // This process first, then the others heard since. Without a slot, claims on any group count.
  std::vector<Contender> contenders(std::optional<size_t> slot, Instant heard_since) const;
  void note_false_alarms(std::span<const Contender> line);
  bool gathers_from(const Contender& self, const Contender& holder) const;
  bool is_mid_epoch() const;
  bool must_stay_awake() const;

  Context& context_;
  Courier& courier_;
  Relays& relays_;
  CellId cell_;
  Board board_;
  std::vector<std::unique_ptr<Office>> offices_;
  std::vector<Instant> held_at_;  // When each group was last seen to have a holder.
  std::vector<uint64_t> rounds_;
  std::optional<Instant> considered_;
  size_t next_slot_ = 0;
  uint64_t effort_in_step_ = 0;
  std::vector<ServerId> relied_on_;  // The speaker and the leaders.
  std::optional<ServerId> missed_;   // The last speaker to have dropped out of the line.
  Instant missed_at_;
  Grace::Hindsight hindsight_{context_.tuning, context_.cadence};
  Instant alert_until_ = kLongAgo;
  bool unsettled_ = true;
  bool pulsed_ = false;
  bool leads_ = false;
  bool had_news_ = false;
  std::optional<ServerId> speaker_;
};

}  // namespace tenure::pod
