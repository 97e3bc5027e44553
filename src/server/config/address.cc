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

// These two say why no server can be called at the host, or else return null.
const char* flaw_of_number(const std::string& host) {
  constexpr const char* kNobody =
      "stands for no one machine; give the address at which the other servers reach this one";
  if (const auto v4 = as_v4(host)) {
    const uint32_t number = ntohl(v4->s_addr);
    return number >> 24 == 0 || IN_MULTICAST(number) || number == INADDR_BROADCAST ? kNobody
                                                                                   : nullptr;
  }
  const in6_addr v6 = as_v6(host).value_or(in6addr_any);
  if (IN6_IS_ADDR_V4MAPPED(&v6)) return "is an IPv4 address; write it as one";
  if (IN6_IS_ADDR_LINKLOCAL(&v6)) return "is link-local; give a global or a unique local address";
  return IN6_IS_ADDR_UNSPECIFIED(&v6) || IN6_IS_ADDR_MULTICAST(&v6) ? kNobody : nullptr;
}

const char* flaw_of_name(const std::string& host) {
  if (host.starts_with('.') || host.find("..") != host.npos) return "has a dot too many";
  // The resolver would take 10.0.0.010 for 10.0.0.8, and 10.0.1 for 10.0.0.1.
  const std::string name = host.substr(0, host.size() - host.ends_with('.'));
  const std::string last_label = name.substr(name.rfind('.') + 1);
  if (::inet_aton(name.c_str(), nullptr) == 0 &&
      last_label.find_first_not_of("0123456789") != last_label.npos) {
    return nullptr;
  }
  return "is no IPv4 address; write four numbers from 0 to 255, without leading zeros";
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

Result<Address> Address::parse_new(std::string_view text) {
  const std::optional<Address> address = parse(text);
  if (!address) {
    return fail("must look like \"host\", \"10.0.0.1:7100\" or \"[::1]:7100\", not {:?}", text);
  }
  const char* flaw = (address->is_numeric() ? flaw_of_number : flaw_of_name)(address->host);
  if (flaw != nullptr) return fail("{} {}", address->host, flaw);
  return *address;
}

std::string Address::of(Port which) const {
  return fmt::format("{}:{}", usual_spelling(host), port(which));
}

std::string Address::host_key() const {
  std::string key = usual_spelling(host);
  for (char& c : key) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  if (key.ends_with('.')) key.pop_back();
  return key == "localhost" ? "127.0.0.1" : key;
}

bool Address::is_numeric() const { return as_v4(host) || as_v6(host); }

bool Address::is_loopback() const {
  if (const auto v4 = as_v4(host_key())) return ntohl(v4->s_addr) >> 24 == IN_LOOPBACKNET;
  const auto v6 = as_v6(host);
  return v6 && IN6_IS_ADDR_LOOPBACK(&*v6);
}

Result<> Address::check_beside(const Address& other) const {
  const auto [inside, outside] = is_loopback() ? std::pair(this, &other) : std::pair(&other, this);
  if (!inside->is_loopback() || outside->is_loopback() || !outside->is_numeric()) return {};
  return fail("{} is on loopback, where the server at {} could not call it", inside->host,
              outside->host);
}

}  // namespace tenure::server
