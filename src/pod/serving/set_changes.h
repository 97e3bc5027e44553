#pragma once

#include "pod/asking/splitter.h"
#include "pod/serving/tenures.h"

namespace tenure::pod {

// The changes that the daemon wants of its sets in one group. They go to the leader in one call at
// a time, and again until it has judged them. So each is built on the versions that the last one
// left.
//
// A change that only adds copies is a growth, for which no write waits. Growths go in calls of
// their own, which a busy leader turns away. The calls then shrink, so a backlog adds nothing to
// its load.
class SetChanges {
 public:
  struct Services {
    const Context& context;
    const Membership& membership;
    CallIds& call_ids;
    Splitter& splitter;
  };
  // By server, the ids of the requests that said that it is out of sync.
  using Copies = std::map<ServerId, absl::btree_set<uint64_t>>;

  // `wake` runs when a call has ended.
  SetChanges(const Services& services, Tenures& tenures, std::function<void()> wake)
      : services_(services), tenures_(tenures), wake_(std::move(wake)) {}
  SetChanges(const SetChanges&) = delete;
  SetChanges& operator=(const SetChanges&) = delete;
  ~SetChanges();

  void add(uint64_t id, SetCandidatesCall::Entry entry);
  // If those servers have just died, `died_at` says when, and a view is about to excuse them.
  void add(const Copies& out_of_sync, Instant died_at);
  // The tenures have had a share of a page, which may have been that view's.
  void note_share() { expects_view_ = false; }

  // Begins the next call, if it is time. It fails if the daemon has asked for something malformed.
  Accepted advance(size_t& effort);
  Instant due() const;

 private:
  using Entry = SetCandidatesCall::Entry;
  struct Change {
    uint64_t id = 0;
    Entry entry;
    bool is_sent = false;       // Otherwise a verdict is for the change that it has replaced.
    bool has_replaced = false;  // The pod may yet decide the earlier change, with any servers.
  };

  static constexpr size_t kFewestGrowthsInCall = 16;
  static constexpr int kPausesAfterSmallestRefusal = 4;
  static constexpr size_t kFirstGrowthsInCall = 128;
  static constexpr size_t kMostGrowthsInCall = 1024;

  Accepted drop_copies(size_t& effort);
  void put_off(const Copies& copies);
  // When the drops that wait for a view are due.
  Instant end_of_wait_for_view() const;
  bool would_view_shrink_a_set() const;
  bool adds_blank_machine(const Entry& entry) const;
  bool is_overtaken(const Change& change) const;
  // Refuses the changes of these shards that need no word from the leader, and returns the others.
  std::vector<uint32_t> refuse_hopeless(std::vector<uint32_t> shards);
  // A drop of these copies has to wait for such changes, so they become urgent.
  void hasten_changes_that_may_add(const Copies& copies);
  bool is_turn_of_growths();
  std::vector<uint32_t> shards_to_send(bool are_growths) const;
  void pace_growths(size_t sent, bool were_taken);
  Accepted send_changes(size_t& effort);
  // It leaves out a set that has an open change, and makes that change urgent.
  std::vector<Entry> sets_without(const Copies& copies);
  Accepted send(SetCandidatesCall call,
                std::function<void(const Entry&, ownership::SetVerdict)> judged);
  void take(const Entry& entry, const SetAnswer& answer);
  void conclude(uint32_t shard, ServeEvent::Kind verdict, std::string_view reason = {});
  Accepted begin_call(const std::function<Accepted(CallId)>& begin);
  void end_call();
  void rest() { rest_ends_ = services_.context.now() + services_.context.pace.beat; }

  const Services& services_;
  Tenures& tenures_;
  std::function<void()> wake_;
  absl::btree_map<uint32_t, Change> changes_;  // By shard, until they are judged.
  Copies out_of_sync_;
  std::optional<CallId> call_;
  Instant rest_ends_ = kLongAgo;
  // The shards of `changes_` whose changes do more than add copies, or hold up a drop.
  absl::btree_set<uint32_t> urgent_;
  // Growths gather until then, so that a server's return costs each group a few large records.
  Instant next_growth_at_ = kLongAgo;
  Instant growths_passed_over_at_ = kNever;  // First, since they last had a call.
  size_t growths_in_call_ = kFirstGrowthsInCall;
  // These are tried again later, since the pod has refused some set, or an earlier change is open.
  Copies put_off_;
  Instant put_off_until_ = kNever;
  // These wait for the view that excuses their servers, of which the first died at that time.
  Copies awaiting_view_;
  Instant first_death_ = kLongAgo;
  bool expects_view_ = false;  // Some set has been found that a view would shrink.
};

}  // namespace tenure::pod
