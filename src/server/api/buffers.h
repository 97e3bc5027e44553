#pragma once

#include <list>
#include <memory>
#include <string>

#include "server/api/rpc_loop.h"

namespace tenure::server {

class Rpc;

// Counts the bytes of all requests and responses that wait for their clients. When there are too
// many, the role that has the most loses the calls that have been waiting longest. So it is slow
// clients that pay for that, and only for their own role.
class Buffers {
 public:
  // Counted for as long as anyone holds it, and once however many do.
  using Piece = std::shared_ptr<const std::string>;
  using Waiting = std::list<Rpc*>;

  static constexpr size_t kMaxBytes = 128 << 20;

  explicit Buffers(RpcLoop& loop) : loop_(loop) {}

  Piece keep(std::string bytes);
  // If that makes them too many, calls are shed in this turn of the loop.
  void resized(size_t from, size_t to);
  size_t bytes() const { return bytes_; }
  // One holder's part of what it is counted as.
  static size_t share_of(const Piece& piece);
  // Not from inside a call's handler.
  void shed();

  Waiting waiting;  // The longest first.

 private:
  RpcLoop& loop_;
  size_t bytes_ = 0;
  bool will_shed_ = false;
};

}  // namespace tenure::server
