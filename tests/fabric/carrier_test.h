#pragma once

#include <gmock/gmock.h>

#include "base/random.h"
#include "fabric/rig.h"

namespace tenure::fabric {

// A test that TCP and rings must both pass.
class CarrierTest : public testing::TestWithParam<Carrier> {
 protected:
  Rig rig{3, GetParam()};
};

#define TENURE_ON_BOTH_CARRIERS(Suite)                                               \
  INSTANTIATE_TEST_SUITE_P(, Suite, testing::Values(Carrier::kTcp, Carrier::kRings), \
                           [](const auto& test) { return test.index ? "Rings" : "Tcp"; })

inline Bytes random_bytes(Random& random, size_t size) {
  Bytes bytes;
  while (bytes.size() < size) put_fixed(bytes, random.next());
  bytes.resize(size);
  return bytes;
}

inline constexpr memory::Address kBuffer{.region = memory::Region::kBuffer0};

inline memory::Grant grant(uint64_t ballot) { return {{}, kIncarnation, {ballot, 0}}; }

inline memory::Write record(uint64_t ballot, Bytes data) {
  return {kBuffer, std::move(data), memory::Guard{kIncarnation, {ballot, 0}, 0}};
}

}  // namespace tenure::fabric
