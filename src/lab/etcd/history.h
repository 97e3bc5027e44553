#pragma once

#include <span>

#include "lab/etcd/seal.h"
#include "pod/calls.h"

namespace tenure::etcd {

// Each shard's value in every epoch that has been sealed.
class History {
 public:
  explicit History(uint32_t shards) : changes_(shards) {}

  // In order.
  void add(const Seal& seal);
  // Epoch 0 is the newest.
  pod::Answers answer(Epoch asked, std::span<const uint32_t> shards) const;

 private:
  struct Change {
    Epoch epoch;
    ownership::Value value;
  };

  std::vector<std::vector<Change>> changes_;  // By shard.
  Epoch newest_;
};

}  // namespace tenure::etcd
