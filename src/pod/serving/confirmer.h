#pragma once

#include "pod/asking/router.h"
#include "pod/serving/member_runs.h"
#include "pod/serving/tenures.h"

namespace tenure::pod {

// Tells one group's leader which copies this server's daemon has confirmed as their primary. No
// write waits for a report, so each is put off until a failover would be over.
//
// A daemon confirms every member when it takes a shard over, and a further one when it asks to add
// that. Neither says anything of a run of the member's daemon that began later. A primary should
// drop such a member and fill it anew. If it does not, it is asked to release the shard, so that a
// new tenure and its takeover look at every copy again.
class Confirmer {
 public:
  // All groups share these.
  struct Services {
    const Context& context;
    const Membership& membership;
    const Routes& routes;
    Router& router;
    CallIds& call_ids;
    const MemberRuns& runs;
    Instant& next_turn;  // So that a process spreads its reports to many groups over time.
  };

  Confirmer(const Services& services, GroupId group, Tenures& tenures)
      : services_(services), group_(group), tenures_(tenures) {}
  Confirmer(const Confirmer&) = delete;
  Confirmer& operator=(const Confirmer&) = delete;
  ~Confirmer();

  // For each change that the daemon asks for.
  void note_request(const SetCandidatesCall::Entry& change);
  void note_new_run(ServerId server) { has_news_ |= tenures_.has_copy_on(server); }

  // Returns when to call again.
  Instant advance(size_t& effort);

 private:
  // The first request to add a server to one version of a set. A repeat rests on the same fill.
  struct Addition {
    Epoch token;
    uint64_t version = 0;
    Instant asked_at;
  };

  bool is_confirmed(const Tenure& tenure, ServerId member) const;
  void renew_if_overdue(const Tenure& tenure, std::span<const ServerId> unconfirmed);
  ownership::Confirmations survey();
  void send(ownership::Confirmations confirmations);

  const Services services_;
  const Context& context_ = services_.context;
  const GroupId group_;
  Tenures& tenures_;
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, Addition> additions_;  // By shard and server.
  bool has_news_ = false;
  uint64_t changes_seen_ = 0;
  Ballot reported_to_;
  Instant report_at_ = kNever;
  Instant renew_at_ = kNever;
  std::optional<QueryId> unanswered_;
};

}  // namespace tenure::pod
