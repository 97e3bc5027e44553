#include "fabric/disk/flusher.h"

#include <algorithm>

#include "base/clock.h"
#include "base/random.h"
#include "fabric/disk/closed.h"
#include "fabric/disk/reserve.h"

namespace tenure::disk {
namespace {

constexpr uint64_t kMaxBatchBytes = 1 << 20;
// A journal grows by up to twice this beyond its snapshots, which bounds the time of a start.
constexpr uint64_t kJournalSlackBytes = 4 << 20;
// Freeing room takes a new journal, so it is done for many chunks at once.
constexpr Duration kFreePause = 2s;
// A failure that is long over may be told only now: once by the journal, and once by the logs.
constexpr int kTriesToStop = 4;

}  // namespace

Flusher::Flusher(Site site, memory::Durability durability, memory::Identity identity,
                 Findings findings, Witness& witness, const File& folder)
    : site_(std::move(site)),
      durability_(durability),
      identity_(std::move(identity)),
      witness_(witness),
      folder_(folder),
      image_(std::move(findings.image)),
      witnessed_(identity_ == findings.evidence.files.identity),
      // A new incarnation has acknowledged nothing, so none of it can be missing.
      complete_(!witnessed_ || findings.evidence.files.complete),
      found_logs_(std::move(findings.logs)),
      unsynced_(std::move(findings.log_writes)),
      in_doubt_(std::make_shared<const Writes>(unsynced_)) {}

Result<> Flusher::save() {
  if (!in_order_) return noting_failure(put_in_order());
  return noting_failure(journal_->check_in_place().and_then([&] { return save_batch(); }));
}

Result<> Flusher::compact() {
  const bool can_free = must_free_ && clock_now() >= free_after_;
  if (!in_order_) return {};
  if (journal_->head().end < compact_at_bytes_ && !can_free && !logs_->was_disturbed()) return {};
  return noting_failure(rewrite());
}

Result<> Flusher::stop() {
  for (int tries = 0; tries < kTriesToStop; ++tries) {
    if (!noting_failure(complete())) continue;
    witness_.shrink();
    return {};
  }
  return stop_in_reserve();
}

Result<> Flusher::complete() {
  TENURE_DISK_TRY(save());
  TENURE_DISK_TRY(save_all());
  logs_->look_for_disturbances();
  if (logs_->was_disturbed()) TENURE_DISK_TRY(rewrite());
  return journal_->set_complete(true);
}

Result<> Flusher::stop_in_reserve() {
  TENURE_DISK_TRY(check_folder());
  if (logs_) logs_->look_for_disturbances();
  if (logs_ && logs_->was_disturbed()) {
    return fail("a log in {} was deleted or changed, and the journal could not be written anew",
                site_.dir.string());
  }
  // Then nothing has been acknowledged that was not synced first.
  if (!witnessed_ || (durability_ == memory::Durability::kDisk && complete_)) return {};
  if (journal_ && journal_->has_failed_sync()) {
    return fail("{} could be neither synced nor written anew", Journal::path(site_).string());
  }
  // What failed may have left the file other than this thread believes.
  const Result<Journal::Reading> reading = Journal::read(site_, [](const Change&) {});
  if (!reading) return tl::unexpected(reading.error());
  const Journal::Head& head = reading->head;
  if (reading->condition != memory::Condition::kSound || head.identity != identity_ ||
      head.mark != witness_.saved()) {
    return fail("{} lacks some of what was written to it", Journal::path(site_).string());
  }
  const Result<Witness::Batch> rest = witness_.unsaved(2 * Witness::kHalfBytes);
  if (!rest) return tl::unexpected(rest.error());
  TENURE_DISK_TRY(Journal::sync_and_verify(site_));
  if (head.complete && rest->changes.empty()) return {};
  Bytes changes;
  for (const Change& change : rest->changes) changes += change.encoded;
  return fill_reserve(site_, head, changes, rest->end);
}

memory::DiskState Flusher::measure(Instant now) {
  if (logs_ && check_folder()) logs_->look_for_disturbances();
  note_room();
  const uint64_t history_bytes = image_.history_bytes();
  // With an archive, the disk fills only with what should have moved and has not.
  uint64_t backlog_bytes = 0;
  for (const auto& [space, entry] : image_.spaces()) {
    backlog_bytes += length(closed_chunks(site_, entry) - entry.archived);
  }
  return {.history_bytes = history_bytes,
          .growth_bytes_per_day =
              growth_.note(now, site_.archive.empty() ? history_bytes : backlog_bytes),
          .archived_bytes = image_.archived_bytes()};
}

Room Flusher::room() const {
  const std::lock_guard lock(mutex_);
  return room_;
}

void Flusher::note_room() {
  unmeasured_bytes_ = 0;
  const Room room = measure_room(site_, image_, logs_ ? logs_->held_bytes() : 0);
  const std::lock_guard lock(mutex_);
  room_ = room;
}

Result<> Flusher::noting_failure(Result<> result) {
  in_order_ = result.has_value();
  return result;
}

// In another folder this incarnation would get a second set of files, and if the first came back,
// as a disk does that is mounted again, it would be an old copy.
Result<> Flusher::check_folder() const {
  if (!folder_.has_lost_its_name()) return {};
  return fail(
      "{} was deleted, moved or replaced while this host ran. Put it back, or restart this host: "
      "its memory is then refilled",
      site_.dir.string());
}

// After a failed sync the kernel may have dropped the pages, and report success the next time. So
// nothing is retried: all that was not known to be synced is written again.
Result<> Flusher::put_in_order() {
  TENURE_DISK_TRY(check_folder());
  const bool may_free_room = take_moves_ahead() || !has_begun();
  Result<> started = start_journal();
  if (!started && may_free_room && !site_.archive.empty()) {
    ballast_bytes_ = std::max(ballast_bytes_, drop_ballast(site_));
    started = start_journal();
    keep_ballast();
  }
  TENURE_DISK_TRY(started);
  // Only now may the old witness go, or files that it showed to be old would be trusted again.
  if (!witnessed_) TENURE_DISK_TRY(witness_.start(identity_.incarnation));
  witnessed_ = true;
  has_begun_.store(true, std::memory_order_release);
  TENURE_DISK_TRY(save_all());
  complete_ = durability_ == memory::Durability::kDisk;
  return journal_->set_complete(complete_);
}

// A move may wait behind writes that need the very room that it frees. It can pass them, since a
// chunk is moved only when all earlier writes to it have been saved. Returns whether any is to be
// freed.
bool Flusher::take_moves_ahead() {
  if (!has_begun() || site_.archive.empty()) return false;
  const Result<Witness::Batch> rest = witness_.unsaved(2 * Witness::kHalfBytes);
  if (!rest) return false;
  const uint64_t before = image_.archived_bytes();
  for (const Change& change : rest->changes) {
    if (change.kind == Change::Kind::kArchived) image_.apply(change);
  }
  return must_free_ |= image_.archived_bytes() > before;
}

Result<> Flusher::start_journal() {
  if (in_doubt()) TENURE_DISK_TRY(replay_logs());
  return rewrite();
}

Result<> Flusher::replay_logs() {
  if (!logs_) {
    Result<LogWriter> logs = LogWriter::open(site_, found_logs_);
    if (!logs) return tl::unexpected(logs.error());
    logs_ = std::move(*logs);
    logs_->report_to(truncations_);
  }
  must_free_ = true;
  for (const memory::Write& write : unsynced_) {
    TENURE_DISK_TRY(logs_->write(Change::of_write(write.to, write.data)));
  }
  return logs_->flush();
}

std::shared_ptr<const Flusher::Writes> Flusher::in_doubt() const {
  const std::lock_guard lock(mutex_);
  return in_doubt_;
}

void Flusher::set_in_doubt(std::shared_ptr<const Writes> writes) {
  const std::lock_guard lock(mutex_);
  in_doubt_.swap(writes);
}

Result<> Flusher::rewrite() {
  TENURE_DISK_TRY(check_folder());
  // Whatever took the journal may have taken logs, and the new journal must describe what is there.
  // The old one may have the only copy of their last writes.
  logs_->look_for_disturbances();
  if (logs_->was_disturbed()) TENURE_DISK_TRY(replay_logs());
  TENURE_DISK_TRY(logs_->stamp());
  Result<Bytes> changes = logs_->sync();
  if (!changes) {
    if (!in_doubt()) set_in_doubt(std::make_shared<const Writes>(unsynced_));
    return tl::unexpected(changes.error());
  }
  unsynced_.clear();
  set_in_doubt(nullptr);
  *changes += image_.snapshot();
  const memory::Mark mark = witness_.saved();
  Result<Journal> journal = Journal::create(site_, identity_, mark, complete_, *changes);
  if (!journal) return tl::unexpected(journal.error());
  journal_ = std::move(*journal);
  logs_->note_journal();
  synced_.store(mark.value, std::memory_order_release);
  logs_synced_.store(mark.value, std::memory_order_release);
  if (std::exchange(must_free_, false)) free_archived();
  // If it cannot grow, the disk is nearly full, and what there is of it will have to do.
  if (durability_ == memory::Durability::kMemory) {
    std::ignore = make_reserve(site_, image_.history_bytes());
  }
  // A group's memories take the same writes. By chance, they do not all stop to compact at once.
  const uint64_t extra = Random(identity_.incarnation.value ^ mark.value).below(kJournalSlackBytes);
  compact_at_bytes_ = 3 * changes->size() + kJournalSlackBytes + extra;
  ballast_bytes_ = 3 * changes->size() + 2 * kJournalSlackBytes + 2 * kMaxBatchBytes;
  keep_ballast();
  note_room();
  return {};
}

void Flusher::keep_ballast() const {
  if (!site_.archive.empty()) make_ballast(site_, ballast_bytes_);
}

// Only now does a journal that survives a power cut say that these bytes are in the archive.
void Flusher::free_archived() {
  free_after_ = clock_now() + kFreePause;
  for (const auto& [space, entry] : image_.spaces()) {
    // Room that cannot be freed harms nothing, and is tried again with the next chunk.
    for (const Range& range : entry.archived) {
      std::ignore = logs_->punch(space, range.lower(), length(range));
    }
  }
}

Result<> Flusher::save_batch() {
  const Result<Witness::Batch> batch = witness_.unsaved(kMaxBatchBytes);
  if (!batch) return tl::unexpected(batch.error());
  if (batch->changes.empty()) return {};

  Bytes encoded;
  for (const Change& change : batch->changes) {
    encoded += change.encoded;
    if (change.space == site_.lasting_space && !journal_->head().complete) compact_at_bytes_ = 0;
    must_free_ |= change.kind == Change::Kind::kArchived;
    if (change.kind == Change::Kind::kLog) TENURE_DISK_TRY(logs_->write(change));
  }
  TENURE_DISK_TRY(logs_->flush());
  TENURE_DISK_TRY(journal_->append(encoded, batch->end));
  for (const Change& change : batch->changes) {
    image_.apply(change);
    if (change.kind == Change::Kind::kLog)
      unsynced_.push_back({change.address(), Bytes(change.data)});
  }
  if ((unmeasured_bytes_ += encoded.size()) >= kMaxBatchBytes) note_room();
  witness_.set_saved(batch->end);
  if (journal_->head().complete) synced_.store(batch->end.value, std::memory_order_release);
  return {};
}

Result<> Flusher::save_all() {
  while (witness_.saved() < witness_.written()) TENURE_DISK_TRY(save_batch());
  return {};
}

}  // namespace tenure::disk
