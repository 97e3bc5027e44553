#pragma once

#include "pod/asking/splitter.h"
#include "pod/serving/tenures.h"

namespace tenure::pod {

// The changes that the daemon wants of its sets in one group. They go to the leader in one call at
// a time, and again until it has judged them. So each is built on the versions that the last one
// left.
class SetChanges {
 public:
  struct Services {
    const Context& context;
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
  // The group has decided a failover or an excusal, and the tenures have had its news.
  void note_view() { view_heard_at_ = services_.context.now(); }
  // The tenures have had a share of any page. A seal's may include a view that came just before it.
  void note_share() { share_heard_at_ = services_.context.now(); }

  // Begins the next call, if it is time. It fails if the daemon has asked for something malformed.
  Accepted advance(size_t& effort);
  Instant due() const;

 private:
  using Entry = SetCandidatesCall::Entry;
  struct Change {
    uint64_t id = 0;
    Entry entry;
    bool is_sent = false;  // Otherwise a verdict is for the change that it has replaced.
  };

  Accepted drop_copies(size_t& effort);
  void put_off(const Copies& copies);
  // When the drops that wait for a view are due.
  Instant end_of_wait_for_view() const;
  bool adds_blank_machine(const Entry& entry) const;
  void refuse_blank_machines();
  Accepted send_changes(size_t& effort);
  std::vector<Entry> sets_without(const Copies& copies);
  Accepted send(std::vector<Entry> entries, std::vector<ServerId> out_of_sync,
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
  // A change that only adds copies holds up no write. So after a call of such changes, further ones
  // gather until then, and a server's return costs each group a few large records.
  Instant next_growth_at_ = kLongAgo;
  bool has_urgent_change_ = false;  // Some change does more than add copies, or holds up a drop.
  // These are tried again later, since the pod has refused some set, or an earlier change is open.
  Copies put_off_;
  Instant put_off_until_ = kNever;
  // These wait for the view that excuses their servers, of which the first died at that time.
  Copies awaiting_view_;
  Instant first_death_ = kLongAgo;
  Instant view_heard_at_ = kLongAgo;
  Instant share_heard_at_ = kLongAgo;
};

}  // namespace tenure::pod
