#include "fabric/disk/witness.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/check.h"

namespace tenure::disk {
namespace {

using memory::Access;
using memory::Mark;

constexpr uint64_t kWrittenOffset = kLabelBytes;
constexpr uint64_t kSavedOffset = kLabelBytes + 64;
constexpr uint64_t kHalvesOffset = 4096;
constexpr uint64_t kFileBytes = kHalvesOffset + 2 * Witness::kHalfBytes;

// RAM is taken and given back in such steps. A half always keeps enough for an ordinary lap.
constexpr uint64_t kStepBytes = 32 << 10;
// The end of each half is kept for moves to the archive, which a full disk waits for.
constexpr uint64_t kBytesForMoves = 64 << 10;
constexpr uint64_t kRestingBytes = 2 * Witness::kLapBytes;
constexpr uint64_t kMaxReleaseBytes = 1 << 20;

// A mark counts whole laps as if they had filled their half.
uint64_t within_half(Mark mark) { return mark.value % Witness::kHalfBytes; }
uint64_t half_of(Mark mark) { return mark.value / Witness::kHalfBytes % 2; }
uint64_t room_after(Mark mark) { return Witness::kHalfBytes - within_half(mark); }
Mark lap_start(Mark mark) { return mark - within_half(mark); }
uint64_t offset_of(Mark mark) { return kHalvesOffset + mark.value % (2 * Witness::kHalfBytes); }

Mark mark_after(const Change& change) {
  const bool lap = change.kind == Change::Kind::kLap;
  return change.mark + (lap ? room_after(change.mark) : change.encoded_bytes());
}

uint64_t whole_steps(uint64_t bytes) { return (bytes + kStepBytes - 1) / kStepBytes * kStepBytes; }

Mark read_mark(const File& file, uint64_t offset) {
  return Mark(Reader(file.read(offset, sizeof(uint64_t)).value_or(Bytes())).fixed<uint64_t>());
}

// Follows the changes as far as they are sound, which may be one beyond the count if the host was
// killed just then. So a count that damage has lowered loses nothing.
Mark replay(const File& file, Mark mark, const OnChange& on_change) {
  for (bool next_lap = true; next_lap;) {
    next_lap = false;
    ChangeReader reader(file, offset_of(mark), offset_of(mark) + room_after(mark));
    for (std::optional<Change> change; !next_lap && (change = reader.next());) {
      if (change->mark != mark) break;
      on_change(*change);
      mark = mark_after(*change);
      next_lap = within_half(mark) == 0;
    }
  }
  return mark;
}

// Anybody may take a name in /dev/shm once it is free.
Result<> make_own_directory(const std::filesystem::path& dir) {
  TENURE_DISK_TRY(make_directory(dir));
  struct stat status {};
  if (::lstat(dir.c_str(), &status) == 0 && status.st_uid == ::geteuid()) return {};
  return fail("{} now belongs to another user; restart this memory host", dir.string());
}

}  // namespace

Result<std::optional<Witness::State>> Witness::hear(const Site& site, const Journal::Head& head,
                                                    const OnChange& on_change) {
  std::error_code ignored;
  if (!std::filesystem::exists(site.witness, ignored)) return std::nullopt;
  const Result<File> file = File::open(site.witness, O_RDONLY);
  if (!file) return tl::unexpected(file.error());
  const auto incarnation = read_label<Incarnation>(site, kWitnessMagic, *file);
  if (!incarnation) return tl::unexpected(incarnation.error());
  if (!*incarnation) return std::nullopt;

  State witness_state{**incarnation, read_mark(*file, kWrittenOffset), head.mark};
  if (witness_state.incarnation != head.identity.incarnation) return witness_state;
  const bool cut_short = file->size() < kFileBytes;
  if (cut_short || head.mark >= read_mark(*file, kSavedOffset)) {
    witness_state.reached = replay(*file, head.mark, on_change);
    witness_state.damaged = cut_short || witness_state.reached < witness_state.written ||
                            head.mark > witness_state.written;
    witness_state.written = witness_state.reached;
  }
  return witness_state;
}

Result<std::unique_ptr<Witness>> Witness::open(const Site& site) {
  std::error_code ignored;
  std::filesystem::create_directories(site.witness.parent_path(), ignored);
  Result<File> file = File::open(site.witness, O_RDWR | O_CREAT | O_NOFOLLOW);
  if (!file) return tl::unexpected(file.error());
  TENURE_DISK_TRY(file->lock());
  if (file->size() < kFileBytes) {
    // Made whole again, a witness that was cut short must not pass for a sound one.
    if (file->size() >= kLabelBytes) TENURE_DISK_TRY(file->write(kWrittenOffset, Bytes(8, '\xff')));
    TENURE_DISK_TRY(file->resize(kFileBytes));
  }
  if (::fallocate(file->descriptor().get(), 0, 0, kHalvesOffset) != 0)
    return file->error("make room in");
  // A mapping of the locked descriptor would keep the lock for as long as run_apart() hangs.
  const Result<File> unlocked = File::open(site.witness, O_RDWR | O_NOFOLLOW);
  if (!unlocked) return tl::unexpected(unlocked.error());
  Result<Mapping> mapping = Mapping::of(unlocked->descriptor(), kFileBytes);
  if (!mapping) return tl::unexpected(mapping.error());
  return std::unique_ptr<Witness>(new Witness(site, std::move(*file), std::move(*mapping)));
}

Witness::Witness(Site site, File file, Mapping mapping)
    : site_(std::move(site)), file_(std::move(file)), mapping_(std::move(mapping)) {}

// The label and the counts change in one write, so there is no instant without a witness.
Result<> Witness::start(Incarnation incarnation) {
  if (!release(0, 0) || !release(1, 0)) return file_.error("empty");
  Bytes page = make_label(site_, kWitnessMagic, encode(incarnation));
  page.resize(kHalvesOffset);
  return file_.write(0, page);
}

Result<> Witness::resume(Mark saved, Mark written) {
  publish(kWrittenOffset, written_, written);
  publish(kSavedOffset, saved_, saved);
  // An earlier run may have taken more RAM than these changes lie in.
  const uint64_t other = 1 - half_of(written);
  if (saved >= lap_start(written)) release(other, 0);
  release(half_of(written), whole_steps(within_half(written)));
  halves_ = {};
  if (!reserve(written, kChangeHeadBytes)) return file_.error("make room in");
  return {};
}

// Only this thread writes changes, so the other sees the same bytes before and after the move. If
// it saves some meanwhile, the new file's count of those is too low, which is harmless.
Result<> Witness::keep_in_place() {
  if (!file_.has_lost_its_name()) return {};
  const Result<Batch> rest = unsaved(2 * kHalfBytes);
  if (!rest) return tl::unexpected(rest.error());
  TENURE_DISK_TRY(make_own_directory(site_.witness.parent_path()));
  const std::filesystem::path draft = site_.witness.string() + ".new";
  Result<File> file = File::open(draft, O_RDWR | O_CREAT | O_TRUNC | O_NOFOLLOW);
  if (!file) return tl::unexpected(file.error());
  TENURE_DISK_TRY(file->lock());
  TENURE_DISK_TRY(file->resize(kFileBytes));
  Bytes page(at(0), kSavedOffset);
  put_fixed(page, saved().value);
  page.resize(kHalvesOffset);
  TENURE_DISK_TRY(file->write(0, page));
  for (const Change& change : rest->changes) {
    TENURE_DISK_TRY(file->write(offset_of(change.mark), change.encoded));
  }
  for (uint64_t half = 0; half < halves_.size(); ++half) {
    const uint64_t bytes = halves_[half].reserved_bytes;
    if (bytes > 0 &&
        ::fallocate(file->descriptor().get(), 0, kHalvesOffset + half * kHalfBytes, bytes) != 0) {
      return file->error("make room in");
    }
  }
  // As in open(), the descriptor that is mapped is not the one that is locked.
  const Result<File> unlocked = File::open(draft, O_RDWR | O_NOFOLLOW);
  if (!unlocked) return tl::unexpected(unlocked.error());
  TENURE_DISK_TRY(file->rename(site_.witness));
  TENURE_CHECK(::mmap(at(0), kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                      unlocked->descriptor().get(), 0) != MAP_FAILED);
  file_ = std::move(*file);
  publish(kWrittenOffset, written_, written());
  return {};
}

Access Witness::append(Change& change) {
  // There is always room left for the change that ends a lap.
  const uint64_t bytes = change.encoded_bytes() + kChangeHeadBytes;
  const Mark mark = written();
  const bool lap_is_over = within_half(mark) >= kLapBytes || !reserve(mark, bytes);
  if (lap_is_over && within_half(mark) > 0 && saved() >= lap_start(mark)) end_lap();
  if (change.kind != Change::Kind::kArchived && bytes + kBytesForMoves > room_after(written())) {
    return Access::kBusy;
  }
  if (!reserve(written(), bytes)) {
    if (saved() < written()) return Access::kBusy;
    // The storage is full. The idle half may hold what this one lacks.
    release(1 - half_of(written()), 0);
    if (!reserve(written(), bytes)) return Access::kFailed;
  }

  // What an earlier lap left behind this change must never be taken for the next one.
  std::memset(at(offset_of(written()) + change.encoded_bytes()), 0, kChangeHeadBytes);
  put(change);
  return Access::kDone;
}

void Witness::put(Change& change) {
  change.mark = written();
  char* out = at(offset_of(change.mark));
  encode_change(change, out);
  change.data = ByteView(out + kChangeHeadBytes, change.data.size());
  publish(kWrittenOffset, written_, mark_after(change));
}

void Witness::end_lap() {
  halves_[half_of(written())].used_bytes = within_half(written());
  Change lap{.kind = Change::Kind::kLap};
  put(lap);
  lap_ended_ = true;

  // RAM goes back by degrees: bursts come again, and giving back much at once takes long.
  const Half& half = halves_[half_of(written())];
  const uint64_t needed = std::max(kRestingBytes, whole_steps(half.used_bytes));
  if (half.reserved_bytes <= needed) return;
  const uint64_t spare =
      std::min(whole_steps((half.reserved_bytes - needed) / 8), kMaxReleaseBytes);
  release(half_of(written()), half.reserved_bytes - spare);
}

// Touching a page that the storage has no room for would raise SIGBUS, so it is asked first.
bool Witness::reserve(Mark from, uint64_t bytes) {
  Half& half = halves_[half_of(from)];
  if (within_half(from) + bytes <= half.reserved_bytes) return true;
  if (bytes > room_after(from)) return false;
  const uint64_t begin = offset_of(lap_start(from)) + half.reserved_bytes;
  const uint64_t length = whole_steps(within_half(from) + bytes) - half.reserved_bytes;
  if (::fallocate(file_.descriptor().get(), 0, begin, length) != 0) return false;
  ::madvise(at(begin), length, MADV_POPULATE_WRITE);
  half.reserved_bytes += length;
  return true;
}

bool Witness::release(uint64_t half, uint64_t kept_bytes) {
  halves_[half].reserved_bytes = kept_bytes;
  return ::fallocate(file_.descriptor().get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                     kHalvesOffset + half * kHalfBytes + kept_bytes, kHalfBytes - kept_bytes) == 0;
}

Result<Witness::Batch> Witness::unsaved(uint64_t limit_bytes) const {
  Batch batch{.end = saved()};
  const Mark last = written();
  for (uint64_t bytes = 0; batch.end < last && bytes < limit_bytes;) {
    const std::optional<Change> change =
        parse_change(ByteView(at(offset_of(batch.end)), room_after(batch.end)));
    if (!change || change->mark != batch.end) {
      return fail("the witness {} is damaged; restart this memory host", site_.witness.string());
    }
    batch.changes.push_back(*change);
    batch.end = mark_after(*change);
    bytes += change->encoded_bytes();
  }
  return batch;
}

void Witness::set_saved(Mark mark) { publish(kSavedOffset, saved_, mark); }

void Witness::shrink() {
  release(0, 0);
  release(1, 0);
}

void Witness::publish(uint64_t file_offset, std::atomic<uint64_t>& copy, Mark mark) {
  std::atomic_ref(*reinterpret_cast<uint64_t*>(at(file_offset)))
      .store(mark.value, std::memory_order_release);
  copy.store(mark.value, std::memory_order_release);
}

}  // namespace tenure::disk
