#include "server/daemon/late_mount.h"

#include <absl/strings/strip.h>
#include <dirent.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <mntent.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <thread>

#include "server/daemon/daemon.h"

namespace tenure::server {
namespace {

constexpr Duration kLookForMountEvery = 50ms;
constexpr char kFstab[] = "/etc/fstab";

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

// Without the folders that are bound onto themselves, and those that have server.toml too.
std::vector<Path> listed_mount_points(const Config& config) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(kFstab, "re"), ::endmntent);
  std::vector<Path> points;
  mntent entry{};
  std::array<char, 4 * PATH_MAX> text{};
  while (table && ::getmntent_r(table.get(), &entry, text.data(), text.size())) {
    // Only the memory's path is resolved, since a look at another mount may hang.
    const Path point = (Path(entry.mnt_dir) / "").lexically_normal().parent_path();
    const bool is_bound_onto_itself =
        (Path(entry.mnt_fsname) / "").lexically_normal() == point / "";
    if (point.is_absolute() && !is_bound_onto_itself && !lies_within(resolved(config.file), point))
      points.push_back(point);
  }
  return points;
}

// What the operator should do, or nothing if every mount above the memory is there. The note is
// void once `memory_dir` leads elsewhere.
std::optional<std::string> advice_on_mounts(const Config& config) {
  const auto is_missing = [&](const Path& point) {
    return lies_within(resolved(config.server.memory_dir), point) && !is_mount_point(point);
  };
  std::optional<Path> missing;
  std::vector<std::string> steps;
  if (const std::optional<Path> noted = noted_mount_point(config); noted && is_missing(*noted)) {
    missing = noted;
    steps.push_back("delete " + note_of(config).string());
  }
  std::error_code ignored;
  const Path as_written = std::filesystem::absolute(config.server.memory_dir, ignored);
  for (const Path& point : listed_mount_points(config)) {
    // An entry may lead through the same symbolic links as `memory_dir` does.
    if (!is_missing(lies_within(as_written.lexically_normal(), point) ? resolved(point) : point))
      continue;
    missing = missing.value_or(point);
    steps.push_back(fmt::format("take {} out of {}", point.string(), kFstab));
  }
  if (!missing) return std::nullopt;
  return fmt::format(
      "Mount the memory's disk on {}, or a new one if that is lost. If the memory is to do without "
      "that mount from now on, {}",
      missing->string(), fmt::join(steps, ", and "));
}

void note_mount_point(const Config& config) {
  const std::optional<Path> point = own_mount_point(config);
  if (point == noted_mount_point(config)) return;
  if (!point) {
    std::error_code ignored;
    std::filesystem::remove(note_of(config), ignored);
  } else if (const Result<> noted = replace_file(note_of(config), point->string() + "\n"); !noted) {
    spdlog::warn("event=mount_not_noted detail={:?}",
                 fmt::format("{}. Allow that, or list {} in {}. Otherwise a start before it is "
                             "mounted costs this memory its vote",
                             noted.error(), point->string(), kFstab));
  }
}

}  // namespace

bool await_mount(const Config& config, const std::atomic<bool>& stopping) {
  if (const std::optional<std::string> advice = advice_on_mounts(config)) {
    spdlog::warn("event=waits_for_mount detail={:?}", *advice);
    std::ignore = write_file(config.server.awaited_mount(), *advice);
    announce_ready();
    while (!stopping && advice_on_mounts(config)) std::this_thread::sleep_for(kLookForMountEvery);
  }
  std::error_code ignored;
  std::filesystem::remove(config.server.awaited_mount(), ignored);
  if (!stopping) note_mount_point(config);
  return !stopping;
}

}  // namespace tenure::server
