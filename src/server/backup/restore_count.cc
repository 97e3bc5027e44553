#include "server/backup/restore_count.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

namespace tenure::backup {
namespace {

server::Path count_beside(const server::Path& backup, const server::PodFile& pod) {
  return std::filesystem::absolute(backup).replace_filename(
      server::to_text(pod.lineage ? pod.lineage->pod : pod.id) + ".restores");
}

// What a file keeps when it is moved or written to, and its copy does not get.
std::string identity_of(const disk::File& file) {
  struct statx status {};
  ::statx(file.descriptor().get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status);
  return fmt::format("{}-{}.{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

// The user's note that the lineage has been saved to some folder, and to which first.
server::Path users_note(const server::Path& backup, const server::PodFile& pod) {
  const server::Path folder = server::users_folder();
  if (folder.empty()) return {};
  return folder / count_beside(backup, pod).filename().replace_extension("first");
}

// Counts in two folders know nothing of each other, so all but the first go by the user's note, and
// pass for copies wherever that is not.
std::string identity_for(const disk::File& count, const server::Path& note) {
  if (const auto earlier = disk::File::open(note, O_RDONLY)) return identity_of(*earlier);
  if (!note.empty()) static_cast<void>(server::write_file(note, count.path().string() + "\n"));
  return identity_of(count);
}

}  // namespace

Result<> RestoreCount::begin(const server::Path& backup, const server::PodFile& pod) {
  // Without the lock, which a restore holds for hours.
  std::string restores;
  std::string made_as;
  if (std::ifstream(count_beside(backup, pod)) >> restores >> made_as) return {};
  return lock(backup, pod).and_then([](const std::shared_ptr<RestoreCount>& count) {
    count->made_as_ = identity_for(count->file_, count->users_note_);
    return count->set(count->restores_);
  });
}

Result<std::shared_ptr<RestoreCount>> RestoreCount::lock(const server::Path& backup,
                                                         const server::PodFile& pod) {
  auto file = disk::File::open(count_beside(backup, pod), O_RDWR | O_CREAT);
  if (!file) return fail("{}; restores are counted beside the backup", file.error());
  if (::flock(file->descriptor().get(), LOCK_EX) != 0) return file->error("lock");
  const Result<Bytes> text = file->read(0, 256);
  if (!text) return tl::unexpected(text.error());

  auto count = std::make_shared<RestoreCount>();
  std::istringstream words(*text);
  if (!text->empty() && !(words >> count->restores_)) {
    return fail("{} must begin with the number of restores so far", file->path().string());
  }
  words >> count->made_as_;
  count->file_ = *std::move(file);
  count->users_note_ = users_note(backup, pod);
  return count;
}

std::shared_ptr<RestoreCount> RestoreCount::lock_users(const server::Path& backup,
                                                       const server::PodFile& pod) {
  const server::Path folder = server::users_folder();
  std::error_code ignored;
  if (folder.empty() || !server::make_folder(folder) ||
      equivalent(folder, absolute(backup).parent_path(), ignored)) {
    return nullptr;
  }
  return lock(folder / "any", pod).value_or(nullptr);
}

RestoreCount::Origin RestoreCount::origin() const {
  if (made_as_.empty()) return Origin::kUnknown;
  const auto note = disk::File::open(users_note_, O_RDONLY);
  const bool is_counted_at_home = note && made_as_ == identity_of(*note);
  return made_as_ == identity_of(file_) || is_counted_at_home ? Origin::kOriginal : Origin::kCopy;
}

Result<> RestoreCount::set(uint32_t restores) {
  const std::string text = fmt::format("{}\n{}\n", restores, made_as_);
  TENURE_DISK_TRY(file_.write(0, text));
  TENURE_DISK_TRY(file_.resize(text.size()));
  TENURE_DISK_TRY(file_.sync_data());
  restores_ = restores;
  return disk::sync_directory(file_.path().parent_path());
}

}  // namespace tenure::backup
