// One change to a memory, in the form that the witness and the journal share.
#pragma once

#include <optional>

#include "fabric/disk/file.h"
#include "memory/store.h"

namespace tenure::disk {

inline constexpr uint64_t kChangeHeadBytes = 32;
// Also the longest piece that a FileStore takes.
inline constexpr uint64_t kMaxChangeDataBytes = 1 << 20;
// A log goes to the archive in chunks of this size.
inline constexpr uint64_t kArchiveChunkBytes = 4 << 20;

struct Change {
  enum class Kind : uint8_t {
    kBuffer0 = 1,  // `data` is written at `offset` of that region.
    kBuffer1,
    kLog,
    kKey,        // `data` is the space's highest key, and `offset` its generation.
    kLap,        // The witness goes on in its other half.
    kLogSynced,  // The log was synced at the size `offset`. `data` is the stamp that it got.
    kArchived,   // The log is in the archive from `offset`. `data` is the length.
  };

  static Change of_write(memory::Address to, ByteView data);
  // These three refer to their last argument.
  static Change of_key(memory::Space space, const memory::Key& key);
  static Change of_log_synced(memory::Space space, uint64_t size, const uint64_t& stamp);
  static Change of_archived(memory::Space space, uint64_t offset, const uint64_t& length);

  memory::Address address() const;
  memory::Key key() const;
  // The stamp or the length.
  uint64_t number() const;
  uint64_t encoded_bytes() const { return kChangeHeadBytes + data.size(); }

  Kind kind{};
  memory::Space space;
  uint64_t offset = 0;
  ByteView data;
  memory::Mark mark;  // Where in the witness it lay. 0 if it never did.
  ByteView encoded;   // Set by parsing.
};

// `out` has room for encoded_bytes().
void encode_change(const Change& change, char* out);
void append_change(Bytes& out, const Change& change);
// Appends a write of any length, as one or more changes.
void append_write(Bytes& out, memory::Address to, ByteView data);

// The change that these bytes start with, if it is sound and within every limit.
std::optional<Change> parse_change(ByteView bytes);

// Folds a run of sound changes into one number, which depends on their order.
uint64_t extend_digest(uint64_t digest, ByteView encoded_changes);

// Reads the changes in part of a file, a window at a time.
class ChangeReader {
 public:
  ChangeReader(const File& file, uint64_t begin, uint64_t end)
      : file_(file), offset_(begin), end_(end), window_offset_(begin) {}

  uint64_t offset() const { return offset_; }
  // Valid until the next call. Empty at the end, and at a change that is not sound.
  std::optional<Change> next();
  // Passes over a change that is not sound, if its length can be believed.
  bool skip();
  // Fails if it was a read that stopped it, and not what the file holds.
  Result<> outcome() const { return outcome_; }

 private:
  ByteView look_ahead(uint64_t length);
  std::optional<uint64_t> claimed_bytes();

  const File& file_;
  uint64_t offset_;
  uint64_t end_;
  uint64_t window_offset_;
  Bytes window_;
  Result<> outcome_;
};

}  // namespace tenure::disk
