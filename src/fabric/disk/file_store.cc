#include "fabric/disk/file_store.h"

#include <algorithm>
#include <csignal>
#include <deque>
#include <random>
#include <set>

#include "base/clock.h"
#include "fabric/disk/flusher_thread.h"
#include "fabric/disk/mover.h"
#include "fabric/disk/read_thread.h"

namespace tenure::disk {
namespace {

using memory::Access;
using memory::Address;
using memory::Region;
using memory::Space;

constexpr Duration kLookAtWitnessEvery = 100ms;

Incarnation random_incarnation() {
  std::random_device device;
  return Incarnation(std::uniform_int_distribution<uint64_t>(1)(device));
}

std::vector<memory::Buffer> buffers_in(const Witness::Batch& batch) {
  std::set<memory::Buffer> buffers;
  for (const Change& change : batch.changes) {
    if (change.kind != Change::Kind::kBuffer0 && change.kind != Change::Kind::kBuffer1) continue;
    buffers.insert({change.space, change.address().region});
  }
  return {buffers.begin(), buffers.end()};
}

// Serves keys and buffers from an image, and logs from their files with what is unsaved laid over,
// or from the archive.
class WitnessedStore final : public FileStore {
 public:
  WitnessedStore(const Site& site, memory::Durability durability, memory::Identity identity,
                 Findings findings, File lock, std::unique_ptr<Witness> witness,
                 const Witness::Batch& unsaved, Wake wake)
      : lock_(std::move(lock)),
        site_(site),
        durability_(durability),
        identity_(std::move(identity)),
        kept_(identity_ == findings.evidence.files.identity),
        was_complete_(kept_ && findings.evidence.files.complete),
        wake_(wake),
        witness_(std::move(witness)),
        image_(findings.image),
        logs_(site),
        flusher_(site, durability, identity_, std::move(findings), *witness_, lock_),
        thread_(flusher_, *witness_, durability, wake) {
    // The first move may be known only to the witness.
    const bool in_use =
        image_.archived_bytes() > 0 ||
        std::ranges::count(unsaved.changes, Change::Kind::kArchived, &Change::kind) > 0;
    if (in_use || !site_.archive.empty()) archive_.emplace(site_, in_use, std::move(wake));
    if (!site_.archive.empty()) mover_.emplace(site_, image_, *archive_);
    for (const Change& change : unsaved.changes) apply(change);
    // A full disk lets it sync nothing more, and readers must know what it has acknowledged.
    if (failing() && was_complete_ && Journal::sync_and_verify(site_)) {
      found_unsynced_ = buffers_in(unsaved);
    }
  }

  const memory::Identity& identity() const override { return identity_; }
  memory::Origin found() const override { return kept_ ? memory::Origin::kKept : identity_.origin; }
  std::string trouble() const override {
    return lacks_witness_ ? fmt::format(
                                "the witness {} is gone, and cannot be made anew; make room there, "
                                "or restart this memory host",
                                site_.witness.string())
                          : thread_.trouble();
  }
  std::string archive_trouble() const override { return archive_ ? archive_->trouble() : ""; }
  Result<> stop() override { return thread_.stop(); }

  uint32_t spaces() const override { return static_cast<uint32_t>(image_.spaces().size()); }

  std::optional<memory::Key> highest_key(Space space) const override {
    const Image::Entry* entry = image_.find(space);
    return entry ? std::optional(entry->highest_key) : std::nullopt;
  }

  uint64_t size(Space space, Region region) const override {
    const Image::Entry* entry = image_.find(space);
    if (entry == nullptr) return 0;
    return region == Region::kLog ? entry->log_bytes : buffer(*entry, region).size();
  }

  Access prepare(Address from, uint64_t length) override {
    Access worst = Access::kDone;
    for (const Range& part : archived_in(from, length)) {
      worst = std::max(worst, archive_->load({from.space, part.lower()}, boost::icl::length(part)));
    }
    return worst;
  }

  Access read(Address from, std::span<char> into) override {
    if (from.region == Region::kLog) return read_log(from, into);
    buffer(*image_.find(from.space), from.region).copy(into.data(), into.size(), from.offset);
    return Access::kDone;
  }

