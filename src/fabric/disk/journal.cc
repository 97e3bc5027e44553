#include "fabric/disk/journal.h"

#include "fabric/disk/bad_sectors.h"
#include "fabric/disk/reserve.h"

namespace tenure::disk {

using memory::Condition;

Result<Journal::Reading> Journal::read(const Site& site, const OnChange& on_change) {
  const Result<std::optional<File>> opened = open_to_read(site, path(site));
  if (!opened) return tl::unexpected(opened.error());
  const std::optional<File>& file = *opened;
  if (!file) return Reading{};
  const Result<std::optional<Head>> label = read_label<Head>(site, kJournalMagic, *file);
  TENURE_DISK_TRY(label);

  const Head head = label->value_or(Head{.end = file->size()});
  ChangeReader reader(*file, kLabelBytes, head.end);
  uint64_t digest = 0;
  uint64_t sound_end = kLabelBytes;
  do {
    while (const std::optional<Change> change = reader.next()) {
      if (sound_end + change->encoded_bytes() == reader.offset()) sound_end = reader.offset();
      digest = extend_digest(digest, change->encoded);
      on_change(*change);
    }
  } while (reader.skip());
  TENURE_DISK_TRY(reader.outcome());

  if (!*label || head.identity.incarnation == Incarnation{}) {
    return Reading{Condition::kDamaged, head};
  }
  if (sound_end == head.end) {
    Reading reading{digest == head.digest ? Condition::kSound : Condition::kDamaged, head};
    TENURE_DISK_TRY(read_reserve(site, reading, on_change));
    return reading;
  }
  return Reading{sound_end < head.synced_end ? Condition::kDamaged : Condition::kTorn, head};
}

Result<Journal> Journal::create(const Site& site, memory::Identity identity, memory::Mark mark,
                                bool complete, ByteView changes) {
  Result<File> file = File::open(site.dir / "journal.new", O_WRONLY | O_CREAT | O_TRUNC);
  if (!file) return tl::unexpected(file.error());
  Journal journal(site, std::move(*file));
  const uint64_t end = kLabelBytes + changes.size();
  journal.head_ = {std::move(identity), mark, complete, end, end, extend_digest(0, changes)};
  TENURE_DISK_TRY(journal.write_label());
  TENURE_DISK_TRY(journal.file_.write(kLabelBytes, changes));
  TENURE_DISK_TRY(journal.file_.sync_data(*site.syncs));
  TENURE_DISK_TRY(journal.file_.rename(path(site)));
  TENURE_DISK_TRY(sync_directory(site.dir, *site.syncs));
  return journal;
}

Result<> Journal::check_in_place() const {
  if (!file_.has_lost_its_name() && file_.size() == head_.end) return {};
  return fail("{} was deleted or replaced by another program, and is being written anew",
              file_.path().string());
}

Result<> Journal::append(ByteView changes, memory::Mark mark) {
  TENURE_DISK_TRY(file_.write(head_.end, changes));
  head_.end += changes.size();
  head_.digest = extend_digest(head_.digest, changes);
  head_.mark = mark;
  TENURE_DISK_TRY(head_.complete ? commit() : write_label());
  // Last, since these changes count as saved only in a file that a start will read.
  return check_in_place();
}

Result<> Journal::set_complete(bool complete) {
  if (head_.complete == complete) return {};
  head_.complete = complete;
  return commit();
}

Result<> Journal::write_label() {
  return file_.write(0, make_label(site_, kJournalMagic, encode(head_)));
}

// With a single sync, the label could reach the disk before the changes that it counts. Then damage
// to the last changes that were acknowledged would look like a write that a power cut had torn.
Result<> Journal::commit() {
  if (head_.synced_end < head_.end) TENURE_DISK_TRY(sync());
  head_.synced_end = head_.end;
  TENURE_DISK_TRY(write_label());
  return sync();
}

Result<> Journal::sync() {
  Result<> synced = file_.sync_data(*site_.syncs);
  has_failed_sync_ |= !synced;
  return synced;
}

// Linux tells of a failed write-back once, perhaps to an earlier life of this host, and keeps the
// pages in its cache as if they had been written.
Result<> Journal::sync_and_verify(const Site& site) {
  const Result<File> file = File::open(path(site), O_RDONLY);
  if (!file) return tl::unexpected(file.error());
  TENURE_DISK_TRY(file->sync_data(*site.syncs));
  const Result<Bytes> on_disk = read_past_cache(path(site), file->size());
  if (!on_disk) return tl::unexpected(on_disk.error());
  if (on_disk == file->read(0, file->size())) return {};
  return fail("the disk lacks some of {}", path(site).string());
}

}  // namespace tenure::disk
