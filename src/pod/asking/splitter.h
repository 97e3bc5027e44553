#pragma once

#include <deque>

#include "pod/asking/backoffs.h"
#include "pod/asking/rejection.h"
#include "pod/asking/router.h"
#include "pod/core/admission.h"
#include "pod/core/membership.h"

namespace tenure::pod {

// Clients' calls that have one answer: splits each into a request for each group, and puts the
// answers together again. A leader works on a request in one go, so a large one is split further.
//
// A caller's waits run on Clock::unslowed(), and its own deadline on the monotonic clock. So a
// process that is starved of CPU says UNAVAILABLE as soon as any other, and the caller can leave
// it.
class Splitter {
 public:
  Splitter(const Context& context, const Membership& membership, const Admission& admission,
           Router& router, const Watermarks& watermarks);

  Accepted propose(CallId id, const ProposeCall& call, std::function<void(Answers)> done);
  Accepted read(CallId id, const ReadCall& call, std::function<void(Answers)> done);
  // In splitter_candidates.cc.
  Accepted get_candidates(CallId id, GetCandidatesCall call,
                          std::function<void(CandidateSets)> done);
  Accepted set_candidates(CallId id, SetCandidatesCall call, std::function<void(SetAnswers)> done);

  // In splitter_shards.cc. They are as in Node.
  Accepted shard(CallId id, const ShardCall& call, std::function<void(ShardAnswer)> done);
  Accepted find_shards(CallId id, std::span<const uint32_t> shards, Instant deadline,
                       std::function<void()> done);
  // A leader has named it, so there is no need to find it.
  void note_shard(uint32_t shard);
  // Whether a call may name these numbers.
  Accepted check_shards(std::span<const uint32_t> shards) const;
  // In splitter_listing.cc.
  Accepted list_shards(CallId id, const ListShardsCall& call,
                       std::function<void(ShardListing)> done);

  // In splitter_rulings.cc. Each yields kDecided only if every group that it concerns has decided.
  // Each group is sent `blank`, filled in with its part of the change.
  Accepted set_lists(CallId id, const ListsRequest& blank, std::shared_ptr<const Reshard> change,
                     std::function<void(Ruling)> done);
  Accepted ask_every_group(CallId id, Request request, std::function<void(Ruling)> done);

  Accepted rebalance(CallId id, RebalanceCall call, std::function<void(Imbalance)> done);
  Accepted status(CallId id, std::function<void(PodStatus)> done,
                  const StatusRequest& request = {});
  Accepted recover(CallId id, RecoverCall call, std::function<void(Recovery)> done);
  // Yields the groups that did not answer.
  Accepted vouch(CallId id, const VouchCall& call, std::function<void(std::vector<GroupId>)> done);
  Accepted read_log(CallId id, LogCall call, std::function<void(std::optional<LogPiece>)> done);
  void cancel(CallId id);
  // For a call about this server's own shards that would only be made again. While answers are
  // slow it waits longer for them, or the leaders would work only on calls that have ended.
  void be_patient(CallId id);

  // Ends the calls whose time is up, with what they have. Returns when to call again.
  Instant advance();
  // Once in a step: goes on with a call that is too large for one. Returns when to call again.
  Instant send_some();

 private:
  struct Call {
    Instant deadline;  // When its patience ends.
    size_t entries = 0;
    std::function<void()> finish;
    std::vector<QueryId> queries;
    size_t unanswered = 0;
    // On the monotonic clock: the last moment to answer before the caller gives up, and the moment
    // at which it is answered. That leaves room for a stall, unless an answer is known to be
    // coming.
    Instant last_chance = kNever;
    Instant answer_by = kNever;
    // Of a status: from then on, whoever has not answered counts as down. That is a judgement of
    // others, so it is on the detector's clock.
    Instant judge_at = kNever;
    std::optional<Epoch> awaits;     // A tick that has not come.
    Instant delayed_until = kNever;  // How far slow disks may put the deadline off.
    Modesty modesty = Modesty::kNone;
    // Asks some more of its queries, and returns whether any are left.
    std::function<bool()> ask_more;
    std::vector<QueryId> for_tick;  // Those of its queries that are proposals for the tick.
    bool has_ticked = false;
  };
  // The entries of a call that belong to one group.
  struct Part {
    GroupId group;
    std::vector<uint32_t> entries;
  };
  struct Batch {
    Epoch epoch;
    std::span<const uint32_t> shards;
    bool awaits_tick;
    Instant deadline;
    Modesty modesty;
    Backoffs& backoffs;
    std::function<Request(const Part&)> request;
  };

