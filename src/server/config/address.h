#pragma once

#include <cstdint>
#include <cstdlib>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tenure::server {

// A server uses consecutive ports, in this order. Messages need theirs for both TCP and UDP.
enum class Port : uint16_t { kGrpc, kHttp, kMessages, kMemory };
inline constexpr uint16_t kPortsPerServer = 4;
inline constexpr uint16_t kDefaultPort = 7100;

struct Address {
  std::string host;  // A name, or an IPv4 or IPv6 address without brackets.
  uint16_t first_port = kDefaultPort;

  // From "host", "host:port", "[v6]" or "[v6]:port".
  static std::optional<Address> parse(std::string_view text);
  // The same for an address that a person gives a server. It refuses those at which no server can
  // be called. `parse` takes them, since a pod's files must open as they always did.
  static Result<Address> parse_new(std::string_view text);

  uint16_t port(Port which) const { return first_port + static_cast<uint16_t>(which); }
  // As host:port, with an IPv6 address in its shortest form.
  std::string of(Port which) const;
  // Alike for all spellings of one host.
  std::string host_key() const;
  bool has_host_of(const Address& other) const { return host_key() == other.host_key(); }
  bool operator==(const Address& other) const {
    return has_host_of(other) && first_port == other.first_port;
  }
  bool overlaps(const Address& other) const {
    return std::abs(first_port - other.first_port) < kPortsPerServer && has_host_of(other);
  }
  bool is_numeric() const;
  bool is_loopback() const;
  // Fails if one is on loopback and the other is known not to be. A name may be on either side.
  Result<> check_beside(const Address& other) const;
};

}  // namespace tenure::server
