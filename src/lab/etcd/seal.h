#pragma once

#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "ownership/value.h"

namespace tenure::etcd {

struct Choice {
  uint32_t shard = 0;
  ownership::Value value;
  TENURE_FIELDS(shard, value)
};

// Settles every epoch up to its own. Those since the seal before are unchanged.
struct Seal {
  Epoch epoch;
  ServerId settler;
  int64_t revision = 0;  // Given by etcd.
  std::vector<Choice> choices;
};

// Every shard's value after one seal.
struct Table {
  Epoch epoch;
  int64_t revision = 0;
  std::vector<ownership::Value> values;
  TENURE_FIELDS(epoch, revision, values)

  void apply(const Seal& seal) {
    epoch = seal.epoch;
    revision = seal.revision;
    for (const Choice& choice : seal.choices) values[choice.shard] = choice.value;
  }
};

}  // namespace tenure::etcd
