// How many clients a run has, and where each begins.
#pragma once

#include "lab/bench/system.h"

namespace tenure::bench {

using Clients = std::vector<std::unique_ptr<Client>>;

// `chosen` of them, or with 0 as many as suit the load. Never fewer than there are contenders.
Result<Clients> connect_callers(System& system, const scenario::Scenario& scenario, uint32_t chosen,
                                uint64_t seed);
// Likewise, to share the measured watch. Never more than there are groups.
Result<Clients> connect_watchers(System& system, uint32_t chosen, uint64_t seed);

}  // namespace tenure::bench
