// What each *_fuzz.cc defines. docs/testing.md says how to run them.
#pragma once

#include <variant>
#include <vector>

#include "base/check.h"
#include "base/codec.h"

namespace tenure::fuzz {

// Must return for any bytes.
void run(ByteView input);

// Valid inputs, made by the encoders under test so that they cannot go stale, and every input that
// has ever found a bug.
std::vector<Bytes> seeds();

// Many inputs are scripts: one encoded step after another. A step can ask for its bytes to be
// checksummed or signed, which a fuzzer would never manage by chance.
template <typename Step>
Bytes script(const std::vector<Step>& steps) {
  Bytes bytes;
  for (const Step& step : steps) put(bytes, step);
  return bytes;
}

template <typename Step>
std::vector<Step> steps_of(ByteView input, size_t most = 64) {
  std::vector<Step> steps;
  for (Reader in(input); !in.rest().empty() && steps.size() < most;) {
    get(in, steps.emplace_back());
    if (!in.ok()) steps.pop_back();
  }
  return steps;
}

}  // namespace tenure::fuzz
