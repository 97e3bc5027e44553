#include "server/daemon/dismissal.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

namespace tenure::server {
namespace {

constexpr int kExitOfClone = 3;
constexpr std::chrono::hours kRememberedFor{24};
constexpr std::chrono::seconds kPauseBetweenRepeats{5};

// The note, if it is younger than this.
std::string note_within(std::chrono::seconds age, const Path& note) {
  std::error_code error;
  const auto written = std::filesystem::last_write_time(note, error);
  if (error || std::filesystem::file_time_type::clock::now() - written > age) return {};
  return read_file(note).value_or("");
}

Path note_of_turning_away(const ServerFile& server) {
  return server.ram_dir / fmt::format("server-{}.turned-away", server.id);
}

}  // namespace

void report_dismissing(const ServerFile& server, const std::string& why) {
  if (note_within(kPauseBetweenRepeats, server.last_dismissal()).ends_with(why)) return;
  spdlog::warn("event=dismissed detail={:?}", why);
  // The log has it in any case.
  std::ignore = write_file(server.last_dismissal(),
                           fmt::format("{:%FT%TZ} {}", fmt::gmtime(std::time(nullptr)), why));
}

std::string last_dismissal(const ServerFile& server) {
  return note_within(kRememberedFor, server.last_dismissal());
}

void report_turning_away(const ServerFile& server, const std::string& why) {
  std::ignore = write_file(note_of_turning_away(server), why);
}

std::string just_turned_away(const ServerFile& server) {
  return note_within(2 * kPauseBetweenRepeats, note_of_turning_away(server));
}

int accept_dismissal(const fabric::Dismissal& dismissal) {
  spdlog::warn(
      "event=retired detail={:?}",
      dismissal.why +
          ". Stop both daemons of this machine, and its storage daemon. To give it a place in the "
          "pod, start it from a folder that `tenure server add` or `replace` has written");
  return dismissal.is_clone ? kExitOfClone : 0;
}

}  // namespace tenure::server
