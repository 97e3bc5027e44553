// Who may write to a volume. writing.md has the rules and the promises.
#pragma once

#include <cstdint>
#include <random>

namespace block {

// The volume's present writer, and how far it has come. Each copy stores this beside its version,
// as it lies here. A write names the value that it is to follow, and is done only if the volume has
// exactly that one. No value ever comes again, so a write that has lost its turn fails for ever.
struct Writer {
  // The connection that raised the number, or 0 after `preempt`. Two connections may try to raise
  // it to the same value, and this tells each whether it won. It comes first, since the files of
  // 0.5.0 have a client's id here, and zeros after it.
  uint64_t id = 0;
  uint64_t number = 0;    // A connection's first write raises it, and so does `preempt`.
  uint64_t sequence = 0;  // How many writes have been done under this number.
  uint64_t key = 0;       // What a connection must show to write. 0 until the first `preempt`.

  Writer after_write_by(uint64_t connection) const {
    if (connection == id) return {id, number, sequence + 1, key};
    return {connection, number + 1, 1, key};
  }
  Writer after_preempt(uint64_t new_key) const { return {0, number + 1, 0, new_key}; }

  friend bool operator==(const Writer&, const Writer&) = default;
};

// For a connection's id or a key. It is never 0.
inline uint64_t draw_id() {
  std::random_device source;
  return std::uniform_int_distribution<uint64_t>(1)(source);
}

}  // namespace block
