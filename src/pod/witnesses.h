#pragma once

#include <map>

#include "base/time.h"

namespace tenure::pod {

// Tells a sign of life that came after a request from one that came before. It must be later than
// its witness's first answer to that request, so no two clocks are compared.
class Witnesses {
 public:
  // Both times are by the witness's clock.
  bool is_fresh(uint32_t witness, Duration now, Duration sign) {
    return sign > first_answers_.try_emplace(witness, now).first->second;
  }

 private:
  std::map<uint32_t, Duration> first_answers_;
};

}  // namespace tenure::pod
