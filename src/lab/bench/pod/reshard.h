#pragma once

#include "client/options.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// As System::begin_runs, for the servers whose processes are up.
Result<> begin_runs_of_pod(const client::Options& options);

// As System::reshard. It needs an admin token.
Result<Epoch> reshard_pod(const client::Options& options, uint32_t total, const Reshard& reshard,
                          const std::stop_token& stop);

}  // namespace tenure::bench
