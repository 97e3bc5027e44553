// Operators drain servers with the check, and then stop them.
#pragma once

#include "sim/last_copy_scripts.h"

namespace tenure::sim {

inline pod::Drain checked_drain(std::vector<ServerId> servers) {
  return {.servers = std::move(servers), .check = pod::Drain::Check::kFirst};
}

inline pod::Drain ok_to_stop(std::vector<ServerId> servers) {
  return {.servers = std::move(servers), .check = pod::Drain::Check::kOnly};
}

class Drains : public LastCopies {
 protected:
  // Each asks its own server's process, at the same moment. Returns those that are drained.
  std::vector<ServerId> drain_as_rivals(const std::vector<ServerId>& servers) {
    std::vector<std::shared_ptr<std::optional<pod::Changed>>> answers;
    for (const ServerId id : servers) answers.push_back(ask(id.value, checked_drain({id})));
    std::vector<ServerId> drained;
    for (size_t i = 0; i < servers.size(); ++i) {
      EXPECT_TRUE(run_until([&] { return answers[i]->has_value(); }));
      if (answers[i]->value().verdict == kDecided) drained.push_back(servers[i]);
    }
    return drained;
  }
  size_t drain_both_copies_as_rivals() {
    EXPECT_EQ(set({x_, y_}), SetVerdict::kDecided);
    return drain_as_rivals({x_, y_}).size();
  }
  void stop(ServerId id) {
    pod().process(id).crash();
    pod().memory(id).die(Death::kKilled);
  }
};

}  // namespace tenure::sim
