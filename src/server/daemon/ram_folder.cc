#include "server/daemon/ram_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>
#include <set>

#include "base/descriptor.h"

namespace tenure::server {
namespace {

constexpr char kSubstituteMark[] = ".instead-";

std::optional<struct stat> status_of(const Path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

bool is_own_folder(const Path& path) {
  const auto status = status_of(path);
  return status && S_ISDIR(status->st_mode) && status->st_uid == ::geteuid();
}

std::optional<Path> substitute_for(const Path& wanted) {
  const std::string prefix = wanted.string() + kSubstituteMark;
  std::set<Path> found;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(wanted.parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().string().starts_with(prefix) && is_own_folder(*entry)) found.insert(*entry);
  }
  return found.empty() ? std::nullopt : std::optional(*found.begin());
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
  if (const auto substitute = substitute_for(wanted)) return *substitute;
  const bool is_taken = ::mkdir(wanted.c_str(), 0700) != 0 && errno == EEXIST;
  if (!is_taken || !may_be_taken_by_stranger(wanted, secrets)) return wanted;
  std::string name = wanted.string() + kSubstituteMark + "XXXXXX";
  return ::mkdtemp(name.data()) != nullptr ? Path(name) : wanted;
}

}  // namespace

Result<Path> claim_ram_folder(const ServerFile& server) {
  Path folder = choose_ram_folder(server);
  return make_private_folder(folder).map([&] { return std::move(folder); });
}

}  // namespace tenure::server
