// Frames as a stream of bytes, in one direction. With a key they are encrypted and numbered, so
// that none can be forged, repeated, left out or moved. The format is in ../README.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/result.h"
#include "fabric/frame.h"
#include "fabric/secret_key.h"

namespace tenure::fabric {

struct FrameHeader {
  uint32_t payload_bytes = 0;
  Frame::Kind kind{};
  int64_t stamp_ns = 0;
};

class FrameWriter {
 public:
  explicit FrameWriter(std::optional<SecretKey> key = {}) : key_(key) {}

  void append(const Frame& frame, Bytes& stream);

 private:
  std::optional<SecretKey> key_;
  uint64_t frames_ = 0;
};

class FrameReader {
 public:
  explicit FrameReader(std::optional<SecretKey> key = {}) : key_(key) {}

  // Takes the stream in pieces of any size. It copies each byte before it looks at it, so a peer
  // may be changing them meanwhile. After a failure the stream is of no more use.
  Result<> feed(ByteView bytes, absl::FunctionRef<void(Frame)> deliver);

 private:
  std::optional<SecretKey> key_;
  uint64_t frames_ = 0;
  std::array<char, sizeof(FrameHeader)> header_{};
  size_t header_bytes_ = 0;
  Bytes body_;
};

}  // namespace tenure::fabric
