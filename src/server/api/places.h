#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "server/config/secrets.h"

namespace tenure::server {

// Whom a call is counted against.
struct Caller {
  Role role = Role::kRead;
  uintptr_t connection = 0;  // All of HTTP is one.
};

// A limit on something that callers share, and that any thread may take and give back.
//
// While there is room, one caller may have it all. When there is none, whoever holds the most gives
// way to a newcomer that would hold less: first among the roles, and then among the connections of
// one. So no caller can keep another out, however long it holds on.
class Places {
 public:
  // It returns when the last copy is gone, which must be before the Places is.
  using Share = std::shared_ptr<void>;

  explicit Places(size_t limit) : limit_(limit) {}

  // A newcomer does not wait for those who give way, so for a moment this many may be taken.
  static constexpr size_t most_for(size_t limit) { return limit + limit / 2; }

  // Null if there is no room. `give_way` should have the share returned soon. It runs at most once,
  // within some later call of this.
  Share take(Caller caller, size_t amount, std::function<void()> give_way);
  // How many shares are out.
  size_t count() const;

 private:
  struct Taken {
    size_t amount;
    std::function<void()> give_way;  // Empty once it has been asked to.
  };
  struct Connection {
    size_t held = 0;
    std::list<Taken> staying;  // The newest last.
    std::list<Taken> leaving;
  };
  struct Connections {
    size_t held = 0;
    absl::node_hash_map<uintptr_t, Connection> by_id;
    absl::btree_set<std::pair<size_t, uintptr_t>> by_held;
  };

  Connections& connections_of(Role role) { return roles_[static_cast<size_t>(role)]; }
  // Null if nobody holds more than this caller would.
  Connection* greedier_than(Caller caller, size_t amount);
  size_t held_by(Caller caller);
  void set_held(Caller caller, Connection& connection, size_t held);
  void give_back(Caller caller, std::list<Taken>::iterator taken);

  const size_t limit_;
  mutable std::mutex mutex_;
  std::array<Connections, kRoleNames.size()> roles_;
  size_t held_ = 0;
  size_t leaving_ = 0;  // Of that.
  size_t count_ = 0;
};

}  // namespace tenure::server
