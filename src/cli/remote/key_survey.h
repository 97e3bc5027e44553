// Each server lets clients in by its own files, and only a call to it shows how it does.
#pragma once

#include "cli/remote/diagnosis.h"
#include "client/options.h"

namespace tenure::cli {

// Asks every process that is up, all at once. Yields only warnings.
std::vector<Finding> survey_keys(const v1::StatusResponse& status, const client::Options& options);
// Those of them that answer as release 0.2.0 does.
std::vector<uint32_t> find_old_release(const v1::StatusResponse& status,
                                       const client::Options& options);

}  // namespace tenure::cli
