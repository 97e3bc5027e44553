#include "server/api/buffers.h"

#include <algorithm>
#include <map>

#include "server/api/rpc.h"

namespace tenure::server {
namespace {

// Most pieces are of a few bytes, and cost far more than that.
size_t cost_of(const std::string& piece) {
  constexpr size_t kBytesOfBookkeeping = 64;
  return piece.capacity() + kBytesOfBookkeeping;
}

std::optional<Role> role_with_most(const Buffers::Waiting& calls) {
  std::map<std::optional<Role>, size_t> bytes;
  for (const Rpc* rpc : calls) bytes[rpc->role()] += rpc->share_of_buffers();
  return std::ranges::max_element(bytes, {}, [](const auto& role) { return role.second; })->first;
}

}  // namespace

Buffers::Piece Buffers::keep(std::string bytes) {
  struct Counted {
    Counted(Buffers& buffers, std::string bytes) : buffers(buffers), bytes(std::move(bytes)) {
      buffers.resized(0, cost_of(this->bytes));
    }
    Counted(const Counted&) = delete;
    Counted& operator=(const Counted&) = delete;
    ~Counted() { buffers.resized(cost_of(bytes), 0); }

    Buffers& buffers;
    const std::string bytes;
  };
  const auto counted = std::make_shared<Counted>(*this, std::move(bytes));
  return {counted, &counted->bytes};
}

size_t Buffers::share_of(const Piece& piece) { return cost_of(*piece) / piece.use_count(); }

void Buffers::resized(size_t from, size_t to) {
  bytes_ += to - from;
  if (bytes_ <= kMaxBytes || std::exchange(will_shed_, true)) return;
  const auto soon = [this] {
    shed();
    will_shed_ = false;
  };
  loop_.defer(soon, RpcLoop::Priority::kAtOnce);
}

void Buffers::shed() {
  // Some room is made beyond what is needed, since to choose a role visits every call.
  constexpr size_t kEnoughBytes = kMaxBytes - kMaxBytes / 16;
  while (bytes_ > kMaxBytes && !waiting.empty()) {
    const std::optional<Role> role = role_with_most(waiting);
    for (auto next = waiting.begin(); next != waiting.end() && bytes_ > kEnoughBytes;) {
      Rpc& rpc = **next++;
      if (rpc.role() == role) rpc.shed();
    }
  }
}

}  // namespace tenure::server
