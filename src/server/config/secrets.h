// secrets.toml: the key that servers know each other by, and what clients must show.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "server/config/files.h"

namespace tenure::server {

// Each role may do all that those before it may.
enum class Role { kRead, kWrite, kAdmin };
inline constexpr std::array<std::string_view, 3> kRoleNames = {"read", "write", "admin"};

struct Secrets {
  std::array<uint8_t, 32> pod_key{};
  using ByRole = std::array<std::vector<std::string>, kRoleNames.size()>;
  // A role may have several, so that a token can be changed one server at a time.
  ByRole tokens;
  // The common names of clients' certificates, as patterns of the shell.
  ByRole names;

  static Secrets generate();
  // Refuses a file that other users can read.
  static Result<Secrets> read(const Path& file);
  Result<> write(const Path& file) const;

  // Takes as long for a near miss as for a far one.
  std::optional<Role> role_of_token(std::string_view shown) const;
  std::optional<Role> role_of_name(const std::string& name) const;
  // The first token of the role, or nothing.
  std::string token(Role role) const;
  // The same for servers that let the same callers in, given the authorities that they trust.
  std::string digest(std::string_view client_authorities) const;
};

// The token of an "authorization" header, or nothing.
std::string_view token_in(std::string_view authorization);
// The first eight digits of its SHA-256, by which a log can name it.
std::string fingerprint_of(std::string_view token);

// From the system's generator, and never 0.
uint64_t random_id();

}  // namespace tenure::server
