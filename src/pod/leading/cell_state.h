#pragma once

#include "pod/leading/grace.h"
#include "pod/leading/group_state.h"
#include "pod/leading/help_caller.h"
#include "pod/leading/succession.h"
#include "pod/liveness/monitor.h"

namespace tenure::pod {

// A process's presence in one cell, its own or one that it rescues: a place on the board, and a
// group state for each group.
//
// A cell has one leader, the first in the succession order of those on the board, and it leads all
// of the cell's groups. The others, each in turn, try any group that it leaves without a leader.
// But while some group is held up, each has an order of its own, so that it takes no other along.
class CellState {
 public:
  struct Claim {
    GroupId group;
    Ballot ballot;
  };
  // What a look at the board has shown, for the membership view and the routes.
  struct Review {
    std::vector<Monitor::Finding> findings;
    std::vector<Claim> claims;
  };

  CellState(const Context& context, const LeaderServices& services, Prober& prober, CellId cell);

  // A step's work is shared among all the `cells` in which this process is present.
  void begin_step(size_t cells);
  // Follows the context's layout: opens and closes group states.
  void rearrange();
  void beat();
  // Judges the cell's processes and decides what to campaign for, if there is `news` or the board
  // has some. `is_well`: this process is prompt in some cell.
  Review review(bool news, bool is_well);
  // Returns when to call again.
  Instant advance();
  // Tells the board what it leads now. Returns whether that calls for a beat out of turn.
  bool note_claims();
  // The others have had their turns, so a group without a holder is tried at once.
  void set_overdue(bool is_overdue) { is_overdue_ = is_overdue; }
  // Unless there are none, it is unfit here while it reaches none of these memories.
  void set_needed(std::vector<ServerId> memories) { needed_ = std::move(memories); }
  // Whether a pre-vote has yet to show if it can lead some group.
  bool is_trying() const;

  GroupState* group_state(GroupId group);
  const std::vector<std::unique_ptr<GroupState>>& group_states() const { return group_states_; }
  Board& board() { return board_; }
  Monitor& monitor() { return monitor_; }
  CellId cell() const { return cell_; }
  // As those off the board are to see it: one that reads the board can judge and act for the cell.
  Fitness fitness() const {
    return board_.fitness() == Fitness::kUnfit ? fitness_ : std::min(fitness_, Fitness::kSlow);
  }
  // Whether it comes first in the succession order, among the cell's own processes.
  bool leads_cell() const { return leads_cell_; }
  bool leads_any_group() const { return std::ranges::any_of(rounds_, std::identity()); }
  std::vector<ServerStatus> server_statuses() const;

 private:
  // Of one group.
  struct Turn {
    Instant held_at;                  // When it was last seen to have a holder.
    Instant outranked_at = kLongAgo;  // When this process last did not come first for it.
  };

  // In turn, for as long as the step has effort left.
  Instant advance_group_states();
  void open_group_states();
  std::vector<Claim> consider();
  // Returns the claim that stands on the group, if any.
  std::optional<Ballot> consider(size_t slot, std::span<const Contender> ranking, size_t place);
  bool is_led_unseen(const GroupState& group_state);
  Duration sync_time() const;
  // This process first, then the others present, with their claims on any group.
  std::vector<Contender> contenders() const;
  // Without a slot, the highest.
  std::optional<Ballot> claim_of(ServerId process, std::optional<size_t> slot) const;
  const Holdups& holdups_of(ServerId process) const;
  bool is_mid_epoch() const;
  bool is_of_use() const;
  bool is_on_probation() const;

  const Context& context_;
  const LeaderServices& services_;
  Prober& prober_;
  CellId cell_;
  Board board_;
  Monitor monitor_;
  Grace grace_{context_.pace};
  std::vector<std::unique_ptr<GroupState>> group_states_;
  std::vector<Turn> turns_;
  std::vector<uint64_t> rounds_;
  size_t next_slot_ = 0;
  uint64_t effort_left_ = 0;  // In this step.
  uint64_t membership_seen_ = 0;
  Fitness fitness_ = Fitness::kUnfit;
  Holdups holdups_;
  bool leads_cell_ = false;
  bool is_overdue_ = false;
  std::vector<ServerId> needed_;
  HelpCaller help_caller_{context_, services_.membership, services_.batcher, cell_};
  const Instant began_ = context_.now();
};

}  // namespace tenure::pod
