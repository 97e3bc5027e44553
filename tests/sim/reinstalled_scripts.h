// A pod that is larger than the servers which are left of it can know.
#pragma once

#include "sim/pod_map_scripts.h"

namespace tenure::sim {

class Reinstalled : public PodMap {
 protected:
  // A pod of eight grows by a cell, which gets groups. Then all of it loses power.
  void grow_and_stop() {
    start(calm_plan(1, 8, 5, 8));
    ASSERT_EQ(decide(0, newcomers(5)).verdict, kDecided);
    finish_on_time();
    run_for(500ms);
    moved_ = harness().layout.groups_in(CellId(1)).front();
    stop(ids(0, 12));
  }
  void stop(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) pod().process(id).crash();
    for (const ServerId id : servers) pod().memory(id).die(Death::kKilled);
  }
  void reinstall(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) {
      pod().memory(id).start(Back::kEmpty);
      pod().process(id).empty_disk();
      pod().process(id).start();
    }
    run_for(1s);
  }
  void switch_on(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) {
      pod().memory(id).start(Back::kIntact);
      pod().process(id).start();
    }
  }

  template <typename Answer, typename Ask>
  Answer await(Ask ask, uint32_t via = 0) {
    const auto answer = std::make_shared<std::optional<Answer>>();
    pod().processes[via].call([&](pod::Node& node) {
      std::ignore = ask(node, [answer](Answer given) { *answer = std::move(given); });
    });
    EXPECT_TRUE(run_until([&] { return answer->has_value(); }));
    return answer->value_or(Answer{});
  }
  // `servers` is the operator's word that the map is the newest. 0: none.
  pod::Recovery recover(GroupId group, uint32_t servers, uint32_t via = 0) {
    const pod::RecoverCall call{.group = group,
                                .confirmed = true,
                                .servers_in_newest_map = servers,
                                .answers_for_clocks = true,
                                .none_may_begin = true};
    return await<pod::Recovery>(
        [&](pod::Node& node, auto done) { return node.recover(call, done); }, via);
  }
  pod::Changed restart_map(uint32_t servers) {
    return await<pod::Changed>([&](pod::Node& node, auto done) {
      return node.change({pod::Drain{}, true, servers}, done);
    });
  }

  GroupId moved_;
};

}  // namespace tenure::sim
