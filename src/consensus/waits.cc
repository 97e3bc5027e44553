#include "consensus/waits.h"

namespace tenure::consensus {

// The time between two leaders counts. But a memory may well have been mended in a longer outage,
// so that does not, and in the end the waits lapse.
Waited waited_by(const Settings& settings, Findings findings) {
  const Accepted* newest = newest_in(findings);
  for (const Finding* finding : findings) {
    if (!finding->newest || &*finding->newest != newest) continue;
    auto [waited, as_of] = newest->waits;
    const Duration age = std::max(finding->info.time, as_of) - as_of;
    if (age > settings.replace_after * std::ssize(settings.cell)) break;
    for (Wait& wait : waited) {
      wait.length = std::clamp(wait.length + std::min(age, settings.takeover_limit), 0ns,
                               settings.replace_after);
    }
    return waited;
  }
  return {};
}

Duration length_of(const Waited& waited, ServerId memory) {
  const auto wait = std::ranges::find(waited, memory, &Wait::memory);
  return wait == waited.end() ? 0ns : wait->length;
}

}  // namespace tenure::consensus
