#include "lab/bench/check/spill.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>

#include "base/check.h"

namespace tenure::bench {
namespace {

constexpr size_t kChunkBytes = 8 << 20;

size_t round_up(size_t bytes, size_t unit) { return (bytes + unit - 1) / unit * unit; }

}  // namespace

Spill::Spill() {
  std::error_code ignored;  // Then open fails, and RAM is used.
  file_ = ::open(std::filesystem::temp_directory_path(ignored).c_str(),
                 O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
}

Spill::~Spill() {
  for (const Chunk& chunk : chunks_) ::munmap(chunk.start, chunk.bytes);
  if (file_ >= 0) ::close(file_);
}

void* Spill::allocate(size_t bytes) {
  if (chunks_.empty() || used_bytes_ + bytes > chunks_.back().bytes) {
    add_chunk(round_up(bytes, kChunkBytes));
  }
  void* place = chunks_.back().start + used_bytes_;
  used_bytes_ += round_up(bytes, kAlignment);
  return place;
}

void Spill::add_chunk(size_t bytes) {
  // Look-ups have brought old pages back. They stay in the file.
  for (const Chunk& chunk : chunks_) {
    if (chunk.in_file) ::madvise(chunk.start, chunk.bytes, MADV_DONTNEED);
  }
  const auto offset = static_cast<off_t>(file_bytes_);
  const bool in_file = ::fallocate(file_, 0, offset, static_cast<off_t>(bytes)) == 0;
  constexpr int kAccess = PROT_READ | PROT_WRITE;
  void* start = in_file ? ::mmap(nullptr, bytes, kAccess, MAP_SHARED, file_, offset)
                        : ::mmap(nullptr, bytes, kAccess, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TENURE_CHECK(start != MAP_FAILED);
  if (in_file) file_bytes_ += bytes;
  chunks_.push_back({static_cast<std::byte*>(start), bytes, in_file});
  used_bytes_ = 0;
}

}  // namespace tenure::bench
