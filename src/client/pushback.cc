#include "client/pushback.h"

#include <algorithm>
#include <charconv>

namespace tenure::client {

void Pushback::note(const grpc::ClientContext& context, Instant now) {
  constexpr Duration kLongest = 1s;
  const auto& trailers = context.GetServerTrailingMetadata();
  const auto found = trailers.find("grpc-retry-pushback-ms");
  if (found == trailers.end()) return;
  uint32_t ms = 0;
  std::from_chars(found->second.begin(), found->second.end(), ms);
  until_ = std::max(until_.load(), now + std::min<Duration>(ms * 1ms, kLongest));
}

}  // namespace tenure::client
