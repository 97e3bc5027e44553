#pragma once

#include <cstdint>
#include <memory>

namespace tenure::client {

// The random number by which a server's process knows one run of its storage. A program's exclusive
// table and its KeepAlive for a server share one, so that a run which hangs between the two is not
// taken for a new one when it wakes.
struct Life {
  enum class User { kTable, kKeepAlive };

  // The server's last life in this program, if only the other kind of user has had it and still
  // does. Otherwise a new one.
  static std::shared_ptr<const Life> take(uint32_t server, User user);
  // For a KeepAlive that has never been answered: the life of a table that the program has made
  // since, or null. That table has ended the last, whose life the pod would now refuse.
  static std::shared_ptr<const Life> take_from_new_table(uint32_t server);

  uint64_t number = 0;
  User first_user{};
};

}  // namespace tenure::client
