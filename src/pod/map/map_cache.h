#pragma once

#include "pod/core/memories.h"
#include "pod/delivery/batcher.h"
#include "pod/world.h"

namespace tenure::pod {

// How decided maps get round. Beats and signals carry a version, and whoever sees a higher one asks
// for that map. Each memory also has a notice of the newest map, which a process reads when it
// attaches; so one that starts alone, knowing only how the pod was formatted, finds every group.
class MapCache {
 public:
  MapCache(const Context& context, Memories& memories, Observer& observer, Batcher& batcher)
      : context_(context), memories_(memories), observer_(observer), batcher_(batcher) {}

  // The map must be decided. It is ignored unless it is the newest yet, and makes sense.
  void offer(PodMap map);
  // What this process should go by from now on, if that has changed.
  std::optional<Layout> take_newer() { return std::exchange(newer_, std::nullopt); }

  bool has_heard_of_newer() const { return wanted_ > version(); }
  void hear_of(uint64_t version, ServerId from);
  // The log of a group of this cell has followed that version, so the notices there are read at
  // once.
  void seek(uint64_t version, CellId cell);
  void take(const Path& from, const MapNews& news);
  // Once a beat for each cell where this process has a place. If it is `responsible` for the cell,
  // or whoever is has not done so in time, it also brings the notices there up to date.
  void tend_notices(CellId cell, bool responsible);

 private:
  struct Head {
    uint64_t version = 0;
    uint64_t size = 0;
    uint64_t checksum = 0;
  };
  // What is known of one memory's notice. Each buffer holds a head and an encoded map.
  struct Notice {
    Incarnation incarnation;
    std::optional<uint64_t> version;  // Empty until it has been read.
    Instant busy_until = kLongAgo;
    bool lacks_generation = false;  // Its key is of an earlier one than this process's.
  };

  void read_heads(ServerId memory, bool responsible);
  void mark(ServerId memory, const Answer& found);
  void read_map(ServerId memory, memory::Region buffer, Head head, bool responsible);
  void write_map(ServerId memory, memory::Region buffer, const Answer& found);
  const PodMap& map_for_notices() const { return bequest_ ? *bequest_ : context_.layout.map(); }
  uint64_t version() const {
    return bequest_ ? bequest_->version : (newer_ ? *newer_ : context_.layout).map().version;
  }

  const Context& context_;
  Memories& memories_;
  Observer& observer_;
  Batcher& batcher_;
  std::optional<Layout> newer_;
  // A map that has forgotten servers of ours. This process must stop for it, but first puts it in
  // the notices, or it would find the old one there when it starts again.
  std::optional<PodMap> bequest_;
  Instant stop_at_ = kNever;
  // A map has forgotten this very server, whose notices may then be the last to know better.
  bool is_left_out_ = false;
  std::map<ServerId, Notice> notices_;
  Instant adopted_at_ = context_.now();
  // At first it reads the notices. A peer could give it the very map that it has just stopped to
  // forget.
  Instant ask_after_ = context_.now() + context_.tuning.timeout;
  uint64_t wanted_ = 0;  // The highest version that is known to exist.
  uint64_t sought_ = 0;
  Instant reread_after_ = kLongAgo;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
