#include <gtest/gtest.h>

#include "pod/harness/scripted_pod.h"
#include "pod/shapes.h"

namespace tenure::pod::script {
namespace {

TEST(DroppedPrimary, LosesItsShardInTheNextEpochThoughThatIsSealedLate) {
  Shape shape = shape_of(5);
  shape.shards = 5;
  ScriptedPod pod(shape, {}, {});
  const auto primary_in = [&](Epoch epoch) {
    Answers answers;
    pod.deliver(ServerId(0), [&](Node& node) {
      std::ignore = node.read({epoch, {0}}, [&](Answers given) { answers = std::move(given); });
    });
    pod.wait(shape.epoch / 10);
    EXPECT_EQ(answers.outcomes, std::vector{Outcome::kDecided});
    return answers.primaries.at(0);
  };
  pod.wait(shape.epoch * 3 / 2);
  const int32_t dropped = primary_in(Epoch(1));
  const ServerId other((dropped + 1) % 5);
  pod.deliver(ServerId(0), [&](Node& node) {
    std::ignore = node.set_candidates({.entries = {{.shard = 0, .servers = {other}}}}, [](auto) {});
  });
  pod.wait(shape.epoch / 10);

  for (ServerId id; id.value < 5; ++id) pod.stop_process(id, /*exits=*/false);
  pod.wait(shape.epoch * 3);
  for (ServerId id; id.value < 5; ++id) pod.start_process(id);
  pod.wait(shape.epoch * 2);
  EXPECT_EQ(primary_in(Epoch(2)), static_cast<int32_t>(other.value));
}

}  // namespace
}  // namespace tenure::pod::script
