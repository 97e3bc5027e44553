#pragma once

#include "fabric/key.h"

namespace tenure::fuzz {

inline constexpr PodId kPod(7);

inline fabric::Key pod_key(char secret = 's') {
  return fabric::Key::of_pod(kPod, Bytes(fabric::Key::kLeastSecretBytes, secret));
}

}  // namespace tenure::fuzz
