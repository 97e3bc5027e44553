// Runs a target where there is no libFuzzer: on its seeds, and then on random changes to them.
#include <fmt/core.h>

#include "fuzz/mutate.h"
#include "fuzz/target.h"

int main(int count, char** arguments) {
  using namespace tenure;
  constexpr std::string_view kFlag = "-runs=";
  if (count != 2 || !std::string_view(arguments[1]).starts_with(kFlag)) {
    fmt::print(stderr, "usage: {} {}N\n", arguments[0], kFlag);
    return 2;
  }
  const uint64_t runs = std::strtoull(arguments[1] + kFlag.size(), nullptr, 10);
  const std::vector<Bytes> seeds = fuzz::seeds();
  for (const Bytes& seed : seeds) fuzz::run(seed);
  Random random(1);
  for (uint64_t i = 0; i < runs; ++i) fuzz::run(fuzz::mutate(seeds[i % seeds.size()], random));
}
