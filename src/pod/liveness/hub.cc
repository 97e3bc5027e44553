// How Gossip finds the hub of a large pod, or finds that this process is it.

#include <algorithm>

#include "pod/liveness/gossip.h"

namespace tenure::pod {
namespace {

// Each dead cell widens the search for a hub by this many.
constexpr uint32_t kWidening = 4;

}  // namespace

void Gossip::find_hub() {
  hub_.reset();
  const bool was_hub = std::exchange(is_hub_, false);
  if (all_wanted_until_ < context_.now()) return;
  CellId first;
  uint32_t dead = 0;
  for (; first != context_.home && cells_.is_silent(first); ++first) {
    if (dead == first.value && cells_.is_dead(first)) ++dead;
    // Silence may be no more than a busy hub, and a new hub would add to everyone's work.
    if (first.value > dead * kWidening) break;
  }
  const Cell& cell = cells_[first];
  const bool at_home = first == context_.home;
  // One that has just started would be a second hub, most likely.
  if (context_.has_hub() && at_home && !knows_speaker_) return;
  if (!context_.has_hub() ||
      (at_home && (cell.speaker == context_.self || path_to(cell.speaker).via))) {
    for (CellId id; id.value < cells_.size(); ++id) want(id, all_wanted_until_);
    is_hub_ = context_.has_hub();
    // The others need this long to miss the last hub, and to find this one.
    if (is_hub_ && !was_hub && context_.home == CellId(0))
      callers_until_ = context_.now() + context_.pulses(2);
    return;
  }
  const CellId last = std::min(std::max(first, CellId(dead * kWidening)), context_.home);
  for (CellId id; id <= last; ++id) want(id, all_wanted_until_);
  if (cells_.speaker_of(context_.home) == context_.self) watch_wards();
  // A hub that is only a little late is no reason to make a hub of each of its cell-mates.
  const bool stands_in =
      !at_home && peers_.answers(cell.informant) && !peers_.answers(cell.speaker) &&
      peers_.has_ignored_us_since(cell.speaker, context_.now() - context_.pulses(2));
  hub_ = stands_in ? cell.informant : cell.speaker;
}

// A mass fault is more than a hub can look into in time, so each speaker also follows the cell that
// it would have to rescue, and a few beyond while those are silent.
void Gossip::watch_wards() {
  CellId ward = context_.home;
  for (uint32_t count = 0; count < kWidening; ++count) {
    ward = CellId((ward.value + cells_.size() - 1) % cells_.size());
    if (ward == context_.home) return;
    want(ward, all_wanted_until_);
    if (!cells_.is_silent(ward)) return;
  }
}

std::optional<ServerId> Gossip::take_hub_to_greet() {
  return hub_ && std::exchange(is_new_speaker_, false) ? hub_ : std::nullopt;
}

void Gossip::on_follower(ServerId from) {
  const CellId id = context_.layout.cell_of(from);
  Cell& cell = cells_[id];
  if (!is_hub_ || id == context_.home || context_.now() - cell.heard < context_.cadence.period())
    return;
  cell.informant = from;
  // More are likely to be on their way.
  if (!cell.silent && !cell.overdue_since &&
      std::exchange(cell.called, context_.now()) < cell.heard) {
    callers_until_ = std::max(callers_until_, context_.now() + context_.pulses(0.25));
  }
  peers_.subscribe_in_passing(from);
}

}  // namespace tenure::pod
