// The ListShards call of proto/tenure.proto in plain structs. That file says what each field means.
#pragma once

#include "pod/calls.h"

namespace tenure::pod {

// A page covers at most so many shard numbers, so that it fits in gRPC's default limit of 4 MiB,
inline constexpr uint32_t kMostShardsInPage = 1 << 15;
// and at most so many of one group, so that its leader's step stays short.
inline constexpr uint32_t kMostRowsInPage = 1 << 11;

struct ShardFilter {
  std::optional<int32_t> primary;  // It may be kNoPrimary.
  std::optional<ServerId> home;
  bool only_short = false;
  TENURE_FIELDS(primary, home, only_short)
};

struct ListShardsCall {
  uint32_t from = 0;
  ShardFilter filter;
  std::vector<GroupId> without_groups;
  Instant deadline = kNever;
  Modesty modesty = Modesty::kNone;
};

struct ListedShard {
  uint32_t shard = 0;
  ownership::Value value;  // In force.
  Epoch token;
  CandidatesAnswer set;
  bool is_short = false;
  TENURE_FIELDS(shard, value, token, set, is_short)
};

// Asks a leader for the shards among these rows that pass the filter.
struct ListShardsRequest {
  uint32_t first = 0;
  uint32_t count = 0;
  ShardFilter filter;
  TENURE_FIELDS(first, count, filter)
};

struct GroupListing {
  uint32_t rows = 0;  // Of the group's table.
  // A list of ListedShard, rising. The Node's thread only passes these bytes on.
  Bytes shards;
  TENURE_FIELDS(rows, shards)
};

struct ShardListing {
  std::vector<GroupListing> groups;  // Of those that have answered, in any order.
  std::vector<GroupId> unavailable;
  std::optional<uint32_t> next;
};

}  // namespace tenure::pod
