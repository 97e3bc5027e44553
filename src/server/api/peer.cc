#include "server/api/peer.h"

#include <fmt/format.h>

#include <algorithm>

namespace tenure::server {

std::optional<Role> Peer::prove(const Secrets& secrets, std::string_view authorization) {
  const std::string_view token = token_in(authorization);
  const std::optional<Role> by_token = secrets.role_of_token(token);
  if (by_token) {
    auto known = roles_of_tokens_.find(token);
    if (known == roles_of_tokens_.end()) known = roles_of_tokens_.emplace(token, *by_token).first;
    known->second = std::max(known->second, *by_token);
  }
  const std::optional<Role> by_name = secrets.role_of_name(name_);
  role_of_name_ = std::max(role_of_name_, by_name);
  role_ = std::max({role_, by_token, by_name});
  return std::max(by_token, by_name);
}

bool Peer::takes_anonymous(std::weak_ptr<void> call) {
  constexpr size_t kMaxAnonymousCalls = 8;
  std::erase_if(anonymous_calls_, [](const auto& earlier) { return earlier.expired(); });
  if (anonymous_calls_.size() == kMaxAnonymousCalls) return false;
  anonymous_calls_.push_back(std::move(call));
  return true;
}

bool Peer::keeps_its_roles(const Secrets& secrets) const {
  return secrets.role_of_name(name_) >= role_of_name_ &&
         std::ranges::all_of(roles_of_tokens_, [&](const auto& proved) {
           return secrets.role_of_token(proved.first) >= proved.second;
         });
}

std::string Peer::describe(const Secrets& secrets, std::string_view authorization) const {
  std::string pairs = "from=" + address_.text();
  if (!name_.empty()) pairs += fmt::format(" certificate={:?}", name_);
  if (const std::string_view token = token_in(authorization); secrets.role_of_token(token)) {
    pairs += " token=" + fingerprint_of(token);
  }
  return pairs;
}

}  // namespace tenure::server