  // What it knows of a group's rows beyond those that the map announces.
  struct Extent {
    uint32_t rows = 0;
    // Set if the group did not say. It is not asked again until then.
    std::optional<Instant> unheard_until;
    consensus::Ballot branch;  // Of the log that had so many rows.
  };

  struct Rulings;
  using AskGroup = std::function<void(GroupId, Request)>;

  Accepted begin(CallId id, const Batch& batch, std::function<void(Answers)> done);
  // For a call whose groups each reply with one Answer for each of their entries.
  template <typename Answer>
  Accepted ask_by_group(CallId id, std::span<const uint32_t> shards, Instant deadline,
                        Modesty modesty, std::function<Request(const Part&)> request,
                        std::function<void(std::vector<Answer>)> done);
  // The same, where the caller asks about each part and fills in its answers.
  template <typename Answer>
  Accepted ask_in_parts(CallId id, std::span<const uint32_t> shards, Instant deadline,
                        Modesty modesty, size_t most_entries,
                        std::function<void(Part, std::vector<Answer>&)> ask_part,
                        std::function<void(std::vector<Answer>)> done);
  template <typename Answer>
  void ask_for_each(CallId id, Part part, Request request, std::vector<Answer>& answers);
  void drop_copies(CallId id, std::shared_ptr<const SetCandidatesCall> call, Part part,
                   SetAnswers& answers);
  // `ask_more` asks some of the requests, and returns whether any are left.
  Accepted ask_for_rulings(CallId id, std::function<bool(const AskGroup&)> ask_more,
                           std::function<void(Ruling)> done);
  void go_on_with(CallId id);
  Accepted check_unannounced(std::span<const uint32_t> shards) const;
  void ask_about_shard(CallId id, GroupId group, ShardCall call,
                       std::shared_ptr<ShardAnswer> answer);
  // Returns whether the reply tells them.
  // It forgets the rows if the group has been recovered since, which may have lost some.
  Extent& current_extent(GroupId group);
  bool note_rows(GroupId group, const Reply& reply);
  std::vector<Part> split(std::span<const uint32_t> shards, size_t most_entries);
  static void take_reply(const Reply& reply, const Part& part, Outcome if_undecided,
                         Backoffs& backoffs, Answers& answers);
  void send(CallId id, Part part, ProposeRequest propose, Instant not_before, Answers& answers);

  // Gives the call time until that tick. Returns when an answer is first to be expected.
  Instant await_tick(Call& call, Epoch epoch);
  template <typename T>
  Accepted ask_one(CallId id, GroupId group, Request request,
                   std::function<void(std::optional<T>)> done);
  Accepted open(CallId id, Duration patience, size_t entries, std::function<void()> finish);
  // The same, given the deadline of the caller.
  Accepted open_until(CallId id, Instant callers_deadline, Modesty modesty, size_t entries,
                      std::function<void()> finish);
  void ask(CallId id, GroupId group, Request request, Instant not_before,
           std::function<void(Reply&)> take);
  void put_off(Call& call);
  // Notes a tick that has come. Returns how long the call may be left alone, or 0 if it must end.
  Duration review(Call& call) const;
  void finish(CallId id);

  const Context& context_;
  const Membership& membership_;
  const Admission& admission_;
  Router& router_;
  const Watermarks& watermarks_;
  Backoffs from_proposals_{context_};
  Backoffs from_reads_{context_};
  std::map<CallId, Call> calls_;
  std::deque<CallId> sending_;  // Those that have more to ask.
  Instant review_at_ = kNever;  // On the monotonic clock.
  size_t entries_open_ = 0;
  std::vector<Extent> extents_{context_.layout.groups(), Extent()};
  std::vector<uint32_t> part_of_group_;  // Scratch for split().
};

}  // namespace tenure::pod
