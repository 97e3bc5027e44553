#pragma once

#include <set>

#include "lab/sim/harness.h"
#include "pod/calls.h"

namespace tenure::sim {

// The Auditor's record of which shard has had each number in each epoch, by the groups' logs, and
// of the requests that may have led to that.
class ShardOracle {
 public:
  explicit ShardOracle(Harness& harness) : harness_(harness) {}

  void asked(const pod::ShardCall& call);
  // The proposal with this tag is for the shard that has the number now. Unless it names that
  // shard's birth, this holds only if nobody has asked for the shard's deletion yet.
  void proposed(uint32_t tag, uint32_t shard, bool names_birth);

  // These fail the run unless a request was entitled to that at this point of the log.
  void born(uint32_t shard, Epoch epoch, const ownership::Birth& birth);
  void died(uint32_t shard, Epoch epoch);
  void announced(GroupId group, uint32_t rows);
  // A checkpoint agrees with the log, unless it restarts the log.
  void check(GroupId group, const ownership::Table& checkpoint, bool restarts_log);
  // A number without a shard has no primary, and no shard has a value that was meant for another.
  void check_value(uint32_t shard, Epoch epoch, ownership::Value value);

  // What a call may be told depends on how far the log had come when it began.
  uint64_t moment() const { return moment_; }
  void check_answer(const pod::ShardCall& call, uint64_t began, const pod::ShardAnswer& answer);

  bool is_vacant(uint32_t shard) const { return lives_.contains(shard) && !born_of(shard); }
  // Of the shard that has the number now, if any does.
  std::optional<Epoch> born_of(uint32_t shard) const;
  // Whether, at any moment since that one, a recovery had left the number's group too short for it.
  bool was_lost(uint32_t shard, uint64_t since) const {
    const auto lost = lost_until_.find(shard);
    return lost != lost_until_.end() && lost->second > since;
  }
  // Whether any shard of that number was created with the server among its candidates.
  bool was_born_with(uint32_t shard, ServerId server) const {
    return listed_.contains({shard, server});
  }
  // It was born with these in place of drawn servers that could hold no copy.
  void substituted(uint32_t shard, std::span<const ServerId> servers) {
    for (const ServerId server : servers) listed_.emplace(shard, server);
  }

 private:
  // From that epoch on, the number is that of the shard with this birth, or of none.
  struct Stage {
    Epoch from;
    std::optional<Epoch> born;
    uint64_t moment = 0;
    bool was_held = false;  // It has had a primary.
  };
  struct Creation {
    pod::ShardCall call;
    std::optional<std::pair<uint32_t, Epoch>> made;
    bool was_refused = false;
  };

  void begin_stage(uint32_t shard, Epoch from, std::optional<Epoch> born);
  void check_borns(GroupId group, const ownership::Table& checkpoint) const;
  void add_rows(GroupId group, uint32_t rows);
  // Whether, at any moment since that one, the number has been that shard's, or nobody's.
  bool has_been(uint32_t shard, std::optional<Epoch> born, uint64_t since) const;
  bool is_right_verdict(const pod::ShardCall& call, const pod::ShardAnswer& answer);

  Harness& harness_;
  std::map<uint32_t, std::vector<Stage>> lives_;  // A first shard has none until it is deleted.
  std::map<ownership::RequestId, Creation> creations_;
  std::set<std::pair<uint32_t, Epoch>> births_;  // Whatever a recovery has taken back.
  std::set<std::pair<uint32_t, Epoch>> deletions_;
  std::map<uint32_t, Epoch> meant_for_;  // By tag.
  std::set<uint32_t> unused_;            // The rows that have never had a shard.
  std::set<std::pair<uint32_t, ServerId>> listed_;
  std::map<uint32_t, uint64_t> lost_until_;  // By number: the moment at which its row came back.
  uint64_t moment_ = 0;
  uint64_t last_loss_at_ = 0;
};

}  // namespace tenure::sim
