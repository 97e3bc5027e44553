#pragma once

#include <span>

#include "memory/verbs.h"

namespace tenure::memory {

enum class Durability : uint8_t {
  kMemory,  // A write is acknowledged from RAM, and reaches the disk behind.
  kDisk,    // A write is synced first.
};

// A point in the order of a store's changes. It rises with each one, within an incarnation.
using Mark = Strong<struct MarkTag, uint64_t>;

enum class Access : uint8_t {
  kDone,
  kBusy,    // It would have to wait for the disk. Ask again shortly, with the same arguments.
  kFailed,  // The disk is full or failing.
  // Only for a read of a log. As the Status of the same name.
  kNotYet,
  kUnreachable,
  kUnreadable,
};

// Where a host keeps its spaces: their buffers, logs and highest keys. No call blocks. The host has
// checked every address, and names only kBuffer0, kBuffer1 and kLog.
class Store {
 public:
  virtual ~Store() = default;

  virtual uint32_t spaces() const = 0;
  // Empty if there is no such space.
  virtual std::optional<Key> highest_key(Space space) const = 0;
  // Up to the last byte that was written.
  virtual uint64_t size(Space space, Region region) const = 0;

  // Comes before the first piece of a read, so that all of it can be fetched at once. Never kBusy.
  virtual Access prepare(Address /*from*/, uint64_t /*length*/) { return Access::kDone; }
  // Stays within size(). Sees every change that is done, synced or not.
  virtual Access read(Address from, std::span<char> into) = 0;
  virtual Access write(Address to, ByteView piece) = 0;
  virtual Access raise_key(Space space, Key key) = 0;

  // For work of its own that has to be done on the host's thread.
  virtual void tend() {}

  // Both as in HostInfo.
  virtual bool short_of_room() const = 0;
  virtual uint64_t inventory() const = 0;
  // The first from this offset of a log on. Nothing if it cannot tell now.
  virtual std::optional<Loss> next_loss(Space space, uint64_t from) const = 0;

  virtual Durability durability() const = 0;
  // Just after the last change.
  virtual Mark written() const = 0;
  // Changes before this mark survive a power cut.
  virtual Mark synced() const = 0;
  // The buffers that it was opened with and that would not survive a power cut, if it can tell.
  virtual std::optional<std::vector<Buffer>> found_unsynced() const { return std::nullopt; }
  // Asks for synced() to catch up with written(), and returns at once.
  virtual void sync() = 0;
  // While this holds, changes fail and synced() stands still.
  virtual bool failing() const = 0;
  virtual DiskState disk() const = 0;
};

constexpr bool fits(uint64_t offset, uint64_t length, uint64_t size) {
  return offset <= size && length <= size - offset;
}

// Whether these bytes lie within what a region of an ordinary space may hold.
constexpr bool fits_in_space(Address at, uint64_t length) {
  const uint64_t limit = at.region == Region::kLog ? kMaxLogBytes : kMaxOpBytes;
  return at.region <= Region::kLog && fits(at.offset, length, limit);
}

// Puts a piece into a region that is kept as plain bytes. The region grows with zeros.
inline void overwrite(Bytes& region, uint64_t offset, ByteView piece) {
  if (region.size() < offset + piece.size()) region.resize(offset + piece.size());
  piece.copy(region.data() + offset, piece.size());
}

}  // namespace tenure::memory
