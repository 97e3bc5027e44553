#pragma once

#include "lab/sim/clients.h"

namespace tenure::sim {

// A client that keeps every group's table by folding its records. It checks that they come with no
// gap and no repeat, wherever it resumes, and has all that its tables then say checked.
class RecordFollower {
 public:
  // A restless one stalls, changes server and starts afresh at random. Any other moves only off a
  // dead server.
  RecordFollower(Pod& pod, Auditor& auditor, Clients& clients, bool is_restless);

  void calm_down() { is_restless_ = false; }
  // Meanwhile it says that it has no room.
  void hold(bool is_held) { is_held_ = is_held; }
  void move_to(Process& process);
  const Process& via() const { return *via_; }
  const ownership::Follower& of(GroupId group) const { return followers_[group.value]; }
  // The last epoch that the group's table has settled, or 0.
  Epoch reached(GroupId group) const { return of(group).table().settled(); }
  size_t tables_taken() const { return tables_taken_; }

 private:
  void forget();
  void look_around();
  void take(ByteView bytes);
  void check(GroupId group, const ownership::Table& table);

  Pod& pod_;
  Harness& harness_;
  Auditor& auditor_;
  Clients& clients_;
  bool is_restless_;
  std::vector<ownership::Follower> followers_;  // By group.
  size_t tables_taken_ = 0;

  Process* via_ = nullptr;
  uint64_t via_life_ = 0;
  std::optional<pod::CallId> stream_;
  uint64_t streams_opened_ = 0;
  AnswerChecker::Moment asked_at_ = 0;
  bool stalled_ = false;
  bool is_held_ = false;
};

}  // namespace tenure::sim
