#include "server/api/encodings.h"

#include "base/clock.h"
#include "server/api/messages.h"

namespace tenure::server {
namespace {

constexpr Duration kRememberedFor = 500ms;
constexpr size_t kMostBytesRemembered = Buffers::kMaxBytes / 8;
constexpr size_t kBytesOfEntry = 256;

}  // namespace

Buffers::Piece Encodings::of(const pod::SharedSettled& settled, bool may_be_shared) {
  // Groups are folded for each watch by itself.
  return encode(settled, may_be_shared && settled->unchanged.empty());
}

Buffers::Piece Encodings::of(const pod::SharedFailover& failover, bool may_be_shared) {
  return encode(failover, may_be_shared);
}

Buffers::Piece Encodings::of(const std::shared_ptr<const Bytes>& records, bool may_be_shared) {
  return encode(records, may_be_shared);
}

template <typename News>
Buffers::Piece Encodings::encode(const std::shared_ptr<const News>& news, bool remember) {
  if (const auto found = remembered_.find(news.get()); found != remembered_.end()) {
    return found->second;
  }
  std::string bytes;
  append(bytes, *news);
  Buffers::Piece piece = buffers_.keep(std::move(bytes));
  if (!remember) return piece;

  const auto forget = [this] {
    remembered_.clear();
    bytes_ = 0;
  };
  if (bytes_ > kMostBytesRemembered) forget();
  bytes_ += kBytesOfEntry + piece->size();
  remembered_.emplace(news, piece);
  if (!std::exchange(will_forget_, true)) {
    loop_.at(clock_now() + kRememberedFor, [this, forget] {
      will_forget_ = false;
      forget();
    });
  }
  return piece;
}

}  // namespace tenure::server
