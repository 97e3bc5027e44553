#include "cli/remote/unserved_survey.h"

#include <fmt/format.h>

#include "cli/remote/text.h"

namespace tenure::cli {

void UnservedSurvey::Tally::add(uint32_t server, const v1::PingResponse::Unserved& told) {
  if (told.count() == 0) return;
  if (servers.empty()) example = told.example();
  servers.push_back(server);
  shards += told.count();
}

std::string UnservedSurvey::Tally::text() const {
  if (shards == 1) return fmt::format("shard {}", example);
  return fmt::format("{} shards, such as shard {} on server {}", shards, example, servers.front());
}

void UnservedSurvey::add(uint32_t server, const v1::PingResponse& reply) {
  not_taken_over_.add(server, reply.not_taken_over());
  resigned_.add(server, reply.resigned());
}

std::vector<Finding> UnservedSurvey::findings() const {
  std::vector<Finding> found;
  const auto report = [&](const Tally& tally, std::string_view what, const char* remedy) {
    if (tally.shards == 0) return;
    found.push_back({Finding::Severity::kCritical,
                     fmt::format("{}: the storage daemon {} {}", name_all("server", tally.servers),
                                 what, tally.text()),
                     remedy});
  };
  report(not_taken_over_, "has not taken over",
         "Read its log. Start any copy that it waits for, or restart it if it is stuck. If it "
         "serves them, have it report each takeover. See "
         "TenureShardsNotTakenOver in docs/runbook.md.");
  report(resigned_, "has resigned and still holds",
         "Start or undrain another member of the set, which `tenure shard show` gives, or mend the "
         "disk of any member.");
  return found;
}

}  // namespace tenure::cli