  uint64_t inventory() const override {
    return flusher_.truncations().version() + (archive_ ? archive_->inventory() : 0);
  }

  std::optional<memory::Loss> next_loss(Space space, uint64_t from) const override {
    const Ranges archived = archived_in({space, Region::kLog, from}, memory::kMaxLogBytes - from);
    std::optional<Ranges> lost = archived.empty() ? Ranges() : archive_->lacking(space, archived);
    if (!lost) return std::nullopt;
    *lost += flusher_.truncations().of(space) - archived - Range(0, from);
    return lost->empty() ? memory::Loss{}
                         : memory::Loss{lost->begin()->lower(), lost->begin()->upper()};
  }

  Access write(Address to, ByteView piece) override {
    const Access access = make(Change::of_write(to, piece));
    if (access == Access::kDone) move_history();
    return access;
  }
  Access raise_key(Space space, memory::Key key) override {
    return make(Change::of_key(space, key));
  }

  void tend() override {
    if (!flusher_.has_begun()) return;
    look_at_witness();
    move_history();
  }

  memory::Durability durability() const override { return durability_; }
  memory::Mark written() const override { return witness_->written(); }
  memory::Mark synced() const override { return flusher_.synced(); }
  std::optional<std::vector<memory::Buffer>> found_unsynced() const override {
    return found_unsynced_;
  }
  void sync() override { thread_.hurry(); }
  bool failing() const override { return thread_.failing() || lacks_witness_; }
  memory::DiskState disk() const override {
    memory::DiskState disk = thread_.disk();
    disk.free_bytes = flusher_.room().free_bytes;
    disk.sync_time = site_.syncs->usual(clock_now());
    disk.latest_sync_time = site_.syncs->latest(clock_now());
    if (archive_) disk.archive = archive_->state();
    return disk;
  }
  bool short_of_room() const override {
    const memory::Mark saved = witness_->saved();
    uint64_t unsaved_bytes = 0;
    for (const Change& change : unsaved_log_writes_) {
      if (change.mark >= saved) unsaved_bytes += change.data.size();
    }
    return flusher_.room().is_short(unsaved_bytes);
  }

 private:
  static const Bytes& buffer(const Image::Entry& entry, Region region) {
    return entry.buffers[region == Region::kBuffer1];
  }

  Ranges archived_in(Address from, uint64_t length) const {
    const Image::Entry* entry = image_.find(from.space);
    if (from.region != Region::kLog || entry == nullptr) return {};
    return entry->archived & Range(from.offset, from.offset + length);
  }

  // Without its witness a host that is killed loses its vote, and with memory durability its last
  // writes. A start finds that out, so no write has to wait for this look.
  void look_at_witness() {
    const Instant now = clock_now();
    if (now < look_at_witness_at_) return;
    look_at_witness_at_ = now + kLookAtWitnessEvery;
    const bool lacks = !witness_->keep_in_place();
    if (lacks_witness_.exchange(lacks) != lacks) wake_();
  }

  // A move is a change like any other, so it has its place among the writes, and a crash before it
  // is saved leaves the log's own bytes in force. But a full disk does not refuse it.
  void move_history() {
    if (!mover_ || !flusher_.has_begun()) return;
    if (const std::optional<LogOffset> chunk =
            mover_->advance(flusher_.logs_synced(), clock_now())) {
      record(Change::of_archived(chunk->space, chunk->offset, kArchiveChunkBytes));
    }
  }

  Access make(Change change) { return failing() ? Access::kFailed : record(change); }

  Access record(Change change) {
    const Access access = witness_->append(change);
    if (access == Access::kDone) apply(change);
    if (witness_->take_lap_ended() || access == Access::kBusy) thread_.hurry();
    return access;
  }

  void apply(const Change& change) {
    image_.apply(change);
    if (change.kind != Change::Kind::kLog) return;
    forget_saved();
    unsaved_log_writes_.push_back(change);
    if (mover_) mover_->note_write(change);
  }

