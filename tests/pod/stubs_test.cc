#include <gtest/gtest.h>

#include "pod/core/messages.h"
#include "pod/harness/scripted_pod.h"
#include "pod/map/first_layout.h"
#include "pod/map/stamps.h"
#include "pod/shapes.h"

namespace tenure::pod::script {
namespace {

class Stubs : public testing::Test {
 protected:
  Stubs() {
    pod.wait(1s);
    map.version = 1;
    stamp_pod(map, pod.layout().shape().pod);
  }

  PodMap stub() const {
    PodMap first_fields = map;
    first_fields.format = 2;
    first_fields.stamps = {};
    return first_fields;
  }

  void tell_of(const PodMap& told) {
    pod.deliver(ServerId(0), [news = encode(Item(MapNews{told.version, encode(told)}))](
                                 Node& node) { node.on_message(ServerId(1), news); });
    pod.wait(2s);
  }

  const PodMap& map_in_use() { return pod.server(ServerId(0)).node->layout().map(); }

  static Bytes notice_of(const PodMap& noted, PodId id) {
    const Bytes body = encode(noted);
    Bytes head;
    put_fixed(head, noted.version);
    put_fixed<uint64_t>(head, body.size());
    put_fixed(head, checksum(body, id.value));
    return head + body;
  }

  ScriptedPod pod{shape_of(5), {}, {}};
  PodMap map = pod.layout().map();
};

TEST_F(Stubs, NoneIsTakenFromADisk) {
  EXPECT_EQ(first_layout(pod.layout(), map, ServerId(0)).map(), map);
  EXPECT_EQ(first_layout(pod.layout(), stub(), ServerId(0)).map().version, 0);
}

TEST_F(Stubs, NoneIsTakenFromAMessage) {
  tell_of(stub());
  tell_of(map);
  EXPECT_EQ(map_in_use(), map);
}

TEST_F(Stubs, NoneIsTakenFromANotice) {
  pod.stop_process(ServerId(0), true);
  const Bytes notice = notice_of(stub(), map.stamps.pod);
  for (ServerId id; id.value < map.servers.size(); ++id) {
    pod.server(id).store.raise_key(kNoticeSpace, {map.version, 1});
    pod.server(id).store.write({kNoticeSpace, memory::Region::kBuffer0}, notice);
  }
  pod.start_process(ServerId(0));
  pod.wait(2s);
  EXPECT_EQ(map_in_use().version, 0);
  tell_of(map);
  EXPECT_EQ(map_in_use(), map);
}

}  // namespace
}  // namespace tenure::pod::script
