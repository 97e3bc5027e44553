#include "ownership/replay.h"

#include "base/planted.h"
#include "consensus/checkpoint.h"

namespace tenure::ownership {

Replay::Replay(uint32_t shards, ByteView entries) : table_(shards) {
  if (entries.empty()) return;
  const auto checkpoint = consensus::parse_checkpoint(consensus::pop_entry(entries));
  if (checkpoint && table_.restore(checkpoint->state)) rest_ = entries;
}

bool Replay::seek(Epoch epoch) {
  while (table_.settled() < epoch) {
    if (!next_seal_ && !read_to_next_seal()) {
      if (!planted(Bug::kGapIsUnchanged)) return false;
      next_seal_ = Seal{epoch};
    }
    if (epoch < next_seal_->epoch) {
      table_.apply(Seal{epoch});
    } else {
      table_.apply(*std::exchange(next_seal_, std::nullopt));
    }
  }
  return table_.settled() == epoch && table_.is_decision();
}

bool Replay::read_to_next_seal() {
  while (!rest_.empty()) {
    const consensus::Entry entry = consensus::pop_entry(rest_);
    if (entry.kind == consensus::EntryKind::kMembers) continue;
    auto change =
        entry.kind == consensus::EntryKind::kChange ? table_.parse(entry.payload) : std::nullopt;
    if (!change) break;
    if (auto* seal = std::get_if<Seal>(&*change)) {
      next_seal_ = std::move(*seal);
      return true;
    }
    table_.apply(*change);
  }
  rest_ = {};
  return false;
}

}  // namespace tenure::ownership
