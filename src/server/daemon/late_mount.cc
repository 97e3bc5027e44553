#include "server/daemon/late_mount.h"

#include <absl/strings/strip.h>
#include <dirent.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <thread>

#include "server/daemon/daemon.h"

namespace tenure::server {
namespace {

constexpr Duration kLookForMountEvery = 50ms;

Path resolved(const Path& path) {
  std::error_code ignored;
  return std::filesystem::weakly_canonical(std::filesystem::absolute(path, ignored), ignored);
}

bool lies_within(const Path& path, const Path& folder) {
  return (path / "").string().starts_with((folder / "").string());
}

// A listing of the parent gives the inode of the folder that a mount covers.
ino_t inode_beneath(const Path& folder) {
  const std::unique_ptr<DIR, int (*)(DIR*)> parent(::opendir(folder.parent_path().c_str()),
                                                   ::closedir);
  while (const dirent* entry = parent ? ::readdir(parent.get()) : nullptr) {
    if (folder.filename() == entry->d_name) return entry->d_ino;
  }
  return 0;
}

// A folder that is bound onto itself does not count. systemd does that for ReadWritePaths=, whether
// or not the disk is there.
bool is_mount_point(const Path& folder) {
  struct statx own {};
  struct statx parent {};
  if (::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO, &own) != 0 ||
      ::statx(AT_FDCWD, folder.parent_path().c_str(), 0, 0, &parent) != 0 ||
      (own.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
    return false;
  }
  if (own.stx_dev_major != parent.stx_dev_major || own.stx_dev_minor != parent.stx_dev_minor)
    return true;
  const ino_t beneath = inode_beneath(folder);
  return beneath != 0 && beneath != own.stx_ino;
}

// The innermost one above the memory. One that has server.toml too cannot be late for this host.
std::optional<Path> own_mount_point(const Config& config) {
  for (Path folder = resolved(config.server.memory_dir);
       folder.has_relative_path() && !lies_within(resolved(config.file), folder);
       folder = folder.parent_path()) {
    if (is_mount_point(folder)) return folder;
  }
  return std::nullopt;
}

Path note_of(const Config& config) {
  return resolved(config.file).parent_path() / fmt::format("memory-{}.mount", config.server.id);
}

std::optional<Path> noted_mount_point(const Config& config) {
  const std::string text = read_file(note_of(config)).value_or("");
  if (text.empty()) return std::nullopt;
  return std::string(absl::StripSuffix(text, "\n"));
}

// The note is void once `memory_dir` leads elsewhere.
std::optional<Path> missing_mount(const Config& config) {
  const std::optional<Path> noted = noted_mount_point(config);
  const bool is_missing =
      noted && lies_within(resolved(config.server.memory_dir), *noted) && !is_mount_point(*noted);
  return is_missing ? noted : std::nullopt;
}

void note_mount_point(const Config& config) {
  const std::optional<Path> point = own_mount_point(config);
  if (point == noted_mount_point(config)) return;
  if (!point) {
    std::error_code ignored;
    std::filesystem::remove(note_of(config), ignored);
  } else if (const Result<> noted = replace_file(note_of(config), point->string() + "\n"); !noted) {
    spdlog::warn(
        "event=mount_not_noted detail={:?}",
        fmt::format("{}. Allow that, or a start before {} is mounted costs this memory its vote",
                    noted.error(), point->string()));
  }
}

}  // namespace

bool await_mount(const Config& config, const std::atomic<bool>& stopping) {
  if (const std::optional<Path> missing = missing_mount(config)) {
    const std::string advice = fmt::format(
        "Mount the memory's disk on {}, or a new one if that is lost. If the memory is to do "
        "without that mount from now on, delete {}",
        missing->string(), note_of(config).string());
    spdlog::warn("event=waits_for_mount detail={:?}", advice);
    std::ignore = write_file(config.server.awaited_mount(), advice);
    announce_ready();
    while (!stopping && missing_mount(config)) std::this_thread::sleep_for(kLookForMountEvery);
  }
  std::error_code ignored;
  std::filesystem::remove(config.server.awaited_mount(), ignored);
  if (!stopping) note_mount_point(config);
  return !stopping;
}

}  // namespace tenure::server
