#include "lab/sim/provisioner.h"

namespace tenure::sim {

void Provisioner::start() {
  running_ = harness_.plan.load.shard_calls_per_timeout > 0;
  act();
}

// Most calls are about the few numbers that the other clients use too.
void Provisioner::act() {
  using enum ownership::ShardRequest::Kind;
  if (!running_) return;
  Rng& rng = harness_.rng;
  uint32_t shard = rng.below(harness_.layout.shape().shards + (rng.chance(0.2) ? 8 : 0));
  if (!created_.empty() && rng.chance(0.2)) shard = rng.among(created_);
  if (const double choice = rng.fraction(); choice < 0.15) {
    create(std::nullopt);
  } else if (choice < 0.65) {
    for (uint32_t rivals = rng.among({1, 1, 2, 3}); rivals > 0; --rivals) create(shard);
  } else {
    ask(pod_.any_process(), {kShow, shard}, [this, shard](const pod::ShardAnswer& answer) {
      if (answer.exists)
        ask_again_and_again({.kind = kDelete, .shard = shard, .born = answer.set.born});
    });
  }
  const Duration gap =
      2 * harness_.plan.tuning.timeout / harness_.plan.load.shard_calls_per_timeout;
  harness_.scheduler.after(rng.between(0ns, gap), [this] { act(); });
}

void Provisioner::create(std::optional<uint32_t> shard) {
  Rng& rng = harness_.rng;
  const uint32_t count = rng.between(0, 3);
  const std::vector<ServerId> servers = rng.sample(pod_.servers(), count);
  pod::ShardCall call{ownership::ShardRequest::Kind::kCreate,
                      shard,
                      ++last_request_,
                      {servers.begin(), servers.end()}};
  if (shard && rng.chance(0.5))
    call.lost_through = auditor_.lost_through(harness_.layout.group_of_shard(*shard));
  ask_again_and_again(call);
}

void Provisioner::ask_again_and_again(const pod::ShardCall& call) {
  Rng& rng = harness_.rng;
  for (uint32_t tries = rng.among({1, 2, 3}); tries > 0; --tries) {
    const Duration delay =
        tries == 1 || rng.chance(0.3) ? 0ns : rng.between(0ns, 4 * harness_.plan.tuning.timeout);
    harness_.scheduler.after(delay, [this, call] {
      if (!running_) return;
      ask(pod_.any_process(), call, [this](const pod::ShardAnswer& answer) {
        if (!answer.exists || answer.verdict.kind != ownership::ShardVerdict::Kind::kDecided)
          return;
        created_.push_back(answer.shard);
        if (running_) use(answer.shard);
      });
    });
  }
}

void Provisioner::ask(Process& via, const pod::ShardCall& call, Done done) {
  ShardOracle& oracle = auditor_.sets.shards;
  oracle.asked(call);
  via.call([this, &oracle, call, done = std::move(done)](pod::Node& node) {
    const auto accepted = node.shard(
        call, [this, &oracle, call, done, began = oracle.moment()](const pod::ShardAnswer& answer) {
          oracle.check_answer(call, began, answer);
          if (answer.exists && answer.set.version > 0)
            auditor_.check_reported(answer.shard, answer.set);
          if (done) done(answer);
        });
    // While the pod changes, a process may not know a server.
    if (!accepted && harness_.plan.storm.changes == 0)
      harness_.fail("call", "a call was rejected: {}", accepted.error().message);
  });
}

void Provisioner::use(uint32_t shard) {
  clients_.read_in_force(pod_.any_process(), {shard});
  const Epoch epoch = harness_.epoch() + harness_.rng.between(1, 8);
  const bool at_once = harness_.rng.chance(harness_.plan.load.at_once_share);
  clients_.propose(pod_.any_process(), epoch, {shard}, at_once);
}

}  // namespace tenure::sim
