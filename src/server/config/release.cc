// The tests of upgrades compile this file once more with higher numbers, and link it with the other
// objects as they are. So nothing else belongs here.

#include "server/config/release.h"

#include "fabric/frame.h"
#include "pod/record_format.h"

#ifndef TENURE_RELEASE
#define TENURE_RELEASE fabric::kWireVersion, pod::kNewestFormat
#endif

namespace tenure::server {

Release this_release() { return {TENURE_RELEASE}; }

}  // namespace tenure::server
