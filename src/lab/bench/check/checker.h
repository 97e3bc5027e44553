#pragma once

#include "lab/bench/check/group_checker.h"
#include "lab/bench/check/table_checker.h"

namespace tenure::bench {

// Holds every answer about some of the groups against the promises. It knows the client API and
// nothing of the protocol.
class Checker {
 public:
  explicit Checker(const Geometry& geometry, Share share = {});

  void on_event(const Event& event);
  // After the last event.
  void finish();

  const Violations& violations() const { return violations_; }
  uint64_t entries_checked() const { return entries_checked_; }
  // It must be in this checker's share.
  const GroupChecker& group(GroupId id) const { return *groups_[id.value]; }

 private:
  struct Floor {
    Epoch settled;
    Epoch in_force;
    bool decided;  // The very epoch that it asks for.
  };

  void on(const Proposing& event, Instant at);
  void on(const ProposeEnded& event, Instant at);
  void on(const Reading& event, Instant at);
  void on(const ReadEnded& event, Instant at);
  void on(const Watched& event, Instant at);
  void on(const FailedOver& event, Instant at);
  void on(const TableChange& event, Instant at);
  void on(const Handed&, Instant) {}  // See own_shards.h.
  void on(const Conditions& event, Instant at);
  void on(const Resharding& event, Instant at);

  // Calls visit(entry's place, its group's checker, its shard's index) for those in the share.
  template <typename Visit>
  void for_own(std::span<const uint32_t> shards, Visit visit);
  void check_newest(const pod::ReadCall& call, uint32_t shard, Epoch newest, const Floor& floor);
  bool fits(const pod::Answers& answers, size_t entries);

  const Geometry& geometry_;
  Share share_;
  Spill spill_;
  Violations violations_;
  Exemptions exemptions_;
  std::vector<std::unique_ptr<GroupChecker>> groups_;  // Null outside the share.
  std::vector<std::unique_ptr<TableChecker>> tables_;  // Likewise.
  // For each entry of a read in flight, what was known when it was sent.
  absl::flat_hash_map<const pod::ReadCall*, std::vector<Floor>> floors_;
  uint64_t entries_checked_ = 0;
};

}  // namespace tenure::bench
