#include "fabric/link/framing.h"

#include <utility>

#include "base/check.h"

namespace tenure::fabric {

void FrameWriter::append(const Frame& frame, Bytes& stream) {
  const size_t size = frame.payload.size();
  TENURE_CHECK(size <= kMaxFrameBytes);
  const size_t start = stream.size();
  stream.reserve(start + sizeof(FrameHeader) + size + kTagBytes);
  put_fixed(stream, FrameHeader{static_cast<uint32_t>(size), frame.kind,
                                frame.stamp.time_since_epoch().count()});
  stream.append(frame.payload);
  if (!key_) return;

  char* header = stream.data() + start;
  const Tag tag =
      key_->encrypt(frames_++, {header, sizeof(FrameHeader)}, header + sizeof(FrameHeader), size);
  stream.append(tag.data(), tag.size());
}

Result<> FrameReader::feed(ByteView bytes, absl::FunctionRef<void(Frame)> deliver) {
  while (!bytes.empty()) {
    const size_t copied =
        bytes.copy(header_.data() + header_bytes_, header_.size() - header_bytes_);
    bytes.remove_prefix(copied);
    header_bytes_ += copied;
    if (header_bytes_ < header_.size()) break;

    const auto header = std::bit_cast<FrameHeader>(header_);
    const size_t size = header.payload_bytes;
    if (size > kMaxFrameBytes || header.kind > Frame::Kind::kExit) {
      return fail("it sent a malformed frame");
    }
    const size_t body_bytes = size + (key_ ? kTagBytes : 0);
    body_.reserve(body_bytes);
    const ByteView piece = bytes.substr(0, body_bytes - body_.size());
    bytes.remove_prefix(piece.size());
    body_.append(piece);
    if (body_.size() < body_bytes) break;

    if (key_ && !key_->decrypt(frames_++, {header_.data(), header_.size()}, body_.data(), size,
                               ByteView(body_).substr(size))) {
      return fail("a frame was forged, replayed or damaged on its way; check the network");
    }
    body_.resize(size);
    header_bytes_ = 0;
    deliver(Frame{stamp_from(header.stamp_ns), header.kind, std::exchange(body_, {})});
  }
  return {};
}

}  // namespace tenure::fabric
