// Runs a target where there is no libFuzzer: on its seeds, and then on random changes to them.
#include <fmt/core.h>

#include "base/random.h"
#include "fuzz/target.h"

namespace tenure::fuzz {
namespace {

Bytes mutate(Bytes input, Random& random) {
  for (uint64_t changes = 1 + random.below(3); changes > 0 && !input.empty(); --changes) {
    const size_t at = random.below(input.size());
    switch (random.below(4)) {
      case 0:
        input[at] = static_cast<char>(input[at] ^ (1 << random.below(8)));
        break;
      case 1:
        input.erase(at, 1 + random.below(8));
        break;
      case 2:
        input.insert(at, input.substr(random.below(input.size()), 1 + random.below(32)));
        break;
      default:
        input.replace(at, 1, encode(~uint64_t{0} >> random.below(64)));
    }
  }
  return input;
}

}  // namespace
}  // namespace tenure::fuzz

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
