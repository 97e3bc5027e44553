#include "fabric/link/outflow.h"

#include "base/clock.h"

namespace tenure::fabric {
namespace {

// So much is taken from the backlog at a time. What stays there can still be dropped when stale.
constexpr size_t kRefillBytes = 64 << 10;
// One peer must not keep the loop from the others.
constexpr size_t kMostBytesInFlush = 1 << 20;
// With thousands of links, a buffer that once held a burst is not kept.
constexpr size_t kKeptBufferBytes = 4 << 10;

}  // namespace

bool Outflow::push(Frame frame, Instant now) {
  if (!blocked()) {
    writer_.append(frame, stream_);
    return true;
  }
  const bool heavy = is_heavy(frame);
  backlog_.push(std::move(frame), now);
  return heavy;
}

std::optional<size_t> Outflow::flush(Write write) {
  size_t total = 0;
  while (blocked() && total < kMostBytesInFlush) {
    const std::optional<size_t> size = write(ByteView(stream_).substr(sent_, kMostBytesInFlush));
    if (!size) return std::nullopt;
    total += *size;
    sent_ += *size;
    if (sent_ < stream_.size()) break;

    sent_ = 0;
    stream_.clear();
    while (!backlog_.empty() && stream_.size() < kRefillBytes) {
      if (const auto frame = backlog_.pop(clock_now())) writer_.append(*frame, stream_);
    }
  }
  gauges_.bytes_sent.add(total);
  if (!blocked() && stream_.capacity() > kKeptBufferBytes) stream_.shrink_to_fit();
  return total;
}

void Outflow::drop_all() {
  backlog_.drop_all();
  Bytes().swap(stream_);
}

}  // namespace tenure::fabric
