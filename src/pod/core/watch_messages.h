// What watches, fan-out caches and leaders say to each other. docs/architecture.md tells the whole.
//
// A watch stands at some topic in each group. The answer for a topic names the next one, and has a
// page with what lies between. An answer stays true for ever, so anybody may keep it and pass it
// on.
#pragma once

#include <map>

#include "pod/calls.h"
#include "pod/core/group_set.h"

namespace tenure::pod {

// What the pages hold. pod/core/page.h has their bytes.
struct Channel {
  enum class Kind : uint8_t {
    kValues,   // Those of every shard.
    kShares,   // The same, sorted by the servers that hold, gain or lose them.
    kRecords,  // An encoded ownership::Records.
    kTenures,  // Shares for storage daemons, with sets. See pod/core/tenure_news.h.
  };

  Kind kind{};
  std::vector<int32_t> primaries;  // Whose shares, rising. Empty: everyone's.
  friend auto operator<=>(const Channel&, const Channel&) = default;
  TENURE_FIELDS(kind, primaries)

  bool has_records() const { return kind == Kind::kRecords; }
  // Whether it has the shares of one or more servers, which it names in rising order.
  bool names_servers() const {
    return (kind == Kind::kShares || kind == Kind::kTenures) && !primaries.empty() &&
           primaries.front() >= 0 && primaries.back() < int32_t{kMaxServers} &&
           std::ranges::adjacent_find(primaries, std::greater_equal()) == primaries.end();
  }
};

// What a watch needs next of a group. It means the same to every leader.
struct Topic {
  enum class Stage : uint8_t {
    kNewest,   // The number of the newest settled epoch.
    kUntold,   // The number of the first epoch of which nobody has been told.
    kNewRuns,  // whole_alone() of an epoch whose seal begins new runs of the channel's primaries.
    kWhole,    // Every value of the epoch, or for records the rows of that one or of a later one.
    kChanges,  // What the epoch changes, or until it settles any further failover.
    kLost,     // Only in an answer: the epoch is lost for good.
  };

  static Topic whole(Epoch epoch) { return {Stage::kWhole, epoch}; }
  // A whole listing may go on with the changes of later epochs. This one ends with its own.
  static Topic whole_alone(Epoch epoch) { return {Stage::kWhole, epoch, 1}; }
  static Topic changes(Epoch epoch) { return {Stage::kChanges, epoch}; }
  static Topic after(ownership::Cursor cursor) {
    return {Stage::kChanges, cursor.epoch, cursor.position, cursor.branch};
  }

  Stage stage{};
  Epoch epoch;
  // For records, a position in the log. For other changes, the number of the next failover. For a
  // number of an epoch, a nonce: that answer is true only for watches that began before it.
  uint64_t offset = 0;
  // For records, the log's branch. For tenures, the number of the epoch's next note of a set.
  uint64_t branch = 0;
  friend auto operator<=>(const Topic&, const Topic&) = default;
  TENURE_FIELDS(stage, epoch, offset, branch)

  // Whether the leader chooses the epoch.
  bool is_number() const { return stage <= Stage::kNewRuns; }
  ownership::Cursor cursor() const { return {epoch, offset, branch}; }
};

// Groups, by what is needed next of each.
using Needs = std::map<Topic, GroupSet>;

// A new run of a server's storage, which is to begin in these groups.
struct NewRun {
  ServerId server;
  GroupSet groups;
  TENURE_FIELDS(server, groups)
};

// Asks a leader about one topic. It is held until there is an answer.
struct WatchRequest {
  Channel channel;
  Topic topic;
  // Not 0, and for kNewest: it comes from the own process of the channel's only primary, which has
  // this incarnation.
  uint32_t incarnation = 0;
  // For kNewRuns, the number of their machines: see PodMap::Machine. A run on a blank machine may
  // have to wait. So that number is also the topic's `branch`, which keeps other runs out of its
  // batch.
  uint64_t machine = 0;
  TENURE_FIELDS(channel, topic, incarnation, machine)

  std::optional<ServerId> own_server() const {
    if (incarnation == 0 || channel.primaries.size() != 1) return std::nullopt;
    const ServerId server(channel.primaries.front());
    return server.value < kMaxServers ? std::optional(server) : std::nullopt;
  }
};

struct WatchReply {
  Topic next;
  Bytes page;     // Empty if there is nothing to list.
  Epoch settled;  // Not 0: the group's newest settled epoch, which the pod's time does not tell.
  WallTime time;  // The leader's, when it answered.
  Duration held_back{};  // By how much a clock that is behind makes the group's epochs late.
  TENURE_FIELDS(next, page, settled, time, held_back)
};

// A process has one subscription on each line.
struct Line {
  Channel channel;
  // To the fan-out cache of this slice, which asks the leaders. Empty: to that of its own cell.
  std::optional<uint32_t> slice;
  friend auto operator<=>(const Line&, const Line&) = default;
  TENURE_FIELDS(channel, slice)
};

// Asks a fan-out cache about many groups. It replaces the last one on its line, and is answered by
// one Delivery. So a slow subscriber gets fewer and larger ones.
struct Subscription {
  struct Need {
    Topic topic;
    GroupSet groups;
    std::vector<NewRun> runs;  // For kNewRuns. In each group, one nonce always has the same runs.
    TENURE_FIELDS(topic, groups, runs)
  };

  Line line;
  std::vector<Need> needs;
  Duration within{};  // By then it is answered, if need be with nothing.
  Duration sent{};    // On its sender's monotonic clock,
  Duration offset{};  // of which its time was so far ahead.
  bool wants_receipt = false;
  TENURE_FIELDS(line, needs, within, sent, offset, wants_receipt)
};

// A fan-out cache has taken a subscription on this line.
struct Receipt {
  Line line;
  TENURE_FIELDS(line)
};

// What a leader's last answer showed of the time by which its group goes.
struct LeadersClock {
  GroupId group;
  Epoch settled;         // As in a WatchReply.
  Duration offset{};     // The most by which its time is ahead of the receiver's monotonic clock.
  Duration held_back{};  // As in a WatchReply.
  TENURE_FIELDS(group, settled, offset, held_back)
};

struct Delivery {
  struct GroupPage {
    GroupId group;
    Bytes bytes;
    TENURE_FIELDS(group, bytes)
  };
  // The same answer for many groups. Those that have nothing to list cost a bit each.
  struct Answer {
    Topic topic;
    Topic next;
    GroupSet groups;
    std::vector<GroupPage> pages;
    TENURE_FIELDS(topic, next, groups, pages)
  };

  Line line;
  std::vector<Answer> answers;  // One may be for the topic that an earlier one leads to.
  // From a cell's cache, only those that differ from the subscriber's time.
  std::vector<LeadersClock> clocks;
  TENURE_FIELDS(line, answers, clocks)
};

}  // namespace tenure::pod
