#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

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
  // For a KeepAlive that leaves. If a table has that life too, the program's next KeepAlive takes
  // it again, since one with a new life would end the table.
  static void give_back(uint32_t server, std::shared_ptr<const Life> life);

  uint64_t number = 0;
};

// A run that has a watch, and can therefore change its server's sets.
struct Run {
  // Makes this the program's newest run of that server.
  void begin_in_program(uint32_t server) const;
  static std::optional<Run> of_program(const std::string& pod_id, uint32_t server);

  uint64_t life = 0;
  std::string address;  // Of its server's process, which alone knows the run.
  std::string pod_id;
};

}  // namespace tenure::client
