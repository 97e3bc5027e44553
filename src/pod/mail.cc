#include "pod/mail.h"

#include <algorithm>

namespace tenure::pod {
namespace {

constexpr uint64_t kLap = memory::kMailSlotBytes;

}  // namespace

void Mail::send(ByteView message) {
  Bytes letter;
  Codec<Bytes>::put(letter, message);
  const uint64_t size = letter.size() + sizeof(uint64_t);
  if (size >= kLap) return;
  // No letter wraps round. What is unread of the last lap is lost, and its senders ask again.
  if (written_ % kLap + size >= kLap) written_ += kLap - written_ % kLap;
  put_fixed(letter, checksum(message, context_.life + written_));

  for (const ServerId memory : carriers_) {
    const memory::Address to{{}, memory::Region::kMail, written_ % kLap};
    context_.memories.post(memory, Memories::kBoardLane, memory::Write{to, letter}, {}, {});
  }
  written_ += size;
  unannounced_ = true;
}

uint64_t Mail::written_on(ServerId memory) const {
  return std::ranges::count(carriers_, memory) ? written_ : 0;
}

void Mail::collect(ServerId memory, uint32_t place, ServerId sender, uint64_t life,
                   uint64_t written) {
  Cursor& cursor = cursors_[sender];
  if (cursor.life != life) cursor = {life, written};
  if (written <= cursor.read) return;
  const uint64_t from = std::max(std::exchange(cursor.read, written), written - written % kLap);
  const memory::Read read{{{}, memory::Region::kMail, place * kLap + from % kLap},
                          static_cast<uint32_t>(written - from)};
  context_.memories.post(memory, Memories::kBoardLane, read, lifetime_.watch(),
                         [this, life, from](Answer& answer) { unpack(life, from, answer.data); });
}

void Mail::unpack(uint64_t life, uint64_t offset, ByteView letters) {
  for (Reader in(letters); !in.rest().empty();) {
    const uint64_t seed = life + offset + (letters.size() - in.rest().size());
    const ByteView message = in.take(in.varint());
    if (in.fixed<uint64_t>() != checksum(message, seed)) return;
    arrived_.emplace_back(message);
  }
}

}  // namespace tenure::pod
