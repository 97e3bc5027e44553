// Scenario files. What follows the first zero byte is an override.
#include <algorithm>

#include "fuzz/scratch.h"
#include "fuzz/target.h"
#include "lab/scenario/scenario.h"

namespace tenure::fuzz {

void run(ByteView input) {
  const size_t zero = input.find('\0');
  std::vector<std::string> overrides;
  if (zero != ByteView::npos) overrides.emplace_back(input.substr(zero + 1));
  const auto parsed = scenario::parse(input.substr(0, zero), "fuzz.toml", overrides);
  if (!parsed) return TENURE_CHECK(!parsed.error().empty());
  TENURE_CHECK(parsed->pod.servers > 0 && parsed->pod.epoch_ms > 0);
  TENURE_CHECK(parsed->load_at(parsed->length).moves_per_epoch <= parsed->pod.shards);
  for (const scenario::Fault& fault : parsed->faults) TENURE_CHECK(!describe(fault).empty());
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> files;
  for (const auto& entry : std::filesystem::directory_iterator(SCENARIOS_DIR)) {
    if (entry.path().extension() == ".toml") files.push_back(contents_of(entry));
  }
  std::ranges::sort(files);
  files.push_back(contents_of(SCENARIOS_DIR "/blackout.toml") + '\0' + "fault.0.pick=random:3");
  return files;
}

}  // namespace tenure::fuzz
