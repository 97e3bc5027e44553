#include "server/config/beginning.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <sstream>

#include "base/check.h"

namespace tenure::server {
namespace {

constexpr std::string_view kUnbegunHeading =
    "# Servers that may yet begin. Never copy this file or put it back: see docs/deploy.md.\n";
constexpr std::string_view kBeforeIdentity = "# Only as file ";

// It outlasts a rename and a reboot, which may give the device another number. The folder's birth
// tells hard links apart. A file system that keeps no births gives 0 for them.
std::string identity_line(const Path& file) {
  const auto look_at = [](const Path& path) {
    struct statx status {};
    ::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
    if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
    return status;
  };
  const struct statx own = look_at(file);
  const statx_timestamp folder = look_at(file.parent_path() / ".").stx_btime;
  return fmt::format("{}{}, born {}.{:09} in a folder born {}.{:09}", kBeforeIdentity, own.stx_ino,
                     own.stx_btime.tv_sec, own.stx_btime.tv_nsec, folder.tv_sec, folder.tv_nsec);
}

Path notice_file(const ServerFile& server) {
  return server.ram_dir / fmt::format("memory-{}.start", server.id);
}

Path admission_file(const ServerFile& server) {
  return server.ram_dir / fmt::format("memory-{}.admitted", server.id);
}

}  // namespace

Result<Unbegun> Unbegun::read(const Path& dir) {
  const Path file = file_in(dir);
  if (std::error_code error; !std::filesystem::exists(file, error) && !error) return Unbegun{};
  return read_file(file).and_then([&](const std::string& text) -> Result<Unbegun> {
    std::istringstream lines(text);
    std::string line;
    std::getline(lines, line);
    Unbegun unbegun{.is_copy = true};
    while (std::getline(lines, line)) {
      if (line.starts_with(kBeforeIdentity)) {
        unbegun.is_copy = line != identity_line(file);
        continue;
      }
      ServerId id;
      Ticket ticket = kNoTicket;
      if (!(std::istringstream(line) >> id.value >> ticket)) {
        return fail(
            "{} is damaged. If no server has begun, make the folders anew; otherwise delete it",
            file.string());
      }
      unbegun.servers[id] = ticket;
    }
    return unbegun;
  });
}

Result<> Unbegun::write(const Path& dir) const {
  TENURE_CHECK(!is_copy || servers.empty());
  const auto text_of = [&](const Path& draft) {
    std::string text(kUnbegunHeading);
    if (!is_copy) text += identity_line(draft) + "\n";
    for (const auto& [id, ticket] : servers) text += fmt::format("{} {}\n", id, ticket);
    return text;
  };
  // Written even if it is empty, since a power cut may undo the deletion.
  return replace_file(file_in(dir), text_of, Readers::kOwner).map([&] {
    std::error_code ignored;
    if (servers.empty()) std::filesystem::remove(file_in(dir), ignored);
  });
}

std::optional<StartNotice> StartNotice::read(const ServerFile& server) {
  const Descriptor file(::open(notice_file(server).c_str(), O_RDONLY | O_CLOEXEC));
  std::string text(64, '\0');
  StartNotice notice;
  if (::read(file.get(), text.data(), text.size()) <= 0 ||
      !(std::istringstream(text) >> notice.waits_with >> notice.has_begun)) {
    return std::nullopt;
  }
  const bool host_has_ended =
      notice.waits_with != kNoTicket && ::flock(file.get(), LOCK_SH | LOCK_NB) == 0;
  if (!host_has_ended) return notice;
  return notice.has_begun ? std::optional(StartNotice{.has_begun = true}) : std::nullopt;
}

Result<Descriptor> StartNotice::post(const ServerFile& server) const {
  const Path path = notice_file(server);
  return write_file(path, fmt::format("{} {:d}\n", waits_with, has_begun))
      .and_then([&]() -> Result<Descriptor> {
        Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
        if (file && ::flock(file.get(), LOCK_EX) == 0) return file;
        return fail("cannot lock {}: {}", path.string(), last_error());
      });
}

Result<> admit(const ServerFile& server, Ticket ticket) {
  return write_file(admission_file(server), std::to_string(ticket));
}

bool is_admitted(const ServerFile& server, Ticket ticket) {
  return read_file(admission_file(server)) == std::to_string(ticket);
}

}  // namespace tenure::server
