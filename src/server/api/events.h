#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "pod/world.h"

namespace tenure::server {

// As they appear in logs and metrics, in the order of pod::Event.
inline constexpr std::array<std::string_view, 14> kEventNames = {
    "ballot",         "leading",      "deposed",          "refusing",        "record_posted",
    "record_decided", "sealed",       "torn_record",      "members_changed", "memory_whole",
    "history_mended", "history_lost", "resumed_on_trust", "memory_went_back"};

// Logs what an operator would want to know of, and nothing while all is well.
class EventLog : public pod::Observer {
 public:
  void on_event(pod::Event event, GroupId group, std::string_view detail) override;
  void on_verdict(const pod::Report& verdict) override;
  void on_death_news(const pod::Death& verdict) override;

 private:
  // A group that refuses gives a new reason whenever a memory comes or goes.
  absl::flat_hash_map<GroupId, Instant> refusal_quiet_until_;
};

}  // namespace tenure::server
