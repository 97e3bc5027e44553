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
  } else if (rivals.seen == Epoch(0)) {
    return fail(
        "this machine's clock is {} s before the time of the backup. Set it right first. If it is "
        "right, give the highest epoch that storage has seen as --after-epoch",
        (taken_at - now) / 1s);
  }
  server::Lineage lineage = original.lineage.value_or(server::Lineage{
      original.id, original.genesis, static_cast<uint32_t>(original.servers.size())});
  const Duration epoch = original.options.epoch_ms * 1ms;
  const Epoch highest = std::max(rivals.saved, rivals.seen);
  // Counting the first pod's age twice puts a restore ahead of one that the operator overlooked,
  // if that was the only one and has stopped.
  const Duration age =
      std::max(now - original.genesis, std::min(now - lineage.genesis, kMostAge) * 2);
  if (highest > Epoch((kMostAge - kYear) / epoch) || age > kMostAge - kYear) {
    return fail(
        "each restore skips a year of epochs, and this one would pass {} years in all. Check "
        "--after-epoch and this machine's clock",
        kMostAge / kYear);
  }
  if (!original.lineage) lineage.format = original.format;
  ++lineage.restores;
  const Duration since_genesis =
      std::max(age, epoch * static_cast<int64_t>(highest.value)) + kYear + kClockError;
  return EpochBump{lineage, now - since_genesis, Epoch(since_genesis / epoch)};
}

}  // namespace tenure::backup
