#include "server/config/installed.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <mutex>
#include <sstream>

#include "base/clock.h"
#include "base/descriptor.h"
#include "server/config/version.h"

namespace tenure::server {
namespace {

constexpr Duration kPatienceForProgram = 5s;
constexpr size_t kMostBytesOfOutput = 2000;

using FileIdentity = std::tuple<dev_t, ino_t, off_t, time_t, long>;

std::optional<FileIdentity> identity_of(const Path& file) {
  struct stat facts {};
  if (::stat(file.c_str(), &facts) != 0) return std::nullopt;
  return FileIdentity{facts.st_dev, facts.st_ino, facts.st_size, facts.st_mtim.tv_sec,
                      facts.st_mtim.tv_nsec};
}

// Yields all that it prints, if it exits with 0.
Result<std::string> run_installed(std::vector<const char*> arguments) {
  const char* program = installed_program().c_str();
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return fail("cannot make a pipe: {}", last_error());
  const Descriptor from_child(ends[0]);
  Descriptor to_parent(ends[1]);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  const absl::Cleanup destroy = [&] { posix_spawn_file_actions_destroy(&files); };
  posix_spawn_file_actions_adddup2(&files, to_parent.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, to_parent.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  arguments.insert(arguments.begin(), program);
  arguments.push_back(nullptr);
  pid_t child = 0;
  if (const int error = posix_spawn(&child, program, &files, nullptr,
                                    const_cast<char**>(arguments.data()), environ)) {
    return fail("{} cannot be run: {}", program, std::strerror(error));
  }
  to_parent = {};

  std::string output;
  bool has_ended = false;
  for (const Instant give_up = clock_now() + kPatienceForProgram;
       !has_ended && clock_now() < give_up && output.size() < kMostBytesOfOutput;) {
    pollfd wanted{from_child.get(), POLLIN};
    if (::poll(&wanted, 1, 100) <= 0) continue;
    char bytes[512];
    const ssize_t size = ::read(from_child.get(), bytes, sizeof bytes);
    has_ended = size == 0;
    output.append(bytes, std::max<ssize_t>(size, 0));
  }
  if (!has_ended) ::kill(child, SIGKILL);
  int status = -1;
  while (::waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  absl::StripAsciiWhitespace(&output);
  if (status == 0) return output;
  std::ranges::replace_if(output, std::not_fn(absl::ascii_isprint), ' ');
  return fail("`{} {}` {}: {}", program, arguments[1], has_ended ? "fails" : "does not end",
              output);
}

Result<Installed> parse_release(const std::string& text) {
  std::istringstream words(text);
  Installed installed;
  std::string name;
  words >> name >> installed.release.protocol >> name >> installed.release.format >> name >>
      installed.version;
  if (!words) return fail("{} does not say which release it is", installed_program().string());
  return installed;
}

struct Examined {
  std::mutex mutex;
  std::optional<FileIdentity> file;
  std::optional<Installed> installed;
} examined;

}  // namespace

// A program that has replaced itself keeps the installed one's path as its name.
const Path& installed_program() {
  static const Path path = [] {
    std::error_code ignored;
    const Path name = program_invocation_name;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const Path started_as = reinterpret_cast<const char*>(::getauxval(AT_EXECFN));
    return name.is_absolute() ? name : std::filesystem::absolute(started_as, ignored);
  }();
  return path;
}

bool runs_installed_program() {
  return identity_of(installed_program()) == identity_of("/proc/self/exe");
}

// Other releases read this, so it only gains lines.
std::string describe_this_release() {
  return fmt::format("protocol {}\nformat {}\nversion {}", this_release().protocol,
                     this_release().format, program_version());
}

Result<Installed> examine_installed(const Path& config_file) {
  const std::optional<FileIdentity> file = identity_of(installed_program());
  Result<Installed> installed =
      run_installed({"--check", "--config", config_file.c_str()})
          .and_then([](const std::string&) { return run_installed({"--release"}); })
          .and_then(parse_release);
  const std::lock_guard lock(examined.mutex);
  examined.file = file;
  examined.installed = installed ? std::optional(*installed) : std::nullopt;
  return installed;
}

std::optional<Installed> last_examined() {
  const std::optional<FileIdentity> file = identity_of(installed_program());
  const std::lock_guard lock(examined.mutex);
  return file == examined.file ? examined.installed : std::nullopt;
}

}  // namespace tenure::server
