#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/client.h"

namespace tenure::client {

// A local table of every shard's primary, which a watch keeps up to date. Any thread may ask it.
//
// It can lag, so an answer is not a lease. Send the epoch with each write on the data path, and
// have the receiver refuse an epoch below the highest that it has seen.
class Primaries {
 public:
  struct Owner {
    int32_t primary = -1;  // -1: no candidate was alive.
    uint32_t tag = 0;
    uint64_t epoch = 0;  // The newest settled epoch that the table has for the shard.
    friend bool operator==(Owner, Owner) = default;
  };

  // Waits for a server, but not for the table to fill. It must not outlive the client.
  static Reply<std::unique_ptr<Primaries>> follow(Client& client, Timeout timeout = {});

  // Empty for a shard that the pod does not have, or of which nothing has arrived yet.
  std::optional<Owner> owner(uint32_t shard) const;
  // Waits until the table has this epoch, or a later one, for every shard. Fails with
  // DEADLINE_EXCEEDED, or with whatever has ended the watch.
  Reply<void> wait_for(uint64_t epoch, Duration timeout) const;

 private:
  struct Value {
    int32_t primary = -1;
    uint32_t tag = 0;
  };

  Primaries(Client& client, uint32_t shards, uint32_t groups);
  void apply(const v1::Settled& settled);

  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::vector<Value> values_;     // By shard.
  std::vector<uint64_t> epochs_;  // By group.
  grpc::Status ended_;
  Watch watch_;  // Last, so that it stops first.
};

}  // namespace tenure::client
