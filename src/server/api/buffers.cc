#include "server/api/buffers.h"

#include <algorithm>
#include <map>

#include "server/api/rpc.h"

namespace tenure::server {
namespace {

std::optional<Role> role_with_most(const Buffers::Waiting& calls) {
  std::map<std::optional<Role>, size_t> bytes;
  for (const Rpc* rpc : calls) bytes[rpc->role()] += rpc->share_of_buffers();
  return std::ranges::max_element(bytes, {}, [](const auto& role) { return role.second; })->first;
}

}  // namespace

Buffers::Piece Buffers::keep(std::string bytes) {
  struct Counted {
    Counted(Buffers& buffers, std::string bytes) : buffers(buffers), bytes(std::move(bytes)) {
      buffers.resized(0, this->bytes.capacity());
    }
    Counted(const Counted&) = delete;
    Counted& operator=(const Counted&) = delete;
    ~Counted() { buffers.resized(bytes.capacity(), 0); }

    Buffers& buffers;
    const std::string bytes;
  };
  const auto counted = std::make_shared<Counted>(*this, std::move(bytes));
  return {counted, &counted->bytes};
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
