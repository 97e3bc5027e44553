// Too fine an interleaving for a script.

#include <gtest/gtest.h>

#include "base/check.h"
#include "pod/core/messages.h"
#include "pod/harness/scripted_pod.h"
#include "pod/map/stamps.h"
#include "pod/shapes.h"

namespace tenure::pod::script {
namespace {

// A restart of the map's log can forget shards. Here it does so before their group has grown.
TEST(ForgottenShards, AProposalThatWasTakenForOneIsStillAnswered) {
  const ThrowOnFailedCheck throwing;
  Shape shape = shape_of(5);
  shape.shards = 5;
  ScriptedPod pod(shape, {}, {});
  pod.wait(shape.epoch * 3 / 2);
  const auto tell_leader = [&](std::function<void(Node&)> event) {
    pod.deliver(ServerId(0), std::move(event));
    pod.wait(ScriptedPod::kDelay / 10);
  };
  const auto new_map = [&](uint64_t version, uint32_t shards) {
    PodMap map = pod.layout().map();
    map.version = version;
    map.shards = shards;
    stamp_pod(map, pod.layout().shape().pod);
    const Bytes news = encode(Item(MapNews{version, encode(map)}));
    tell_leader([&](Node& node) { node.on_message(ServerId(1), news); });
  };

  // While this one's record is in flight, no other is written.
  tell_leader([](Node& node) { node.propose({Epoch(3), {0}, {1}, {0}, true}, [](auto) {}); });
  new_map(1, 6);
  Answers answers;
  tell_leader([&](Node& node) {
    node.propose({Epoch(2), {5}, {3}, {0}}, [&](Answers given) { answers = std::move(given); });
  });
  new_map(2, 5);
  pod.wait(shape.epoch);

  EXPECT_EQ(answers.outcomes, std::vector{Outcome::kDecided});
  EXPECT_EQ(answers.primaries, std::vector{3});
}

}  // namespace
}  // namespace tenure::pod::script
