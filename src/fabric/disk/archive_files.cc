#include "fabric/disk/archive_files.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <zstd.h>

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "fabric/disk/bad_sectors.h"
#include "fabric/disk/label.h"
#include "fabric/disk/log_files.h"

namespace tenure::disk {
namespace {

constexpr int kCompressionLevel = 3;
// To open every file of a large archive takes long, so most listings leave the older ones alone.
constexpr size_t kOpenedPerListing = 64;
constexpr int kMostSampledFiles = 16;

struct ChunkLabel {
  struct Block {
    uint32_t from = 0;  // In the file.
    uint32_t size = 0;
    uint64_t checksum = 0;  // Of its bytes as they lie in the log.
    TENURE_FIELDS(from, size, checksum)
  };

  memory::Space space;
  uint64_t offset = 0;
  std::vector<Block> blocks;
  TENURE_FIELDS(space, offset, blocks)
};

Bytes pack(const Site& site, LogOffset chunk, ByteView bytes) {
  ChunkLabel label{chunk.space, chunk.offset};
  Bytes file(kLabelBytes, '\0');
  for (; !bytes.empty(); bytes.remove_prefix(kArchiveBlockBytes)) {
    const ByteView block = bytes.substr(0, kArchiveBlockBytes);
    const auto from = static_cast<uint32_t>(file.size());
    file.resize(from + ZSTD_compressBound(block.size()));
    const size_t size = ZSTD_compress(file.data() + from, file.size() - from, block.data(),
                                      block.size(), kCompressionLevel);
    TENURE_CHECK(!ZSTD_isError(size));
    file.resize(from + size);
    label.blocks.push_back({from, static_cast<uint32_t>(size), checksum(block, 0)});
  }
  return file.replace(0, kLabelBytes, make_label(site, kChunkMagic, encode(label)));
}

Result<std::optional<Bytes>> unpack(const Site& site, const File& file, LogOffset block) {
  const auto label = read_label<ChunkLabel>(site, kChunkMagic, file);
  if (!label) return tl::unexpected(label.error());
  if (!*label || (*label)->space != block.space) return std::nullopt;
  const uint64_t index = (block.offset - (*label)->offset) / kArchiveBlockBytes;
  if (index >= (*label)->blocks.size()) return std::nullopt;

  const auto [from, size, sum] = (*label)->blocks[index];
  const Result<Bytes> packed =
      file.read(from, std::min<uint64_t>(size, ZSTD_compressBound(kArchiveBlockBytes)));
  if (!packed) return tl::unexpected(packed.error());
  Bytes bytes(kArchiveBlockBytes, '\0');
  const size_t length = ZSTD_decompress(bytes.data(), bytes.size(), packed->data(), packed->size());
  if (length != bytes.size() || checksum(bytes, 0) != sum) return std::nullopt;
  return bytes;
}

Result<> verify(const Site& site, const File& file, LogOffset chunk, ByteView bytes) {
  // So that the storage answers, and not this machine's cache.
  ::posix_fadvise(file.descriptor().get(), 0, 0, POSIX_FADV_DONTNEED);
  for (uint64_t done = 0; done < bytes.size(); done += kArchiveBlockBytes) {
    const auto block = unpack(site, file, {chunk.space, chunk.offset + done});
    if (!block) return tl::unexpected(block.error());
    if (*block != bytes.substr(done, kArchiveBlockBytes)) {
      return fail("{} does not read back as it was written", file.path().string());
    }
  }
  return {};
}

// A file that cannot be read now may well be whole.
bool is_cut_short(const Site& site, LogOffset chunk) {
  const Result<File> file = File::open(chunk_path(site, chunk), O_RDONLY);
  if (!file) return false;
  const auto label = read_label<ChunkLabel>(site, kChunkMagic, *file);
  return label && (!*label || std::ranges::any_of((*label)->blocks, [&](const auto& block) {
           return block.from + block.size > file->size();
         }));
}

Result<Ranges> list_chunks_of(const Site& site, LogPart part, const Ranges& found_before) {
  const std::filesystem::path dir = log_path(archive_folder(site), part);
  std::vector<uint64_t> offsets;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(dir, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    uint64_t offset = 0;
    std::from_chars(name.data(), name.data() + name.size(), offset);
    if (chunk_path(site, {part.space, offset}) == entry->path()) offsets.push_back(offset);
  }
  if (error) return fail("cannot list {}: {}", dir.string(), error.message());

  std::ranges::sort(offsets, std::greater());
  Ranges covered;
  for (size_t i = 0; i < offsets.size(); ++i) {
    const bool is_trusted = i >= kOpenedPerListing && contains(found_before, offsets[i]);
    if (!is_trusted && is_cut_short(site, {part.space, offsets[i]})) continue;
    covered += Range(offsets[i], offsets[i] + kArchiveChunkBytes);
  }
  return covered;
}

// Never its parents, which may be where the archive is mounted.
Result<> make_one_directory(const std::filesystem::path& dir) {
  if (::mkdir(dir.c_str(), 0700) != 0 && errno != EEXIST) {
    return fail("cannot create {}: {}", dir.string(), last_error());
  }
  return {};
}

}  // namespace

std::filesystem::path archive_folder(const Site& site) {
  return site.archive / fmt::format("{:016x}-{}", site.pod, site.server);
}

std::filesystem::path chunk_path(const Site& site, LogOffset chunk) {
  return log_path(archive_folder(site), LogPart::at(chunk.space, chunk.offset)) /
         fmt::format("{:013}", chunk.offset);
}

Result<> find_archive(const Site& site, bool may_create) {
  if (site.archive.empty()) return fail("history has been archived, but archive_dir is not set");
  if (may_create) TENURE_DISK_TRY(make_one_directory(archive_folder(site)));
  TENURE_DISK_TRY(File::open(archive_folder(site), O_RDONLY | O_DIRECTORY));
  return {};
}

bool is_seen_to_work(const Site& site) {
  if (!check_storage(archive_folder(site))) return false;
  std::error_code error;
  int samples = 0;
  for (std::filesystem::recursive_directory_iterator entry(archive_folder(site), error), end;
       entry != end && samples < kMostSampledFiles; entry.increment(error)) {
    if (entry.depth() == 0) continue;
    if (is_mostly_readable(entry->path())) return true;
    ++samples;
  }
  return false;
}

Result<Holdings> list_chunks(const Site& site, Holdings found_before) {
  TENURE_DISK_TRY(find_archive(site, false));
  const Result<std::vector<LogPart>> parts = list_logs(archive_folder(site));
  if (!parts) return tl::unexpected(parts.error());
  Holdings holdings;
  for (const LogPart part : *parts) {
    const Result<Ranges> covered = list_chunks_of(site, part, found_before[part.space]);
    if (!covered) return tl::unexpected(covered.error());
    holdings[part.space] += *covered;
  }
  // It may have been unmounted meanwhile.
  TENURE_DISK_TRY(find_archive(site, false));
  return holdings;
}

Result<std::optional<Bytes>> read_block(const Site& site, LogOffset block) {
  TENURE_DISK_TRY(find_archive(site, false));
  const std::filesystem::path path =
      chunk_path(site, {block.space, block.offset - block.offset % kArchiveChunkBytes});
  const Result<File> file = File::open(path, O_RDONLY);
  if (file) return unpack(site, *file, block);
  std::error_code error;
  if (std::filesystem::exists(path, error) || error) return tl::unexpected(file.error());
  // It may have been unmounted just now.
  TENURE_DISK_TRY(find_archive(site, false));
  return std::nullopt;
}

Result<> write_chunk(const Site& site, LogOffset chunk, ByteView bytes) {
  TENURE_CHECK(bytes.size() == kArchiveChunkBytes && chunk.offset % kArchiveChunkBytes == 0);
  const std::filesystem::path path = chunk_path(site, chunk);
  TENURE_DISK_TRY(make_one_directory(path.parent_path()));
  // A host that was killed may have left a call in storage that hung, which must land first.
  const Result<File> folder = File::open(path.parent_path(), O_RDONLY | O_DIRECTORY);
  if (!folder) return tl::unexpected(folder.error());
  ::flock(folder->descriptor().get(), LOCK_EX);
  Result<File> file = File::open(path.parent_path() / "partial", O_RDWR | O_CREAT | O_TRUNC);
  if (!file) return tl::unexpected(file.error());
  TENURE_DISK_TRY(file->write(0, pack(site, chunk, bytes)));
  TENURE_DISK_TRY(file->sync_data());
  TENURE_DISK_TRY(verify(site, *file, chunk, bytes));
  TENURE_DISK_TRY(file->rename(path));
  // All three, since an earlier try may have made a folder and then failed.
  for (const auto& dir : {path.parent_path(), archive_folder(site), site.archive}) {
    TENURE_DISK_TRY(sync_directory(dir));
  }
  return {};
}

}  // namespace tenure::disk
