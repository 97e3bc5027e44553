#pragma once

#include <absl/container/flat_hash_map.h>

#include "pod/calls.h"
#include "server/api/buffers.h"
#include "server/api/rpc_loop.h"

namespace tenure::server {

// The Node hands the same Settled, Failover or records to every watch that is to hear it, and this
// encodes it once.
class Encodings {
 public:
  Encodings(RpcLoop& loop, Buffers& buffers) : loop_(loop), buffers_(buffers) {}

  // As a part of a WatchResponse. It is remembered for a moment if others may want it.
  Buffers::Piece of(const pod::SharedSettled& settled, bool may_be_shared);
  Buffers::Piece of(const pod::SharedFailover& failover, bool may_be_shared);
  Buffers::Piece of(const std::shared_ptr<const Bytes>& records, bool may_be_shared);
  // For a part that is encoded already.
  Buffers::Piece keep(std::string part) { return buffers_.keep(std::move(part)); }

 private:
  template <typename News>
  Buffers::Piece encode(const std::shared_ptr<const News>& news, bool remember);

  RpcLoop& loop_;
  Buffers& buffers_;
  // An entry holds its news, so that no other can have its address.
  absl::flat_hash_map<std::shared_ptr<const void>, Buffers::Piece> remembered_;
  size_t bytes_ = 0;
  bool will_forget_ = false;
};

}  // namespace tenure::server
