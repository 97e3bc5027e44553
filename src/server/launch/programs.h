// Starting programs, and signalling them.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/descriptor.h"
#include "base/time.h"
#include "server/config/files.h"

namespace tenure::server {

// A program that was running. It is held by a descriptor, so a reused pid is never mistaken for it.
class Running {
 public:
  Running() = default;
  explicit Running(pid_t pid);

  pid_t pid() const { return pid_; }
  bool signal(int number) const;
  // True once the program has ended, and has been reaped if it was this one's child.
  bool await_end(Duration patience = {});

 private:
  pid_t pid_ = 0;
  Descriptor handle_;
};

// Hears daemons say that they are listening, as systemd would.
class ReadySocket {
 public:
  ReadySocket();
  const std::string& name() const { return name_; }
  // Waits this long for a first one.
  std::vector<pid_t> take(Duration patience);

 private:
  Descriptor socket_;
  std::string name_;
};

class Spawner {
 public:
  // If `tied`, the kernel kills the programs when this object is gone, however that comes about.
  explicit Spawner(bool tied);

  ~Spawner();

  // The program gets none of this one's descriptors, and none of its terminal's signals.
  Result<Running> spawn(std::span<const std::string> command, const Path& log,
                        const ReadySocket* ready);

 private:
  class Parent;
  Result<pid_t> spawn_here(std::span<const std::string> command, const Path& log,
                           const ReadySocket* ready) const;

  Descriptor lifeline_;  // The only writing end of a pipe that nothing is written to.
  std::mutex mutex_;
  std::vector<std::unique_ptr<Parent>> parents_;
  size_t spawned_ = 0;
};

}  // namespace tenure::server
