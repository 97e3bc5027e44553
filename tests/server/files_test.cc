#include "server/config/files.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "server/daemon/kept_file.h"
#include "server/launch/format.h"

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

TEST(Files, OneThatIsKeptCanTellThatItIsACopy) {
  namespace fs = std::filesystem;
  std::string name = testing::TempDir() + "files-XXXXXX";
  const Path top = ::mkdtemp(name.data());
  const auto kept = [&] { return KeptFile(top / "kept", 7, KeptFile::Copies::kAreIgnored); };
  const auto keep = [&](const std::string& contents) {
    KeptFile file = kept();
    file.keep(contents);
    while (file.read() != contents) std::this_thread::yield();
  };
  keep("old");
  fs::copy_file(top / "kept", top / "copy");
  keep("new");
  EXPECT_EQ(kept().read(), "new");
  fs::copy_file(top / "copy", top / "kept", fs::copy_options::overwrite_existing);
  EXPECT_EQ(kept().read(), std::nullopt);
  fs::rename(top / "copy", top / "kept");
  EXPECT_EQ(kept().read(), std::nullopt);
  fs::remove_all(top);
}

TEST(Files, TheProcessesOfANewLocalPodRememberItsFirstMapBeforeTheyHaveRun) {
  std::string name = testing::TempDir() + "files-XXXXXX";
  const Path top = ::mkdtemp(name.data());
  const auto layout = pod::Layout::make({PodId(7), std::vector<RackId>(3), 1, 3});
  ASSERT_TRUE(layout) << layout.error();
  const std::vector folders{top / "0", top / "1", top / "2"};
  ASSERT_TRUE(format_servers(*layout, {.memory_dir = "memory", .ram_dir = top}, folders,
                             /*run_here=*/true, nullptr));
  for (const Path& folder : folders) {
    const KeptFile file(folder / "process/remembered", 7, KeptFile::Copies::kAreIgnored);
    EXPECT_EQ(file.read(), encode(layout->map().version));
  }
  std::filesystem::remove_all(top);
}

}  // namespace
}  // namespace tenure::server
