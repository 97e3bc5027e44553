#include "pod/wait_keeper.h"

namespace tenure::pod {
namespace {

struct KeptWait {
  GroupId log;
  consensus::Absences::Kept absences;
  TENURE_FIELDS(log, absences)
};
using KeptWaits = std::vector<KeptWait>;

}  // namespace

void WaitKeeper::recall(ByteView kept) {
  told_ = kept;
  for (const auto& [log, absences] : decode<KeptWaits>(kept).value_or(KeptWaits())) {
    (log == kMapGroup ? map_log_.absences() : waits_[log].absences)
        .recall(absences, context_.clock.unslowed());
  }
}

void WaitKeeper::beat() {
  if (context_.now() < keep_at_) return;
  keep_at_ = context_.now() + context_.tuning.timeout;
  KeptWaits kept;
  // A wait that is over grows no more, so that there is nothing new to tell.
  const auto add = [&](GroupId log, const consensus::Absences& absences) {
    if (!absences.empty()) kept.push_back({log, absences.to_keep(context_.tuning.replace_after)});
  };
  for (const auto& [group, waits] : waits_) add(group, waits.absences);
  add(kMapGroup, map_log_.absences());

  const Bytes bytes = kept.empty() ? Bytes() : encode(kept);
  if (std::exchange(told_, bytes) != bytes) observer_.on_waits(bytes);
}

}  // namespace tenure::pod
