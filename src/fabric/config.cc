#include "fabric/config.h"

#include <charconv>

namespace tenure::fabric {

Result<Endpoint> Endpoint::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const std::string_view digits = colon == text.npos ? "" : text.substr(colon + 1);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != host.npos) {
    host = {};
  }

  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (host.empty() || error != std::errc() || end != digits.end() || port == 0) {
    return fail(
        "\"{}\" is not an address: write host:port or [address]:port, with a port from 1 "
        "to 65535",
        text);
  }
  return Endpoint{std::string(host), port};
}

std::string Endpoint::text() const {
  if (host.find(':') != host.npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

}  // namespace tenure::fabric
