// Each server has its keys and settings from its own files, and only a call to it shows them.
#pragma once

#include <map>
#include <set>

#include "cli/remote/token_survey.h"
#include "client/options.h"
#include "server/diagnosis/diagnosis.h"

namespace tenure::cli {

struct Survey {
  std::vector<Finding> findings;
  // Programs of other machines that have been turned away. They harm nothing, so they are no
  // findings.
  std::set<std::string> dismissed;
  TokenSurvey tokens;
  std::optional<uint32_t> protocol;  // Of the processes that are up, if any has answered.
};

// Asks every process that is up, all at once. It also finds the shards that are not served.
Survey survey_keys(const v1::StatusResponse& status, const client::Options& options);

using Settings = std::map<std::string, std::string>;  // As in a PingResponse.
// Of those that answer, by server.
std::map<uint32_t, Settings> survey_settings(const v1::StatusResponse& status,
                                             const client::Options& options);
// What `actual` has instead, in words. Empty if nothing. Another release may have other settings,
// so those that only one has do not count.
std::string difference(const Settings& wanted, const Settings& actual);

}  // namespace tenure::cli
