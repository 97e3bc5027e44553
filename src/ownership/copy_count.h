// Which members of a shard's set are known to have its data. Every check of what a pod can spare,
// and every report of short sets, counts copies here. See docs/maintenance.md.
//
// A set says who had every write when its primary last changed it. It cannot say whether a member
// has since started again on a blank disk. So a copy counts only if the shard's present primary has
// confirmed it during the present run of that copy's storage daemon.
#pragma once

#include <bitset>
#include <memory>
#include <span>

#include "ownership/candidate_set.h"
#include "ownership/life.h"

namespace tenure::ownership {

class Table;

// A run on Serve is named by the microsecond in which it began, and keeps that name if its server's
// process restarts.
using RunName = uint64_t;
inline constexpr RunName kNoRun = 0;
// Such a daemon has no way to report a takeover, so the sets of its shards are taken at their word.
inline constexpr RunName kRunOnWatch = 1;
// The last run was on Serve, and is not connected.
inline constexpr RunName kAbsentRun = 2;

inline bool is_on_serve(RunName run) { return run > kAbsentRun; }

// What a server's process has seen its daemon confirm, as the primary of one group's shards. All of
// it stays true however late it is read, since it names the tenures and the runs that it is about.
struct Confirmations {
  struct Run {
    ServerId server;
    RunName name = kNoRun;
    TENURE_FIELDS(server, name)
  };
  struct Tenure {
    uint32_t index = 0;
    Epoch token;
    bool is_served = false;
    std::vector<ServerId> unconfirmed;  // Members that it has not confirmed in these runs.
    TENURE_FIELDS(index, token, is_served, unconfirmed)
  };

  std::vector<Run> runs;  // Of the members.
  // A tenure with an earlier token is served and has confirmed every member, unless it is listed.
  Epoch before;
  std::vector<Tenure> tenures;  // Their indexes rise.
  TENURE_FIELDS(runs, before, tenures)
};

// What a group's leader knows of copies beside its log. The lists are by server.
struct CopyEvidence {
  std::vector<Life> lives;  // One that must not be counted on is given as dead.
  std::vector<RunName> runs;
  std::span<const Confirmations> confirmations;
  Epoch late_before;  // A takeover under an earlier token is no longer expected at any moment.
  bool keeps_sets = true;
};

// It is for one pass over a table that does not change meanwhile.
class CopyCount {
 public:
  struct Count {
    size_t sure = 0;
    size_t likely = 0;  // Also those that are about to be heard, or to be confirmed.
  };

  CopyCount(const Table& table, CopyEvidence evidence);

  const Table& table() const { return table_; }
  std::span<const Life> lives() const { return evidence_.lives; }
  // False if the pod has no sets, or no daemons on Serve. Each live member is then a copy.
  bool needs_proof() const { return needs_proof_; }
  // Whether somebody drops copies from the shard's set, which may then hold acknowledged writes.
  bool may_have_dropped(uint32_t index) const;

  // From now on these servers have no copies.
  void leave_out(std::span<const ServerId> servers);

  // `members` are the shard's candidates. `lacking` gets the live ones that are not sure.
  Count of(uint32_t index, std::span<const ServerId> members, ServerList* lacking = nullptr) const;

 private:
  // What a shard's primary says of its members. Only a daemon on Serve has `confirmations`.
  struct Word {
    Life of_all = Life::kAlive;
    const std::bitset<kMaxServers>* in_present_run = nullptr;
    std::span<const ServerId> unconfirmed;
  };

  RunName run_of(ServerId server) const;
  bool has_had_daemon(ServerId server) const;
  Word word_of_primary(uint32_t index, std::span<const ServerId> members) const;
  const std::bitset<kMaxServers>& seen_in_present_runs(ServerId primary) const;
  Life proof_of(ServerId member, const Word& word) const;

  const Table& table_;
  CopyEvidence evidence_;
  bool needs_proof_ = false;
  // By primary, once it has been needed.
  mutable std::vector<std::unique_ptr<std::bitset<kMaxServers>>> in_present_runs_;
};

}  // namespace tenure::ownership
