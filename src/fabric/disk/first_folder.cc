#include "fabric/disk/first_folder.h"

#include "fabric/disk/log_files.h"
#include "fabric/disk/witness.h"

namespace tenure::disk {
namespace {

// The first folder has this name while its files are moved out. A second copy cannot make it.
constexpr char kBeginningFolder[] = "beginning";

// It names the pod, since a restored pod may be given a folder in which the original left this.
std::filesystem::path begun_file(const Site& site) {
  return site.dir / fmt::format("begun-{:016x}", site.pod);
}

// A disk that fails says neither.
bool is_present(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::exists(path, ignored);
}
bool is_absent(const std::filesystem::path& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

Result<> move_if_present(const std::filesystem::path& from, const std::filesystem::path& to) {
  if (::rename(from.c_str(), to.c_str()) == 0 || errno == ENOENT) return {};
  const std::string reason = last_error();
  return fail("cannot move {} to {}: {}", from.string(), to.string(), reason);
}

Result<> move_files_up(const Site& site) {
  const std::filesystem::path from = site.dir / kBeginningFolder;
  TENURE_DISK_TRY(File::open(begun_file(site), O_WRONLY | O_CREAT));
  const Result<std::vector<LogPart>> parts = list_logs(from);
  if (!parts) return tl::unexpected(parts.error());
  for (const LogPart part : *parts) {
    TENURE_DISK_TRY(move_if_present(log_path(from, part), log_path(site.dir, part)));
  }
  TENURE_DISK_TRY(move_if_present(from / Journal::path(site).filename(), Journal::path(site)));
  TENURE_DISK_TRY(sync_directory(site.dir));
  std::error_code ignored;
  std::filesystem::remove_all(from, ignored);
  return sync_directory(site.dir);
}

}  // namespace

std::filesystem::path first_folder(const std::filesystem::path& memory_dir) {
  return memory_dir / "first";
}

bool waits_to_begin(const Site& site) {
  return is_present(first_folder(site.dir)) && is_absent(Journal::path(site)) &&
         is_absent(site.dir / kBeginningFolder) && is_absent(begun_file(site));
}

bool has_begun(const Site& site) { return is_present(begun_file(site)); }

Result<> begin(const Site& site) {
  const Result<File> lock = lock_directory(site.dir);
  if (!lock) return tl::unexpected(lock.error());
  Site first = site;
  first.dir = first_folder(site.dir);
  const Result<Journal::Reading> journal = Journal::read(first, [](const Change&) {});
  if (!journal) return tl::unexpected(journal.error());
  const Result<std::unique_ptr<Witness>> witness = Witness::open(site);
  if (!witness) return tl::unexpected(witness.error());
  // Whether the copy is sound is for the start to judge, as of any memory.
  TENURE_DISK_TRY((*witness)->start(journal->head.identity.incarnation));
  TENURE_DISK_TRY(move_if_present(first.dir, site.dir / kBeginningFolder));
  TENURE_DISK_TRY(sync_directory(site.dir));
  return move_files_up(site);
}

Result<> finish_beginning(const Site& site) {
  if (!is_present(site.dir / kBeginningFolder)) return {};
  return lock_directory(site.dir).and_then([&](const File&) { return move_files_up(site); });
}

}  // namespace tenure::disk
