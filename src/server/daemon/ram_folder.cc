#include "server/daemon/ram_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <map>
#include <optional>

#include "base/descriptor.h"

namespace tenure::server {
namespace {

constexpr char kSubstituteMark[] = ".instead-";

std::optional<struct stat> status_of(const Path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

// The first that this user made of the folder and its substitutes. Inodes in RAM are numbered as
// they are made, so all who look agree on it, even while others are making more.
std::optional<Path> first_own_folder_for(const Path& wanted) {
  std::map<ino_t, Path> found;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(wanted.parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    const Path& path = entry->path();
    if (!is_folder_for(wanted, path) || !is_own_folder(path)) continue;
    if (const auto status = status_of(path)) found.emplace(status->st_ino, path);
  }
  return found.empty() ? std::nullopt : std::optional(found.begin()->second);
}

// False if the name is taken.
bool try_to_make(const Path& folder) {
  return ::mkdir(folder.c_str(), 0700) == 0 || errno != EEXIST;
}

Path make_substitute_for(const Path& wanted) {
  std::string name = wanted.string() + kSubstituteMark + "XXXXXX";
  return ::mkdtemp(name.data()) != nullptr ? Path(name) : wanted;
}

// A daemon that is run by the wrong user must be refused instead, or a memory would have two
// witnesses. So must one that finds what root has left.
bool may_be_taken_by_stranger(const Path& wanted, const Descriptor& secrets) {
  struct stat own {};
  const auto parent = status_of(wanted.parent_path() / ".");
  const auto taken = status_of(wanted);
  return ::fstat(secrets.get(), &own) == 0 && own.st_uid == ::geteuid() && parent &&
         (parent->st_mode & S_ISVTX) != 0 &&
         (!taken || (taken->st_uid != 0 && taken->st_uid != ::geteuid()));
}

Path choose_ram_folder(const ServerFile& server) {
  const Path& wanted = server.ram_dir;
  if (is_own_folder(wanted)) return wanted;
  // Both daemons must choose alike, and no other user can lock this file.
  const Descriptor secrets(::open(server.secrets_file.c_str(), O_RDONLY | O_CLOEXEC));
  ::flock(secrets.get(), LOCK_EX);
  // Even if the name is free again, the witness is there.
  if (const auto substitute = first_own_folder_for(wanted)) return *substitute;
  if (try_to_make(wanted) || !may_be_taken_by_stranger(wanted, secrets)) return wanted;
  return make_substitute_for(wanted);
}

}  // namespace

bool is_own_folder(const Path& path) {
  const auto status = status_of(path);
  return status && S_ISDIR(status->st_mode) && status->st_uid == ::geteuid();
}

bool is_folder_for(const Path& wanted, const Path& folder) {
  return folder == wanted || folder.string().starts_with(wanted.string() + kSubstituteMark);
}

Path own_folder_for(const Path& wanted) {
  if (const auto folder = first_own_folder_for(wanted)) return *folder;
  if (!try_to_make(wanted) && !is_own_folder(wanted)) make_substitute_for(wanted);
  return first_own_folder_for(wanted).value_or(wanted);
}

Result<> check_in_ram(const ServerFile& server) {
  struct statfs storage {};
  Path nearest = server.ram_dir;
  while (::statfs(nearest.c_str(), &storage) != 0 && nearest.has_relative_path()) {
    nearest = nearest.parent_path();
  }
  if (storage.f_type == TMPFS_MAGIC) return {};
  return fail(
      "ram_dir, {}, is not in RAM, so an old image of this machine would pass for the present "
      "one. Set ram_dir in server.toml to a folder on a tmpfs, such as one in /dev/shm",
      server.ram_dir.string());
}

Result<Path> claim_ram_folder(const ServerFile& server) {
  Path folder = choose_ram_folder(server);
  return make_private_folder(folder).map([&] { return std::move(folder); });
}

}  // namespace tenure::server
