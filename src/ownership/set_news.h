#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/codec.h"

namespace tenure::ownership {

// The shards whose candidates were changed, by the epoch that was next to settle. Their primaries
// are told with that epoch, or at once if the change is urgent.
//
// Each change is a note, and an epoch's notes are numbered from 0 in the order of the log. Every
// reader of the log numbers them alike, so a number says how much a primary has been told.
class SetNews {
 public:
  // The notes of one epoch. A checkpoint keeps how many there were and which shards they named, but
  // not their order.
  struct Notes {
    uint64_t stored_count = 0;
    uint64_t urgent_count = 0;     // The notes up to and including the last urgent one.
    std::vector<uint32_t> stored;  // Rising.
    std::vector<uint32_t> later;   // Since the checkpoint, in the order of the log.

    uint64_t count() const { return stored_count + later.size(); }
  };

  void add(Epoch epoch, uint32_t index) { notes_[epoch].later.push_back(index); }
  void add_urgent(Epoch epoch, std::span<const uint32_t> indexes);
  // A checkpoint of format 3 or 4 says only whether there were any.
  void add_all(Epoch epoch, uint32_t shards);
  void forget_through(Epoch epoch) { notes_.erase(notes_.begin(), notes_.upper_bound(epoch)); }

  const Notes& in(Epoch epoch) const;
  Epoch first_from(Epoch epoch) const {
    const auto found = notes_.lower_bound(epoch);
    return found == notes_.end() ? Epoch(UINT64_MAX) : found->first;
  }
  // Calls visit(index) for the notes of the epochs from `first` up to `end`, except the first
  // `told` notes of epoch `first`. It may name a shard twice, or one whose note was told.
  void for_each(Epoch first, uint64_t told, Epoch end, auto visit) const {
    for (auto next = notes_.lower_bound(first); next != notes_.end() && next->first < end; ++next) {
      const Notes& notes = next->second;
      const uint64_t from = next->first == first ? told : 0;
      if (from < notes.stored_count) std::ranges::for_each(notes.stored, visit);
      for (uint64_t number = std::max(from, notes.stored_count); number < notes.count(); ++number)
        visit(notes.later[number - notes.stored_count]);
    }
  }

  // For a checkpoint of a table with so many rows. No bytes stand for no notes.
  Bytes stored(Epoch epoch, uint32_t rows) const;
  // Returns false unless the bytes came from stored().
  bool restore(Epoch epoch, ByteView bytes);

 private:
  std::map<Epoch, Notes> notes_;
};

}  // namespace tenure::ownership
