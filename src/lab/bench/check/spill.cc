#include "lab/bench/check/spill.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <filesystem>

#include "base/check.h"

namespace tenure::bench {
namespace {

constexpr size_t kChunkBytes = 8 << 20;

size_t round_up(size_t bytes, size_t unit) { return (bytes + unit - 1) / unit * unit; }

}  // namespace

Spill::Spill() {
  std::error_code ignored;  // Then open fails, and RAM is used.
  file_ = Descriptor(::open(std::filesystem::temp_directory_path(ignored).c_str(),
                            O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
}

void* Spill::allocate(size_t bytes) {
  if (chunks_.empty() || used_bytes_ + bytes > chunks_.back().memory.bytes().size()) {
    add_chunk(round_up(bytes, kChunkBytes));
  }
  void* place = chunks_.back().memory.bytes().data() + used_bytes_;
  used_bytes_ += round_up(bytes, kAlignment);
  return place;
}

void Spill::add_chunk(size_t bytes) {
  // Look-ups have brought old pages back. They stay in the file.
  for (const Chunk& chunk : chunks_) {
    if (chunk.in_file)
      ::madvise(chunk.memory.bytes().data(), chunk.memory.bytes().size(), MADV_DONTNEED);
  }
  const auto offset = static_cast<off_t>(file_bytes_);
  const bool in_file = ::fallocate(file_.get(), 0, offset, static_cast<off_t>(bytes)) == 0;
  Result<Mapping> memory =
      in_file ? Mapping::of(file_, bytes, file_bytes_) : Mapping::anonymous(bytes);
  TENURE_CHECK(memory.has_value());
  if (in_file) file_bytes_ += bytes;
  chunks_.push_back({*std::move(memory), in_file});
  used_bytes_ = 0;
}

}  // namespace tenure::bench
