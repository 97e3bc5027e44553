#include "consensus/replica.h"

#include "base/check.h"
#include "base/planted.h"

namespace tenure::consensus {
namespace {

using memory::Region;

// A memory that falls further behind than this is left to catch up from the log.
constexpr size_t kMostWritesInFlight = 16;
constexpr uint64_t kChunkBytes = 1 << 20;
constexpr uint64_t kWriteBytes = kChunkBytes * 8;
// In the least volumes between checkpoints: 4 MiB, as a rule.
constexpr uint64_t kLongestLag = 256;

Range hull(Range a, Range b) {
  if (a.empty() || b.empty()) return a.empty() ? b : a;
  return {std::min(a.from, b.from), std::max(a.to, b.to)};
}

Range overlap(Range a, Range b) { return {std::max(a.from, b.from), std::min(a.to, b.to)}; }

// How far this record, of another branch, speaks for that log too.
Position shared_with(const Log& log, const Record& record) {
  Position end = end_on_branch(record, log.id);
  for (const Run& run : log.salvaged) end = std::min(end, run.position);
  return end;
}

}  // namespace

ByteView first_entries(ByteView entries, uint64_t most_bytes) {
  uint64_t size = claimed_entry_size(entries);
  while (size < entries.size()) {
    const uint64_t more = size + claimed_entry_size(entries.substr(size));
    if (more > most_bytes) break;
    size = more;
  }
  return entries.substr(0, size);
}

Replica::Replica(Environment& environment, ServerId memory, Incarnation incarnation,
                 memory::Key key)
    : environment_(environment), ballot_(key.major), grant_(environment, memory, incarnation, key) {
  const auto read = [this](memory::Address from, uint32_t length, OnAnswer done) {
    grant_.read(from, length, std::move(done));
  };
  inspect(environment.settings(), memory, read, [this](std::optional<Finding> finding) {
    finding_ = std::move(finding);
    found_at_ = environment_.now();
    if (finding_ && finding_->torn) environment_.note(Event::kTornRecord, {});
  });
}

void Replica::feed(const Log& log, bool may_skip) {
  if (!finding_ || failure()) return;
  if (!log_end_) find_place(log);
  TENURE_CHECK(*log_end_ <= log.newest.position);
  const Position target = log.newest.position;
  while (posted_ != target && writes_in_flight_ < kMostWritesInFlight && !fetching_) {
    if (*log_end_ < log.tail_start) {
      if (environment_.now() < fetch_after_) return;
      fetch_missing(log, may_skip);
    } else if (unsaved_) {
      save_own_entry(log);
    } else if (*log_end_ < target) {
      // The log must never end within an entry: the rest may have to be fetched from there.
      const ByteView entries = first_entries(log.slice({*log_end_, target}), kWriteBytes);
      write_log(*log_end_, Bytes(entries));
      *log_end_ = *log_end_ + entries.size();
    } else {
      write_record(log);
    }
  }
}

void Replica::find_place(const Log& log) {
  const std::optional<Accepted>& own = finding_->newest;
  if (!own || !finding_->descends_from(own->written_for) || own->record.forks != log.id.forks) {
    gap_ = unclaimed_ = {Position(0), log.tail_start};
    if (own && finding_->descends_from(own->written_for)) {
      unclaimed_ = hull(own->gap, {shared_with(log, own->record), log.tail_start});
      is_unread_since_fork_ = !log.id.forks.empty();
    }
    log_end_ = log.tail_start;
    unsaved_ = own && own->record.end() <= log.tail_start;
    for (const Run& run : log.salvaged) write_run(run);
    return;
  }
  // Its own last record may be a loser, so the log goes on from where that record starts.
  gap_ = unclaimed_ = own->gap;
  log_end_ = std::min(own->record.position, log.newest.position);
  // Unless the newest record names it. Then it may even be the last sound copy.
  if (log.newest.names(own->record) ||
      (planted(Bug::kKeepLoser) && own->record.end() <= log.newest.position)) {
    write_log(*log_end_, own->record.entry);
    log_end_ = own->record.end();
  }
  is_unread_since_fork_ =
      own->scrubbed.round_began == ScrubProgress::kUnreadSinceFork && !log.id.forks.empty();
  if (is_unread_since_fork_) {
    gap_ = hull(gap_, {own->scrubbed.checked, log.id.forks.back().position});
  } else if (own->scrubbed.checked <= *log_end_) {
    scrubbed_ = own->scrubbed;
  }
  gap_.to = std::min(gap_.to, *log_end_);
  // Only a record tells a memory how far it has come, and it gets none while it catches up. So what
  // might take longer than a leader lasts becomes part of its gap.
  const Range missed{*log_end_, log.tail_start};
  if (missed.size() > kLongestLag * environment_.settings().checkpoint_bytes) {
    widen_gap(missed);
    log_end_ = log.tail_start;
    unsaved_ = own->record.end() <= log.tail_start;
  }
}

// Some of what a recovery keeps may lie in no log yet, where no scrub would find it.
void Replica::write_run(const Run& run) {
  for (uint64_t done = 0; done < run.entries.size();) {
    const ByteView entries = first_entries(ByteView(run.entries).substr(done), kWriteBytes);
    write_log(run.position + done, Bytes(entries));
    done += entries.size();
  }
}

// The memory's own record will be written over, and may be the last sound copy of its entry.
FetchRequest Replica::request_from(Position from, const Log& log, uint64_t enough_bytes) const {
  FetchRequest request{
      {from, log.tail_start}, log.sources(environment_.settings(), from), enough_bytes};
  const std::optional<Accepted>& own = finding_->newest;
  if (own && own->record.position == from) {
    request.offer(own->record, log.ballots.went_beyond(*own));
  }
  return request;
}

void Replica::save_own_entry(const Log& log) {
  fetching_ = true;
  unsaved_ = false;
  const Position position = finding_->newest->record.position;
  fetch(environment_, log.id, request_from(position, log, 1), lifetime_.watch(),
        [=, this](Fetched fetched) {
          fetching_ = false;
          if (!fetched.entries.empty()) write_log(position, std::move(fetched.entries));
        });
}

void Replica::fetch_missing(const Log& log, bool may_skip) {
  fetching_ = true;
  const Range missing{*log_end_, log.tail_start};
  const FetchRequest request = request_from(missing.from, log, kChunkBytes);
  fetch(environment_, log.id, request, lifetime_.watch(), [=, this](Fetched fetched) {
    fetching_ = false;
    if (!fetched.entries.empty()) {
      fetch_after_ = kLongAgo;
      log_end_ = missing.from + fetched.entries.size();
      write_log(missing.from, std::move(fetched.entries));
    } else if (may_skip && fetched.is_out_of_reach(environment_)) {
      widen_gap(missing);
      log_end_ = missing.to;
    } else {
      fetch_after_ = environment_.now() + environment_.settings().retry_after;
    }
  });
}

void Replica::write_record(const Log& log) {
  // The write may tear, so it goes beside the memory's newest record and never over it.
  const Region buffer = finding_->spare;
  finding_->spare = other_buffer(buffer);
  const Position position = log.newest.position;
  // A memory gets each record once, and only after every entry before it.
  TENURE_CHECK(posted_ < position && log_end_ == position);
  posted_ = position;
  const Range lacking = hull(overlap(gap_, unclaimed_), given_up_);
  // Whoever reads the buffer takes it for damaged otherwise.
  TENURE_CHECK(lacking.to <= position && log.newest.checkpoint <= position);
  is_unread_since_fork_ &= !gap_.empty();
  const ScrubProgress scrubbed =
      is_unread_since_fork_ ? ScrubProgress{gap_.from, ScrubProgress::kUnreadSinceFork} : scrubbed_;
  write(
      environment_.settings().address(planted(Bug::kOverwriteOnlyCopy) ? Region::kBuffer0 : buffer),
      make_buffer(log.id, ballot_, log.newest, incarnation(), lacking, scrubbed,
                  log.ballots.to_pass_on(ballot_), {log.waited, its_time()}),
      [this, position] { accepted_ = std::max(accepted_.value_or(position), position); });
}

// The host's last info may be a second old, but it shows whether its clock has been set since.
WallTime Replica::its_time() const {
  const WallTime told = environment_.last_info(finding_->memory).time;
  return std::clamp(finding_->info.time + (environment_.now() - found_at_), told,
                    told + environment_.settings().takeover_limit);
}

void Replica::write_log(Position position, Bytes entries, std::function<void()> done) {
  write(environment_.settings().address(Region::kLog, position.value), std::move(entries),
        std::move(done));
}

void Replica::write(memory::Address to, Bytes data, std::function<void()> done) {
  // Nothing is written to a memory before what it holds has been read.
  TENURE_CHECK(finding_.has_value());
  if (writes_in_flight_++ == 0) moved_at_ = environment_.now();
  grant_.write(to, std::move(data), [this, done = std::move(done)] {
    TENURE_CHECK(writes_in_flight_ > 0);
    --writes_in_flight_;
    moved_at_ = environment_.now();
    if (done) done();
  });
}

bool Replica::confirm(uint64_t round) {
  if (!finding_ || failure()) return false;
  if (asked_ > confirmed_ || confirmed_ >= round) return asked_ >= round;
  asked_ = round;
  // A card does not check the key of a read of no bytes.
  const uint32_t length = planted(Bug::kConfirmWithNoBytes) ? 0 : 1;
  grant_.read(environment_.settings().address(Region::kBuffer0), length,
              [this](Answer&) { confirmed_ = asked_; });
  return true;
}

void Replica::widen_gap(Range range) {
  gap_ = hull(gap_, range);
  unclaimed_ = hull(unclaimed_, range);
  is_retrying_ = false;
}

void Replica::retry_hole(Range range) {
  const bool had_all = has_all_in_reach();
  widen_gap(range);
  is_retrying_ = had_all;
}

void Replica::give_up_until(Position end, bool awaits_member) {
  given_up_ = hull(given_up_, {gap_.from, end});
  awaits_member_ |= awaits_member;
  shrink_gap(end);
}

void Replica::look_again() {
  widen_gap(std::exchange(given_up_, {}));
  awaits_member_ = false;
}

}  // namespace tenure::consensus
