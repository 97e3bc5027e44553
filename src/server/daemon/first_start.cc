#include "server/daemon/first_start.h"

#include <spdlog/spdlog.h>

#include "fabric/disk/first_folder.h"
#include "server/config/beginning.h"
#include "server/daemon/daemon.h"

namespace tenure::server {
namespace {

constexpr Duration kLookForAdmissionEvery = 20ms;

// The last run's notice outlives a disk that was wiped, and tells an old copy of the operator's
// folder for what it is.
bool had_begun(const ServerFile& server) {
  return StartNotice::read(server).value_or(StartNotice{}).has_begun;
}

// A failure is tried again, since a host that exits takes its only ticket with it.
void wait_with(Ticket ticket, const ServerFile& server, const disk::Site& site,
               const std::atomic<bool>& stopping) {
  spdlog::warn(
      "event=waits_to_begin detail=\"{} is served only once `tenure begin` allows it. If this "
      "server has run before, delete that folder: its memory is then refilled\"",
      disk::first_folder(site.dir).string());
  announce_ready();
  for (bool has_failed = false; !stopping && disk::waits_to_begin(site);) {
    if (is_admitted(server, ticket)) {
      const Result<> begun = disk::begin(site);
      if (begun) return spdlog::info("event=begun");
      if (!std::exchange(has_failed, true)) {
        spdlog::error("event=cannot_begin detail={:?}", begun.error());
      }
    }
    std::this_thread::sleep_for(kLookForAdmissionEvery);
  }
}

}  // namespace

Result<> await_beginning(const ServerFile& server, const disk::Site& site,
                         const std::atomic<bool>& stopping) {
  if (disk::waits_to_begin(site)) {
    const Ticket ticket = random_id();
    const Result<Descriptor> posted = StartNotice{ticket, had_begun(server)}.post(server);
    if (!posted) return tl::unexpected(posted.error());
    wait_with(ticket, server, site, stopping);
    if (stopping && disk::waits_to_begin(site)) return {};
  }
  return disk::finish_beginning(site).map([&] {
    if (disk::has_begun(site)) note_start(server, site);
  });
}

void note_start(const ServerFile& server, const disk::Site& site) {
  // A full ram_dir must not keep a memory down for the sake of a notice.
  std::ignore = StartNotice{kNoTicket, had_begun(server) || disk::has_begun(site)}.post(server);
}

}  // namespace tenure::server
