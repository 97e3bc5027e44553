#pragma once

#include <set>

#include "lab/sim/homes_oracle.h"
#include "lab/sim/list_oracle.h"
#include "lab/sim/proposals.h"
#include "lab/sim/shard_oracle.h"
#include "pod/calls.h"

namespace tenure::sim {

// The Auditor's record of the candidates that groups' logs have given their shards, and of the
// requests that may have led to them.
class SetOracle {
 public:
  using Entry = pod::SetCandidatesCall::Entry;
  using IsInTenure = std::function<bool(ServerId primary, Epoch)>;
  // What a recovery makes of a decided record. It takes one that is only in buffers if the disks
  // show that it won.
  enum class Fate { kRead, kLost, kEither };
  struct Drop {
    ServerId primary;
    Epoch token;
    ServerId server;
  };

  explicit SetOracle(Harness& harness)
      : homes(harness), lists(harness), shards(harness), harness_(harness) {}

  HomesOracle homes;
  ListOracle lists;
  ShardOracle shards;

  void asked(std::optional<ServerId> primary, const Entry& entry);
  // No claim is followed here, so only the version is held against such a request.
  void asked_as_interim(const Entry& entry) { shards_[entry.shard].interims.push_back(entry); }
  // That entitles the primary's process to take the server out of any set of that tenure.
  void asked_to_drop(uint32_t shard, Drop drop) { shards_[shard].drops.push_back(drop); }
  void gained_with_whole_copy(uint32_t shard, ServerId primary, Epoch token) {
    whole_copies_.emplace(shard, std::pair(primary, token));
  }
  // That entitles it to do so before a takeover, but only where its own copy is known to be whole.
  void called_out_of_sync(ServerId primary, ServerId server) {
    out_of_sync_.emplace(primary, server);
  }
  // That entitles the pod to take this server, and no other, out of any set that has more, until
  // the call is decided or refused.
  void asked_to_replace(ServerId server) { replaced_.insert(server); }
  void replacement_ended(ServerId server) { replaced_.erase(replaced_.find(server)); }
  bool is_being_replaced(ServerId server) const { return replaced_.contains(server); }
  // Fails the run unless some request was entitled to it at this point of the log.
  void decided(uint32_t shard, const ownership::ServerList& servers, const Proposal& by,
               const IsInTenure& is_in_tenure);
  // Fails the run unless an operator has asked for it, and it is a reset or adds no server.
  void decided_for_operator(uint32_t shard, const ownership::ServerList& servers, bool is_reset,
                            const Proposal& by);
  // The next version, which needs no request since the pod has made it. A new set stays new.
  void put(uint32_t shard, const ownership::ServerList& servers, const Proposal& by);
  // The same, but the set is new from now on.
  void put_new(uint32_t shard, const ownership::ServerList& servers, const Proposal& by);
  // The same for a replacement's, which gives way to a list unless the last was a real set.
  void put_what_is_left(uint32_t shard, const ownership::ServerList& servers, const Proposal& by);
  // The shard's list, which it has just taken, is the next version.
  void put_list(uint32_t shard, const Proposal& by);
  // A recovery may go back to any that the shard has had. Its version falls short by no more than
  // the changes before it that lie in holes, which nobody can count.
  void go_back(uint32_t shard, const ownership::Table& checkpoint, const Proposal& recovery,
               const std::function<Fate(const Proposal&)>& fate_of);

  bool has_any() const { return !shards_.empty(); }
  bool has_set(uint32_t shard) const {
    return shards_.contains(shard) && shards_.at(shard).has_set;
  }
  bool takes_lists(uint32_t shard) const { return !has_set(shard) || shards_.at(shard).is_left; }
  // Whether a primary has changed the set since it was made or reset.
  bool is_primarys(uint32_t shard) const {
    return shards_.contains(shard) && shards_.at(shard).is_primarys;
  }
  bool agrees_with(const ownership::Table& table, uint32_t shard) const;
  // Empty at version 0.
  ownership::CandidateSet set_of(uint32_t shard) const;
  // The last record that gave it this one, if any did.
  const Proposal* record_of(uint32_t shard, const ownership::CandidateSet& set) const;
  // Whether a request's record has ever given it this one. The pod's own changes do not count.
  bool was_granted(uint32_t shard, const ownership::CandidateSet& set) const {
    return shards_.contains(shard) && std::ranges::count(shards_.at(shard).granted, set) > 0;
  }
  // Whether the log has taken this request of an operator since the last try at a recovery.
  bool has_taken_from_operator(const Entry& entry) const;
  // By the log: its set, or else its list, or else those that are drawn.
  ownership::Candidates::List candidates_of(uint32_t shard) const;
  bool allows(uint32_t shard, ServerId server) const;
  ownership::ServerList homes_of(uint32_t shard) const {
    return shards.is_vacant(shard) ? ownership::ServerList() : homes.of(shard);
  }

 private:
  // Whether it is one that the shard has had, or that evictions of replaced servers leave of one.
  // What comes from a set never gives way to a list, and what is left of any other does.
  bool may_resume_with(uint32_t shard, const ownership::CandidateSet& set, bool is_left) const;

  struct Shard {
    ownership::CandidateSet set;
    bool has_set = false;  // Otherwise that is its list.
    bool is_left = false;
    std::set<const Proposal*> left_by;  // The records that have made `is_left` true.
    std::set<const Proposal*> listed_by;
    bool is_primarys = false;
    std::vector<std::pair<std::optional<ServerId>, Entry>> requests;
    std::vector<Entry> interims;
    std::vector<Drop> drops;
    std::vector<ownership::CandidateSet> granted;
    std::vector<Entry> taken_from_operators;
    std::vector<std::pair<ownership::CandidateSet, const Proposal*>> history;
  };

  Harness& harness_;
  std::map<uint32_t, Shard> shards_;
  std::multiset<ServerId> replaced_;
  std::set<std::pair<ServerId, ServerId>> out_of_sync_;
  std::multimap<uint32_t, std::pair<ServerId, Epoch>> whole_copies_;  // By shard.
};

}  // namespace tenure::sim
