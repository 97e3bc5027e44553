#pragma once

#include <string>

#include "tenure.pb.h"

namespace tenure {

// All that the live page says of a pod, as JSON. The page judges nothing by itself. The form is
// private to web/, and may change in any release.
std::string overview_of(const v1::StatusResponse& status);

}  // namespace tenure
