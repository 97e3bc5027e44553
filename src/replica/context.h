// What the parts of a Replica share.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <limits>

#include "base/random.h"
#include "replica/identity.h"
#include "replica/pace.h"
#include "replica/peers.h"
#include "replica/recent_writes.h"
#include "replica/table.h"

namespace tenure::replica {

// A job that the user has yet to finish.
struct OpenJob {
  Shard* shard = nullptr;  // Null: the place is free.
  Job::Kind kind{};
  Session session = 0;
  uint32_t pieces = 0;  // These two are what the copy may report once it is done.
  Stamp stamp;
  uint64_t number = 0;  // The round of a kRead, or the fence of the fill that a kReadPiece is for.
};

// An Ask or a Report of a message.
struct Entry {
  Tag tag{};
  Ask ask;
  Report report;
  const Data* data = nullptr;

  uint32_t shard() const { return tag == Tag::kAsk ? ask.shard : report.shard; }
};

// Shards that wait to fill a copy, and how many fills of their kind are under way.
struct FillQueue {
  std::deque<Shard*> waiting;
  uint32_t running = 0;
};

struct Context {
  explicit Context(const Options& chosen) : options(chosen), pace(chosen) {}

  const Options options;
  const Pace pace;
  const ServerId self = options.self;
  const Data no_data = std::make_shared<const Bytes>();

  Output output;
  Identity identity{self};
  Table table{options};
  Peers peers{mix(options.seed) | 1, output.messages};
  RecentWrites recent_writes{options.most_open_calls};

  Tick now = 0;
  bool is_in_step = false;
  bool is_tick_due = false;
  size_t next_row = 0;  // Of the slow round.
  Tick round_began_at = 0;
  Tick sampled_at = 0;  // When a tenure from the stream was last looked up,
  // and when such a shard was last found to have no primary.
  Tick stream_was_behind_at = std::numeric_limits<Tick>::min();
  std::vector<Shard*> watched;

  std::vector<Entry> entries =
      std::vector<Entry>(Table::kRowsAtOnce);  // Room for a part of a message.
  std::vector<OpenJob> jobs;
  std::vector<JobId> free_jobs;
  std::vector<std::unique_ptr<Traffic>> spare_traffic;
  FillQueue fills;
  FillQueue urgent_fills;
  uint64_t next_lookup = 1;
  // The shards that it has claimed without a client's call, since the pod last gave it a shard.
  absl::flat_hash_set<uint32_t> idle_claims;
  absl::flat_hash_map<ServerId, Epoch> lost_disks;  // As in LookupAnswer.
  Tick servers_asked_at = 0;  // When it last asked for them only to learn of lost disks.

  // Two runs give one shard the same number with a chance of 1 in 2^48.
  Session last_session = mix(options.seed + 1) >> 16;

  Tick since(Tick then) const { return now - then; }

  bool serves(uint32_t id, Epoch born) const { return !options.serves || options.serves(id, born); }
  bool serves(uint32_t id, const Set& set) const { return serves(id, set.born); }

  // The shard's row, which is made if need be.
  Shard& shard(uint32_t id) {
    const auto [row, is_new] = table.find_or_add(id);
    if (is_new) {
      row->copy.session = ++last_session;
      row->copy.used_at = row->looked_up_at = now - pace.rivals_takeover;
    }
    return *row;
  }

  void watch(Shard& shard) {
    if (!std::exchange(shard.is_watched, true)) watched.push_back(&shard);
  }

  void look_up(Shard& shard) {
    output.lookup.shards.push_back(shard.id);
    shard.looked_up_at = now;
  }
};

}  // namespace tenure::replica
