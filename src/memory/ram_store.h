#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>

#include "base/random.h"
#include "memory/store.h"

namespace tenure::memory {

// A store for the simulator and for tests, whose owner plays the disk. A copy is an old copy.
class RamStore final : public Store {
 public:
  // A write that would end beyond this fails, as on a full disk.
  static constexpr uint64_t kMaxRegionBytes = 256 << 20;
  // With Durability::kMemory, older changes reach the disk by themselves.
  static constexpr size_t kMaxUnsyncedChanges = 256;

  explicit RamStore(Durability durability = Durability::kMemory) : durability_(durability) {}

  uint32_t spaces() const override { return static_cast<uint32_t>(spaces_.size()); }
  std::optional<Key> highest_key(Space space) const override;
  uint64_t size(Space space, Region region) const override { return view(space, region).size(); }
  Access read(Address from, std::span<char> into) override;
  Access write(Address to, ByteView piece) override;
  Access raise_key(Space space, Key key) override;
  bool short_of_room() const override { return short_of_room_; }
  uint64_t inventory() const override { return inventory_; }
  std::optional<Loss> next_loss(Space space, uint64_t from) const override;
  Durability durability() const override { return durability_; }
  Mark written() const override { return written_; }
  Mark synced() const override { return written_ - unsynced_.size(); }
  void sync() override { sync_through_ = written_; }
  bool failing() const override { return health_ == Access::kFailed; }
  DiskState disk() const override {
    return {
        .sync_time = sync_time_, .free_bytes = free_bytes_, .latest_sync_time = latest_sync_time_};
  }

  // Valid until the next change.
  ByteView view(Space space, Region region) const;
  std::vector<Space> list_spaces() const;
  // Whether a power cut would leave its bytes as they are.
  bool is_synced(Space space) const;

  // Whether the host waits for finish_sync(), after which it must be advanced.
  bool sync_wanted() const { return sync_through_ > synced(); }
  // Does nothing while the disk fails.
  void finish_sync();
  // What a clean stop does, and what ends formatting.
  void sync_everything() { unsynced_.clear(); }

  // What changes answer from now on. While kBusy, so do reads of a log.
  void set_health(Access health) { health_ = health; }
  // Only what disk() says: it is the owner that finishes syncs.
  void set_sync_time(Duration time) { sync_time_ = time; }
  void set_latest_sync_time(Duration time) { latest_sync_time_ = time; }
  // Likewise.
  void set_short_of_room(bool short_of_room) { short_of_room_ = short_of_room; }
  void set_free_bytes(uint64_t bytes) { free_bytes_ = bytes; }
  // Loses a random part of what was not synced.
  void cut_power(Random& random);
  // Flips one bit of a byte that exists, behind the host's back.
  void flip(Address at);
  // Reads of this byte of a log fail until it is written, or else every read of a log does.
  void fail_reads_of(Space space, uint64_t offset) { bad_bytes_.emplace(space, offset); }
  void set_unreadable(bool unreadable) { unreadable_ = unreadable; }
  void end_failed_reads() {
    unreadable_ = false;
    bad_bytes_.clear();
  }
  // Flips a byte of a log, and tells of that loss until the byte is written.
  void lose(Space space, uint64_t offset);
  // Whether it cannot tell what it has lost, as when an archive is away.
  void set_in_doubt(bool in_doubt) {
    in_doubt_ = in_doubt;
    ++inventory_;
  }

 private:
  struct Contents {
    Key highest_key;
    std::array<Bytes, 3> regions;
  };
  // One change, and how to take it back.
  struct Change {
    Address at;
    Bytes before;
    uint64_t size_before = 0;
    std::optional<Key> key_before;  // Set if the key changed, and no bytes.
  };

  Bytes& bytes_of(Address at);
  void note(Change change);

  Durability durability_;
  Access health_ = Access::kDone;
  bool unreadable_ = false;
  bool in_doubt_ = false;
  bool short_of_room_ = false;
  uint64_t free_bytes_ = 0;
  uint64_t inventory_ = 0;
  std::set<std::pair<Space, uint64_t>> bad_bytes_;
  std::set<std::pair<Space, uint64_t>> lost_bytes_;
  Duration sync_time_{};
  Duration latest_sync_time_{};
  std::map<Space, Contents> spaces_;
  std::deque<Change> unsynced_;
  Mark written_;
  Mark sync_through_;
};

}  // namespace tenure::memory
