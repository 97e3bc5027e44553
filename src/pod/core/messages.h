// What processes say to each other. A message is any number of Items, one after another.
#pragma once

#include "memory/verbs.h"
#include "ownership/premise.h"
#include "ownership/value.h"
#include "pod/calls.h"
#include "pod/change_calls.h"
#include "pod/core/round_messages.h"
#include "pod/core/routes.h"
#include "pod/core/tenure_messages.h"
#include "pod/core/watch_messages.h"
#include "pod/core/watermark_messages.h"
#include "pod/list_calls.h"
#include "pod/status.h"

namespace tenure::pod {

// Anything older is as good as never.
inline constexpr Duration kOldestNews = 1h;

struct ProposeRequest {
  Epoch epoch;
  bool at_once = false;
  std::vector<ownership::Assignment> proposals;
  // These three are by the map and the clock of the process that took the call.
  uint64_t map_version = 0;
  uint32_t announced = 0;
  bool is_far = false;
  std::vector<Epoch> known_losses;  // Beside the proposals, as far as the last that knows of one.
  std::vector<Epoch> born;          // Beside the proposals, or empty.
  TENURE_FIELDS(epoch, at_once, proposals, map_version, announced, is_far, known_losses, born)

  Epoch known_loss(size_t entry) const {
    return entry < known_losses.size() ? known_losses[entry] : Epoch();
  }
  void add(ownership::Assignment proposal, Epoch known_loss) {
    proposals.push_back(proposal);
    if (known_loss == Epoch()) return;
    known_losses.resize(proposals.size());
    known_losses.back() = known_loss;
  }
};

struct ReadRequest {
  Epoch epoch;  // 0: the newest.
  std::vector<uint32_t> indexes;
  bool early = false;  // With epoch 0: what is in force, even if it has not settled.
  TENURE_FIELDS(epoch, indexes, early)
};

struct GetSetsRequest {
  std::vector<uint32_t> indexes;
  uint32_t announced = 0;  // As in a ProposeRequest.
  TENURE_FIELDS(indexes, announced)
};

struct ChangeSetsRequest {
  std::optional<ServerId> primary;
  std::vector<ownership::SetRequest> requests;
  std::vector<Epoch> known_losses;    // Beside the requests.
  std::vector<ServerId> out_of_sync;  // If given, each request may only drop these.
  uint32_t announced = 0;             // As in a ProposeRequest.
  // The map by which a process has found that they add no blank machine unawares, or that an
  // interim primary calls from its server's machine, if it has.
  std::optional<uint64_t> checked_on;
  bool can_wait = false;  // As in a SetCandidatesCall.
  Epoch known_loss(size_t place) const {
    return place < known_losses.size() ? known_losses[place] : Epoch();
  }
  TENURE_FIELDS(primary, requests, known_losses, out_of_sync, announced, checked_on, can_wait)
};

// It is answered with a ShardAnswer.
struct OneShardRequest {
  ownership::ShardRequest shard;
  // These two are by the map of the process that took the call. The log follows that first.
  uint64_t map_version = 0;
  uint32_t announced = 0;
  TENURE_FIELDS(shard, map_version, announced)
};

// The homes of an operator's change that belong to one group. It is answered with a Ruling.
struct ListsRequest {
  uint64_t ticket = 0;  // As in NewHomes, and not 0.
  ownership::Lists lists;
  uint32_t rows_after = 0;  // How many rows the map will announce once the change is made.
  std::vector<ownership::Premise> premises;  // Beside the lists. It may end early.
  uint64_t made_on = UINT64_MAX;             // As in a ChangeCall.
  bool only_checks = false;                  // Nothing is decided, whatever the Ruling.
  TENURE_FIELDS(ticket, lists, rows_after, premises, made_on, only_checks)
};

// What a roll call has found since an operator asked.
struct Absences {
  std::vector<ServerId> uncounted;       // Their copies do not count.
  std::vector<ownership::RunName> runs;  // Of the daemons that have answered, by server. Or empty.
  friend bool operator==(const Absences&, const Absences&) = default;
  TENURE_FIELDS(uncounted, runs)
};

// Asks a group to let servers go, as that version of the pod map wants. It is answered with a
// Ruling.
struct DepartureRequest {
  uint64_t map_version = 0;
  std::vector<ServerId> removed;     // The map says how many copies each must leave behind.
  std::optional<ServerId> replaced;  // In place of `removed`.
  ownership::Keep keep = ownership::Keep::kSpare;  // Without `replaced`.
  Absences absences;
  std::vector<ServerId> drained;  // In place of `removed`.
  TENURE_FIELDS(map_version, removed, replaced, keep, absences, drained)
};

struct Ruling {
  // kUnanswered: a group is silent, or a primary that it waits for. It is worth repeating.
  // Only homes get the last two. kMismatch: a Premise is false. kOvertaken: a list names no `born`,
  // and its number may have been given to another shard since the call was made.
  enum class Verdict : uint8_t { kUnanswered, kDecided, kRefused, kMismatch, kOvertaken };
  Verdict verdict{};
  std::string reason;
  TENURE_FIELDS(verdict, reason)
};

struct RebalanceRequest {
  bool confirmed = false;
  std::optional<uint32_t> index;  // Only this shard.
  TENURE_FIELDS(confirmed, index)
};

struct StatusRequest {
  std::vector<ownership::Going> going;  // To be taken away. Empty: those that are leaving.
  bool counts_primaries = false;
  bool finds_highest_listed = false;
  bool calls_roll = false;  // As in a CellStatusRequest.
  Absences absences;
  std::optional<Labels> labels;  // That an operator wants to give.
  friend bool operator==(const StatusRequest&, const StatusRequest&) = default;
  TENURE_FIELDS(going, counts_primaries, finds_highest_listed, calls_roll, absences, labels)
};

struct RecoverRequest {
  RecoverCall call;
  TENURE_FIELDS(call)
};

// Answered as a StatusRequest is.
struct VouchRequest {
  consensus::Members memories;
  TENURE_FIELDS(memories)
};

struct LogRequest {
  consensus::Position from;
  TENURE_FIELDS(from)
};

// For the reconciler.
struct MapRequest {
  TENURE_FIELDS()
};

// About a cell's servers; every other request but the one above is about a group.
struct CellStatusRequest {
  CellId cell;
  bool calls_roll = false;  // The next answer should have newer signs of life than this one.
  TENURE_FIELDS(cell, calls_roll)
};

using Request = std::variant<ProposeRequest, ReadRequest, WatchRequest, StatusRequest,
                             RecoverRequest, CellStatusRequest, LogRequest, VouchRequest,
                             MapRequest, GetSetsRequest, ChangeSetsRequest, RebalanceRequest,
                             ListsRequest, DepartureRequest, OutOfSyncRequest, HandOverRequest,
                             OneShardRequest, ListShardsRequest, ConfirmRequest>;

// The leader has no time for such requests, and has done nothing about this one.
struct Busy {
  Duration retry_after;
  TENURE_FIELDS(retry_after)
};

// Not the answer, which will follow: the leader waits for slow disks. A watch is never told so.
struct Delayed {
  TENURE_FIELDS()
};

// One value for each entry of the request. A proposal is left undecided only if it is refused, or
// is at once and has to wait for the tick.
struct Values {
  // An entry of an early read whose value is a failover's.
  struct Later {
    uint32_t entry = 0;
    Epoch epoch;
    TENURE_FIELDS(entry, epoch)
  };