  void forget_saved() {
    const memory::Mark saved = witness_->saved();
    while (!unsaved_log_writes_.empty() && unsaved_log_writes_.front().mark < saved) {
      logs_.forget(unsaved_log_writes_.front().address(), unsaved_log_writes_.front().data.size());
      unsaved_log_writes_.pop_front();
    }
  }

  Access read_log(Address from, std::span<char> into) {
    const Ranges archived = archived_in(from, into.size());
    if (length(archived) < into.size()) {
      if (const Access access = read_local(from, into); access != Access::kDone) return access;
    }
    for (const Range& part : archived) {
      const Access access = archive_->read({from.space, part.lower()},
                                           into.subspan(part.lower() - from.offset, length(part)));
      if (access != Access::kDone) return access;
    }
    return Access::kDone;
  }

  Access read_local(Address from, std::span<char> into) {
    // First, so that a write which is saved during the read is still laid over it.
    forget_saved();
    const std::shared_ptr<const Flusher::Writes> in_doubt = flusher_.in_doubt();
    if (std::exchange(in_doubt_, in_doubt) != in_doubt) logs_.forget_all();
    const uint64_t truncations = flusher_.truncations().version();
    if (std::exchange(truncations_, truncations) != truncations) logs_.forget_all();
    if (const Access access = logs_.read(from, into); access != Access::kDone) return access;
    const auto lay_over = [&](Address to, ByteView data) {
      const uint64_t begin = std::max(from.offset, to.offset);
      const uint64_t end = std::min(from.offset + into.size(), to.offset + data.size());
      if (to.space != from.space || begin >= end) return;
      data.copy(into.data() + (begin - from.offset), end - begin, begin - to.offset);
    };
    if (in_doubt) {
      for (const memory::Write& write : *in_doubt) lay_over(write.to, write.data);
    }
    for (const Change& change : unsaved_log_writes_) lay_over(change.address(), change.data);
    return Access::kDone;
  }

  const File lock_;
  const Site site_;
  const memory::Durability durability_;
  const memory::Identity identity_;
  const bool kept_;
  const bool was_complete_;
  std::optional<std::vector<memory::Buffer>> found_unsynced_;
  const Wake wake_;
  const std::unique_ptr<Witness> witness_;
  Instant look_at_witness_at_ = kLongAgo;
  std::atomic<bool> lacks_witness_ = false;
  Image image_;
  ReadThread logs_;
  std::shared_ptr<const Flusher::Writes> in_doubt_;  // As of the last read.
  uint64_t truncations_ = 0;                         // Likewise, their version.
  std::deque<Change> unsaved_log_writes_;            // Their data lies in the witness.
  Flusher flusher_;
  FlusherThread thread_;
  std::optional<Archive> archive_;
  std::optional<Mover> mover_;
};

}  // namespace

Result<std::unique_ptr<FileStore>> FileStore::open(const Site& site, memory::Durability durability,
                                                   Wake wake) {
  std::signal(SIGXFSZ, SIG_IGN);
  TENURE_DISK_TRY(check_apart(site));
  Result<File> lock = lock_directory(site.dir);
  if (!lock) return tl::unexpected(lock.error());
  Result<Findings> findings = inspect_patiently(site);
  if (!findings) return tl::unexpected(findings.error());
  Result<std::unique_ptr<Witness>> witness = Witness::open(site);
  if (!witness) return tl::unexpected(witness.error());

  const memory::Evidence::Files& files = findings->evidence.files;
  memory::Identity identity =
      memory::judge(findings->evidence, random_incarnation(), findings->image.buffers());
  if (identity == files.identity) {
    TENURE_DISK_TRY((*witness)->resume(findings->journal_mark, files.mark));
  }
  const Result<Witness::Batch> unsaved = (*witness)->unsaved(2 * Witness::kHalfBytes);
  if (!unsaved) return tl::unexpected(unsaved.error());
  return std::make_unique<WitnessedStore>(site, durability, std::move(identity),
                                          std::move(*findings), std::move(*lock),
                                          std::move(*witness), *unsaved, std::move(wake));
}

}  // namespace tenure::disk
