#pragma once

#include "pod/map/map_log.h"

namespace tenure::pod {

// Nobody leads the map's log between changes, so nobody would notice that one of its memories has
// died or lost its vote, or holds a map of which all who knew have died. So now and then the
// reconciler holds a pre-vote among the map replicas, which takes no permission, and has the log
// led when there is work for a leader. To note in the log how long a memory has been waited for is
// such work, since this process may not last until the wait ends.
//
// A disk that hangs shows only to whoever writes to it, and some hold no group. So a log that
// seems well is led too, if nobody has done so for long.
//
// After a power cut the heirs may have to wait for longer than a reconciler lasts. So their own
// processes look too, and whoever has seen the wait through has the log led.
class MapReplicaWatch {
 public:
  MapReplicaWatch(const Context& context, MapLog& log) : context_(context), log_(log) {}

  // `is_on_duty`: as the reconciler, or as its stand-in.
  void beat(bool is_on_duty, const memory::HostInfo& own_memory);
  // While this process cannot read its board and its asks have to wait, it looks only on duty.
  void note_blindness(bool is_blind) { is_blind_ = is_blind; }

  // By the last pre-vote. Empty unless this process is on duty.
  std::optional<MapStatus> status() const { return is_on_duty_ ? status_ : std::nullopt; }
  // Once after each pre-vote: the map replicas that are no members, and have been of no use for too
  // long.
  std::vector<ServerId> take_lost_spares() { return std::exchange(lost_spares_, {}); }

 private:
  void look();
  void judge(const consensus::PreVote& pre_vote);
  std::string_view why_useless(const consensus::PreVote& pre_vote, ServerId map_replica) const;
  void note_absences(const consensus::PreVote& pre_vote, Instant called_since);
  void note_heirs(const consensus::PreVote& pre_vote);
  consensus::Waited waited() const;
  bool is_lost(ServerId map_replica) const;
  MapStatus assess(const consensus::PreVote& pre_vote) const;
  bool needs_leader(const consensus::PreVote& pre_vote, const MapStatus& status) const;
  void note_ballot(const consensus::PreVote& pre_vote);
  bool is_due_for_trial(const MapStatus& status) const;
  void lead();

  const Context& context_;
  MapLog& log_;
  bool is_on_duty_ = false;
  bool is_blind_ = false;
  // In a new pod no wait can have begun, and the servers are given time to start.
  bool has_seen_all_well_ = context_.current_epoch() == Epoch(0);
  Instant pre_vote_at_ =
      context_.now() + (has_seen_all_well_ ? context_.tuning.patience : context_.tuning.timeout);
  std::optional<Instant> calling_since_;  // Ways to the map replicas are being opened.
  std::unique_ptr<consensus::PreVote> pre_vote_;

  std::map<ServerId, Instant> useless_since_;  // Those that are absent.
  Incarnation own_incarnation_;                // Of this server's memory.
  enum class Heirs { kNone, kWait, kHaveWaited } heirs_{};
  bool was_troubled_ = false;
  bool needed_mending_ = false;
  std::optional<MapStatus> status_;
  bool has_work_ = false;  // For a leader, by the last pre-vote.
  std::vector<ServerId> lost_spares_;

  Ballot ballot_;  // The newest that was seen, and since when.
  Instant ballot_since_ = kNever;

  Instant lead_after_ = kLongAgo;
  int doublings_ = 0;  // Of the pause after leading, while that changes nothing.
};

}  // namespace tenure::pod
