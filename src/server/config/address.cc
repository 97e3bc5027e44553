#include "server/config/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace tenure::server {
namespace {

std::optional<in_addr> as_v4(const std::string& host) {
  in_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) == 1 ? std::optional(address) : std::nullopt;
}

std::optional<in6_addr> as_v6(const std::string& host) {
  in6_addr address{};
  return ::inet_pton(AF_INET6, host.c_str(), &address) == 1 ? std::optional(address) : std::nullopt;
}

// gRPC compares the text that it dials with a certificate's addresses, which it prints this way.
std::string usual_spelling(const std::string& host) {
  const auto v6 = as_v6(host);
  if (!v6) return host;
  char text[INET6_ADDRSTRLEN];
  return fmt::format("[{}]", ::inet_ntop(AF_INET6, &*v6, text, sizeof text));
}

bool is_name(std::string_view host) {
  return !host.empty() && host.size() <= 253 && std::ranges::all_of(host, [](unsigned char c) {
    return std::isalnum(c) || c == '.' || c == '-' || c == '_';
  });
}

}  // namespace

std::optional<Address> Address::parse(std::string_view text) {
  Address address;
  if (const size_t colon = text.rfind(':'); colon != text.npos && !text.ends_with(']')) {
    const auto [end, error] =
        std::from_chars(text.data() + colon + 1, text.data() + text.size(), address.first_port);
    if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
    text = text.substr(0, colon);
  }
  if (address.first_port == 0 || address.first_port > UINT16_MAX + 1 - kPortsPerServer) {
    return std::nullopt;
  }
  const bool bracketed = text.starts_with('[') && text.ends_with(']');
  address.host = bracketed ? text.substr(1, text.size() - 2) : text;
  if (bracketed ? !as_v6(address.host) : !is_name(address.host)) return std::nullopt;
  return address;
}

std::string Address::of(Port which) const {
  return fmt::format("{}:{}", usual_spelling(host), port(which));
}

bool Address::has_host_of(const Address& other) const {
  return usual_spelling(host) == usual_spelling(other.host);
}

bool Address::is_numeric() const { return as_v4(host) || as_v6(host); }

bool Address::is_loopback() const {
  if (const auto v4 = as_v4(host)) return ntohl(v4->s_addr) >> 24 == IN_LOOPBACKNET;
  if (const auto v6 = as_v6(host)) return IN6_IS_ADDR_LOOPBACK(&*v6);
  return host == "localhost";
}

}  // namespace tenure::server
