#pragma once

#include "client/options.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// As System::reshard. It needs an admin token.
Result<Epoch> reshard_pod(const client::Options& options, uint32_t total, const Reshard& reshard,
                          const std::stop_token& stop);

}  // namespace tenure::bench
