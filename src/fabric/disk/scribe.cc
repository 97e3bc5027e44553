#include "fabric/disk/scribe.h"

#include "base/random.h"

namespace tenure::disk {
namespace {

constexpr uint64_t kMaxBatchBytes = 1 << 20;
// A journal grows by up to twice this beyond its snapshots, which bounds the time of a start.
constexpr uint64_t kJournalSlackBytes = 4 << 20;

}  // namespace

Scribe::Scribe(Site site, memory::Durability durability, memory::Identity identity,
               Findings findings, Witness& witness)
    : site_(std::move(site)),
      durability_(durability),
      identity_(std::move(identity)),
      witness_(witness),
      image_(std::move(findings.image)),
      witnessed_(identity_ == findings.evidence.files.identity),
      // A new incarnation has acknowledged nothing, so none of it can be missing.
      complete_(!witnessed_ || findings.evidence.files.complete) {}

Result<> Scribe::save() { return noting_failure(in_order_ ? save_batch() : put_in_order()); }

Result<> Scribe::compact() {
  if (!in_order_ || journal_->head().end < compact_at_bytes_) return {};
  return noting_failure(rewrite());
}

Result<> Scribe::stop() {
  TENURE_DISK_TRY(save());
  TENURE_DISK_TRY(save_all());
  TENURE_DISK_TRY(journal_->set_complete(true));
  witness_.shrink();
  return {};
}

Result<> Scribe::noting_failure(Result<> result) {
  in_order_ = result.has_value();
  return result;
}

// After a failed sync the kernel may have dropped the pages, and report success the next time. So
// nothing is retried: all that was not known to be synced is written again.
Result<> Scribe::put_in_order() {
  if (!logs_current()) TENURE_DISK_TRY(replay_logs());
  TENURE_DISK_TRY(rewrite());
  // Only now may the old witness go, or files that it showed to be old would be trusted again.
  if (!witnessed_) TENURE_DISK_TRY(witness_.start(identity_.incarnation));
  witnessed_ = true;
  TENURE_DISK_TRY(save_all());
  complete_ = durability_ == memory::Durability::kDisk;
  return journal_->set_complete(complete_);
}

Result<> Scribe::replay_logs() {
  Result<LogWriter> logs = LogWriter::open(site_);
  if (!logs) return tl::unexpected(logs.error());
  logs_ = std::move(*logs);

  Result<> written;
  TENURE_DISK_TRY(Journal::read(site_, [&](const Change& change) {
    const bool wanted = change.kind == Change::Kind::kLog && image_.find(change.space) != nullptr;
    if (written && wanted) written = logs_->write(change);
  }));
  if (written) written = logs_->flush();
  logs_current_ = written.has_value();
  return written;
}

Result<> Scribe::rewrite() {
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
  // A group's memories take the same writes. By chance, they do not all stop to compact at once.
  const uint64_t extra = Random(identity_.incarnation.value ^ mark.value).below(kJournalSlackBytes);
  compact_at_bytes_ = 3 * changes->size() + kJournalSlackBytes + extra;
  return {};
}

Result<> Scribe::save_batch() {
  const Result<Witness::Batch> batch = witness_.unsaved(kMaxBatchBytes);
  if (!batch) return tl::unexpected(batch.error());
  if (batch->changes.empty()) return {};

  Bytes encoded;
  for (const Change& change : batch->changes) {
    encoded += change.encoded;
    if (change.kind == Change::Kind::kLog) TENURE_DISK_TRY(logs_->write(change));
  }
  TENURE_DISK_TRY(logs_->flush());
  TENURE_DISK_TRY(journal_->append(encoded, batch->end));
  for (const Change& change : batch->changes) image_.apply(change);
  witness_.set_saved(batch->end);
  if (journal_->head().complete) synced_.store(batch->end.value, std::memory_order_release);
  return {};
}

Result<> Scribe::save_all() {
  while (witness_.saved() < witness_.written()) TENURE_DISK_TRY(save_batch());
  return {};
}

}  // namespace tenure::disk
