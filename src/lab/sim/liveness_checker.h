#pragma once

#include "lab/sim/read_back.h"
#include "lab/sim/record_follower.h"
#include "lab/sim/watcher.h"

namespace tenure::sim {

// Checks progress once the faults have ended, and plays the operator where one is needed.
//
// A group that the memories allow to resume must come to settle every epoch on time, under a leader
// that stays, on memories that are whole, with live primaries and a history that reads back. Any
// other group must refuse, and say why.
class LivenessChecker {
 public:
  LivenessChecker(Pod& pod, Auditor& auditor, Clients& clients,
                  const std::deque<Watcher>& server_watchers);

  // Runs the pod until all of that holds, or fails the run with a stall.
  void examine();
  // Adds a condition of rest: `more` says what keeps the pod from it, or nothing.
  void expect(std::function<std::string()> more) { more_ = std::move(more); }
  void expect_on_time(RecordFollower& follower) {
    follower.calm_down();
    follower_ = &follower;
  }
  // Either side may rightly keep a group, and a client's server may not reach it. But leadership
  // must come to rest again, with every group sealing on time.
  void examine_under_cut();

 private:
  // Empty if there is nothing to complain of.
  using Complaint = std::string;

  bool await_rest(absl::FunctionRef<Complaint()> look);
  void extend_deadline();
  Complaint complain();
  Complaint complain_of_resumable(GroupId group, const pod::GroupStatus* status);
  void end_doubts(GroupId group);
  Complaint complain_of_primaries(GroupId group) const;
  Complaint complain_of_strays(GroupId group) const;
  Complaint complain_of_memories(GroupId group, const pod::GroupStatus& status) const;
  Complaint complain_of_refusing(GroupId group);
  bool is_on_time(Epoch settled, Duration detour = {}) const;
  bool is_on_time(GroupId group) const { return is_on_time(watcher_.reached(group)); }
  void ask_status();

  Pod& pod_;
  Harness& harness_;
  Auditor& auditor_;
  Clients& clients_;
  ReadBack read_back_;
  Watcher watcher_;
  const std::deque<Watcher>& server_watchers_;
  const RecordFollower* follower_ = nullptr;
  std::function<Complaint()> more_;
  Instant deadline_;
  pod::PodStatus status_;
  Process* asked_ = nullptr;  // For the status. It may be removed before it answers.
  uint64_t asked_life_ = 0;
  std::map<GroupId, Instant> recover_after_;
  // By shard: the loss that the operator has answered for, and whether the number was free then.
  std::map<uint32_t, std::pair<Epoch, bool>> doubts_ended_;
  std::map<std::pair<GroupId, Epoch>, std::set<uint64_t>> ballots_after_loss_;
};

}  // namespace tenure::sim
