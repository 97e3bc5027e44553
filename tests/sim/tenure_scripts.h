// Hand-overs and copies out of sync, placed by hand. tests/planted runs some without their guards.
#pragma once

#include "sim/failover_scripts.h"

namespace tenure::sim {

// P holds the shard, and its daemon wants to be asked.
class HandOvers : public Failovers {
 protected:
  explicit HandOvers(Plan plan = long_epochs()) : Failovers(std::move(plan)) { listen(kP); }

  void listen(ServerId server) {
    pod_.process(server).call([this](pod::Node& node) {
      node.listen_for_releases([this](const pod::ReleaseAsk& ask) {
        for (const auto& [shard, epoch, next] : ask.moves) {
          // One seal's request may come by several ways.
          if (shard == kShard && std::exchange(asked_in_, harness_.epoch()) != harness_.epoch())
            asked_.push_back(next);
        }
      });
    });
    await_verdicts();
  }
  void drain(bool drained = true) {
    simulation_.human.change(bystander(), pod::Drain{.servers = {kP}, .drained = drained});
    await_verdicts();
  }
  void drain_until_asked() {
    drain();
    pass_tick();
    EXPECT_EQ(asked_, std::vector{kQ});
    EXPECT_EQ(read_in_force(), Told(1, kP));
  }
  void release(ServerId server, Epoch token) {
    simulation_.releasers.release(pod_.process(server), kShard, token);
    harness_.scheduler.run_for(3ms);
  }

  std::optional<Told> never_release() {
    drain_until_asked();
    pass_tick();
    return read_in_force();
  }
  std::optional<Told> release_after_the_drain_is_undone() {
    drain_until_asked();
    drain(false);
    release(kP, start_);
    return read_in_force();
  }
  std::optional<Told> release_again_in_the_next_tenure() {
    release_after_the_drain_is_undone();
    pass_tick();
    release(kP, start_);
    return read_in_force();
  }

  std::vector<ServerId> asked_;  // To whom the shard was to go, each time.
  Epoch asked_in_;
};

// P holds the shard, whose list is P, Q and R.
class CopiesOutOfSync : public Failovers {
 protected:
  using Verdict = ownership::SetVerdict;

  pod::SetCandidatesCall without(ServerId server) {
    return simulation_.primaries.out_of_sync(kP, {server});
  }
  std::optional<Verdict> send(const pod::SetCandidatesCall& call) {
    const auto verdict = std::make_shared<std::optional<Verdict>>();
    simulation_.primaries.send(bystander(), call, [=](const pod::SetAnswers& answers) {
      for (size_t i = 0; i < answers.size(); ++i) {
        if (call.entries[i].shard == kShard) *verdict = answers[i].verdict;
      }
    });
    harness_.scheduler.run_for(10ms);
    return *verdict;
  }
  ownership::CandidateSet set() const { return simulation_.auditor.sets.set_of(kShard); }

  std::optional<Verdict> repeat_after_the_copy_is_back() {
    const pod::SetCandidatesCall call = without(kR);
    EXPECT_EQ(send(call), Verdict::kDecided);
    EXPECT_EQ(send({kP, {{kShard, start_, 1, {kP, kQ, kR}}}}), Verdict::kDecided);
    return send(call);
  }
  std::optional<Verdict> send_after_a_restart() {
    pod::SetCandidatesCall call = without(kR);
    pod_.process(kP).crash();
    pod_.process(kP).start();
    await_verdicts();
    EXPECT_EQ(read_in_force(), Told(1, kP));
    return send(call);
  }
  std::optional<Verdict> drop_a_server_that_is_named_ahead() {
    decide_at_once(start_ + 2, kR);
    return send(without(kR));
  }
};

}  // namespace tenure::sim
