// The pace of a pod whose servers share machines. Whoever starts such a pod chooses it, and the
// daemons get only the numbers: none of them knows how many cores there are.
#pragma once

#include "pod/settings.h"

namespace tenure::server {

// As pod::tuning_for(), for servers that have this many cores between them.
pod::Tuning choose_tuning(uint32_t servers, uint32_t cores, Duration epoch, Duration heartbeat = {},
                          Duration timeout = {});

}  // namespace tenure::server
