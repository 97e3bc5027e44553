// Between the C structs for sets and the library's.
#pragma once

#include <tenure/replica.h>

#include <span>

#include "replica/pod_calls.h"

namespace tenure::replica {

Servers servers_from_c(const uint32_t (&servers)[TENURE_MAX_SERVERS], uint32_t count);
// Returns the count.
uint32_t servers_to_c(const Servers& servers, uint32_t (&out)[TENURE_MAX_SERVERS]);

Set set_from_c(const tenure_set& set, Servers homes);
tenure_set set_to_c(const Set& set);

}  // namespace tenure::replica
