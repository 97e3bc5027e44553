// secrets.toml: the key that servers know each other by, and the tokens that clients carry.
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
  // By role. A role may have several, so that a token can be changed one server at a time.
  std::array<std::vector<std::string>, kRoleNames.size()> tokens;

  static Secrets generate();
  // Refuses a file that other users can read.
  static Result<Secrets> read(const Path& file);
  Result<> write(const Path& file) const;

  // The role that an "authorization" header proves. Takes as long for a near miss as for a far one.
  std::optional<Role> role_of(std::string_view authorization) const;
  // The first token of the role, or nothing.
  std::string token(Role role) const;
};

// From the system's generator, and never 0.
uint64_t random_id();

}  // namespace tenure::server
