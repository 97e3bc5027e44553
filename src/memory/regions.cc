#include "memory/regions.h"

#include "base/check.h"
#include "base/planted.h"

namespace tenure::memory {
namespace {

// A torn write is cut about this finely, however short it is.
constexpr uint64_t kTearPieces = 16;

bool is_guarded(const Read& read) { return read.guard && !is_of_host(read.from.region); }
bool is_guarded(const Write& write) { return write.guard && !is_of_host(write.to.region); }

Status status_of(Access access) {
  if (access == Access::kNotYet) return Status::kNotYet;
  if (access == Access::kUnreachable) return Status::kUnreachable;
  if (access == Access::kUnreadable) return Status::kUnreadable;
  return access == Access::kDone ? Status::kOk : Status::kDiskFailed;
}

}  // namespace

Regions::Regions(Incarnation incarnation, uint32_t piece_bytes, uint32_t keys_per_window,
                 uint64_t seed, Store& store, Counters& counters)
    : incarnation_(incarnation),
      piece_bytes_(piece_bytes),
      random_(seed),
      store_(store),
      counters_(counters),
      grants_(incarnation, keys_per_window, counters) {
  TENURE_CHECK(piece_bytes > 0 && piece_bytes % kAtomicBytes == 0);
}

Turn Regions::read(Job& job, const Read& read) {
  if (!job.begun) {
    const Status status = begin_read(job, read);
    if (status != Status::kOk || read.length == 0 || job.pieces.done()) {
      return end_read(job, read, status);
    }
  } else if (is_guarded(read) && !grants_.permits(read.from.space, *read.guard, job.from.server)) {
    return end_read(job, read, Status::kRefused);
  }

  const Pieces::Piece piece = job.pieces.front();
  job.data.resize(piece.begin + piece.length);
  const std::span into = std::span(job.data).subspan(piece.begin);
  Address from = read.from;
  from.offset += piece.begin;
  if (is_of_host(from.region)) {
    slots_of(from.region).read(from.offset, into);
  } else if (const Access access = store_.read(from, into); access != Access::kDone) {
    return access == Access::kBusy ? Turn::kStalled : end_read(job, read, status_of(access));
  }
  counters_.bytes_read += piece.length;
  job.pieces.pop();
  return job.pieces.done() ? end_read(job, read, Status::kOk) : Turn::kMoved;
}

Status Regions::begin_read(Job& job, const Read& read) {
  const auto& [space, region, offset] = read.from;
  if (is_guarded(read) && !grants_.begin(space, *read.guard, job.from.server)) {
    // InfiniBand's rule C9-88: the key of a read of no bytes need not be checked.
    return read.length == 0 ? Status::kOk : Status::kRefused;
  }
  job.begun = true;
  if (read.length == 0) return Status::kOk;
  const uint64_t size = is_of_host(region) ? slots_of(region).size() : 0;
  if (!(fits(offset, read.length, size) || fits_in_space(read.from, read.length)) ||
      read.length > kMaxOpBytes || job.reply_bytes + read.length > kMaxReplyBytes) {
    return Status::kInvalid;
  }
  // The zeros after the last byte that was written take no turns.
  const uint64_t end = is_of_host(region) ? size : store_.size(space, region);
  job.data.reserve(read.length);
  job.pieces =
      Pieces(offset, std::min<uint64_t>(read.length, end - std::min(end, offset)), piece_bytes_);
  return status_of(store_.prepare(read.from, read.length));
}

Turn Regions::end_read(Job& job, const Read& read, Status status) {
  TENURE_CHECK(job.data.size() <= read.length);
  if (status == Status::kOk) job.data.resize(read.length);
  if (job.begun && is_guarded(read)) {
    grants_.finish(read.from.space, *read.guard);
    job.must_sync |= status == Status::kOk;
  }
  job.complete(status, is_of_host(read.from.region) ? Key{} : highest_key(read.from.space));
  return Turn::kMoved;
}

Turn Regions::write(Job& job, const Write& write, Place place) {
  if (is_of_host(write.to.region)) return write_slot(job, write, place);

  if (!job.begun) {
    if (const Status status = begin_write(job, write); status != Status::kOk || job.pieces.done()) {
      return end_write(job, write, status);
    }
    // Half a record is what a leader must see through; half of the log is merely written again.
    if (tear_wanted_ && write.to.region != Region::kLog) {
      tear(write);
      return Turn::kMoved;
    }
  } else if (!grants_.permits(write.to.space, *write.guard, job.from.server)) {
    counters_.writes_torn += job.pieces.moved() > 0;
    return end_write(job, write, Status::kRefused);
  }

  if (const Access access = land(write, job.pieces.front()); access != Access::kDone) {
    return access == Access::kBusy ? Turn::kStalled : end_write(job, write, Status::kDiskFailed);
  }
  job.pieces.pop();
  return job.pieces.done() ? end_write(job, write, Status::kOk) : Turn::kMoved;
}

Turn Regions::write_slot(Job& job, const Write& write, Place place) {
  Slots& slots = slots_of(write.to.region);
  if (write.to.region == Region::kInfo || !slots.fits_in_slot(write.to.offset, write.data.size())) {
    job.complete(Status::kInvalid);
    return Turn::kMoved;
  }
  if (!job.begun) cut(job, write);
  if (!job.pieces.done()) {
    const auto [begin, length] = job.pieces.front();
    slots.write(place, write.to.offset + begin, ByteView(write.data).substr(begin, length));
    counters_.bytes_written += length;
    job.pieces.pop();
  }
  if (job.pieces.done()) job.complete(Status::kOk);
  return Turn::kMoved;
}

Status Regions::begin_write(Job& job, const Write& write) {
  if (!write.guard) return Status::kInvalid;
  if (!grants_.begin(write.to.space, *write.guard, job.from.server)) return Status::kRefused;
  if (write.data.size() > kMaxOpBytes || !fits_in_space(write.to, write.data.size())) {
    return Status::kInvalid;
  }
  cut(job, write);
  return Status::kOk;
}

Turn Regions::end_write(Job& job, const Write& write, Status status) {
  if (status == Status::kOk) {
    grants_.finish(write.to.space, *write.guard);
    job.must_sync = true;
  } else if (write.guard) {
    // Otherwise a later write could land with this one missing before it.
    grants_.end(write.to.space, *write.guard);
  }
  counters_.stale_writes_refused += status == Status::kRefused;
  job.complete(status, highest_key(write.to.space));
  return Turn::kMoved;
}

void Regions::cut(Job& job, const Write& write) {
  job.begun = true;
  job.pieces = Pieces(write.to.offset, write.data.size(), piece_bytes_);
  job.pieces.shuffle(random_);
}

Access Regions::land(const Write& write, Pieces::Piece piece) {
  // The store trusts both.
  TENURE_CHECK(is_guarded(write) && fits_in_space(write.to, write.data.size()));
  Address to = write.to;
  to.offset += piece.begin;
  const Access access = store_.write(to, ByteView(write.data).substr(piece.begin, piece.length));
  if (access == Access::kDone) counters_.bytes_written += piece.length;
  return access;
}

void Regions::tear(const Write& write) {
  const uint64_t words = std::max<uint64_t>(1, write.data.size() / kAtomicBytes / kTearPieces);
  Pieces pieces(write.to.offset, write.data.size(), words * kAtomicBytes);
  pieces.shuffle(random_);
  // Some but never all, unless the write is a single word.
  const uint64_t landing = pieces.count() < 2 ? 0 : 1 + random_.below(pieces.count() - 1);
  for (; pieces.moved() < landing; pieces.pop()) land(write, pieces.front());
  torn_ = true;
}

Status Regions::check(const Grant& grant) const {
  const std::optional<Key> highest = store_.highest_key(grant.space);
  const Key last = highest.value_or(Key{});
  if (grant.incarnation != incarnation_ ||
      std::tie(grant.key.major, grant.key.minor) <= std::tie(last.major, last.minor) ||
      (grant.key.generation < last.generation && !planted(Bug::kNoFence))) {
    return Status::kRefused;
  }
  if (!highest && store_.spaces() >= kMaxSpaces) return Status::kInvalid;
  return store_.failing() ? Status::kDiskFailed : Status::kOk;
}

Turn Regions::grant(Job& job, const Grant& grant) {
  Status status = check(grant);
  if (status == Status::kOk) {
    const Access access = store_.raise_key(grant.space, grant.key);
    if (access == Access::kBusy) return Turn::kStalled;
    if (access == Access::kFailed) status = Status::kDiskFailed;
  }
  if (status == Status::kOk) {
    grants_.give(grant.space, grant.key, job.from.server);
    ++counters_.grants;
    counters_.permission_changes += !std::exchange(job.granted, true);
    job.must_sync = true;
  }
  job.complete(status, highest_key(grant.space));
  return Turn::kMoved;
}

void Regions::abandon(const Job& job) {
  if (const auto* read = std::get_if<Read>(&job.verb()); read && is_guarded(*read)) {
    grants_.finish(read->from.space, *read->guard);
  } else if (const auto* write = std::get_if<Write>(&job.verb()); write && is_guarded(*write)) {
    grants_.end(write->to.space, *write->guard);
    counters_.writes_torn += job.pieces.moved() > 0;
    ++counters_.stale_writes_refused;
  }
}

void Regions::retract(Job& job) {
  for (size_t index = 0; index < job.request.ops.size(); ++index) {
    const Verb& verb = job.request.ops[index].verb;
    Completion& completion = job.reply.completions[index];
    if (completion.status != Status::kOk) continue;
    if (const auto* grant = std::get_if<Grant>(&verb)) {
      grants_.end(grant->space, Guard{grant->incarnation, grant->key});
    } else if (const auto* write = std::get_if<Write>(&verb); write && is_guarded(*write)) {
      grants_.end(write->to.space, *write->guard);
    } else if (const auto* read = std::get_if<Read>(&verb); !read || !is_guarded(*read)) {
      continue;
    }
    completion.status = Status::kDiskFailed;
    completion.data.clear();
  }
}

void Regions::clear_slots(Place place) {
  board_.clear(place);
  mail_.clear(place);
}

}  // namespace tenure::memory
