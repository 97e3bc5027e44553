#include "lab/sim/shard_oracle.h"

#include <algorithm>

namespace tenure::sim {

void ShardOracle::asked(const pod::ShardCall& call) {
  using enum ownership::ShardRequest::Kind;
  if (call.kind == kCreate) creations_.insert({call.request, {call}});
  if (call.kind == kDelete) deletions_.emplace(*call.shard, *call.born);
}

void ShardOracle::proposed(uint32_t tag, uint32_t shard, bool names_birth) {
  if (harness_.plan.load.shard_calls_per_timeout == 0) return;
  const std::optional<Epoch> born = born_of(shard);
  if (born && (names_birth || !deletions_.contains({shard, *born}))) meant_for_[tag] = *born;
}

void ShardOracle::born(uint32_t shard, Epoch epoch, const ownership::Birth& birth) {
  add_rows(harness_.layout.group_of_shard(shard), birth.index + 1);
  const auto found = creations_.find(birth.request);
  if (found == creations_.end() || found->second.call.shard.value_or(shard) != shard ||
      (!found->second.call.servers.empty() && found->second.call.servers != birth.servers)) {
    return harness_.fail("shards", "shard {} was created as nobody had asked", shard);
  }
  Creation& creation = found->second;
  // After a loss, an operator may create a lost shard again by its number, in the place of one that
  // the pod map has added and that nobody has held.
  const bool yields = born_of(shard) == Epoch() && shard >= harness_.plan.shape.shards &&
                      last_loss_at_ > 0 && !lives_.at(shard).back().was_held &&
                      creation.call.shard && creation.call.lost_through != Epoch();
  if (born_of(shard) && !yields) harness_.fail("shards", "the number {} was given twice", shard);
  if (creation.made || creation.was_refused)
    harness_.fail("shards", "shard {} was created by a request that had an outcome", shard);
  harness_.count(unused_.contains(shard) ? "shards created" : "shards created again");
  creation.made = {shard, epoch};
  births_.emplace(shard, epoch);
  for (const ServerId server : creation.call.servers) listed_.emplace(shard, server);
  begin_stage(shard, epoch, epoch);
}

void ShardOracle::died(uint32_t shard, Epoch epoch) {
  const std::optional<Epoch> born = born_of(shard);
  if (!born || !deletions_.contains({shard, *born}))
    harness_.fail("shards", "shard {} was deleted, and no request named its birth", shard);
  harness_.count("shards deleted");
  begin_stage(shard, epoch, std::nullopt);
}

void ShardOracle::announced(GroupId group, uint32_t rows) {
  add_rows(group, rows);
  for (uint32_t index = harness_.layout.first_shards_in(group); index < rows; ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    if (unused_.contains(shard)) begin_stage(shard, Epoch(), Epoch());
  }
}

void ShardOracle::add_rows(GroupId group, uint32_t rows) {
  for (uint32_t index = harness_.layout.first_shards_in(group); index < rows; ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    if (lives_.insert({shard, {Stage()}}).second) unused_.insert(shard);
    if (was_lost(shard, moment_)) lost_until_[shard] = ++moment_;
    harness_.most_shards = std::max(harness_.most_shards, shard + 1);
  }
}

void ShardOracle::begin_stage(uint32_t shard, Epoch from, std::optional<Epoch> born) {
  harness_.note("  shard {} {} from epoch {}", shard, born ? "exists" : "is vacant", from);
  lives_.insert({shard, {{Epoch(), Epoch()}}}).first->second.push_back({from, born, ++moment_});
  unused_.erase(shard);
}

// A recovery may lose a birth, or bring back a deleted shard, but never gives one another `born`.
void ShardOracle::check_borns(GroupId group, const ownership::Table& checkpoint) const {
  for (uint32_t index = 0; index < checkpoint.size(); ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    const Epoch born = checkpoint.born(index);
    if (born != Epoch() && !births_.contains({shard, born}))
      harness_.fail("recovery", "shard {} resumes with `born` {}, which it never had", shard, born);
  }
}

void ShardOracle::check(GroupId group, const ownership::Table& checkpoint, bool restarts_log) {
  const pod::Layout& layout = harness_.layout;
  if (restarts_log) {
    check_borns(group, checkpoint);
    const auto is_in_group = [&](uint32_t shard) { return layout.group_of_shard(shard) == group; };
    for (const auto& [shard, stages] : lives_) {
      if (is_in_group(shard) && layout.index_of_shard(shard) >= checkpoint.size())
        lost_until_[shard] = UINT64_MAX;
    }
    std::erase_if(lives_, [&](const auto& life) { return is_in_group(life.first); });
    std::erase_if(unused_, is_in_group);
    add_rows(group, checkpoint.size());
    meant_for_.clear();
    for (auto& [id, creation] : creations_) {
      if (checkpoint.registry().outcome_of(id)) continue;
      if (!creation.made || is_in_group(creation.made->first)) creation = {creation.call};
    }
  }
  for (uint32_t index = 0; index < checkpoint.size(); ++index) {
    const uint32_t shard = layout.shard_at(group, index);
    const auto kept =
        checkpoint.is_vacant(index) ? std::nullopt : std::optional(checkpoint.born(index));
    if (restarts_log && !kept && checkpoint.chosen().has_set(index)) unused_.erase(shard);
    if (kept != born_of(shard)) {
      if (!restarts_log)
        return harness_.fail("agreement", "a checkpoint has another shard {} than the log", shard);
      begin_stage(shard, Epoch(), kept);
    }
    if (restarts_log && lives_.contains(shard) && checkpoint.tenure_began(index) != Epoch())
      lives_.at(shard).back().was_held = true;
  }
  if (restarts_log) last_loss_at_ = ++moment_;
}

void ShardOracle::check_value(uint32_t shard, Epoch epoch, ownership::Value value) {
  const auto life = lives_.find(shard);
  if (life == lives_.end() || value.primary == ownership::kNoPrimary) return;
  const auto stage = std::find_if(life->second.rbegin(), life->second.rend(),
                                  [&](const Stage& any) { return any.from <= epoch; });
  stage->was_held = true;
  const auto meant = meant_for_.find(value.tag);
  if (!stage->born) {
    harness_.fail("shards", "number {} has a primary in epoch {}, and no shard", shard, epoch);
  } else if (meant != meant_for_.end() && meant->second != stage->born) {
    harness_.fail("shards", "in epoch {} shard {} has a value that was proposed for an earlier one",
                  epoch, shard);
  }
}

void ShardOracle::check_answer(const pod::ShardCall& call, uint64_t began,
                               const pod::ShardAnswer& answer) {
  using enum ownership::ShardVerdict::Kind;
  if (answer.verdict.kind == kUnavailable || began < last_loss_at_) return;
  const auto told = answer.exists ? std::optional(answer.set.born) : std::nullopt;
  if (answer.verdict.index && answer.verdict.kind != kDeleted &&
      !has_been(answer.shard, told, began)) {
    harness_.fail("linearizability", "shard {} was not as it was told to be", answer.shard);
  } else if (!is_right_verdict(call, answer)) {
    harness_.fail("shards", "a call of kind {} for shard {} had the wrong verdict {}: {}",
                  static_cast<int>(call.kind), answer.shard, static_cast<int>(answer.verdict.kind),
                  answer.verdict.reason);
  }
}

bool ShardOracle::is_right_verdict(const pod::ShardCall& call, const pod::ShardAnswer& answer) {
  using enum ownership::ShardRequest::Kind;
  using enum ownership::ShardVerdict::Kind;
  const auto verdict = answer.verdict.kind;
  if (call.shard && answer.shard != call.shard) return false;
  if (call.kind == kShow) return verdict == kDecided;
  if (call.kind == kDelete) {
    return (!answer.exists || answer.set.born != call.born) &&
           (verdict == kDecided || (verdict == kConflict && answer.exists));
  }
  Creation& creation = creations_.at(call.request);
  if (verdict == kDecided) return creation.made == std::pair(answer.shard, answer.set.born);
  if (verdict == kDeleted) {
    harness_.count("creations repeated after a deletion");
    return creation.made && creation.made->first == answer.shard &&
           born_of(answer.shard) != creation.made->second;
  }
  harness_.count(verdict == kConflict ? "creations in conflict" : "creations refused");
  creation.was_refused = true;
  return !creation.made && (verdict == kRefused || answer.exists);
}

bool ShardOracle::has_been(uint32_t shard, std::optional<Epoch> born, uint64_t since) const {
  const auto life = lives_.find(shard);
  if (life == lives_.end()) return born == born_of(shard);
  for (auto stage = life->second.rbegin(); stage != life->second.rend(); ++stage) {
    if (stage->born == born) return true;
    if (stage->moment <= since) break;
  }
  return false;
}

std::optional<Epoch> ShardOracle::born_of(uint32_t shard) const {
  if (const auto life = lives_.find(shard); life != lives_.end()) return life->second.back().born;
  return shard < harness_.plan.shape.shards ? std::optional(Epoch()) : std::nullopt;
}

}  // namespace tenure::sim
