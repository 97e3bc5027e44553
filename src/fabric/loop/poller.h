#pragma once

#include "base/poller.h"

namespace tenure::fabric {

using Poller = tenure::Poller;

}  // namespace tenure::fabric
