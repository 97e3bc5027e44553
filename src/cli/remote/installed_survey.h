#pragma once

#include <vector>

#include "base/result.h"
#include "client/options.h"
#include "tenure.pb.h"

namespace tenure::cli {

struct InstalledSurvey {
  std::vector<uint32_t> absent;  // The servers whose processes are down.
  std::string pod_toml;          // Of any of the others.
};

// Has every process that is up examine the program that is installed on its machine. Fails, naming
// each server, unless all those programs are of this release and accept their configuration.
Result<InstalledSurvey> survey_installed(const v1::StatusResponse& status,
                                         const client::Options& options);

}  // namespace tenure::cli
