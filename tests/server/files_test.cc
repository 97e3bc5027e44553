#include "server/config/files.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace {

// What this thread has synced, by the names that it had then.
thread_local std::vector<std::string> synced_paths;

}  // namespace

// Takes the place of the C library's.
extern "C" int fsync(int fd) {
  std::error_code ignored;
  synced_paths.push_back(
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), ignored));
  return static_cast<int>(::syscall(SYS_fsync, fd));
}

namespace tenure::server {
namespace {

TEST(Files, AFileAndTheFoldersMadeForItAreSyncedBeforeItIsCalledWritten) {
  std::string name = testing::TempDir() + "files-XXXXXX";
  const Path top = std::filesystem::canonical(::mkdtemp(name.data()));
  synced_paths.clear();
  EXPECT_TRUE(write_file(top / "pod/server/server.toml", "id = 0\n"));
  EXPECT_THAT(synced_paths, testing::ElementsAre(top.string(), (top / "pod").string(),
                                                 testing::HasSubstr("server.toml."),
                                                 (top / "pod/server").string()));
  std::filesystem::remove_all(top);
}

}  // namespace
}  // namespace tenure::server
