#pragma once

#include "lab/bench/check/group_checker.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// Promise 2, at the memories: each decision that clients were told must be held by `needed` of
// these memories, and no memory's log may say otherwise. Returns how many epochs of how many
// memories it has compared.
uint64_t read_back(const GroupChecker& told, std::span<const ServerId> memories, uint32_t needed,
                   Internals& internals, Violations& violations);

}  // namespace tenure::bench
