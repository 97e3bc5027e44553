#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "base/mapping.h"
#include "fabric/disk/journal.h"

namespace tenure::disk {

// A mapped file in RAM-backed storage, which outlives its host but not the power. It names the
// incarnation, counts its changes, and holds those that the files do not have yet. So a change is
// safe from SIGKILL once it has been copied here, and that takes no system call.
//
// Changes go into one of two halves. Each lap starts at the front of the other half as soon as that
// has been saved, so RAM is used only as far as the disk lags.
class Witness {
 public:
  static constexpr uint64_t kHalfBytes = 32 << 20;
  static constexpr uint64_t kLapBytes = 64 << 10;

  struct State {
    Incarnation incarnation;
    memory::Mark written;
    // How far the files come with the changes that it holds for them. Short of `written` if they
    // are too old for that, or if it is damaged.
    memory::Mark reached;
    bool damaged = false;
  };
  // Visits the changes that a journal with this head lacks. Empty if there is no readable witness.
  static Result<std::optional<State>> hear(const Site& site, const Journal::Head& head,
                                           const OnChange& on_change);

  // Creates the file if it is missing, and locks it. What it says stays, until start() or resume().
  static Result<std::unique_ptr<Witness>> open(const Site& site);
  // Forgets all, and vouches for a new incarnation from mark 0.
  Result<> start(Incarnation incarnation);
  // Goes on from what hear() found.
  Result<> resume(memory::Mark saved, memory::Mark written);

  // For the host's thread. It sets the change's mark, and points its data at the copy, which stays
  // until it is saved. kBusy if there is no room before more is saved.
  memory::Access append(Change& change);
  // Whether a lap has ended since the last call, and so the changes should be saved.
  bool take_lap_ended() { return std::exchange(lap_ended_, false); }

  // For the host's thread. If its file has been deleted or replaced, as by logind at a logout, it
  // moves into a new file of that name. The data of unsaved changes stays at its addresses.
  Result<> keep_in_place();

  memory::Mark written() const { return memory::Mark(written_.load(std::memory_order_acquire)); }
  memory::Mark saved() const { return memory::Mark(saved_.load(std::memory_order_acquire)); }

  // For the thread that saves.
  struct Batch {
    std::vector<Change> changes;
    memory::Mark end;
  };
  // The oldest changes that are not saved, up to about this many bytes.
  Result<Batch> unsaved(uint64_t limit_bytes) const;
  void set_saved(memory::Mark mark);

  // Once all is saved and nothing more will come: gives back all RAM but a page.
  void shrink();

 private:
  struct Half {
    uint64_t reserved_bytes = 0;
    uint64_t used_bytes = 0;  // By its last lap.
  };

  Witness(Site site, File file, Mapping mapping);
  char* at(uint64_t file_offset) const { return mapping_.bytes().data() + file_offset; }
  void publish(uint64_t file_offset, std::atomic<uint64_t>& copy, memory::Mark mark);
  void put(Change& change);
  void end_lap();
  bool reserve(memory::Mark from, uint64_t bytes);
  bool release(uint64_t half, uint64_t kept_bytes);

  Site site_;
  File file_;
  Mapping mapping_;
  std::array<Half, 2> halves_;
  bool lap_ended_ = false;
  // The file has these too, but anyone could write there.
  std::atomic<uint64_t> written_ = 0;
  std::atomic<uint64_t> saved_ = 0;
};

}  // namespace tenure::disk
