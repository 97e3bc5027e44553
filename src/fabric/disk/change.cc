#include "fabric/disk/change.h"

#include <algorithm>

#include "base/check.h"
#include "base/random.h"

namespace tenure::disk {
namespace {

// Damage costs a whole change, so a long write is kept as several.
constexpr uint64_t kChunkBytes = 64 << 10;
constexpr uint64_t kWindowBytes = 256 << 10;
constexpr size_t kKeyDataBytes = offsetof(memory::Key, generation);

struct Head {
  uint64_t checksum;  // Of the rest of the head, and of the data.
  uint64_t mark;
  uint64_t offset;
  uint32_t space;
  uint32_t length_and_kind;  // The kind is the low byte.

  Change::Kind kind() const { return static_cast<Change::Kind>(length_and_kind & 0xff); }
  uint64_t length() const { return length_and_kind >> 8; }
};
static_assert(sizeof(Head) == kChangeHeadBytes);

template <typename T>
ByteView bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

std::optional<Head> parse_head(ByteView bytes) {
  const auto head = Reader(bytes).fixed<Head>();
  if (head.kind() < Change::Kind::kBuffer0 || head.kind() > Change::Kind::kArchived ||
      head.length() > kMaxChangeDataBytes) {
    return std::nullopt;
  }
  return head;
}

bool within_limits(const Change& change) {
  switch (change.kind) {
    case Change::Kind::kKey:
      return change.data.size() == kKeyDataBytes;
    case Change::Kind::kLap:
      return change.data.empty();
    case Change::Kind::kLogSynced:
      return change.data.size() == sizeof(uint64_t) && change.offset <= memory::kMaxLogBytes;
    case Change::Kind::kArchived:
      return change.data.size() == sizeof(uint64_t) &&
             memory::fits(change.offset, change.number(), memory::kMaxLogBytes);
    default:
      return memory::fits_in_space(change.address(), change.data.size());
  }
}

}  // namespace

Change Change::of_write(memory::Address to, ByteView data) {
  return {static_cast<Kind>(static_cast<uint8_t>(to.region) + 1), to.space, to.offset, data};
}

Change Change::of_key(memory::Space space, const memory::Key& key) {
  return {Kind::kKey, space, key.generation, bytes_of(key).substr(0, kKeyDataBytes)};
}

Change Change::of_log_synced(memory::Space space, uint64_t size, const uint64_t& stamp) {
  return {Kind::kLogSynced, space, size, bytes_of(stamp)};
}

Change Change::of_archived(memory::Space space, uint64_t offset, const uint64_t& length) {
  return {Kind::kArchived, space, offset, bytes_of(length)};
}

memory::Address Change::address() const {
  return {space, static_cast<memory::Region>(static_cast<uint8_t>(kind) - 1), offset};
}

memory::Key Change::key() const {
  Reader in(data);
  return {in.fixed<uint64_t>(), in.fixed<uint64_t>(), offset};
}

uint64_t Change::number() const { return Reader(data).fixed<uint64_t>(); }

void encode_change(const Change& change, char* out) {
  TENURE_CHECK(change.data.size() <= kMaxChangeDataBytes && within_limits(change));
  Head head{0, change.mark.value, change.offset, change.space.value,
            static_cast<uint32_t>(change.data.size() << 8 | static_cast<uint8_t>(change.kind))};
  std::memcpy(out, &head, sizeof head);
  change.data.copy(out + sizeof head, change.data.size());
  head.checksum = checksum(ByteView(out, change.encoded_bytes()).substr(sizeof head.checksum), 0);
  std::memcpy(out, &head.checksum, sizeof head.checksum);
}

void append_change(Bytes& out, const Change& change) {
  const size_t begin = out.size();
  out.resize(begin + change.encoded_bytes());
  encode_change(change, out.data() + begin);
}

void append_write(Bytes& out, memory::Address to, ByteView data) {
  for (uint64_t done = 0; done < data.size(); done += kChunkBytes) {
    append_change(out, Change::of_write({to.space, to.region, to.offset + done},
                                        data.substr(done, kChunkBytes)));
  }
}

std::optional<Change> parse_change(ByteView bytes) {
  const std::optional<Head> head = parse_head(bytes);
  if (!head || bytes.size() < sizeof(Head) + head->length()) return std::nullopt;
  const ByteView encoded = bytes.substr(0, sizeof(Head) + head->length());
  if (checksum(encoded.substr(sizeof head->checksum), 0) != head->checksum) return std::nullopt;
  const Change change{head->kind(),
                      memory::Space(head->space),
                      head->offset,
                      encoded.substr(sizeof(Head)),
                      memory::Mark(head->mark),
                      encoded};
  return within_limits(change) ? std::optional(change) : std::nullopt;
}

uint64_t extend_digest(uint64_t digest, ByteView encoded_changes) {
  for (Reader in(encoded_changes); !in.rest().empty();) {
    const auto head = in.fixed<Head>();
    in.take(head.length());
    digest = mix(digest ^ head.checksum);
  }
  return digest;
}

std::optional<Change> ChangeReader::next() {
  const std::optional<uint64_t> length = claimed_bytes();
  const std::optional<Change> change = length ? parse_change(look_ahead(*length)) : std::nullopt;
  if (change) offset_ += *length;
  return change;
}

bool ChangeReader::skip() {
  const std::optional<uint64_t> length = claimed_bytes();
  offset_ += length.value_or(0);
  return length.has_value();
}

std::optional<uint64_t> ChangeReader::claimed_bytes() {
  const std::optional<Head> head = parse_head(look_ahead(sizeof(Head)));
  if (!head || sizeof(Head) + head->length() > end_ - offset_) return std::nullopt;
  return sizeof(Head) + head->length();
}

ByteView ChangeReader::look_ahead(uint64_t length) {
  if (offset_ >= end_ || !outcome_) return {};
  if (offset_ + length > window_offset_ + window_.size()) {
    window_offset_ = offset_;
    const uint64_t wanted = std::min(std::max(length, kWindowBytes), end_ - offset_);
    window_.clear();
    outcome_ = file_.read(offset_, wanted).map([&](Bytes bytes) { window_ = std::move(bytes); });
  }
  return ByteView(window_).substr(offset_ - window_offset_, length);
}

}  // namespace tenure::disk
