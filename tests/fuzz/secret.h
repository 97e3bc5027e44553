#pragma once

#include "fabric/secret_key.h"

namespace tenure::fuzz {

inline constexpr PodId kPod(7);

inline fabric::SecretKey pod_key(char secret = 's') {
  return fabric::SecretKey::of_pod(kPod, Bytes(fabric::SecretKey::kLeastSecretBytes, secret));
}

}  // namespace tenure::fuzz
