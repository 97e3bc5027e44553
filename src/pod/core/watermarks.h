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
// A server's *reach* in a group is an epoch beyond which it has settled none there. A recovery asks
// the operator unless every process knows its reach, since any may rescue any group. A process
// knows it once it has seen a record decided that was written after its own start. It raises the
// reach before it decides, in RAM that its successors inherit until the machine stops. No file on
// a disk can stand in for that, since it may be an old image, or have missed its last writes.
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
  // To be called before this process settles that epoch.
  void extend_reach(GroupId group, Epoch epoch);
  // A server cannot be asked once it is removed. But it has settled nothing after the record of
  // its removal, so the reach of whoever has led beyond that covers it.
  void note_removals(GroupId group, uint32_t in_log) { removals_[group] = in_log; }
  // The most that this process, or one that has answered since forget_answers(), has noted.
  uint32_t removals_covered(GroupId group) const;
  // Whether the pod's time has kept pace with a monotonic clock, since a process that still runs or
  // its informant last saw the group decide.
  bool has_kept_time(GroupId group) const;
  // By the answers since forget_answers(). A reach beyond the pod's time accounts for nothing.
  Unaccounted unaccounted_for(GroupId group) const;
  // The furthest of those that account for their servers.
  Epoch accounted_reach(GroupId group) const;
  void forget_answers(GroupId group) { answers_.erase(group); }
  // What the observer of this server's last process was last told.
  void recall(ByteView kept, const std::map<GroupId, Epoch>& reaches);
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
  // The groups that ask within one beat share a round.
  struct Round {
    std::set<GroupId> groups;
    std::vector<std::pair<Lifetime::Watch, std::function<void()>>> callers;
    std::set<ServerId> unheard;
    Instant ask_at = kLongAgo;
    Instant ends_at = kNever;
  };

  // One leader's answer to this run, and the decisions that it has told of since.
  struct Streak {
    ServerId leader;
    uint64_t request = 0;
    Instant asked_at = kLongAgo;  // On the monotonic clock.
    consensus::Position last;
    int length = 0;
  };

  GroupWatermark with_checksum(GroupId group, const consensus::Watermark& watermark) const;
  bool is_peer(ServerId server) const;
  void merge(std::map<GroupId, GroupWatermark>& into, const GroupWatermark& told) const;
  void follow(GroupId group);
  void take_decision(ServerId leader, const GroupWatermark& decided);
  void begin_streak(ServerId from, const WatermarkNews& answer);
  std::optional<WatermarkNews::Reach> own_reach(GroupId group) const;
  std::map<ServerId, std::optional<WatermarkNews::Reach>> reaches_in(GroupId group) const;
  bool accounts(const std::optional<WatermarkNews::Reach>& reach) const;
  void keep();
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
  std::set<GroupId> filed_;  // The groups in the file.
  uint64_t filed_mark_ = 0;  // The newest that this run has put there.
  bool has_news_ = false;    // The file may lack something.
  bool is_file_due_ = false;
  Instant filed_at_ = kLongAgo;
  std::set<GroupId> seen_;             // This run has seen them decide.
  std::map<GroupId, Streak> streaks_;  // For the others.
  std::map<GroupId, Epoch> furthest_;
  std::set<GroupId> accounted_;  // There, that is the reach.
  std::map<GroupId, uint32_t> removals_;
  std::map<GroupId, std::pair<Epoch, Instant>> timed_;  // On the monotonic clock.
  std::map<GroupId, std::map<ServerId, std::optional<WatermarkNews::Reach>>> answers_;
  // With what this process has decided there, if anything.
  std::map<GroupId, std::optional<consensus::Position>> untold_;
  uint64_t turn_ = context_.self.value;
  std::set<GroupId> first_asked_;  // Until that round ends.
  Round next_round_;
  std::map<uint64_t, Round> rounds_;
  // An answer to an earlier run of this process must not pass for one to this run.
  uint64_t last_id_ = uint64_t{context_.incarnation} << 32;
  const uint64_t first_id_ = last_id_ + 1;
  uint64_t last_streak_id_ = last_id_ + (uint64_t{1} << 31);
};

}  // namespace tenure::pod
