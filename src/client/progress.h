#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "tenure.pb.h"

namespace tenure::client {

// The longest that a group may take over an epoch before it counts as stalled. A pod whose log is
// ahead of its clocks goes at half pace.
inline Duration longest_wait(Duration epoch_length, Duration stale_after) {
  return epoch_length * 2 + stale_after;
}

// How far a watch has come in each group, and which groups are overdue. No I/O.
//
// An epoch's changes are the same from every server, so several streams may feed one watch: the
// first to bring the next epoch counts. One of them is the main stream.
class Progress {
 public:
  enum class Verdict { kNext, kRepeat, kGap };
  struct Overdue {
    std::vector<uint32_t> groups;    // On the main stream.
    size_t helped = 0;               // How many of those are on time through another.
    std::vector<uint32_t> unhelped;  // The rest.
  };

  // `request` must name its groups.
  Progress(v1::WatchRequest request, Duration epoch_length, Instant now);

  std::vector<uint32_t> groups() const;
  size_t size() const { return groups_.size(); }
  // Whether each has had its first epoch, which lists all its shards and is dear to fetch again.
  bool has_every_group() const { return without_epoch_ == 0; }
  // The group's newest epoch from any stream. 0: none yet.
  uint64_t reached(uint32_t group) const;
  // The streams that carry on where these groups have got to.
  std::vector<v1::WatchRequest> requests(const std::vector<uint32_t>& groups) const;

  // `whole`: it is the group's first on a stream that did not resume, and so lists no changes.
  // `skipped`: as in a Settled.
  Verdict receive(uint32_t group, uint64_t epoch, bool on_main, Instant now, bool whole = false,
                  uint64_t skipped = 0);
  // The main stream starts afresh, and is given time.
  void restart_main(Instant now);
  // When the main stream next owes an epoch of some group.
  Instant first_due() const;
  Overdue overdue(Instant now, Duration margin) const;
  // A group that has had no epoch, from any stream, for its longest_wait.
  std::optional<uint32_t> stalled(Instant now, Duration stale_after) const;

 private:
  struct Mark {
    uint64_t epoch = 0;  // 0: none yet.
    Instant at;
  };
  struct Group {
    Mark any;
    Mark main;
  };

  void note_tick(uint64_t epoch, Instant now);
  Instant next_due(Mark mark) const;

  v1::WatchRequest request_;
  Duration epoch_length_;
  std::map<uint32_t, Group> groups_;
  size_t without_epoch_ = 0;
  // The newest epoch seen, and when it ticked, judging by the promptest arrivals so far. Unlike the
  // genesis time, this needs no agreement between the client's clock and the pod's.
  Mark tick_;
};

}  // namespace tenure::client
