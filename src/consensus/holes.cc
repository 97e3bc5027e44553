#include "consensus/holes.h"

#include <algorithm>
#include <memory>
#include <set>

namespace tenure::consensus {
namespace {

// Much that is none looks like a long entry, and each costs a checksum.
constexpr uint64_t kShortEntryBytes = 4096;

class Beyond : public std::enable_shared_from_this<Beyond> {
 public:
  Beyond(Environment& environment, Hole hole, Lifetime::Watch caller, OnRuns done)
      : environment_(environment),
        hole_(std::move(hole)),
        caller_(std::move(caller)),
        done_(std::move(done)) {
    for (const Extent& extent : hole_.extents) {
      request_.sources.push_back(extent.memory);
      request_.range.to = std::max(request_.range.to, extent.end);
      starts_.insert(extent.end);
    }
    for (const Record& winner : hole_.winners) {
      request_.offer(winner, /*has_won=*/true);
      request_.range.to = std::max(request_.range.to, winner.end());
      starts_.insert(winner.position);
    }
  }

  void start() {
    SearchRequest request{.log = hole_.log, .extents = hole_.extents, .down_to = hole_.position};
    request.on_entry = [this](ServerId, Position position, ByteView bytes) {
      if (may_start_entry(position, bytes)) starts_.insert(position);
    };
    search_back(environment_, std::move(request), caller_,
                [self = shared_from_this()](const Searched& searched) {
                  self->silent_.insert(searched.silent.begin(), searched.silent.end());
                  self->read_after(self->hole_.position);
                });
  }

 private:
  // The logs are searched backwards, so what follows a long entry has been seen already.
  bool may_start_entry(Position position, ByteView bytes) const {
    const uint64_t size = claimed_entry_size(bytes);
    if (starts_.contains(position + size)) return true;
    if (size > bytes.size()) return false;
    return (size <= kShortEntryBytes || looks_like_entry(bytes.substr(size))) &&
           sound_prefix(hole_.log, position, bytes.substr(0, size)) == size;
  }

  // A fetch calls back at once if every source is silent. There may be a start for each record of a
  // segment, so such a callback returns to this loop, or the stack would overflow.
  void read_after(Position position) {
    due_after_ = position;
    if (std::exchange(is_in_loop_, true)) return;
    while (due_after_) fetch_after(*std::exchange(due_after_, std::nullopt));
    is_in_loop_ = false;
  }

  void fetch_after(Position position) {
    const auto next = starts_.upper_bound(position);
    if (next == starts_.end() || *next >= request_.range.to) {
      return done_(std::move(runs_), {.silent = {silent_.begin(), silent_.end()}});
    }
    request_.range.from = *next;
    fetch(environment_, hole_.log, request_, caller_,
          std::bind_front(&Beyond::take, shared_from_this(), *next));
  }

  void take(Position from, Fetched fetched) {
    for (const ServerId memory : fetched.unreadable) std::erase(fetched.silent, memory);
    silent_.insert(fetched.silent.begin(), fetched.silent.end());
    if (fetched.entries.empty()) return read_after(from);
    read_after(runs_.emplace_back(Run{from, std::move(fetched.entries)}).end());
  }

  Environment& environment_;
  Hole hole_;
  Lifetime::Watch caller_;
  OnRuns done_;
  FetchRequest request_;
  std::set<Position> starts_;  // Where an entry may start.
  std::vector<Run> runs_;
  std::set<ServerId> silent_;
  std::optional<Position> due_after_;
  bool is_in_loop_ = false;
};

}  // namespace

void read_beyond(Environment& environment, Hole hole, Lifetime::Watch caller, OnRuns done) {
  if (hole.extents.empty()) return done({}, {});
  std::make_shared<Beyond>(environment, std::move(hole), std::move(caller), std::move(done))
      ->start();
}

void read_beyond(Environment& environment, const Log& log, Range rest, Lifetime::Watch caller,
                 OnRuns done) {
  Hole hole{log.id, rest.from};
  for (const ServerId memory : log.sources(environment.settings(), rest.from)) {
    hole.extents.push_back({memory, rest.to});
  }
  read_beyond(environment, std::move(hole), std::move(caller), std::move(done));
}

}  // namespace tenure::consensus
