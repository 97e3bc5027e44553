#pragma once

#include <algorithm>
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
  ServerId controller;
  int64_t revision = 0;  // Given by etcd.
  std::vector<Choice> choices;
  // A failover. It settles nothing, and decides only its choices, which the seal will repeat.
  bool early = false;
};

// Every shard's value after one seal, and the failovers that are ahead of it.
struct Table {
  Epoch epoch;
  int64_t revision = 0;
  std::vector<ownership::Value> values;
  std::vector<std::vector<Choice>> ahead;  // For the next epoch, and for the one after.
  TENURE_FIELDS(epoch, revision, values, ahead)

  void apply(const Seal& seal) {
    revision = seal.revision;
    if (seal.early) {
      const size_t hop = seal.epoch - epoch - 1;
      ahead.resize(std::max(ahead.size(), hop + 1));
      ahead[hop].insert(ahead[hop].end(), seal.choices.begin(), seal.choices.end());
      return;
    }
    epoch = seal.epoch;
    for (const Choice& choice : seal.choices) values[choice.shard] = choice.value;
    if (!ahead.empty()) ahead.erase(ahead.begin());
  }
};

}  // namespace tenure::etcd
