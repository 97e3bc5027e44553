#include "lab/sim/clients.h"

#include <algorithm>

#include "lab/sim/trace_text.h"

namespace tenure::sim {
namespace {

constexpr uint32_t kMovesInBatch = 64;

}  // namespace

using ownership::Value;
using pod::Outcome;

void Clients::start_load() {
  loading_ = harness_.plan.load.calls_per_epoch > 0;
  call_at_random();
  if (harness_.plan.load.moves_per_epoch > 0) move_a_batch();
}

void Clients::move_a_batch() {
  if (!loading_) return;
  const uint32_t moves = harness_.plan.load.moves_per_epoch;
  std::vector<uint32_t> shards(std::min(moves, kMovesInBatch));
  for (uint32_t& shard : shards) shard = harness_.rng.below(harness_.layout.shape().shards);
  const Duration gap = harness_.plan.shape.epoch * shards.size() / moves;
  propose(pod_.any_process(), harness_.epoch() + 1, std::move(shards), /*at_once=*/false);
  harness_.scheduler.after(gap, [this] { move_a_batch(); });
}

void Clients::call_at_random() {
  if (!loading_) return;
  harness_.rng.chance(0.5) ? propose_at_random() : read_at_random();
  if (harness_.rng.chance(0.03)) lose_interest();
  // Long epochs get their calls by the heartbeat, so that every fault meets some.
  const Duration period = std::clamp(harness_.plan.shape.epoch, harness_.plan.tuning.heartbeat,
                                     2 * harness_.plan.tuning.heartbeat);
  const Duration gap = harness_.rng.between(0ns, 2 * period / harness_.plan.load.calls_per_epoch);
  harness_.scheduler.after(gap, [this] { call_at_random(); });
}

void Clients::propose_at_random() {
  Rng& rng = harness_.rng;
  Epoch epoch = harness_.epoch() + rng.among({0U, 1U, 1U, 1U, 2U, 4U});
  if (rng.chance(0.03)) epoch = epoch + (pod::kMaxTicksAhead - 2);
  if (epoch == Epoch(0)) return;
  const std::vector<uint32_t> shards = some_shards();
  for (uint32_t contenders = rng.among({1, 1, 2, 3}); contenders > 0; --contenders) {
    const bool at_once = rng.chance(harness_.plan.load.at_once_share);
    propose(pod_.any_process(), epoch, shards, at_once);
  }
}

void Clients::read_at_random() {
  Rng& rng = harness_.rng;
  const uint32_t now = harness_.epoch().value;
  const Epoch old(rng.between(1, now + 1));
  const Epoch near(now + rng.between(0, 3));
  const Epoch epoch = rng.among({Epoch(0), old, near});
  Process& via = pod_.any_process();
  const bool early = epoch == Epoch(0) && rng.chance(0.5);
  early ? read_in_force(via, some_shards()) : read(via, epoch, some_shards());
}

// Asks for the status or reads, and often cancels the call while its requests are on their way.
void Clients::lose_interest() {
  Process& via = pod_.any_process();
  via.call([this, &via](pod::Node& node) {
    if (is_behind(node)) return;
    const auto cancelled = std::make_shared<bool>(false);
    const auto done = [this, cancelled](const auto&) {
      if (*cancelled) harness_.fail("call", "a call was answered after it was cancelled");
    };
    const auto id =
        harness_.rng.chance(0.5) ? node.status(done) : node.read({{}, some_shards()}, done);
    if (!id) return rejected(0, id.error());
    const Duration patience = harness_.rng.across(10us, harness_.plan.tuning.timeout);
    harness_.scheduler.after(patience, [&via, id = id.value(), life = via.life(), cancelled] {
      if (via.life() != life) return;
      via.call([id, cancelled](pod::Node& same_node) {
        same_node.cancel(id);
        *cancelled = true;
      });
    });
  });
}

// The read that is likeliest to be stale is one that follows hard on the news.
void Clients::read_again_elsewhere(Instance instance) {
  if (!loading_ || !harness_.rng.chance(0.3)) return;
  const Epoch epoch = harness_.rng.chance(0.7) ? instance.epoch : Epoch(0);
  read(pod_.any_process(), epoch, {instance.shard});
}

std::vector<uint32_t> Clients::some_shards() {
  std::vector<uint32_t> shards(harness_.rng.between(1, 3));
  for (uint32_t& shard : shards) shard = harness_.rng.below(harness_.layout.shape().shards);
  return shards;
}

int32_t Clients::some_primary(uint32_t shard, double strays) {
  const auto candidates = auditor_.sets.candidates_of(shard);
  if (candidates.empty() || harness_.rng.chance(strays)) return pod_.any_process().id().value;
  const ServerId candidate = harness_.rng.among(candidates);
  return (harness_.is_forgotten(candidate) ? pod_.any_process().id() : candidate).value;
}

void Clients::call_about(Process& via, const std::vector<uint32_t>& shards,
                         std::function<void(pod::Node&)> call) {
  if (harness_.plan.load.shard_calls_per_timeout == 0 ||
      std::ranges::max(shards) < harness_.plan.shape.shards)
    return via.call(std::move(call));
  via.call([&via, shards, call = std::move(call)](pod::Node& node) {
    std::ignore = node.find_shards(shards, kNever, [&via, call] { via.call(call); });
  });
}

void Clients::propose(Process& via, Epoch epoch, std::vector<uint32_t> shards, bool at_once,
                      double strays, std::optional<ServerId> primary) {
  pod::ProposeCall call{.epoch = epoch, .shards = std::move(shards), .at_once = at_once};
  const bool names_births = harness_.plan.load.shard_calls_per_timeout > 0 && last_tag_ % 3 != 0;
  for (const uint32_t shard : call.shards) {
    const Value value{primary ? static_cast<int32_t>(primary->value) : some_primary(shard, strays),
                      ++last_tag_};
    call.primaries.push_back(value.primary);
    call.tags.push_back(value.tag);
    const bool knows_of_loss = value.tag % 2 == 0;
    const GroupId group = harness_.layout.group_of_shard(shard);
    call.lost_through.push_back(knows_of_loss ? auditor_.lost_through(group) : Epoch());
    if (names_births) call.born.push_back(auditor_.sets.shards.born_of(shard).value_or(Epoch()));
    auditor_.sets.shards.proposed(value.tag, shard, names_births);
    answer_checker_.proposed({epoch, shard}, value, at_once);
    if (harness_.verbose()) {
      harness_.note("client proposes {} for {} via p{}{}", value, Instance{epoch, shard}, via.id(),
                    at_once ? ", at once" : "");
    }
  }
  const uint64_t made = auditor_.sets.shards.moment();
  call_about(via, call.shards, [this, &via, call, made](pod::Node& node) {
    if (is_behind(node) || is_forgotten(node, call.shards, call.primaries)) return;
    const uint64_t pending_call = open_pending_call(via);
    const auto accepted = node.propose(call, [this, call, pending_call](pod::Answers answers) {
      if (close_pending_call(pending_call, answers, call.shards.size()))
        check_proposed(call, answers);
    });
    if (!accepted) rejected(pending_call, accepted.error(), call.shards, made);
  });
}

void Clients::read(Process& via, Epoch epoch, std::vector<uint32_t> shards, Done done) {
  read(via, {epoch, std::move(shards)}, std::move(done));
}

void Clients::read_in_force(Process& via, std::vector<uint32_t> shards, Done done) {
  read(via, {.shards = std::move(shards), .early = true}, std::move(done));
}

void Clients::read(Process& via, pod::ReadCall call, Done done) {
  const uint64_t made = auditor_.sets.shards.moment();
  call_about(via, call.shards, [this, &via, call, made, done = std::move(done)](pod::Node& node) {
    if (is_behind(node) || is_forgotten(node, call.shards)) return;
    if (harness_.verbose()) {
      harness_.note("client reads {} via p{}", Instance{call.epoch, call.shards[0]}, via.id());
    }
    const uint64_t pending_call = open_pending_call(via);
    const AnswerChecker::Moment began = answer_checker_.moment();
    const auto accepted =
        node.read(call, [this, call, pending_call, began, done](pod::Answers answers) {
          if (!close_pending_call(pending_call, answers, call.shards.size())) return;
          check_read(call, began, answers);
          if (done) done(answers);
        });
    if (!accepted) rejected(pending_call, accepted.error(), call.shards, made);
  });
}

void Clients::check_proposed(const pod::ProposeCall& call, const pod::Answers& answers) {
  for (size_t i = 0; i < call.shards.size(); ++i) {
    const Instance instance{call.epoch, call.shards[i]};
    const Outcome outcome = answers.outcomes[i];
    if (outcome == Outcome::kDecided && answers.epochs[i] == call.epoch.value) {
      told(instance, {answers.primaries[i], answers.tags[i]});
      read_again_elsewhere(instance);
    } else if (outcome == Outcome::kRefused) {
      answer_checker_.refused(instance, {call.primaries[i], call.tags[i]});
    } else if (outcome != Outcome::kUnavailable) {
      harness_.fail("call", "a proposal for {} was answered \"{}\" for epoch {}", instance,
                    name(outcome), answers.epochs[i]);
    }
  }
}

void Clients::check_read(const pod::ReadCall& call, AnswerChecker::Moment began,
                         const pod::Answers& answers) {
  const bool newest = call.epoch == Epoch(0);
  for (size_t i = 0; i < call.shards.size(); ++i) {
    const Instance instance{newest ? Epoch(answers.epochs[i]) : call.epoch, call.shards[i]};
    const GroupId group = harness_.layout.group_of_shard(instance.shard);
    const Outcome outcome = answers.outcomes[i];
    if (outcome == Outcome::kDecided && newest && call.early) {
      told_in_force(instance, {answers.primaries[i], answers.tags[i]}, began);
    } else if (outcome == Outcome::kDecided && answers.epochs[i] == instance.epoch.value) {
      if (newest) {
        answer_checker_.newest(group, instance.epoch, began);
        told_settled(group, instance.epoch);
      }
      told(instance, {answers.primaries[i], answers.tags[i]});
    } else if (outcome == Outcome::kUndecided) {
      newest ? answer_checker_.newest(group, Epoch(0), began)
             : answer_checker_.undecided(instance, began);
    } else if (outcome != Outcome::kUnavailable) {
      harness_.fail("call", "a read of {} was answered \"{}\" for epoch {}", instance,
                    name(outcome), answers.epochs[i]);
    }
  }
}

void Clients::told(Instance instance, Value value) {
  if (harness_.verbose()) harness_.note("client learns {} for {}", value, instance);
  harness_.absorb(mix(instance.epoch.value) + instance.shard + mix(value.tag) + value.primary);
  if (const ServerId primary(value.primary);
      auditor_.sets.shards.was_born_with(instance.shard, primary))
    answer_checker_.listed(instance.shard, primary);
  answer_checker_.decided(instance, value);
  auditor_.check_reported(instance, value);
}

void Clients::told_settled(GroupId group, Epoch epoch) {
  answer_checker_.settled(group, epoch);
  auditor_.check_settled(group, epoch);
}

void Clients::told_in_force(Instance instance, Value value, AnswerChecker::Moment began) {
  answer_checker_.in_force(instance, began);
  if (auditor_.is_failover(instance)) {
    harness_.count("failovers read");
    answer_checker_.failed_over(instance);
  } else {
    told_settled(harness_.layout.group_of_shard(instance.shard), instance.epoch);
  }
  told(instance, value);
}

void Clients::told_failover(const pod::Failover& failover, Epoch reached, uint32_t next_number,
                            std::optional<int32_t> filter) {
  const auto decided = auditor_.failovers_after(failover.group, reached);
  const auto is_due = [&](uint32_t number, std::span<const uint32_t> shards) {
    std::vector<uint32_t> due;
    for (const ownership::Assignment& move : decided[number]->values) {
      const uint32_t shard = harness_.layout.shard_at(failover.group, move.index);
      if (!filter || auditor_.names(*filter, shard, reached, decided[number]->epoch)) {
        due.push_back(shard);
      }
    }
    return std::ranges::equal(due, shards);
  };
  bool is_right = failover.number < decided.size() &&
                  decided[failover.number]->epoch == failover.epoch &&
                  is_due(failover.number, failover.shards);
  for (; is_right && next_number < failover.number; ++next_number)
    is_right = is_due(next_number, {});
  if (!is_right) {
    return harness_.fail("watch",
                         "failover {} of group {} after epoch {} is not what was due: shards [{}] "
                         "in epoch {}, for primary {}",
                         failover.number, failover.group, reached, fmt::join(failover.shards, ", "),
                         failover.epoch, filter ? fmt::to_string(*filter) : "any");
  }
  for (size_t i = 0; i < failover.shards.size(); ++i) {
    const Instance instance{failover.epoch, failover.shards[i]};
    told(instance, {failover.primaries.at(i), failover.tags.at(i)});
    answer_checker_.failed_over(instance);
  }
  harness_.count("failovers watched");
  if (loading_ && harness_.rng.chance(0.3))
    read_in_force(pod_.any_process(), {failover.shards.at(0)});
}

void Clients::told_held(GroupId group, Epoch epoch, int32_t primary, size_t shards) {
  if (harness_.failure()) return;
  const size_t held =
      std::ranges::count(auditor_.values_in(group, epoch), primary, &Value::primary);
  if (held == shards) return;
  harness_.fail("watch", "server {} was told of {} of its {} shards in epoch {} of group {}",
                primary, shards, held, epoch, group);
}

// Only a pod whose work takes time can have too much of it.
void Clients::rejected(uint64_t pending_call, const pod::Rejection& rejection,
                       std::span<const uint32_t> shards, uint64_t made) {
  pending_calls_.erase(pending_call);
  if (rejection.kind == pod::Rejection::Kind::kOverloaded && pod_.machines.charge()) {
    return harness_.count("calls turned away");
  }
  // The API tells this as UNAVAILABLE, as it does any other silence of a group.
  if (rejection.kind == pod::Rejection::Kind::kUnheard) return harness_.count("shards not found");
  const auto was_lost = [&](uint32_t shard) { return auditor_.sets.shards.was_lost(shard, made); };
  if (rejection.kind == pod::Rejection::Kind::kBeyondMap && std::ranges::any_of(shards, was_lost))
    return harness_.count("calls for shards that were lost");
  harness_.fail("call", "a call was rejected: {}", rejection.message);
}

// It would rightly reject a call that names a shard or a server of which it has not heard.
bool Clients::is_behind(const pod::Node& node) const {
  return node.layout().servers() < harness_.layout.servers() ||
         node.layout().shape().shards < harness_.layout.shape().shards;
}

// Likewise, if the call was made under a map that a restart of the map has since forgotten.
bool Clients::is_forgotten(const pod::Node& node, std::span<const uint32_t> shards,
                           std::span<const int32_t> primaries) const {
  const pod::Layout& layout = node.layout();
  return harness_.map_was_restarted &&
         (std::ranges::any_of(shards, [&](uint32_t id) { return id >= layout.shape().shards; }) ||
          std::ranges::any_of(primaries, [&](uint32_t id) { return id >= layout.servers(); }));
}

uint64_t Clients::open_pending_call(const Process& process) {
  pending_calls_.emplace(++last_pending_call_,
                         PendingCall{&process, process.life(), harness_.now()});
  return last_pending_call_;
}

bool Clients::close_pending_call(uint64_t pending_call, const pod::Answers& answers,
                                 size_t entries) {
  if (pending_calls_.erase(pending_call) == 0) harness_.fail("call", "a call was answered twice");
  for (const size_t size : {answers.outcomes.size(), answers.epochs.size(),
                            answers.primaries.size(), answers.tags.size()}) {
    if (size != entries) harness_.fail("call", "{} answers to {} entries", size, entries);
  }
  if (harness_.failure()) return false;
  for (const Outcome outcome : answers.outcomes) harness_.count(name(outcome));
  return true;
}

void Clients::check_answered(Instant asked_before) {
  for (const auto& [number, pending_call] : pending_calls_) {
    if (pending_call.life == pending_call.process->life() && pending_call.since < asked_before) {
      harness_.fail("stall", "p{} never answered a call made at {:.3f} ms",
                    pending_call.process->id(), in_ms(pending_call.since.time_since_epoch()));
    }
  }
}

}  // namespace tenure::sim
