#include "consensus/archive.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::consensus {
namespace {

// One for each kind of caller, and one to spare: a piece is kept only until it is collected.
constexpr size_t kCachedPieces = 3;
constexpr size_t kCachedIndexes = 64;
constexpr int kMostReads = 8;

template <typename T, typename Matches>
const T* touch(std::list<T>& cache, Matches matches) {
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
  if (bracket.state != State::kFound) return {bracket.state};
  const Piece* piece = read(bracket.range, bracket.range.size());
  return piece ? Segment{piece->state, piece->entries} : Segment{};
}

std::optional<Position> Archive::checkpoint_after(Position position) {
  const Bracket bracket = narrow(
      [&](const CheckpointRef& checkpoint_ref) { return checkpoint_ref.position <= position; });
  if (bracket.state == State::kPending) return std::nullopt;
  return bracket.range.to;
}

template <typename IsBefore>
Archive::Bracket Archive::narrow(IsBefore is_before) {
  Range range{Position(0), log_.tail_start};
  State state = State::kLost;
  for (const Index* index = &log_.index; index; index = index_at(range.to, state)) {
    const auto upper = std::partition_point(index->begin(), index->end(), is_before);
    if (upper == index->end()) break;
    if (upper == index->begin()) return {State::kLost, {Position(0), upper->position}};
    const bool finer = index == &log_.index || upper->position < range.to;
    range = {upper[-1].position, upper->position};
    if (upper[-1].number + 1 == upper->number) return {State::kFound, range};
    if (!finer) break;
  }
  return {state, range};
}

const Index* Archive::index_at(Position checkpoint, State& state) {
  const auto is_it = [&](const Index& index) { return index.back().position == checkpoint; };
  if (const Index* cached = touch(indexes_, is_it)) return cached;

  const Piece* piece = read({checkpoint, log_.tail_start}, 1);
  if (!piece || piece->entries.empty()) {
    state = piece ? piece->state : State::kPending;
    return nullptr;
  }
  ByteView entries = piece->entries;
  auto parsed = parse_checkpoint(pop_entry(entries));
  if (!parsed || !is_it(parsed->index)) return nullptr;
  if (indexes_.size() == kCachedIndexes) indexes_.pop_back();
  return &indexes_.emplace_front(std::move(parsed->index));
}

const Archive::Piece* Archive::collect(Position from, uint64_t enough_bytes) {
  const Piece* found = touch(pieces_, [&](const Piece& piece) {
    return piece.range.from == from && piece.entries.size() >= enough_bytes;
  });
  if (found || failure_.range.from != from || environment_.now() > tell_failure_by_) return found;
  tell_failure_by_ = kLongAgo;
  return &failure_;
}

const Archive::Piece* Archive::read(Range range, uint64_t enough_bytes) {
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
      failure_ = {range, state, std::move(fetched.entries)};
      tell_failure_by_ = environment_.now() + environment_.settings().retry_after;
      return;
    }
    pieces_.push_front({range, State::kFound, std::move(fetched.entries)});
    if (pieces_.size() > kCachedPieces) pieces_.pop_back();
  });
  return collect(range.from, enough_bytes);
}

}  // namespace tenure::consensus
