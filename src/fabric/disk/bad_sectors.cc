#include "fabric/disk/bad_sectors.h"

#include <unistd.h>

#include "base/mapping.h"

namespace tenure::disk {

Result<std::optional<File>> open_to_read(const Site& site, const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::exists(path, error)) {
    if (error) return fail("cannot look for {}: {}", path.string(), error.message());
    return std::nullopt;
  }
  Result<File> file = File::open(path, O_RDONLY);
  if (!file) return tl::unexpected(file.error());
  if (site.skips_bad_sectors) file->skip_bad_sectors();
  return std::move(*file);
}

Result<Bytes> read_past_cache(const std::filesystem::path& path, uint64_t length, uint64_t page) {
  const Result<File> file = File::open(path, O_RDONLY);
  if (!file) return tl::unexpected(file.error());
  const int descriptor = file->descriptor().get();
  if (::fcntl(descriptor, F_SETFL, O_DIRECT) != 0) return file->read(page, length);
  // Such a read must be of whole pages, into whole pages.
  const Result<Mapping> pages = Mapping::anonymous(page_of(length + kPageBytes - 1));
  if (!pages) return tl::unexpected(pages.error());
  const ssize_t count = ::pread(descriptor, pages->bytes().data(), pages->bytes().size(), page);
  if (count < 0) return file->error("read");
  return Bytes(pages->bytes().data(), std::min<uint64_t>(count, length));
}

bool is_mostly_readable(const std::filesystem::path& path) {
  constexpr uint64_t kMostSamples = 8;
  const Result<File> file = File::open(path, O_RDONLY);
  if (!file) return false;
  const uint64_t pages = (file->size() + kPageBytes - 1) / kPageBytes;
  const uint64_t samples = std::min(pages, kMostSamples);
  uint64_t taken = 0;
  uint64_t failures = 0;
  for (uint64_t next = 0; taken < samples; ++taken) {
    // A hole is read without the disk. The samples that are left are spread over what follows it.
    const off_t data = ::lseek(file->descriptor().get(), next * kPageBytes, SEEK_DATA);
    if (data < 0 && errno == ENXIO) break;
    if (data < 0) return false;
    failures += !read_past_cache(path, kPageBytes, page_of(data));
    if (2 * failures > samples) return false;
    const uint64_t page = data / kPageBytes;
    next = page + std::max<uint64_t>((pages - std::min(page, pages)) / (samples - taken), 1);
  }
  return failures <= 1 || 2 * failures <= taken;
}

Result<> check_storage(const std::filesystem::path& dir) {
  const Result<File> file = File::open(dir / "probe", O_WRONLY | O_CREAT | O_TRUNC);
  if (!file) return tl::unexpected(file.error());
  const Bytes page(kPageBytes, 'p');
  const Result<Bytes> read =
      file->write(0, page).and_then([&] { return file->sync_data(); }).and_then([&] {
        return read_past_cache(file->path(), page.size());
      });
  ::unlink(file->path().c_str());
  if (!read) return tl::unexpected(read.error());
  if (*read != page) return fail("the storage of {} does not keep what is written", dir.string());
  return {};
}

}  // namespace tenure::disk
