#pragma once

#include "pod/leading/group_state.h"
#include "pod/leading/rank.h"
#include "pod/liveness/monitor.h"

namespace tenure::pod {

// A process's presence in one cell, its own or one that it rescues: a place on the board, and a
// group state for each group.
//
// It ranks those on the board, and lets each group campaign when its Turn comes. So in time the
// first in rank leads all of the cell's groups that it can.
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

  CellState(const Context& context, const LeaderServices& services, Prober& prober, Pulser& pulser,
            PacketScheduler& scheduler, CellId cell);

  // A step's work is shared among all the `cells` in which this process is present.
  void begin_step(size_t cells);
  // Follows the context's layout: opens and closes group states.
  void rearrange();
  void beat();
  // Judges the cell's processes and decides what to campaign for, if there is `news` or the board
  // has some.
  Review review(bool news, Monitor::Reach best);
  // Returns when to call again.
  Instant advance();
  // Tells the board what it leads now.
  void note_claims();
  // It has waited for its rank off the board, so it does not wait for that again.
  void set_has_waited(bool has_waited) { has_waited_ = has_waited; }
  // Whether a pre-vote has yet to show if it can lead some group.
  bool is_trying() const;
  bool hears_any_memory() const;
  bool campaigns() const { return std::ranges::any_of(group_states_, &GroupState::is_candidate); }

  GroupState* group_state(GroupId group);
  const std::vector<std::unique_ptr<GroupState>>& group_states() const { return group_states_; }
  Board& board() { return board_; }
  Monitor& monitor() { return monitor_; }
  CellId cell() const { return cell_; }
  // Whether it reaches no majority of the cell's memories.
  bool is_blind() const { return is_blind_; }
  // Whether no group is overdue, and this process can vouch for that: a mere claim is no proof.
  bool is_in_order() const;
  // Whether it ranks first among the cell's own processes.
  bool leads_cell() const { return leads_cell_; }
  bool leads_any_group() const { return std::ranges::any_of(rounds_, std::identity()); }
  std::vector<ServerStatus> server_statuses() const;

 private:
  // In turn, for as long as the step has effort left.
  Instant advance_group_states();
  Instant deferred_work_due();
  // That of the group whose turn it is, if it has any, and beside it that of the groups that
  // follow. Returns for how many groups it has worked.
  size_t do_deferred_work();
  void open_group_states();
  std::vector<Claim> consider();
  // Returns the claim that stands on the group, if any.
  std::optional<Ballot> consider(size_t slot, std::span<const Contender> ranked,
                                 Duration sync_time);
  bool is_led_out_of_sight(size_t slot);
  bool awaits_first_member() const;
  Duration sync_time() const;
  // This process and the others that are present, by rank.
  std::vector<Contender> contenders() const;
  std::span<const uint64_t> rounds_of(ServerId process) const;
  bool is_mid_epoch() const;
  bool has_better_judge() const;

  const Context& context_;
  const LeaderServices& services_;
  Prober& prober_;
  CellId cell_;
  Board board_;
  Monitor monitor_;
  std::vector<std::unique_ptr<GroupState>> group_states_;
  std::vector<Turn> turns_;
  std::vector<uint64_t> rounds_;
  size_t next_slot_ = 0;
  uint64_t effort_left_ = 0;  // In this step.
  uint64_t membership_seen_ = 0;
  Instant next_turn_ = kNever;
  Instant gathers_work_until_ = kNever;
  bool is_blind_ = true;
  bool leads_cell_ = false;
  bool has_overdue_group_ = true;
  bool has_waited_ = false;
};

}  // namespace tenure::pod
