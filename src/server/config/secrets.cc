#include "server/config/secrets.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sodium.h>

#include "base/check.h"
#include "server/config/toml_file.h"

namespace tenure::server {
namespace {

constexpr size_t kLeastTokenLength = 16;

template <size_t kBytes>
std::array<uint8_t, kBytes> random_bytes() {
  TENURE_CHECK(sodium_init() >= 0);
  std::array<uint8_t, kBytes> bytes;
  randombytes_buf(bytes.data(), bytes.size());
  return bytes;
}

}  // namespace

Secrets Secrets::generate() {
  Secrets secrets{.pod_key = random_bytes<32>()};
  for (size_t role = 0; role < kRoleNames.size(); ++role) {
    secrets.tokens[role] = {
        fmt::format("{}-{:02x}", kRoleNames[role], fmt::join(random_bytes<16>(), ""))};
  }
  return secrets;
}

Result<Secrets> Secrets::read(const Path& file) {
  Secrets secrets;
  const auto read = [&](Section& root) {
    std::string hex;
    root.get("pod_key", hex);
    if (hex.size() != 2 * secrets.pod_key.size() ||
        sodium_hex2bin(secrets.pod_key.data(), secrets.pod_key.size(), hex.data(), hex.size(),
                       nullptr, nullptr, nullptr) != 0) {
      root.reject("pod_key", "must be 64 hexadecimal digits; copy this file from another server");
    }
    Section section = root.table("tokens");
    for (size_t role = 0; role < kRoleNames.size(); ++role) {
      section.get(kRoleNames[role], secrets.tokens[role]);
      for (const std::string& token : secrets.tokens[role]) {
        if (token.size() >= kLeastTokenLength) continue;
        section.reject(kRoleNames[role],
                       fmt::format("a token needs at least {} characters", kLeastTokenLength));
      }
    }
    section.reject_the_rest();
  };
  return read_toml(file, Readers::kOwner, read).map([&] { return secrets; });
}

Result<> Secrets::write(const Path& file) const {
  std::string text = fmt::format("version = {}\npod_key = \"{:02x}\"\n\n[tokens]\n", kConfigVersion,
                                 fmt::join(pod_key, ""));
  for (size_t role = 0; role < kRoleNames.size(); ++role) {
    std::vector<std::string> quoted;
    for (const std::string& token : tokens[role]) quoted.push_back(toml_string(token));
    text += fmt::format("{} = [{}]\n", kRoleNames[role], fmt::join(quoted, ", "));
  }
  return write_file(file, text, Readers::kOwner);
}

std::optional<Role> Secrets::role_of(std::string_view authorization) const {
  constexpr char kScheme[] = "Bearer ";
  if (!absl::StartsWithIgnoreCase({authorization.data(), authorization.size()}, kScheme)) {
    return std::nullopt;
  }
  const std::string_view shown = authorization.substr(sizeof kScheme - 1);
  std::optional<Role> proved;
  for (size_t role = 0; role < tokens.size(); ++role) {
    for (const std::string& token : tokens[role]) {
      if (token.size() == shown.size() &&
          sodium_memcmp(token.data(), shown.data(), token.size()) == 0) {
        proved = static_cast<Role>(role);
      }
    }
  }
  return proved;
}

std::string Secrets::token(Role role) const {
  const auto& all = tokens[static_cast<size_t>(role)];
  return all.empty() ? "" : all.front();
}

uint64_t random_id() {
  return std::max<uint64_t>(std::bit_cast<uint64_t>(random_bytes<sizeof(uint64_t)>()), 1);
}

}  // namespace tenure::server
