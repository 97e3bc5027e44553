#pragma once

#include <set>

#include "lab/sim/answer_checker.h"
#include "lab/sim/log_oracle.h"
#include "lab/sim/plain_rule.h"
#include "lab/sim/resignation_oracle.h"
#include "lab/sim/roster_oracle.h"
#include "ownership/table.h"

namespace tenure::sim {

// Checks promise 2 at the memories. It works out for itself what each decided record means, and
// holds every report against that and against the bytes in the stores, at the moment of the report.
class Auditor {
 public:
  explicit Auditor(Pod& pod);

  SetOracle sets;
  ResignationOracle resignations;

  // Every guarded write passes through both. The first returns the proposal in it, if any.
  const Proposal* posted(const memory::Write& write);
  void acknowledged(ServerId memory, const memory::Write& write);

  void check_reported(Instance instance, ownership::Value value);
  void check_reported(uint32_t shard, const ownership::CandidateSet& set);
  // A primary must never be told of a set that was made after its tenure had ended.
  void check_told_in_tenure(uint32_t shard, const ownership::CandidateSet& set, Epoch token);
  void check_settled(GroupId group, Epoch epoch);
  // Whether a decided record has put that instance in force ahead of its seal.
  bool is_failover(Instance instance) const;
  // All that were ever decided for later epochs, in the order of the log.
  std::vector<const ownership::Early*> failovers_after(GroupId group, Epoch epoch) const;
  // Whether any instance of the shard in these epochs, which must all be decided, names the server.
  bool names(int32_t primary, uint32_t shard, Epoch first, Epoch last) const;
  // By index: the last failover, or else the last settled value.
  std::vector<ownership::Value> values_in_force(GroupId group) const;
  // Whether the server is the shard's primary in force, and has been since that epoch.
  bool is_in_tenure(uint32_t shard, ServerId primary, Epoch epoch) const;
  // The first epoch for which that holds. Empty unless the server is the primary in force.
  std::optional<Epoch> tenure_began(uint32_t shard, ServerId primary) const;
  // Only that entitles the pod to hand the shard over, and it then owes the shard a new tenure.
  void note_release(uint32_t shard, ServerId primary, Epoch token) {
    released_.insert({shard, {primary, token}});
  }
  // Whether it is a candidate, and is not drained.
  bool may_gain(uint32_t shard, ServerId server) const;
  // How many runs of the server's daemon the shard's group has begun, by the seals that it has
  // kept.
  size_t daemon_runs(uint32_t shard, ServerId server) const;
  // Whether the tenure in force has been released.
  bool is_released(uint32_t shard) const;
  // Whether an instance of the shard beyond the last settled one is decided.
  bool is_decided_ahead(uint32_t shard) const;
  // Whether such an instance was decided at once, and names this server.
  bool is_promised(uint32_t shard, ServerId server) const;
  // Whether the instance has settled with a value that a forced replacement could not take back.
  bool is_of_old_machine(uint32_t shard, Epoch epoch) const {
    return of_old_machines_.contains({shard, epoch});
  }
  // When the present tenure of that shard was put in force.
  Instant given_at(GroupId group, uint32_t index) const {
    return audits_[group.value].given_at.at(index);
  }
  // The last decision must still be there when the next leader looks for it.
  void ballot_begun(GroupId group, ServerId process);
  // A process cannot lead the group, and may now serve what its disks show.
  void refused(GroupId group);

  const LogOracle& log_oracle(GroupId group) const { return audits_[group.value].log_oracle; }
  const ownership::Roster& roster(GroupId group) const {
    return audits_[group.value].servers.roster();
  }
  bool is_in_doubt(GroupId group, uint32_t index) const {
    return audits_[group.value].servers.is_in_doubt(index);
  }
  Recoverability recoverability(GroupId group) const { return log_oracle(group).recoverability(); }
  Epoch settled(GroupId group) const { return audits_[group.value].settled; }
  // Whether its decision is in the log as it now stands, and so not written off by an operator.
  bool is_in_history(GroupId group, Epoch epoch, uint32_t index) const;
  // By index. The epoch must have settled.
  std::span<const ownership::Value> values_in(GroupId group, Epoch epoch) const {
    return audits_[group.value].find(epoch)->values;
  }
  Epoch lost_through(GroupId group) const { return audits_[group.value].lost_through; }
  // The most by which any seal has come before its tick.
  Duration earliest_seal() const { return earliest_seal_; }

