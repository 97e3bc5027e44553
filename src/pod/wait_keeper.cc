#include "pod/wait_keeper.h"

namespace tenure::pod {
namespace {

struct KeptWaits {
  struct OfMemory {
    ServerId memory;
    Duration length{};
    TENURE_FIELDS(memory, length)
  };
  struct OfHeirs {
    GroupId log;
    consensus::Absences::Kept absences;
    TENURE_FIELDS(log, absences)
  };

  std::vector<OfMemory> memories;
  std::vector<OfMemory> map_replicas;
  std::vector<OfHeirs> heirs;

  bool empty() const { return memories.empty() && map_replicas.empty() && heirs.empty(); }
  TENURE_FIELDS(memories, map_replicas, heirs)
};

}  // namespace

void WaitKeeper::recall(ByteView kept) {
  const auto waits = decode<KeptWaits>(kept);
  if (!waits) return;
  told_ = kept;
  const Layout& layout = context_.layout;
  for (const auto& [memory, length] : waits->memories) {
    if (memory.value >= layout.servers() || layout.is_removed(memory)) continue;
    ailed_before_[memory] = length;
    for (const GroupId group : layout.groups_in(layout.cell_of(memory))) {
      waits_[group].useless_for[memory] = {length, context_.now()};
    }
  }
  for (const auto& [memory, length] : waits->map_replicas) {
    map_replica_watch_.recall_useless(memory, length);
  }
  for (const auto& [log, absences] : waits->heirs) {
    (log == kMapGroup ? map_log_.absences() : waits_[log].absences)
        .recall(absences, context_.clock.unslowed());
  }
}

void WaitKeeper::keep(std::span<const CellId> cells) {
  keep_at_ = context_.now() + context_.tuning.timeout;
  // A wait that is over grows no more, so that there is nothing new to tell.
  const Duration longest = context_.tuning.replace_after;
  KeptWaits kept;
  for (const auto& [memory, length] : ailing_in(cells)) {
    kept.memories.push_back({memory, std::min(length, longest)});
  }
  for (const auto& [memory, since] : map_replica_watch_.useless_since()) {
    kept.map_replicas.push_back({memory, std::min(context_.now() - since, longest)});
  }
  const auto add = [&](GroupId log, const consensus::Absences& absences) {
    if (!absences.empty()) kept.heirs.push_back({log, absences.to_keep(longest)});
  };
  for (const auto& [group, waits] : waits_) add(group, waits.absences);
  add(kMapGroup, map_log_.absences());

  const Bytes bytes = kept.empty() ? Bytes() : encode(kept);
  if (std::exchange(told_, bytes) != bytes) observer_.on_waits(bytes);
}

WaitKeeper::Lengths WaitKeeper::ailing_in(std::span<const CellId> cells) {
  Lengths lengths = ailed_before_;
  for (const CellId cell : cells) {
    for (const ServerId memory : context_.layout.servers_in(cell)) {
      const Duration length = context_.now() - memories_.ailing_since(memory);
      if (length >= context_.pace.suspicion) {
        lengths[memory] += length;
      } else if (context_.now() - began_ > context_.tuning.patience) {
        // A host that hangs seems well at first.
        forgive(memory);
      }
    }
  }
  return lengths;
}

void WaitKeeper::forgive(ServerId memory) {
  if (memories_.contact(memory) == Contact::kSilent || ailed_before_.erase(memory) == 0) return;
  for (auto& [group, waits] : waits_) waits.useless_for.erase(memory);
}

}  // namespace tenure::pod