  Epoch epoch;
  std::vector<ownership::Value> values;
  std::vector<uint32_t> undecided;  // The entries whose value means nothing.
  std::vector<Later> later;
  std::vector<uint32_t> refused;  // Rising entries of a proposal.
  TENURE_FIELDS(epoch, values, undecided, later, refused)
};

struct Unavailable {
  bool for_ever = false;
  Values early;  // If the epoch's seal is lost, what had been decided ahead of it. May be empty.
  TENURE_FIELDS(for_ever, early)
};

using Reply =
    std::variant<Unavailable, Values, WatchReply, GroupStatus, Recovery, std::vector<ServerStatus>,
                 LogPiece, Busy, Delayed, std::optional<MapStatus>, CandidateSets, SetAnswers,
                 Imbalance, Ruling, ShardAnswer, GroupListing>;

using QueryId = Strong<struct QueryTag, uint64_t>;

// Any query may be asked twice, and of a process that does not lead and so does not answer.
struct Query {
  QueryId id;
  GroupId group;
  Request request;
  Modesty modesty = Modesty::kNone;
  TENURE_FIELDS(id, group, request, modesty)

  bool is_modest() const { return modesty != Modesty::kNone; }
};

struct Response {
  QueryId id;
  Reply reply;
  // So that a process which reports a decision knows how far the log is decided.
  GroupWatermark watermark;
  TENURE_FIELDS(id, reply, watermark)
};

// Asks a cell's proxy to get a query answered, since its sender cannot reach that cell.
struct Referral {
  Bytes query;
  Duration not_within;     // No answer is expected sooner.
  bool is_orphan = false;  // No call waits for its answer.
  TENURE_FIELDS(query, not_within, is_orphan)
};

// A message that goes round a cut: between `via` and its cell-mate it travels through memory. So it
// does between a proxy, which is then `via` too, and a process of the cell that it visits.
struct Forwarded {
  ServerId from;
  ServerId via;
  ServerId to;
  Bytes message;
  TENURE_FIELDS(from, via, to, message)
};

// The two processes that pass a message on, beginning with the one next to its sender. They may be
// the same.
struct Hops {
  ServerId first;
  ServerId last;
  bool can_wait = false;  // No write waits for the message, so they may gather it with others.
  friend auto operator<=>(const Hops&, const Hops&) = default;
  TENURE_FIELDS(first, last, can_wait)
};

// A message that uses the connections of the fan-out caches. They neither read it nor remember it.
struct Passed {
  ServerId from;
  Hops hops;
  ServerId to;
  Bytes message;
  TENURE_FIELDS(from, hops, to, message)
};

using RelayedOpId = Strong<struct RelayedOpTag, uint64_t>;

// An operation that a neighbour of the memory is asked to perform there.
struct RelayedOp {
  RelayedOpId id;
  ServerId memory;
  memory::Verb verb;
  TENURE_FIELDS(id, memory, verb)
};

struct RelayedOpDone {
  RelayedOpId id;
  std::optional<memory::Status> status;  // Empty: it timed out.
  Incarnation incarnation;
  memory::Key highest_key;
  Bytes data;
  bool is_stuck = false;  // The memory is, for the relay.
  TENURE_FIELDS(id, status, incarnation, highest_key, data, is_stuck)
};

// Without a map it asks for a newer one.
struct MapNews {
  uint64_t version = 0;
  std::optional<Bytes> map;
  TENURE_FIELDS(version, map)
};

// How a Pulser answers a probe.
struct ProbeReply {
  Sign sign;
  TENURE_FIELDS(sign)
};

// Only a server's own process knows when its storage daemon last called. See RollCall.
struct DaemonQuery {
  uint64_t id = 0;
  bool is_signal = false;  // The answer goes back the same way.
  TENURE_FIELDS(id, is_signal)
};

struct DaemonHearing {
  uint64_t id = 0;
  uint32_t witness = 0;  // These three are as in ServerStatus::Hearing.
  Duration now{};
  Duration daemon{};
  ownership::RunName run = ownership::kNoRun;
  TENURE_FIELDS(id, witness, now, daemon, run)
};

using Item =
    std::variant<Round, Query, Response, Forwarded, Referral, RelayedOp, RelayedOpDone, MapNews,
                 Subscription, Delivery, MapStatus, WatermarkRequest, WatermarkNews, ProbeReply,
                 ReleaseAsk, DaemonQuery, DaemonHearing, Receipt, Passed>;

// How to reach a process.
struct Path {
  ServerId to;
  std::optional<ServerId> via;
  std::optional<Hops> hops;  // In place of `via`.
  friend auto operator<=>(const Path&, const Path&) = default;

  bool is_direct() const { return !via && !hops; }
  // Each path has its own.
  uint64_t number() const {
    const uint64_t rest =
        hops ? (hops->first.value + 1) << 17 | hops->last.value << 1 | uint32_t{hops->can_wait} : 0;
    return rest << 32 | (via ? via->value + 1 : 0) << 16 | to.value;
  }
};

// A query, and the way back to whoever asked it.
struct Incoming {
  Path from;
  Query query;
};

}  // namespace tenure::pod
