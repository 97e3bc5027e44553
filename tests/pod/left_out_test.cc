#include <gtest/gtest.h>

#include "pod/core/messages.h"
#include "pod/harness/scripted_pod.h"
#include "pod/map/stamps.h"
#include "pod/shapes.h"

namespace tenure::pod::script {
namespace {

TEST(LeftOut, AServerThatARestartedMapHasForgottenOverwritesNoNotice) {
  ScriptedPod pod(shape_of(5), {}, {});
  pod.wait(1s);
  PodMap map = pod.layout().map();
  map.version = 1000;
  map.servers.pop_back();
  stamp_pod(map, pod.layout().shape().pod);
  pod.deliver(ServerId(4), [news = encode(Item(MapNews{map.version, encode(map)}))](Node& node) {
    node.on_message(ServerId(0), news);
  });
  pod.wait(1s);
  for (const auto buffer : {memory::Region::kBuffer0, memory::Region::kBuffer1}) {
    EXPECT_EQ(pod.server(ServerId(4)).store.size(kNoticeSpace, buffer), 0);
  }
}

}  // namespace
}  // namespace tenure::pod::script
