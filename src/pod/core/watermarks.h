#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/lifetime.h"
#include "pod/core/context.h"
#include "pod/core/watermark_messages.h"
#include "pod/world.h"

namespace tenure::pod {

// How far this process knows each log to be decided, that of the pod map too. A watermark only
// rises, and only by what was decided, so any source may raise it in any order.
//
// A process learns from its own decisions and from every response that it gets. It tells its
// cell-mates of its own within a beat, and the other servers in turn. When it starts it asks its
// cell-mates and some dozens of others about its cell's groups. For an Inquiry it asks all. Nothing
// here depends on who is thought to be alive or to lead.
//
// A process has *followed* a group once it has seen that decide. Its watermark is then above all
// that its server ever decided there. Any process may rescue any group, so it follows them all. It
// keeps those watermarks in a file, and decides nothing in their groups that is more than a few
// seconds beyond the newest of them. Without the file it works as well, but a recovery must ask the
// operator.
class Watermarks {
 public:
  // The processes that may have led a group further than is known.
  struct Unaccounted {
    std::set<ServerId> silent;
    std::set<ServerId> forgetful;
  };

  Watermarks(const Context& context, Network& network, Observer& observer);

  // By the processes that run.
  GroupWatermark of(GroupId group) const;
  // By their earlier runs too.
  consensus::Watermark highest(GroupId group) const;
  // Whether this process may decide that epoch now. If it is further than the file would show after
  // a crash, the group is first taken out of the file. No disk holds that up for over a second.
  bool prepare_to_decide(GroupId group, Epoch epoch);
  // Whether the pod's time has kept pace with a monotonic clock, since a process that still runs or
  // its informant last saw the group decide.
  bool has_kept_time(GroupId group) const;
  // These three go by the answers since forget_answers().
  Unaccounted unaccounted_for(GroupId group) const;
  // The highest epoch that the others may have settled, though no watermark shows it.
  Epoch may_have_reached(GroupId group) const;
  // Whether every process has run since it last saw the group decide, and none has set out beyond
  // the pod's time. No clock can then show more than the watermarks do.
  bool is_known_first_hand(GroupId group) const;
  void forget_answers(GroupId group) { answers_.erase(group); }
  // What the observer of this server's last process was last told.
  void recall(ByteView kept);
  // By what this process has seen for itself.
  void raise(GroupId group, const consensus::Watermark& watermark);
  // Calls back in a later step, once all servers have answered or Pace::inquiry has passed.
  void ask_peers(GroupId group, Lifetime::Watch caller, std::function<void()> done);
  // A process that has just started takes no group of its cell over before it knows as much as one
  // that has run on, or all that it has asked have had time to answer. Old copies that have their
  // witnesses get no Inquiry.
  bool awaits_first_news(GroupId group) const;

  void take(const GroupWatermark& told);
  void take(ServerId from, const WatermarkRequest& request);
  void take(ServerId from, const WatermarkNews& news);
  void beat();

 private:
  using Account = WatermarkNews::Account;

  // The groups that ask within one beat share a round.
  struct Round {
    std::set<GroupId> groups;
    std::vector<std::pair<Lifetime::Watch, std::function<void()>>> callers;
    std::set<ServerId> unheard;
    Instant ask_at = kLongAgo;
    Instant ends_at = kNever;
  };

  // The decisions that one leader has told of in a row.
  struct Streak {
    ServerId leader;
    consensus::Position last;
    int length = 0;
  };

  GroupWatermark with_checksum(GroupId group, const consensus::Watermark& watermark) const;
  bool is_peer(ServerId server) const;
  void merge(std::map<GroupId, GroupWatermark>& into, const GroupWatermark& told) const;
  uint64_t epochs_between_writes() const;
  uint64_t reach_of(uint64_t kept_mark) const;
  Account account_of(GroupId group) const;
  std::map<ServerId, std::optional<Account>> accounts_of(GroupId group) const;
  bool is_covered_by(GroupId group, uint64_t mark) const;
  void follow(GroupId group);
  bool is_fresh(ServerId leader, const GroupWatermark& decided);
  void keep();
  void write_file();
  Epoch timed_epoch(GroupId group) const;
  void time_from(GroupId group, Epoch epoch);
  void tell_peers();
  void begin_round();
  void ask(uint64_t id, Round& round);
  void end_round(uint64_t id);
  void send(ServerId to, Bytes message);

  const Context& context_;
  Network& network_;
  Observer& observer_;
  std::map<GroupId, GroupWatermark> known_;
  std::map<GroupId, GroupWatermark> recalled_;
  std::set<GroupId> followed_;
  std::set<GroupId> seen_;  // Those of them that this run has seen decide.
  Epoch recalled_reach_;    // Of the earlier runs.
  bool has_news_ = false;   // The file may lack something.
  bool is_file_due_ = false;
  std::map<GroupId, Streak> streaks_;
  std::map<GroupId, uint64_t> kept_marks_;      // For each group in the file, the file's newest.
  std::map<GroupId, uint64_t> oldest_on_disk_;  // Of those that a crash could leave in the file.
  Instant writing_since_ = kLongAgo;
  std::map<GroupId, Epoch> furthest_;                   // That this process has set out to decide.
  std::map<GroupId, std::pair<Epoch, Instant>> timed_;  // On the monotonic clock.
  std::map<GroupId, std::map<ServerId, std::optional<Account>>> answers_;
  std::map<GroupId, bool> untold_;  // Whether this process has decided there.
  uint64_t turn_ = context_.self.value;
  std::set<GroupId> first_asked_;  // Until that round ends.
  Round next_round_;
  std::map<uint64_t, Round> rounds_;
  // An answer to an earlier run of this process must not pass for one to this run.
  uint64_t last_id_ = uint64_t{context_.incarnation} << 32;
  const uint64_t first_id_ = last_id_ + 1;
};

}  // namespace tenure::pod
