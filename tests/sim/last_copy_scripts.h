// A server is removed or replaced while a shard's set has it.
#pragma once

#include "sim/pod_map_scripts.h"
#include "sim/scripts.h"

namespace tenure::sim {

using ownership::SetVerdict;

class LastCopies : public PodMap {
 protected:
  static constexpr uint32_t kShard = 0;

  void SetUp() override {
    plan_.tuning.replace_after = 60s;
    plan_.tuning.min_copies = 1;
    start(plan_);
    x_ = harness().layout.servers_in(CellId(0)).back();
    y_ = harness().layout.servers_in(CellId(1))[4];
    z_ = harness().layout.servers_in(CellId(1))[5];
  }

  // By an operator, unless a primary is given.
  SetVerdict set(ownership::ServerList servers, std::optional<ServerId> primary = {}) {
    const uint64_t version = simulation_->auditor.sets.set_of(kShard).version;
    const Epoch epoch = primary ? simulation_->auditor.settled(GroupId(0)) : Epoch(0);
    const auto verdict = std::make_shared<std::optional<SetVerdict>>();
    pod::SetCandidatesCall::Entry entry{kShard, epoch, version, std::move(servers)};
    entry.resets = !primary && entry.servers.size() == 1 &&
                   !simulation_->auditor.sets.allows(kShard, entry.servers[0]);
    simulation_->primaries.set(pod().processes[0], primary, entry,
                               [verdict](pod::SetAnswer answer) { *verdict = answer.verdict; });
    EXPECT_TRUE(run_until([&] { return verdict->has_value(); }));
    return verdict->value_or(SetVerdict::kUnavailable);
  }
  // Only the shard's primary can add a server.
  SetVerdict set_as_primary(ownership::ServerList servers) {
    run_for(2 * plan_.shape.epoch);
    return set(std::move(servers), primary());
  }
  ServerId primary() {
    return ServerId(simulation_->auditor.values_in_force(GroupId(0))[0].primary);
  }
  bool is_removed(ServerId id) { return harness().layout.is_removed(id); }
  void begin_removal_of_x() {
    ASSERT_EQ(decide(0, pod::Remove{{x_}}).verdict, kDecided);
    ASSERT_TRUE(run_until([&] {
      return std::ranges::all_of(pod().processes, [&](const Process& process) {
        return !process.node().layout().map().stays(x_);
      });
    }));
    ASSERT_FALSE(is_removed(x_));
  }

  Plan plan_ = calm_plan(1, 16, 5, 16);
  ServerId x_, y_, z_;
};

class ReplacedServer : public LastCopies {
 protected:
  // The simulator's operator would swap the machines at once.
  std::shared_ptr<bool> begin_to_replace_x() {
    simulation_->primaries.expect_replacement(x_);
    auto is_decided = std::make_shared<bool>();
    pod().processes[0].call([=, this](pod::Node& node) {
      ASSERT_TRUE(node.change(
          {.change = pod::Replace{.server = x_, .only_prepares = only_prepares_},
           .made_on = map().version},
          [=](const pod::Changed& changed) { *is_decided = changed.verdict == kDecided; }));
    });
    return is_decided;
  }
  void replace_x() {
    ASSERT_EQ(set({y_, x_}), SetVerdict::kDecided);
    const auto is_decided = begin_to_replace_x();
    run_for(2s);
    ASSERT_TRUE(*is_decided);
    ASSERT_THAT(simulation_->auditor.sets.set_of(kShard).servers, testing::ElementsAre(y_));
  }
  void drop_x_and_z_from_their_shard() {
    ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard, {y_, x_, z_}}}}).verdict, kDecided);
    ASSERT_EQ(set_as_primary({y_}), SetVerdict::kDecided);
    run_for(2 * plan_.shape.epoch);
  }
  // Y wants to drop X as well, and has yet to hear of the replacement.
  SetVerdict ask_for_the_set_that_the_replacement_has_left() {
    replace_x();
    const Epoch epoch = simulation_->auditor.settled(GroupId(0));
    const auto verdict = std::make_shared<std::optional<SetVerdict>>();
    simulation_->primaries.set(pod().processes[0], y_, {kShard, epoch, 1, {y_}},
                               [verdict](pod::SetAnswer answer) { *verdict = answer.verdict; });
    run_for(1s);
    return verdict->value_or(SetVerdict::kUnavailable);
  }

  bool only_prepares_ = false;
};

class LeavingPrimary : public LastCopies {
 protected:
  // Whichever it is by now.
  SetVerdict keep_only_x() {
    const SetVerdict verdict = set({x_}, x_);
    return verdict == SetVerdict::kDeposed ? set({x_}, y_) : verdict;
  }
  Process& leader() {
    return pod().process(status_of(*simulation_, 200ms).groups.at(0).leader.value());
  }
  static void restart(Process& process) {
    process.crash();
    process.start();
  }
  // Though the primary never asks again.
  void expect_removal_to_wait() {
    run_for(10s);
    EXPECT_FALSE(is_removed(x_));
    EXPECT_THAT(simulation_->auditor.sets.set_of(kShard).servers, testing::ElementsAre(x_));
  }
};

// The primary is Y, whose own copy is lost at about the time when the group lets X go.
class LastStep : public LeavingPrimary {
 protected:
  void begin_removal() {
    ASSERT_EQ(set({y_, x_}), SetVerdict::kDecided);
    run_for(1s);
    leader_ = &leader();
    begin_removal_of_x();
  }
  // The group has retired X, and its leader, which is the reconciler too, has yet to learn that.
  void reach_last_step() {
    begin_removal();
    const Instant give_up = harness().now() + 10s;
    while (!simulation_->auditor.roster(GroupId(0)).has_retired()) {
      ASSERT_LT(harness().now(), give_up);
      run_for(1us);
    }
  }
  std::shared_ptr<std::optional<SetVerdict>> ask_to_keep_only_x() {
    const auto verdict = std::make_shared<std::optional<SetVerdict>>();
    const Epoch epoch = simulation_->auditor.settled(GroupId(0));
    const uint64_t version = simulation_->auditor.sets.set_of(kShard).version;
    simulation_->primaries.set(pod().process(z_), y_, {kShard, epoch, version, {x_}},
                               [verdict](pod::SetAnswer answer) { *verdict = answer.verdict; });
    return verdict;
  }
  // The reconciler takes the map's log over between the groups' reports and their last step. A
  // first run finds that moment, and a second, which goes just as that did, stops there.
  void reach_moment_before_the_last_step() {
    Instant taken_over_at;
    pod().hooks.posting = [&, checks = pod().hooks.posting](ServerId process, ServerId memory,
                                                            const memory::Request& request) {
      for (const memory::Op& op : request.ops) {
        const auto* grant = std::get_if<memory::Grant>(&op.verb);
        if (grant && grant->space.value == pod::kMapGroup.value) taken_over_at = harness().now();
      }
      checks(process, memory, request);
    };
    reach_last_step();
    start(plan_);
    begin_removal();
    run_for(taken_over_at - 100us - harness().now());
  }
  void keep_only_x_just_before_the_last_step() {
    reach_moment_before_the_last_step();
    const auto verdict = ask_to_keep_only_x();
    run_until([&] { return verdict->has_value(); });
    ASSERT_EQ(*verdict, SetVerdict::kDecided);
  }

  Process* leader_ = nullptr;
};

}  // namespace tenure::sim
