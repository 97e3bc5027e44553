#include "server/backup/locks.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "base/clock.h"
#include "server/config/secrets.h"

namespace tenure::backup {
namespace {

constexpr Duration kLockAgainAfter = 20ms;
constexpr size_t kDigitsOfDraft = 16;

bool try_lock(const disk::File& file) {
  return ::flock(file.descriptor().get(), LOCK_EX | LOCK_NB) == 0;
}

bool is_unlinked(const disk::File& file) {
  struct stat status {};
  return ::fstat(file.descriptor().get(), &status) != 0 || status.st_nlink == 0;
}

// A draft is locked before its first byte is written.
void delete_abandoned_drafts(const server::Path& folder) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(folder, ignored)) {
    if (!is_draft(entry) || !entry.is_regular_file(ignored)) continue;
    const Result<disk::File> draft = disk::File::open(entry, O_WRONLY);
    if (draft && draft->size() > 0 && try_lock(*draft)) remove(entry.path(), ignored);
  }
}

}  // namespace

bool is_draft(const server::Path& file) {
  const std::string id = file.stem().extension();
  return file.extension() == ".partial" && id.size() == kDigitsOfDraft + 1 &&
         id.find_first_not_of("0123456789abcdef", 1) == id.npos;
}

Result<disk::File> open_draft(const server::Path& path) {
  delete_abandoned_drafts(path.parent_path());
  // Two runs in containers may have the same process id.
  Result<disk::File> draft = disk::File::open(
      fmt::format("{}.{:0{}x}.partial", path.string(), server::random_id(), kDigitsOfDraft),
      O_WRONLY | O_CREAT | O_EXCL);
  if (draft) try_lock(*draft);
  return draft;
}

Result<std::unique_ptr<FolderLock>> FolderLock::take(const server::Path& folder,
                                                     Duration patience) {
  const server::Path name = folder / ".tenure-backup.lock";
  for (const Instant end = clock_now() + patience;; std::this_thread::sleep_for(kLockAgainAfter)) {
    Result<disk::File> file = disk::File::open(name, O_WRONLY | O_CREAT);
    if (!file) return tl::unexpected(file.error());
    // A file system that has no locks must still take backups.
    const bool is_free = try_lock(*file) || errno != EWOULDBLOCK;
    if (is_free && !is_unlinked(*file)) return std::make_unique<FolderLock>(*std::move(file));
    if (clock_now() >= end)
      return fail("another backup holds {}; let it finish, or end it", name.string());
  }
}

FolderLock::~FolderLock() {
  std::error_code ignored;
  std::filesystem::remove(file_.path(), ignored);
}

}  // namespace tenure::backup
