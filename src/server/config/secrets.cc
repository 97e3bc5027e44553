#include "server/config/secrets.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <fnmatch.h>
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

std::string lines_of(const Secrets::ByRole& lists) {
  std::string text;
  for (size_t role = 0; role < lists.size(); ++role) {
    std::vector<std::string> quoted;
    for (const std::string& item : lists[role]) quoted.push_back(toml_string(item));
    text += fmt::format("{} = [{}]\n", kRoleNames[role], fmt::join(quoted, ", "));
  }
  return text;
}

// Looks at every item, whatever it has found.
template <typename Matches>
std::optional<Role> strongest(const Secrets::ByRole& lists, Matches matches) {
  std::optional<Role> found;
  for (size_t role = 0; role < lists.size(); ++role) {
    for (const std::string& item : lists[role]) {
      if (matches(item)) found = static_cast<Role>(role);
    }
  }
  return found;
}

std::string sha256_of(std::string_view text) {
  std::array<uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const uint8_t*>(text.data()), text.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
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
    Section certificates = root.table("certificates");
    for (size_t role = 0; role < kRoleNames.size(); ++role) {
      certificates.get(kRoleNames[role], secrets.names[role]);
    }
    certificates.reject_the_rest();
  };
  return read_toml(file, Readers::kOwner, read).map([&] { return secrets; });
}

Result<> Secrets::write(const Path& file) const {
  const std::string text =
      fmt::format("version = {}\npod_key = \"{:02x}\"\n\n[tokens]\n{}\n[certificates]\n{}",
                  kConfigVersion, fmt::join(pod_key, ""), lines_of(tokens), lines_of(names));
  return write_file(file, text, Readers::kOwner);
}

std::optional<Role> Secrets::role_of_token(std::string_view shown) const {
  return strongest(tokens, [&](const std::string& token) {
    return token.size() == shown.size() &&
           sodium_memcmp(token.data(), shown.data(), token.size()) == 0;
  });
}

std::optional<Role> Secrets::role_of_name(const std::string& name) const {
  if (name.empty()) return std::nullopt;
  return strongest(names, [&](const std::string& pattern) {
    return ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  });
}

std::string Secrets::digest(std::string_view client_authorities) const {
  std::string text = fmt::format("{:02x}", fmt::join(pod_key, ""));
  for (ByRole lists : {tokens, names}) {
    for (std::vector<std::string>& list : lists) std::ranges::sort(list);
    text += lines_of(lists);
  }
  return sha256_of(text.append(client_authorities));
}

std::string Secrets::token(Role role) const {
  const auto& all = tokens[static_cast<size_t>(role)];
  return all.empty() ? "" : all.front();
}

std::string_view token_in(std::string_view authorization) {
  constexpr char kScheme[] = "Bearer ";
  const bool is_bearer =
      absl::StartsWithIgnoreCase({authorization.data(), authorization.size()}, kScheme);
  return is_bearer ? authorization.substr(sizeof kScheme - 1) : "";
}

std::string fingerprint_of(std::string_view token) { return sha256_of(token).substr(0, 8); }

uint64_t random_id() {
  return std::max<uint64_t>(std::bit_cast<uint64_t>(random_bytes<sizeof(uint64_t)>()), 1);
}

}  // namespace tenure::server
