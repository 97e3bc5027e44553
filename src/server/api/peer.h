#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "fabric/socket.h"
#include "server/api/appetite.h"
#include "server/config/secrets.h"

namespace tenure::server {

// Whoever is at the other end of one connection, and the roles that they have proved on it.
class Peer {
 public:
  explicit Peer(const fabric::SocketAddress& address)
      : address_(address), source_(address.source()) {}

  const fabric::SocketAddress& address() const { return address_; }
  uint64_t source() const { return source_; }

  // The handshake showed a good certificate with this name.
  void certify(std::string name, std::optional<std::chrono::sys_seconds> expiry) {
    name_ = std::move(name);
    expiry_ = expiry;
  }
  bool has_expired_at(WallTime time) const {
    return expiry_ && *expiry_ < std::chrono::floor<std::chrono::seconds>(time);
  }

  // The stronger of the roles that a call's "authorization" header and the certificate give.
  std::optional<Role> prove(const Secrets& secrets, std::string_view authorization);
  // After `prove`: that header's token if it is one of the pod's, or else nothing.
  std::string_view own_token_in(std::string_view authorization) const {
    const std::string_view token = token_in(authorization);
    return roles_of_tokens_.contains(token) ? token : std::string_view();
  }
  // Whether all that has proved a role would still prove as much.
  bool keeps_its_roles(const Secrets& secrets) const;

  // The strongest that it has proved.
  std::optional<Role> role() const { return role_; }
  // Where it waits in Turns.
  std::array<uint64_t, 3> path_to(uint64_t line) const {
    return {static_cast<uint64_t>(role_.value_or(Role::kRead)), source_, line};
  }
  // For a call that proves no role, for as long as it lives. False if the connection has its few.
  bool takes_anonymous(std::weak_ptr<void> call);

  // As pairs for the log. It names a token only by its fingerprint.
  std::string describe(const Secrets& secrets, std::string_view authorization) const;

  Appetite appetite;
  bool is_on_daemon_host = false;       // As an earlier call on this connection has shown.
  bool is_daemon = false;               // It has called KeepAlive or Serve.
  std::optional<uint64_t> daemon_life;  // Of its last KeepAlive that was taken.

 private:
  fabric::SocketAddress address_;
  uint64_t source_;
  std::optional<Role> role_;
  std::vector<std::weak_ptr<void>> anonymous_calls_;
  std::string name_;
  std::optional<std::chrono::sys_seconds> expiry_;
  std::optional<Role> role_of_name_;
  std::map<std::string, Role, std::less<>> roles_of_tokens_;  // Only the pod's own get in here.
};

}  // namespace tenure::server
