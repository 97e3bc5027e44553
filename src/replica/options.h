#pragma once

#include <functional>

#include "base/ids.h"
#include "base/time.h"

namespace tenure::replica {

// Only the first three bear on safety.
struct Options {
  ServerId self;
  // Random, and different each time that the daemon starts.
  uint64_t seed = 0;
  // The pod's. A write is acknowledged only once so many copies have it, or all of the shard's
  // homes if it has fewer.
  uint32_t min_copies = 2;

  // Every wait is counted in ticks, so time that the daemon spends paused counts against nobody.
  Duration tick = 10ms;
  // How long a copy may be silent before it is dropped, unless the pod has called it dead.
  Duration patience = 500ms;
  // How often the pod is asked about a shard that nobody uses, to find copies that are left over.
  Duration between_lookups = 10min;

  // At a time, from this server. As many again may be for shards that lack `min_copies`, and
  // while more of those wait, they get most of the other places too.
  uint32_t most_fills = 16;
  uint32_t most_open_calls = 1024;  // For each shard.

  // The store heeds Job::sets_aside. It is off by default only because the library cannot know
  // that. Without it such a copy is neither filled nor erased, and waits for an operator.
  bool sets_copies_aside = false;

  // Whether this server may be the primary of that shard, or be given a copy. Empty: it may.
  std::function<bool(uint32_t shard, Epoch born)> serves;

  // Give it prefer_huge_pages of base/huge_pages.h, which takes about a fifth off a large failover
  // (journal/replica.md). It is off by default only because the library makes no system call.
  void (*advise)(void* start, size_t size) = nullptr;
};

}  // namespace tenure::replica
