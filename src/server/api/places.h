#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "server/config/secrets.h"

namespace tenure::server {

// Whom a call is counted against.
struct Caller {
  Role role = Role::kRead;
  uintptr_t connection = 0;  // All of HTTP is one.
  uint64_t source = 0;       // Its address, as in SocketAddress.
};

// A limit on something that callers share, and that any thread may take and give back.
//
// While there is room, one caller may have it all. When there is none, whoever holds the most gives
// way to a newcomer that would hold less: first among the roles, then among the addresses of one,
// and then among the connections of that. Callers who are alike in all this take turns: one that
// has nothing gets the place of the one that has had its own longest. So no caller or crowd can
// keep another out, however long it holds on.
class Places {
 public:
  // It returns when the last copy is gone, which must be before the Places is.
  using Share = std::shared_ptr<void>;

  // Or a crowd that is too large would do nothing but push each other out.
  static constexpr Duration kLeastTurn = 1s;

  explicit Places(size_t limit) : limit_(limit) {}

  // A newcomer does not wait for those who give way, so for a moment this many may be taken.
  static constexpr size_t most_for(size_t limit) { return limit + limit / 2; }

  // Null if there is no room. `give_way` should have the share returned soon. It runs at most once,
  // within some later call of this.
  Share take(Caller caller, size_t amount, std::function<void()> give_way,
             Instant now = clock_now());
  // How many shares are out.
  size_t count() const;

 private:
  struct Taken {
    size_t amount;
    std::function<void()> give_way;  // Empty once it has been asked to.
  };
  // Its role, address and connection.
  using Path = std::array<uint64_t, 3>;
  // Everybody, a role, an address or a connection. What has been asked to give way is nobody's.
  struct Holder {
    // The greatest holds the most, and of those has held longest.
    using Rank = std::tuple<size_t, Duration, uint64_t>;
    Rank rank(uint64_t id) const { return {held, Instant() - since, id}; }
    bool is_empty() const { return parts.empty() && taken.empty(); }
    uint64_t greediest() const { return std::get<2>(*ranks.rbegin()); }

    Instant since;
    size_t held = 0;
    std::map<uint64_t, Holder> parts;
    absl::btree_set<Rank> ranks;  // Of those.
    std::list<Taken> taken;       // By a connection. The newest last.
  };
  // The first steps of a Path.
  using Branch = std::vector<uint64_t>;

  std::optional<Branch> who_gives_way(const Path& own, size_t amount, Instant now) const;
  bool is_large(size_t amount) const;
  // Null if it holds nothing.
  const Holder* find(std::span<const uint64_t> branch) const;
  size_t held_by(std::span<const uint64_t> branch) const;
  Path greediest_in(Branch branch) const;
  // Runs `change` on the connection at the end of the path, and sets all who are above it right.
  static void update(Holder& holder, std::span<const uint64_t> path, Instant now,
                     absl::FunctionRef<void(Holder&)> change);
  // Returns its `give_way`.
  std::function<void()> unseat_newest_of(const Path& path);
  void give_back(const Path& path, std::list<Taken>::iterator taken);

  const size_t limit_;
  mutable std::mutex mutex_;
  Holder everybody_;
  std::list<Taken> leaving_;
  size_t leaving_amount_ = 0;
  size_t count_ = 0;
};

}  // namespace tenure::server
