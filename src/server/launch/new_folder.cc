#include "server/launch/new_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <regex>

namespace tenure::server {

namespace fs = std::filesystem;

Result<NewFolder> NewFolder::take(const Path& wanted) {
  if (wanted.empty()) return fail("the directory's name is empty; name an empty or absent one");
  NewFolder folder;
  std::error_code error;
  folder.path_ = fs::weakly_canonical(fs::absolute(wanted, error), error);
  if (!error) folder.existed_ = fs::exists(folder.path_, error);
  if (error) return fail("cannot look at {}: {}", wanted.string(), error.message());
  if (!folder.existed_) {
    if (auto made = make_folder(folder.path_); !made) return tl::unexpected(made.error());
  }
  folder.lock_ = Descriptor(::open(folder.path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (folder.lock_) ::flock(folder.lock_.get(), LOCK_EX);
  if (folder.lock_ && fs::is_empty(folder.path_, error)) return folder;
  if (error) return fail("cannot list {}: {}", wanted.string(), error.message());
  return fail("{} is not empty, and a new pod needs an empty or absent directory", wanted.string());
}

void NewFolder::vacate() const {
  // A restore takes hours, in which anybody may put something else there.
  remove_files_of_pod(path_);
  std::error_code ignored;
  if (!existed_) fs::remove(path_, ignored);
}

void remove_files_of_pod(const Path& folder) {
  const std::regex of_a_pod(
      R"(servers|(server|old-disks)-\d+|(ca|tls)\.(pem|key)|pod\.(toml|json)|secrets\.toml|)"
      R"(admin\.token|stand-ins|unstarted)");
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(folder, ignored)) {
    if (std::regex_match(entry.path().filename().string(), of_a_pod))
      fs::remove_all(entry, ignored);
  }
}

}  // namespace tenure::server
