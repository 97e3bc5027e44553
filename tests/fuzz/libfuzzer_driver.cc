// Gives libFuzzer the target, and puts the seeds into the first folder on the command line.
#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "fuzz/mutate.h"
#include "fuzz/target.h"

extern "C" int LLVMFuzzerInitialize(const int* count, char*** arguments) {
  for (int i = 1; i < *count; ++i) {
    const std::filesystem::path corpus = (*arguments)[i];
    if (!std::filesystem::is_directory(corpus)) continue;
    size_t number = 0;
    for (const tenure::Bytes& seed : tenure::fuzz::seeds()) {
      std::ofstream(corpus / fmt::format("seed-{}", number++), std::ios::binary) << seed;
    }
    break;
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  tenure::fuzz::run({data, size});
  return 0;
}

extern "C" size_t LLVMFuzzerMutate(char* data, size_t size, size_t most);

extern "C" size_t LLVMFuzzerCustomMutator(char* data, size_t size, size_t most, unsigned seed) {
  tenure::Random random(seed);
  if (size == 0 || random.chance(0.5)) return LLVMFuzzerMutate(data, size, most);
  return tenure::fuzz::mutate({data, size}, random).copy(data, most);
}
