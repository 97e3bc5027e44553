#include "frames.h"

#include "base/codec.h"

namespace tenure::replica {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);

uint64_t checksum_of(ByteView bytes, ServerId from, ServerId to) {
  return checksum(bytes, uint64_t{from.value} << 32 | to.value);
}

}  // namespace

Bytes frame_of(ServerId from, const Message& message) {
  Bytes frame;
  put_varint(frame, message.data.size() + 2);
  put(frame, message.header);
  for (const Data& data : message.data) put(frame, *data);
  put_varint(frame, kChecksumBytes);
  put_fixed(frame, checksum_of(frame, from, message.to));
  return frame;
}

std::optional<Message> message_in(ByteView frame, ServerId from, ServerId to) {
  if (frame.size() < kChecksumBytes) return std::nullopt;
  const size_t covered = frame.size() - kChecksumBytes;
  if (Reader(frame.substr(covered)).fixed<uint64_t>() !=
      checksum_of(frame.substr(0, covered), from, to))
    return std::nullopt;
  auto parts = decode<std::vector<Bytes>>(frame).value_or(std::vector<Bytes>());
  if (parts.size() < 2) return std::nullopt;
  Message message{to, std::move(parts.front())};
  for (size_t place = 1; place + 1 < parts.size(); ++place)
    message.data.push_back(std::make_shared<const Bytes>(std::move(parts[place])));
  return message;
}

}  // namespace tenure::replica
