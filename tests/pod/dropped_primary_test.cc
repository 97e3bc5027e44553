#include <gtest/gtest.h>

#include "pod/harness/scripted_pod.h"
#include "pod/shapes.h"

namespace tenure::pod::script {
namespace {

class DroppedPrimary : public testing::Test {
 protected:
  void start(uint32_t servers) {
    shape_ = shape_of(servers);
    shape_.shards = servers;
    pod_ = std::make_unique<ScriptedPod>(shape_, Tuning{}, Reporter::Shown{});
  }
  int32_t primary_in(Epoch epoch) {
    Answers answers;
    pod_->deliver(ServerId(0), [&](Node& node) {
      std::ignore = node.read({epoch, {0}}, [&](Answers given) { answers = std::move(given); });
    });
    pod_->wait(shape_.epoch / 10);
    EXPECT_EQ(answers.outcomes, std::vector{Outcome::kDecided});
    return answers.primaries.at(0);
  }
  void stop_first_five_for(int epochs) {
    for (ServerId id; id.value < 5; ++id) pod_->stop_process(id, /*exits=*/false);
    pod_->wait(shape_.epoch * epochs);
    for (ServerId id; id.value < 5; ++id) pod_->start_process(id);
    pod_->wait(shape_.epoch * 2);
  }

  Shape shape_;
  std::unique_ptr<ScriptedPod> pod_;
};

TEST_F(DroppedPrimary, LosesItsShardInTheNextEpochThoughThatIsSealedLate) {
  start(5);
  pod_->wait(shape_.epoch * 3 / 2);
  const int32_t dropped = primary_in(Epoch(1));
  const ServerId other((dropped + 1) % 5);
  pod_->deliver(ServerId(0), [&](Node& node) {
    std::ignore = node.set_candidates({.entries = {{.shard = 0, .servers = {other}}}}, [](auto) {});
  });
  pod_->wait(shape_.epoch / 10);

  stop_first_five_for(3);
  EXPECT_EQ(primary_in(Epoch(2)), static_cast<int32_t>(other.value));
}

TEST_F(DroppedPrimary, IsRemovedOnlyAfterItsValueDecidedAtOnceThoughThatIsSealedLate) {
  start(6);
  pod_->wait(shape_.epoch * 3 / 2);
  pod_->deliver(ServerId(0), [&](Node& node) {
    std::ignore = node.propose({Epoch(43), {0}, {5}, {1}, true}, [](auto) {});
  });
  pod_->wait(shape_.epoch / 10);
  pod_->deliver(ServerId(0), [&](Node& node) {
    std::ignore = node.change(
        {.change = Remove{{ServerId(5)}}, .made_on = node.layout().map().version}, [](auto) {});
  });
  pod_->wait(shape_.epoch * 40);
  const auto is_removed = [&] {
    bool removed = false;
    pod_->deliver(ServerId(0),
                  [&](Node& node) { removed = node.layout().is_removed(ServerId(5)); });
    pod_->wait(1ms);
    return removed;
  };
  EXPECT_FALSE(is_removed());

  stop_first_five_for(6);
  EXPECT_EQ(primary_in(Epoch(43)), 5);
  EXPECT_NE(primary_in(Epoch(48)), 5) << "it is the first to tick once the processes are back";
  pod_->wait(shape_.epoch * 20);
  EXPECT_TRUE(is_removed());
}

}  // namespace
}  // namespace tenure::pod::script
