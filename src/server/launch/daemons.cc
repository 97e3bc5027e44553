#include "server/launch/daemons.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>

namespace tenure::server {
namespace {

namespace fs = std::filesystem;

const char* name_of(Half half) {
  return half == Half::kProcess ? "tenure-server" : "tenure-memory";
}

std::optional<FoundDaemon> as_daemon(const Path& proc) {
  pid_t pid = 0;
  if (!absl::SimpleAtoi(proc.filename().string(), &pid)) return std::nullopt;
  const std::vector<std::string> words =
      absl::StrSplit(read_file(proc / "cmdline").value_or(""), absl::ByChar('\0'));
  const auto flag = std::ranges::find(words, "--config");
  if (std::distance(flag, words.end()) < 2) return std::nullopt;
  for (const Half half : {Half::kProcess, Half::kMemory}) {
    if (Path(words.front()).filename() != name_of(half)) continue;
    std::error_code ignored;
    return FoundDaemon{half, fs::weakly_canonical(proc / "cwd" / flag[1], ignored), pid};
  }
  return std::nullopt;
}

}  // namespace

Result<Path> daemon_path(Half half) {
  std::error_code ignored;
  const Path here = fs::read_symlink("/proc/self/exe", ignored).parent_path();
  for (const Path& folder : {here, Path(TENURE_BUILD_BIN)}) {
    if (fs::exists(folder / name_of(half), ignored)) return folder / name_of(half);
  }
  return fail("{} is not in {}; `make build` makes it", name_of(half), here.string());
}

std::vector<FoundDaemon> find_daemons(const Path& dir) {
  std::vector<FoundDaemon> found;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator("/proc", ignored)) {
    const auto daemon = as_daemon(entry);
    if (daemon && daemon->config.string().starts_with((dir / "").string()))
      found.push_back(*daemon);
  }
  return found;
}

}  // namespace tenure::server
