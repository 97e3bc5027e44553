#pragma once

#include <memory>
#include <vector>

#include "server/api/rpc_loop.h"

namespace tenure::server {

// Most of what a crowd of watches costs is one write to each socket in each epoch. This gathers
// those writes and shares them out among a few threads. The loop's thread takes part and waits for
// the last, so nothing else touches a connection meanwhile.
class WriteBatch {
 public:
  class Writer {
   public:
    // On any thread.
    virtual void write() = 0;
    // On the loop's.
    virtual void on_written() = 0;

   protected:
    ~Writer() = default;
  };

  explicit WriteBatch(RpcLoop& loop) : loop_(loop) {}

  // It writes when the batch is full, or after the tasks of that priority which are waiting now. It
  // must not be added again before then.
  void add(std::weak_ptr<Writer> writer, RpcLoop::Priority priority);

 private:
  void flush();

  RpcLoop& loop_;
  std::vector<std::weak_ptr<Writer>> writers_;
};

}  // namespace tenure::server