 private:
  struct Decision {
    ownership::Value value;
    const Proposal* by;
    bool at_once = false;
    const Proposal* in_force_by = nullptr;  // Ahead of its seal.
    // It was decided at once, and its server has since been evicted for a machine that the map had
    // named without this group's consent.
    bool outlives_eviction = false;
  };
  // Epochs that one seal passed over, with no change between them.
  struct SettledEpochs {
    Epoch first;
    std::vector<ownership::Value> values;
    const Proposal* by;
  };
  struct Audit {
    LogOracle log_oracle;
    RosterOracle servers;
    std::vector<ownership::Value> values;
    // The product's own fold of the log. It is asked only which shards are withheld.
    ownership::Table folded;
    Epoch settled;
    std::map<Epoch, SettledEpochs> epochs;                 // By the last.
    std::map<std::pair<Epoch, uint32_t>, Decision> early;  // By epoch and index.
    std::set<std::pair<Epoch, ServerId>> new_runs;
    std::set<std::pair<Epoch, uint32_t>> renewed;  // The instances that seals name as such.
    std::map<ServerId, size_t> daemon_runs;
    Epoch lost_through;
    std::set<uint32_t> withheld;  // By index: those that only a client may give a primary.
    std::deque<ownership::Early> failovers;
    std::set<const Proposal*> derives_sets;  // The records of copies out of sync, and excusals.
    std::set<const Proposal*> recoveries;    // Every try, decided or not.
    // The records that no member's log had when a recovery was tried at that position.
    std::set<std::pair<consensus::Position, const Proposal*>> holes;
    // Those of them that lay in a member's buffer, from which the recovery may have taken them.
    std::set<std::pair<consensus::Position, const Proposal*>> buffered;
    std::vector<Instant> given_at;       // By index: when its primary's tenure was put in force.
    std::map<int32_t, uint32_t> runs;    // By server: how many of its runs the log has noted.
    std::vector<uint32_t> given_to_run;  // By index: that count when its tenure was put in force.

    bool seal_renews(Epoch epoch, uint32_t index, ServerId primary) const {
      return new_runs.contains({epoch, primary}) || renewed.contains({epoch, index});
    }
    // Null, unless it has settled.
    const SettledEpochs* find(Epoch epoch) const;
    std::optional<Decision> decision(Epoch epoch, uint32_t index) const;
    // Of those that have not settled.
    std::optional<Epoch> last_failover(uint32_t index) const;
  };

  void interpret(GroupId group, const Proposal& decided);
  void interpret(GroupId group, const ownership::Change& change, const Proposal& decided);
  void note_late_evictions(GroupId group, const ownership::Evictions& evictions);
  void decide_early(GroupId group, std::span<const ownership::Early> earlies,
                    const Proposal& decided);
  void check_named(Instance instance, ownership::Value value);
  void check_given(Instance instance, ownership::Value value);
  void check_released(GroupId group, ownership::Assignment given, bool is_clients);
  bool is_in_hole(GroupId group, const Proposal& decided, const Proposal& recovery) const;
  void note_holes(GroupId group, const Proposal& recovery);
  void check_sets(GroupId group, const ownership::Table& checkpoint, const Proposal& by);
  void settle(GroupId group, const ownership::Seal& seal, const Proposal& by);
  PlainShard plain_shard(GroupId group, uint32_t index) const;
  void take_births(GroupId group, const ownership::Births& births, const Proposal& by);
  void take_deaths(GroupId group, const ownership::Deaths& deaths, const Proposal& by);
  void take_view(GroupId group, const ownership::View& view, const Proposal& by);
  // Returns whether it has changed any set.
  bool excuse(GroupId group, const ownership::View& view, std::span<const PlainShard> shards,
              const Proposal& by);
  std::vector<ownership::Assignment> placements(GroupId group, const ownership::Seal& seal) const;
  bool agrees_with(GroupId group, const ownership::Table& table) const;
  void check_fold(GroupId group, const ownership::Change& change);
  void fail_over(GroupId group, const ownership::Early& failover, const Proposal& by,
                 bool is_reset = false);
  std::vector<ownership::NewSet> spell_out(GroupId group,
                                           std::span<const ownership::OutOfSync> record) const;
  void drop_copies(GroupId group, std::span<const ownership::OutOfSync> record, const Proposal& by);
  void take_operators_sets(GroupId group, const ownership::OperatorSets& record,
                           const Proposal& by);
  void note_tenure_of_set(GroupId group, uint32_t index, const Proposal& by);
  void note_whole_copy(GroupId group, uint32_t index);
  void take_lists(GroupId group, const ownership::NewLists& lists);
  void take_homes(GroupId group, const ownership::NewHomes& record, const Proposal& by);
  bool has_had_daemon(GroupId group) const;
  void hand_over(GroupId group, const ownership::HandOver& record, const Proposal& by);
  void take_resignation(GroupId group, ownership::Assignment move);
  void take_resignations(GroupId group, const ownership::Seal& seal);
  void check_moves_home(GroupId group, const ownership::Seal& seal);
  // For a value that takes the place of the settled one.
  void check_if_move_home(GroupId group, ownership::Assignment move);
  void check_checkpoint(GroupId group, const consensus::Entry& entry, const Proposal& by);
  void write_off(Audit& audit, const ownership::Table& restart);
  void check_stored(GroupId group, const Proposal& decided);

  Pod& pod_;
  Harness& harness_;
  std::deque<Audit> audits_;
  std::multimap<uint32_t, std::pair<ServerId, Epoch>> released_;  // By shard.
  std::set<std::pair<uint32_t, Epoch>> of_old_machines_;          // By shard.
  // By record and shard: when the tenure began in which that record left the shard's new set.
  std::map<std::pair<const Proposal*, uint32_t>, Epoch> tenures_of_sets_;
  Duration earliest_seal_{};
  // No store changes within one action, so a record need be looked for only once in each.
  std::pair<const Proposal*, uint64_t> last_found_;
};

}  // namespace tenure::sim
