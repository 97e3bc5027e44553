#include "consensus/archive.h"

#include <algorithm>

#include "base/check.h"
#include "consensus/holes.h"

namespace tenure::consensus {
namespace {

// One for each kind of caller, and one to spare: a piece is kept only until it is collected.
constexpr size_t kCachedPieces = 3;
constexpr size_t kCachedIndexes = 64;
constexpr int kMostReads = 8;
constexpr size_t kMostSearches = 4;

template <typename T, typename Matches>
T* touch(std::list<T>& cache, Matches matches) {
  const auto found = std::find_if(cache.begin(), cache.end(), matches);
  if (found == cache.end()) return nullptr;
  cache.splice(cache.begin(), cache, found);
  return &cache.front();
}

}  // namespace

Archive::Segment Archive::segment_reaching(uint64_t mark) {
  TENURE_CHECK(!log_.index.empty());
  if (log_.index.back().mark < mark) return {State::kFound, log_.tail};
  const Bracket bracket =
      narrow([&](const CheckpointRef& checkpoint_ref) { return checkpoint_ref.mark < mark; });
  // If the next checkpoint is lost, the read ends there.
  if (bracket.state != State::kFound && bracket.state != State::kLost) return {bracket.state};
  if (bracket.range.empty()) return {State::kLost};
  const Piece* piece = read(bracket.range, bracket.range.size(), bracket.state == State::kFound);
  if (!piece) return {};
  const bool ends_at_hole = hole_.first == piece->range.from + piece->entries.size();
  return {piece->state, piece->entries,
          piece->state == State::kLost && ends_at_hole ? beyond_hole_ : ByteView(), bracket.marks};
}

Archive::Bracket Archive::checkpoints_around(Position position) {
  return narrow(
      [&](const CheckpointRef& checkpoint_ref) { return checkpoint_ref.position <= position; });
}

template <typename IsBefore>
Archive::Bracket Archive::narrow(IsBefore is_before) {
  CachedIndex* cached = nullptr;
  for (const Index* index = &log_.index;; index = &cached->index) {
    const auto upper = std::partition_point(index->begin(), index->end(), is_before);
    if (upper == index->end()) return {State::kLost, {log_.tail_start, log_.tail_start}};
    const bool is_first = upper == index->begin();
    const Range range{is_first ? upper->position : upper[-1].position, upper->position};
    if (!is_first && upper[-1].number + 1 == upper->number) {
      return {.state = State::kFound, .range = range, .marks = {upper[-1].mark, upper->mark}};
    }
    if (cached && upper + 1 == index->end() && cached->state == State::kUnavailable) {
      // It is told of once: the next to ask may fare better.
      cached->good_until = kLongAgo;
      return {State::kUnavailable, range, cached->is_out_of_reach};
    }
    if (upper->position == Position(0) || (cached && upper + 1 == index->end())) {
      return {State::kLost, range};
    }
    cached = index_at(CheckpointRef(*upper));
    if (!cached) return {State::kPending};
  }
}

// Null while it is being read.
Archive::CachedIndex* Archive::index_at(const CheckpointRef& checkpoint) {
  indexes_.remove_if([&](const CachedIndex& cached) {
    return cached.state != State::kFound &&
           (environment_.now() > cached.good_until || cached.reach != reach_of(environment_));
  });
  const auto is_it = [&](const CachedIndex& cached) {
    return cached.index.back().position == checkpoint.position;
  };
  if (CachedIndex* cached = touch(indexes_, is_it)) return cached;
  if (std::ranges::count(searching_before_, checkpoint.position)) return nullptr;

  // A recovery that found no checkpoint began its index afresh. Earlier ones may have come back.
  if (checkpoint.number > 0) {
    const Piece* piece = read({checkpoint.position, log_.tail_start}, 1);
    if (!piece) return nullptr;
    std::optional<Index> index = index_in(checkpoint.position, piece->entries);
    if (index) return &cache({*std::move(index)});
  }
  if (searching_before_.size() < kMostSearches) search_before(checkpoint);
  return touch(indexes_, is_it);
}

Archive::CachedIndex& Archive::cache(CachedIndex index) {
  if (indexes_.size() == kCachedIndexes) indexes_.pop_back();
  return indexes_.emplace_front(std::move(index));
}

void Archive::search_before(const CheckpointRef& checkpoint) {
  std::vector<Extent> extents;
  for (const ServerId memory : log_.sources(environment_.settings(), checkpoint.position)) {
    extents.push_back({memory, checkpoint.position});
  }
  searching_before_.push_back(checkpoint.position);
  search_back(environment_, {log_.id, std::move(extents)}, lifetime_.watch(),
              [this, checkpoint](const Searched& searched) {
                std::erase(searching_before_, checkpoint.position);
                cache(stand_in_for(checkpoint, searched));
              });
}

Archive::CachedIndex Archive::stand_in_for(const CheckpointRef& checkpoint,
                                           const Searched& searched) const {
  ByteView entry = searched.checkpoint;
  const auto parsed = entry.empty() ? std::nullopt : parse_checkpoint(pop_entry(entry));
  Index index = parsed ? parsed->index : Index();
  const bool is_neighbour = parsed && index.back().number + 1 == checkpoint.number;
  index.push_back(checkpoint);
  if (is_neighbour) return {std::move(index)};

  Fetched shortfall;
  for (const Extent& unread : searched.unread) shortfall.silent.push_back(unread.memory);
  const bool is_lost = log_.is_lost(shortfall) && shortfall.heard_all(awaited_former(environment_));
  const Settings& settings = environment_.settings();
  return {.index = std::move(index),
          .state = is_lost ? State::kLost : State::kUnavailable,
          .is_out_of_reach = shortfall.is_out_of_reach(environment_),
          .reach = reach_of(environment_),
          .good_until = environment_.now() + settings.takeover_limit +
                        (is_lost ? settings.replace_after : 0s)};
}

void Archive::look_beyond(Piece lost) {
  const Range rest{lost.range.from + lost.entries.size(), lost.range.to};
  const std::pair name(rest.from, reach_of(environment_));
  if (name == hole_) return fail_with(std::move(lost));
  ++reads_;
  overdue_at_ = environment_.now() + environment_.settings().takeover_limit;
  read_beyond(
      environment_, log_, rest, lifetime_.watch(),
      [this, name, lost = std::move(lost)](const std::vector<Run>& runs, const Fetched& shortfall) {
        --reads_;
        overdue_at_ = kLongAgo;
        if (!log_.is_lost(shortfall))
          return fail_with({lost.range, State::kUnavailable, lost.entries});
        hole_ = name;
        beyond_hole_.clear();
        for (const Run& run : runs) beyond_hole_ += run.entries;
        fail_with(lost);
      });
}

void Archive::fail_with(Piece piece) {
  failure_ = std::move(piece);
  tell_failure_by_ = environment_.now() + environment_.settings().retry_after;
}

const Archive::Piece* Archive::collect(Position from, uint64_t enough_bytes) {
  const Piece* found = touch(pieces_, [&](const Piece& piece) {
    return piece.range.from == from && piece.entries.size() >= enough_bytes;
  });
  if (found || failure_.range.from != from || environment_.now() > tell_failure_by_) return found;
  tell_failure_by_ = kLongAgo;
  return &failure_;
}

const Archive::Piece* Archive::read(Range range, uint64_t enough_bytes, bool is_segment) {
  // One read at a time, unless those before may be waiting for a memory that has just died.
  const bool busy = reads_ == kMostReads || environment_.now() < overdue_at_;
  if (const Piece* piece = collect(range.from, enough_bytes); piece || busy) return piece;

  ++reads_;
  overdue_at_ = environment_.now() + environment_.settings().retry_after * 4;
  const FetchRequest request{range, log_.sources(environment_.settings(), range.from),
                             enough_bytes};
  fetch(environment_, log_.id, request, lifetime_.watch(), [=, this](Fetched fetched) {
    TENURE_CHECK(reads_ > 0 && reads_ <= kMostReads);
    --reads_;
    overdue_at_ = kLongAgo;
    if (fetched.entries.size() < enough_bytes) {
      const State state = log_.is_lost(fetched) ? State::kLost : State::kUnavailable;
      Piece piece{range, state, std::move(fetched.entries)};
      const bool may_go_on = state == State::kLost && is_segment && !piece.entries.empty();
      return may_go_on ? look_beyond(std::move(piece)) : fail_with(std::move(piece));
    }
    pieces_.push_front({range, State::kFound, std::move(fetched.entries)});
    if (pieces_.size() > kCachedPieces) pieces_.pop_back();
  });
  return collect(range.from, enough_bytes);
}

}  // namespace tenure::consensus
