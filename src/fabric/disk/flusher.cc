#include "fabric/disk/flusher.h"

#include "base/clock.h"
#include "base/random.h"
#include "fabric/disk/reserve.h"

namespace tenure::disk {
namespace {

constexpr uint64_t kMaxBatchBytes = 1 << 20;
// A journal grows by up to twice this beyond its snapshots, which bounds the time of a start.
constexpr uint64_t kJournalSlackBytes = 4 << 20;
// Freeing room takes a new journal, so it is done for many chunks at once.
constexpr Duration kFreePause = 2s;

}  // namespace

Flusher::Flusher(Site site, memory::Durability durability, memory::Identity identity,
                 Findings findings, Witness& witness)
    : site_(std::move(site)),
      durability_(durability),
      identity_(std::move(identity)),
      witness_(witness),
      image_(std::move(findings.image)),
      witnessed_(identity_ == findings.evidence.files.identity),
      // A new incarnation has acknowledged nothing, so none of it can be missing.
      complete_(!witnessed_ || findings.evidence.files.complete) {}

Result<> Flusher::save() { return noting_failure(in_order_ ? save_batch() : put_in_order()); }

Result<> Flusher::compact() {
  const bool can_free = must_free_ && clock_now() >= free_after_;
  if (!in_order_ || (journal_->head().end < compact_at_bytes_ && !can_free)) return {};
  return noting_failure(rewrite());
}

Result<> Flusher::stop() {
  if (!save() || !save_all() || !journal_->set_complete(true)) return stop_in_reserve();
  witness_.shrink();
  return {};
}

Result<> Flusher::stop_in_reserve() {
  // Then nothing has been acknowledged that was not synced first.
  if (!witnessed_ || (durability_ == memory::Durability::kDisk && complete_)) return {};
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
  TENURE_DISK_TRY(File::open(Journal::path(site_), O_RDONLY).and_then([&](const File& journal) {
    return journal.sync_data(*site_.syncs);
  }));
  if (head.complete && rest->changes.empty()) return {};
  Bytes changes;
  for (const Change& change : rest->changes) changes += change.encoded;
  return fill_reserve(site_, head, changes, rest->end);
}

memory::DiskState Flusher::measure(Instant now) {
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(site_.dir, error).available;
  if (error) return {};
  const uint64_t history_bytes = image_.history_bytes();
  // With an archive, the disk fills only with what should have moved and has not.
  uint64_t backlog_bytes = 0;
  for (const auto& [space, entry] : image_.spaces()) {
    backlog_bytes += length(entry.closed_and_local(site_.keep_bytes));
  }
  return {.free_bytes = free_bytes,
          .history_bytes = history_bytes,
          .growth_bytes_per_day =
              growth_.note(now, site_.archive.empty() ? history_bytes : backlog_bytes),
          .archived_bytes = image_.archived_bytes()};
}

Result<> Flusher::noting_failure(Result<> result) {
  in_order_ = result.has_value();
  return result;
}

// After a failed sync the kernel may have dropped the pages, and report success the next time. So
// nothing is retried: all that was not known to be synced is written again.
Result<> Flusher::put_in_order() {
  if (!logs_current()) TENURE_DISK_TRY(replay_logs());
  TENURE_DISK_TRY(rewrite());
  // Only now may the old witness go, or files that it showed to be old would be trusted again.
  if (!witnessed_) TENURE_DISK_TRY(witness_.start(identity_.incarnation));
  witnessed_ = true;
  TENURE_DISK_TRY(save_all());
  complete_ = durability_ == memory::Durability::kDisk;
  return journal_->set_complete(complete_);
}

Result<> Flusher::replay_logs() {
  Result<LogWriter> logs = LogWriter::open(site_);
  if (!logs) return tl::unexpected(logs.error());
  logs_ = std::move(*logs);
  must_free_ = true;

  Result<> written;
  TENURE_DISK_TRY(Journal::read(site_, [&](const Change& change) {
    const bool wanted = change.kind == Change::Kind::kLog && image_.find(change.space) != nullptr;
    if (written && wanted) written = logs_->write(change);
  }));
  if (written) written = logs_->flush();
  logs_current_ = written.has_value();
  return written;
}

Result<> Flusher::rewrite() {
  TENURE_DISK_TRY(logs_->stamp());
  Result<Bytes> changes = logs_->sync();
  if (!changes) {
    logs_current_ = false;
    return tl::unexpected(changes.error());
  }
  *changes += image_.snapshot();
  const memory::Mark mark = witness_.saved();
  Result<Journal> journal = Journal::create(site_, identity_, mark, complete_, *changes);
  if (!journal) return tl::unexpected(journal.error());
  journal_ = std::move(*journal);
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
  return {};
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
    must_free_ |= change.kind == Change::Kind::kArchived;
    if (change.kind == Change::Kind::kLog) TENURE_DISK_TRY(logs_->write(change));
  }
  TENURE_DISK_TRY(logs_->flush());
  TENURE_DISK_TRY(journal_->append(encoded, batch->end));
  for (const Change& change : batch->changes) image_.apply(change);
  witness_.set_saved(batch->end);
  if (journal_->head().complete) synced_.store(batch->end.value, std::memory_order_release);
  return {};
}

Result<> Flusher::save_all() {
  while (witness_.saved() < witness_.written()) TENURE_DISK_TRY(save_batch());
  return {};
}

}  // namespace tenure::disk
