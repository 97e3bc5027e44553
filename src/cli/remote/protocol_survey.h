// Programs whose protocols differ refuse each other, so a pod's status shows them as down.
#pragma once

#include "client/options.h"
#include "server/diagnosis/diagnosis.h"

namespace tenure::cli {

// Calls each server that seems to be down in whole or in part. Finds nothing unless protocols
// differ.
std::optional<Finding> survey_protocols(const v1::StatusResponse& status,
                                        const client::Options& options);

}  // namespace tenure::cli
