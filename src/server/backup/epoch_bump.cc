#include "server/backup/epoch_bump.h"

namespace tenure::backup {
namespace {

constexpr Duration kYear = 24h * 365;
constexpr Duration kClockError = 1min;
// Epochs stop a century after a pod's genesis, and pod.toml has no genesis before 1970.
constexpr Duration kMostAge = kYear * 50;

}  // namespace

Result<EpochBump> plan_epoch_bump(const server::PodFile& original, WallTime taken_at, WallTime now,
                                  Rivals rivals) {
  if (now + kClockError >= taken_at) {
    now = std::max(now, taken_at);
  } else if (!rivals.clock_is_right) {
    return fail(
        "this machine's clock is {} s before the time of the backup. Set it right first. If it is "
        "right, give the highest epoch that storage has seen as --after-epoch",
        (taken_at - now) / 1s);
  }
  server::Lineage lineage = original.lineage.value_or(server::Lineage{
      original.id, original.genesis, static_cast<uint32_t>(original.servers.size())});
  const Duration epoch = original.options.epoch_ms * 1ms;
  // Counting the age once more puts a later restore ahead of an earlier one that it never heard of.
  const Duration age = std::clamp(now - lineage.genesis, 0ns, kMostAge);

  lineage.restores = std::clamp<int64_t>(rivals.restores, lineage.restores, INT32_MAX);
  while (++lineage.restores < kMostAge / kYear) {
    const Duration without_last_year = age * 2 + kYear * (lineage.restores - 1);
    if (without_last_year + kYear > kMostAge) break;
    if (Epoch(without_last_year / epoch) < rivals.epoch) continue;
    const Duration since_genesis = without_last_year + kYear;
    return EpochBump{lineage, now - since_genesis, Epoch(since_genesis / epoch)};
  }
  return fail(
      "each restore skips a year of epochs, and this one would pass {} years in all. Check "
      "--after-epoch; restores that were only drills can be taken out of the .restores files, "
      "beside the backup and in ~/.local/state/tenure",
      kMostAge / kYear);
}

}  // namespace tenure::backup
