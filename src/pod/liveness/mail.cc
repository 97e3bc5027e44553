#include "pod/liveness/mail.h"

#include <algorithm>

#include "base/check.h"
#include "pod/liveness/slot.h"

namespace tenure::pod {
namespace {

constexpr uint64_t kLap = memory::kMailSlotBytes;
constexpr int kLifeBits = 20;

}  // namespace

uint64_t Mail::word_of(uint64_t life, uint64_t written) {
  return written << kLifeBits | life % (1 << kLifeBits);
}

void Mail::set_carriers(std::vector<ServerId> memories) {
  // A reader may find the next announcement on a new carrier, with letters still to be read.
  std::erase_if(recent_, [&](const Letter& old) {
    return context_.now() - old.sent > context_.pace.suspicion;
  });
  for (const ServerId memory : memories) {
    if (std::ranges::count(carriers_, memory)) continue;
    for (const Letter& letter : recent_) post(memory, letter);
  }
  carriers_ = std::move(memories);
  if (carriers_.empty()) return;
  waiting_bytes_ = 0;
  for (const Bytes& message : std::exchange(waiting_, {})) send(message);
}

void Mail::close() {
  carriers_.clear();
  recent_.clear();
  waiting_.clear();
  waiting_bytes_ = 0;
}

void Mail::send(ByteView message) {
  if (carriers_.empty()) {
    waiting_bytes_ += message.size();
    if (waiting_bytes_ < kLap / 2) waiting_.emplace_back(message);
    return;
  }
  Bytes letter;
  Codec<Bytes>::put(letter, message);
  const uint64_t size = letter.size() + sizeof(uint64_t);
  if (size >= kLap) return;
  // No letter wraps round. What is unread of the last lap is lost, and its senders ask again.
  if (written_ % kLap + size >= kLap) written_ += kLap - written_ % kLap;
  put_fixed(letter, checksum(message, context_.incarnation + written_));

  TENURE_CHECK(written_ % kLap + size < kLap);
  const memory::Address to{{}, memory::Region::kMail, written_ % kLap};
  written_ += size;
  recent_.push_back(
      {context_.now(), {to, std::move(letter)}, word_of(context_.incarnation, written_)});
  for (const ServerId memory : carriers_) post(memory, recent_.back());
}

void Mail::post(ServerId memory, const Letter& letter) {
  memories_.post(memory, Memories::kBoardLane, letter.write, {}, {});
  memories_.post(memory, Memories::kBoardLane, write_of_mail_word(letter.word), {}, {});
}

void Mail::collect(ServerId memory, uint32_t place, ServerId sender, uint64_t life, uint64_t word) {
  const uint64_t announced = word >> kLifeBits;
  const uint64_t written = word == word_of(life, announced) ? announced : 0;
  Cursor& cursor = cursors_[sender];
  const bool is_proxy = context_.layout.cell_of(sender) != context_.layout.cell_of(memory);
  // A proxy writes as soon as it arrives, perhaps before its first beat has been read.
  if (cursor.life != life) cursor = {life, is_proxy ? 0 : written};
  if (written <= cursor.read) return;
  const uint64_t from = std::max(std::exchange(cursor.read, written), written - written % kLap);
  TENURE_CHECK(place < memory::kPlaces && from % kLap + (written - from) < kLap);
  const memory::Read read{{{}, memory::Region::kMail, place * kLap + from % kLap},
                          static_cast<uint32_t>(written - from)};
  memories_.post(memory, Memories::kBoardLane, read, lifetime_.watch(),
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
