#pragma once

#include "lab/sim/clients.h"

namespace tenure::sim {

// Stands in for the primaries that change their shards' candidates, and checks every answer. It
// does what they do, and now and then sends a request late, twice, or from a tenure that is over.
class SetChanger {
 public:
  using Entry = pod::SetCandidatesCall::Entry;
  using Done = std::function<void(pod::SetAnswer)>;

  // A run of a server's storage. A request that names none has got past the server's own process,
  // so it may come to the leaders from anywhere, and however late.
  struct Run {
    uint64_t life = 0;
    std::function<bool()> is_replaced;
  };
  using PickRun = std::function<std::optional<Run>(ServerId)>;

  SetChanger(Pod& pod, Auditor& auditor, Clients& clients)
      : pod_(pod), harness_(pod.harness), auditor_(auditor), clients_(clients) {}

  // At random, at the plan's rate.
  void start();
  void name_runs(PickRun pick) { pick_run_ = std::move(pick); }
  void stop() { running_ = false; }

  // Neither `done` runs if the process dies first, nor the first if the group is unavailable.
  void get(Process& via, uint32_t shard, std::function<void(const pod::CandidatesAnswer&)> done);
  void set(Process& via, std::optional<ServerId> primary, Entry entry, Done done = {},
           std::optional<Run> run = {});
  void send(Process& via, pod::SetCandidatesCall asked,
            std::function<void(const pod::SetAnswers&)> done = {}, std::optional<Run> run = {});
  // The call of a primary that knows all that the logs have decided so far.
  pod::SetCandidatesCall out_of_sync(ServerId primary, std::vector<ServerId> servers) const;
  void expect_replacement(ServerId server) { auditor_.sets.asked_to_replace(server); }
  void replacement_ended(ServerId server) { auditor_.sets.replacement_ended(server); }
  // Returns the check that is to be made if the change is DECIDED.
  std::function<void()> expect_lists(const ownership::Lists& by_shard,
                                     std::span<const ownership::Premise> premises = {});
  // What an operator would see of the shard now.
  ownership::Premise premise_of(uint32_t shard) const;
  // As an operator does for the shards that hold a removal up. A pod that keeps no sets needs
  // lists instead, which are returned.
  ownership::Lists give_up_last_copies();
  // Whether the shard has too few copies on servers that stay, and nobody can make it another.
  bool lacks_copies_for_good(uint32_t shard) const;
  // Whether its primary is a storage daemon that fills its homes.
  std::function<bool(uint32_t shard)> are_homes_followed = [](uint32_t) { return false; };
  // Empty unless some set has a removed server beside another.
  std::string find_removed_in_sets() const;

 private:
  struct Tenure {
    ServerId primary;
    Epoch token;
  };
  // The highest version that anyone has been told. A recovery may go back on it.
  struct Told {
    Epoch lost_through;
    uint64_t version = 0;
  };

  void act();
  void drop_copies();
  void act_as(Tenure tenure, uint32_t shard, const pod::CandidatesAnswer& set);
  Told told_of(uint32_t shard);
  void check_version(uint32_t shard, uint64_t version, Told before);
  void check_verdict(std::optional<ServerId> primary, const Entry& entry, pod::SetAnswer answer);
  void check_conflict(const Entry& entry, const pod::SetAnswer& answer);  // An operator's.
  void check_accepted(const pod::Node::Accepted& accepted);

  Pod& pod_;
  Harness& harness_;
  Auditor& auditor_;
  Clients& clients_;
  PickRun pick_run_ = [](ServerId) { return std::nullopt; };
  bool running_ = false;
  Rng drops_rng_{mix(harness_.plan.seed) + 43};
  std::map<uint32_t, std::vector<Tenure>> tenures_;  // By shard: those that reads have shown.
  std::map<uint32_t, Told> told_;
};

}  // namespace tenure::sim
