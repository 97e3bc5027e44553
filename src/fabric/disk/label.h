// The first sector of each of a memory's files. It says what the file is and whose it is. A disk
// writes a sector whole or not at all, so a label that fails its checksum was damaged, not torn.
#pragma once

#include <optional>

#include "base/codec.h"
#include "fabric/disk/file.h"
#include "fabric/disk/site.h"

namespace tenure::disk {

inline constexpr uint64_t kLabelBytes = 512;
// A host takes no write until its journal has been written anew, with this version. So releases
// before 0.6.0 refuse every memory that may hold a record which they cannot read. Later processes
// are kept from such records by the generation of the grants, and this number stays as it is when
// records change. To raise it would bar the way back from an upgrade.
inline constexpr uint32_t kFormatVersion = 5;
inline constexpr uint32_t kOldestFormatVersion = 2;  // That of 0.1.0 to 0.3.0, which is still read.

inline bool is_readable(uint32_t version) {
  return version >= kOldestFormatVersion && version <= kFormatVersion;
}

// Eight letters each.
inline constexpr ByteView kChunkMagic = "tenure:A";
inline constexpr ByteView kJournalMagic = "tenure:J";
inline constexpr ByteView kLogMagic = "tenure:L";
inline constexpr ByteView kReserveMagic = "tenure:R";
inline constexpr ByteView kWitnessMagic = "tenure:W";

Bytes make_label(const Site& site, ByteView magic, ByteView body);

// The body, or nothing if the label is damaged. A read that fails is an error, and so is a sound
// label of another memory, or of a version that is not readable.
Result<std::optional<Bytes>> read_label_bytes(const Site& site, ByteView magic, const File& file);

template <typename Body>
Result<std::optional<Body>> read_label(const Site& site, ByteView magic, const File& file) {
  return read_label_bytes(site, magic, file).map([](const std::optional<Bytes>& body) {
    return body ? decode_known_fields<Body>(*body) : std::nullopt;
  });
}

}  // namespace tenure::disk
