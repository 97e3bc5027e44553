#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <map>

#include "consensus/environment.h"
#include "pod/core/clock.h"
#include "pod/core/packet_scheduler.h"
#include "pod/world.h"

namespace tenure::pod {

using consensus::Answer;
using consensus::Contact;
using consensus::OnAnswer;

// A process's connections to memories. It gathers a step's operations into one request for each
// memory, matches completions to callbacks, and gives up on those that seem lost. An operation
// under a grant is not lost while its host says that it has it, however slow the disk.
class Memories {
 public:
  // Beats have a connection of their own, so that they never wait for a disk or a grant, and go on
  // when a deposed leader's write breaks the other. A broken connection is replaced at once.
  using Lane = memory::Lane;
  static constexpr Lane kBoardLane = Lane::kBoard;
  static constexpr Lane kGroupLane = Lane::kGroups;

  // `first_id` must differ from life to life, so that no reply to an earlier one is taken for new.
  Memories(const Tuning& tuning, const Clock& clock, HostClocks& host_clocks, Network& network,
           PacketScheduler& scheduler, uint64_t first_id);

  // A memory that works is heard from at least this often.
  static Duration longest_quiet(const Tuning& tuning);

  // Once a beat for each memory in use: asks for a place there if it has none, and times out.
  void tend(ServerId memory);
  // Gives the place up. Operations in flight time out at the next beat.
  void leave(ServerId memory);

  void post(ServerId memory, Lane lane, memory::Verb verb, Lifetime::Watch caller, OnAnswer done);
  // On the board's lane, at once. It need not wake the host, and gets no answer.
  void post_quietly(ServerId memory, const memory::Write& write) {
    network_.post(memory, {{{{}, write}}, kBoardLane, false});
  }
  void on_reply(ServerId memory, memory::Reply reply);
  // A host has told its time, here or through a relay. `asked` is on the monotonic clock.
  void note_time(ServerId memory, WallTime time, Instant asked) {
    host_clocks_.note(memory, time, asked, clock_.monotonic());
  }
  void flush();
  // Large writes should leave at once: the memories can start on them, and the next ones reuse
  // their RAM instead of touching more.
  void flush_if_heavy();

  Contact contact(ServerId memory) const;
  Contact contact_for_groups(ServerId memory) const;
  // Whether this process has a place there, and is answered so quickly.
  bool answers_within(ServerId memory, Duration limit) const;
  // Whether it has said anything within the timeout, even that it has no place to give. One that
  // owes no answer, and waits for the scheduler to be asked again, stays in reach.
  bool is_in_reach(ServerId memory) const;
  // Whether its silence may count against its cell: either no attach was left out within the last
  // timeout, or it has ignored a timeout's worth.
  bool has_had_its_attaches(ServerId memory) const;
  Instant answered_at(ServerId memory) const;
  // When an attach last had to wait for the scheduler.
  Instant left_out_at(ServerId memory) const;
  // Since when it has owed this process an answer and given none, or its disk has failed; or now.
  Instant ailing_since(ServerId memory) const;
  const memory::HostInfo& last_info(ServerId memory) const;
  // Asks for that again, unless that was done within this time.
  void refresh_info(ServerId memory, Duration within);
  // Rises whenever a host tells of an exit.
  uint64_t exits_heard() const { return exits_heard_; }
  // The highest in any key that a host has told of. A reply that shows a later one than this
  // process's own is dropped, since its bytes may be of a format that this release would misread.
  Generation newest_generation() const { return newest_generation_; }

 private:
  struct Pending {
    Lane lane;
    Lifetime::Watch caller;
    OnAnswer done;
    Instant asked;  // On the monotonic clock.
    bool is_grant = false;
    bool under_grant = false;
    std::optional<memory::Read> read;  // If it has no guard, and so may be posted again.
    bool was_flushed = false;
    int deferrals = 0;
    Instant at_host = kLongAgo;  // When the host last said that it has yet to answer it.

    void time_out() const;
  };

  struct Link {
    bool attached = false;
    Instant probe_after = kLongAgo;  // Never, while one is in flight.
    int probes_unanswered = 0;       // In a row.
    memory::HostInfo info;
    Instant attach_asked = kLongAgo;
    Instant attach_left_out = kLongAgo;
    int64_t attaches_unanswered = 0;  // Since it last said anything.
    Instant unanswered_since = kNever;
    Instant failing_since = kNever;
    Instant answered_at = kLongAgo;
    memory::OpId newest_answered_on_board;
    Duration board_latency{};
    Duration slowest{};  // Lately, even of replies that came too late to be used.
    std::array<memory::OpId, memory::kLanes> reconnected;  // The last request for that.
    std::map<memory::OpId, Pending> pending;
    std::vector<Pending> deferred;  // Reads that the host is fetching from its archive.
  };

  struct Outgoing {
    ServerId memory;
    memory::Request request;
    bool under_grant = false;  // Its reply may wait for a sync, so no plain read goes with it.
    bool closed = false;
    size_t bytes = 0;
  };

  void post(ServerId memory, memory::Verb verb, Pending pending);
  Duration between_attaches(const Link& link) const;
  void attach_in_turn(ServerId memory, Link& link);
  void attach(ServerId memory, Link& link);
  void probe(ServerId memory, Link& link);
  void close_requests(ServerId memory, Lane lane);
  void reconnect(ServerId memory, Link& link, Lane lane);
  void complete(ServerId memory, Link& link, const memory::Reply& reply,
                memory::Completion& completion);
  void note_unanswered(Link& link);
  void expire(Link& link, Instant heard_before);
  bool ends_with_grant(ServerId memory) const;
  memory::OpId queue(ServerId memory, Lane lane, memory::Verb verb, bool under_grant = false);
  // An operation's id tells when it was posted.
  Instant posted_at(memory::OpId id) const { return born_ + Duration(id - first_id_); }

  const Tuning& tuning_;
  const Pace pace_{tuning_};
  const Clock& clock_;
  HostClocks& host_clocks_;
  Network& network_;
  PacketScheduler& scheduler_;
  Instant born_;
  memory::OpId first_id_;
  memory::OpId last_id_;
  absl::node_hash_map<ServerId, Link> links_;
  uint64_t exits_heard_ = 0;
  Generation newest_generation_;
  std::vector<Outgoing> outgoing_;
  std::vector<Pending> orphans_;  // Of places that were given up.
  // Freed at the next flush, since counting the votes should not wait for that.
  std::vector<std::map<memory::OpId, Pending>::node_type> completed_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
