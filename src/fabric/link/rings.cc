#include "fabric/link/rings.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <atomic>

namespace tenure::fabric {
namespace {

// A ring holds chunks. Each starts on a cache line, with a word that gives its size. The word after
// the last chunk is 0, so a reader polls the very line in which a short chunk will arrive.
constexpr size_t kLine = 64;
constexpr size_t kWord = sizeof(uint64_t);
constexpr uint64_t kRewind = ~uint64_t{0};  // In place of a size: go on at offset 0.
constexpr size_t kMaxChunk = 32 << 10;

constexpr size_t kPage = 4096;
constexpr size_t kControlBytes = 4 * kLine;
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

// What a sleeper waits for.
constexpr uint32_t kBytes = 1;
constexpr uint32_t kRoom = 2;

constexpr size_t footprint(size_t chunk_bytes) {
  return (kWord + chunk_bytes + kLine - 1) / kLine * kLine;
}

Descriptor new_doorbell() { return Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)); }

}  // namespace

// Its reader writes the first two fields, and its writer the rest.
struct alignas(kPage) Rings::Ring {
  alignas(2 * kLine) std::atomic<uint64_t> read;
  alignas(2 * kLine) std::atomic<uint32_t> reader_awaits;
  alignas(2 * kLine) uint64_t words[kCapacity / kWord];

  std::atomic_ref<uint64_t> size_at(uint64_t position) {
    return std::atomic_ref(words[position % kCapacity / kWord]);
  }
  char* chunk_at(uint64_t position) {
    return reinterpret_cast<char*>(words) + position % kCapacity + kWord;
  }
};

Rings::Rings(Mapping memory, size_t side, Descriptor doorbell, Descriptor their_doorbell)
    : memory_(std::move(memory)),
      out_(&memory_.as<std::array<Ring, 2>>()[side]),
      in_(&memory_.as<std::array<Ring, 2>>()[1 - side]),
      doorbell_(std::move(doorbell)),
      their_doorbell_(std::move(their_doorbell)) {
  static_assert(offsetof(Ring, words) == kControlBytes);
}

Result<Rings> Rings::create() {
  Descriptor file(memfd_create("tenure-rings", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  Descriptor doorbell = new_doorbell();
  Descriptor their_doorbell = new_doorbell();
  if (!file || !doorbell || !their_doorbell || ftruncate(file.get(), 2 * sizeof(Ring)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) {
    return fail("cannot make rings: {}; raise the limit on open files", last_error());
  }
  auto memory = map_whole(file, 2 * sizeof(Ring));
  if (!memory) return fail("cannot make rings: {}", memory.error());
  Rings rings(std::move(*memory), 0, std::move(doorbell), std::move(their_doorbell));
  rings.file_ = std::move(file);
  return rings;
}

Result<Rings> Rings::join(std::vector<Descriptor> offer) {
  if (offer.size() != 3) return fail("its rings did not arrive; raise the limit on open files");
  const int seals = fcntl(offer[0].get(), F_GET_SEALS);
  if (seals < 0 || (seals & kSeals) != kSeals) return fail("it offered rings that are not sealed");
  auto memory = map_whole(offer[0], 2 * sizeof(Ring));
  if (!memory) return fail("cannot use its rings: {}", memory.error());
  return Rings(std::move(*memory), 1, std::move(offer[1]), std::move(offer[2]));
}

std::optional<size_t> Rings::write(ByteView bytes) {
  size_t done = 0;
  while (done < bytes.size()) {
    const size_t wanted = std::min(bytes.size() - done, kMaxChunk);
    const uint64_t end = written_ + footprint(wanted) + kLine;
    const bool leaves_first_page =
        kControlBytes + written_ % kCapacity + footprint(wanted) + kLine > kPage;
    if ((leaves_first_page || end > read_by_peer_ + kCapacity) && !learn_progress()) return {};
    if (leaves_first_page) rewind_if_due(wanted);

    // One line is always kept for the word that follows the chunk.
    const size_t room =
        std::min(kCapacity - written_ % kCapacity, read_by_peer_ + kCapacity - written_) - kLine;
    if (room == 0) break;
    const size_t size = std::min(wanted, room - kWord);
    out_->size_at(written_ + footprint(size)).store(0, std::memory_order_relaxed);
    // The reader keeps taking the first line back, so that one is written last and in one go.
    const size_t first = std::min(size, kLine - kWord);
    std::memcpy(out_->chunk_at(written_) + first, bytes.data() + done + first, size - first);
    std::atomic_signal_fence(std::memory_order_release);
    std::memcpy(out_->chunk_at(written_), bytes.data() + done, first);
    out_->size_at(written_).store(size, std::memory_order_release);
    written_ += footprint(size);
    done += size;
    news_ |= kBytes;
  }
  return done;
}

bool Rings::learn_progress() {
  const uint64_t read = out_->read.load(std::memory_order_acquire);
  if (read < read_by_peer_ || read > written_ || read % kLine != 0) return false;
  read_by_peer_ = read;
  return true;
}

// A ring that has been emptied starts again at once. So the pages that it ever touches follow its
// largest burst and not its capacity, and most rings stay within their first.
void Rings::rewind_if_due(size_t chunk_bytes) {
  const size_t offset = written_ % kCapacity;
  const uint64_t lap = written_ - offset;
  const bool must = offset + kLine == kCapacity && read_by_peer_ > lap;
  const bool may = read_by_peer_ == written_ && offset >= footprint(chunk_bytes) + kLine;
  if (!must && !may) return;
  out_->size_at(0).store(0, std::memory_order_relaxed);
  out_->size_at(written_).store(kRewind, std::memory_order_release);
  written_ = lap + kCapacity;
  news_ |= kBytes;
}

std::optional<bool> Rings::read(absl::FunctionRef<void(ByteView)> take) {
  const uint64_t start = read_;
  while (read_ - start < kCapacity) {
    const uint64_t size = in_->size_at(read_).load(std::memory_order_acquire);
    if (size == 0) break;
    const size_t left = kCapacity - read_ % kCapacity;
    if (size == kRewind) {
      read_ += left;
    } else {
      if (size > left - kWord) return {};
      // All at once, with the word that follows, instead of one cache miss after another.
      for (size_t at = kLine; at <= std::min(footprint(size), kPage); at += kLine) {
        __builtin_prefetch(in_->chunk_at(read_ + at));
      }
      take({in_->chunk_at(read_), size});
      read_ += footprint(size);
    }
    in_->read.store(read_, std::memory_order_release);
    news_ |= kRoom;
  }
  return read_ != start;
}

// Here and in sleep(), each side stores, fences and then loads, so one of them sees the other.
void Rings::notify() {
  if (news_ == 0) return;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (out_->reader_awaits.load(std::memory_order_relaxed) & std::exchange(news_, 0)) {
    out_->reader_awaits.store(0);
    eventfd_write(their_doorbell_.get(), 1);
  }
}

bool Rings::sleep(bool wants_room) {
  notify();
  in_->reader_awaits.store(kBytes | (wants_room ? kRoom : 0), std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return in_->size_at(read_).load(std::memory_order_relaxed) == 0 &&
         (!wants_room || out_->read.load(std::memory_order_relaxed) == read_by_peer_);
}

bool Rings::has_input() const { return in_->size_at(read_).load(std::memory_order_relaxed) != 0; }

void Rings::wake() { in_->reader_awaits.store(0, std::memory_order_relaxed); }

}  // namespace tenure::fabric
