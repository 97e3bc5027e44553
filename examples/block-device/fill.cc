#include "fill.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "packing.h"
#include "wire.h"

namespace block {
namespace {

using Digest = std::array<uint8_t, SHA256_DIGEST_LENGTH>;

struct Wanted {
  std::vector<Extent> to_send;
  Extent to_hash;
  bool is_last = false;

  void put_into(std::string& out) const {
    put_list(out, to_send);
    put(out, to_hash);
    put(out, is_last);
  }
  static Wanted take_from(std::string_view& in) {
    return {take_list<std::vector<Extent>>(in), take<Extent>(in), take<bool>(in)};
  }
};

Digest digest_of(const VolumeFile& file, Extent extent) {
  const std::string data = file.read(extent.offset, extent.length);
  Digest digest;
  SHA256(reinterpret_cast<const uint8_t*>(data.data()), data.size(), digest.data());
  return digest;
}

Source take_source(std::string_view& in) {
  return {take<Label>(in), take<uint64_t>(in), take<uint64_t>(in), take_list<History>(in)};
}

}  // namespace

Source Source::of(std::string_view piece) { return take_source(piece); }

// Earlier releases noted no forks. Of those only the counts tell, and only until the next tenure.
bool Source::lacks_writes_of(const Label& other) const {
  if (label.has_forked_from(other)) return true;
  const uint64_t had = other.version.epoch < label.version.epoch ? inherited : label.version.writes;
  return other.version.writes > had + 1 + other.unanswered;
}

// A piece is its Source, what was Wanted of it, the hash, and the bytes.
Piece read_piece(const VolumeFile& file, Source source, std::string_view wanted_bytes) {
  const bool is_first = wanted_bytes.empty();
  const Wanted wanted = is_first ? Wanted() : Wanted::take_from(wanted_bytes);
  if (!is_first && !wanted.is_last) source.history.clear();
  std::string data;
  put(data, source.label);
  put(data, source.bytes);
  put(data, source.inherited);
  put_list(data, source.history);
  wanted.put_into(data);
  put(data, digest_of(file, wanted.to_hash));
  for (const auto [offset, length] : wanted.to_send) data += file.read(offset, length);
  return {std::move(data), wanted.is_last};
}

Fill::Fill(const Source& source, const History& own) : bytes_(source.bytes) {
  for (auto mine = own.rbegin(); mine != own.rend(); ++mine) {
    const auto theirs = std::ranges::find_if(source.history, [&](const PastWrite& write) {
      return write.token == mine->token && write.count == mine->count;
    });
    if (theirs == source.history.end()) continue;
    // Its own later writes may be ones that the volume has gone on without.
    const auto note = [&](const PastWrite& write) {
      const Extent extent = write.extent;
      if (extent.offset >= bytes_ || extent.length == 0) return;
      differing_.push_back({extent.offset, std::min(extent.length, bytes_ - extent.offset)});
    };
    std::for_each(own.rbegin(), mine, note);
    std::for_each(std::next(theirs), source.history.end(), note);
    compared_ = bytes_;
    return;
  }
}

std::string Fill::apply(VolumeFile& file, std::string_view piece) {
  take_source(piece);
  const Wanted given = Wanted::take_from(piece);
  if (take<Digest>(piece) != digest_of(file, given.to_hash)) differing_.push_back(given.to_hash);
  for (const auto [offset, length] : given.to_send) file.write(offset, take_bytes(piece, length));
  if (!given.to_send.empty() || given.is_last) file.sync();

  Wanted next{.to_hash = {compared_, std::min<uint64_t>(kMostBytes, bytes_ - compared_)}};
  compared_ += next.to_hash.length;
  for (uint64_t bytes = 0; !differing_.empty() && bytes < kMostBytes; differing_.pop_front()) {
    bytes += next.to_send.emplace_back(differing_.front()).length;
  }
  next.is_last = next.to_hash.length == 0 && differing_.empty();
  std::string answer;
  next.put_into(answer);
  return answer;
}

}  // namespace block
