// tenure-memory: one server's memory host. It links no consensus, ownership or pod code.

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <future>

#include "base/thread.h"
#include "fabric/disk/file_store.h"
#include "fabric/disk/first_folder.h"
#include "fabric/host_driver.h"
#include "pod/pod_map.h"
#include "server/config/version.h"
#include "server/daemon/daemon.h"
#include "server/daemon/dismissal.h"
#include "server/daemon/first_start.h"
#include "server/daemon/heap.h"
#include "server/daemon/late_mount.h"
#include "server/daemon/log.h"

namespace tenure::server {
namespace {

// `tenure down` and systemd wait longer than this before they kill.
constexpr Duration kLongestStop = 25s;

void log_start(const Config& config, const disk::FileStore& store) {
  const bool has_everything = store.found() <= memory::Origin::kUnwitnessed;
  spdlog::log(has_everything ? spdlog::level::info : spdlog::level::warn,
              "event=started version={} pod={} found={} incarnation={:016x}", program_version(),
              to_text(config.pod.id), name(store.found()), store.identity().incarnation);
}

// Logs when the disk or the archive begins or ceases to fail. The store's own threads call check().
class DiskAlarm {
 public:
  void watch(const disk::FileStore* store) {
    {
      const std::lock_guard lock(mutex_);
      store_ = store;
    }
    check();
  }

  void check() {
    const std::lock_guard lock(mutex_);
    if (store_ == nullptr) return;
    note(store_->trouble(), disk_failing_, "event=disk_failing", "event=disk_mended");
    note(store_->archive_trouble(), archive_failing_, "event=archive_failing",
         "event=archive_mended");
  }

 private:
  static void note(const std::string& trouble, bool& failing, const char* begun,
                   const char* ended) {
    if (std::exchange(failing, !trouble.empty()) == !trouble.empty()) return;
    failing ? spdlog::error("{} detail={:?}", begun, trouble) : spdlog::info(ended);
  }

  std::mutex mutex_;
  const disk::FileStore* store_ = nullptr;
  bool disk_failing_ = false;
  bool archive_failing_ = false;
};

// To end in mid-sync is no worse than a crash: the witness has what the files lack.
Result<> stop_or_exit(disk::FileStore& store) {
  std::packaged_task<Result<>()> stop([&] { return store.stop(); });
  std::future<Result<>> stopped = stop.get_future();
  Result<std::thread> stopper = start_thread(std::move(stop));
  if (!stopper) return store.stop();
  if (stopped.wait_for(kLongestStop) == std::future_status::ready) {
    stopper->join();
    return stopped.get();
  }
  spdlog::error(
      "event=stop_abandoned detail=\"the stop was not clean: the disk hangs. Start this host again "
      "before the machine is rebooted, or its memory will lose its vote\"");
  stop_log();
  std::_Exit(EXIT_FAILURE);
}

Result<> serve(const Config& config) {
  const auto opened = open_patiently(
      [&] { return fabric::HostDriver::open(fabric_config(config, Half::kMemory)); });
  if (!opened) return tl::unexpected(opened.error());
  fabric::HostDriver& driver = **opened;
  std::atomic<bool> stopping = false;
  const StopOnSignals stopper([&] {
    stopping = true;
    driver.stop();
  });

  if (!await_mount(config, stopping)) return {};
  const PodOptions& options = config.pod.options;
  // Only a local pod has that file, and its memories were formatted in place.
  const bool must_have_begun = config.server.fault_control.empty();
  const disk::Site site{config.pod.id,
                        config.server.id,
                        config.server.memory_dir,
                        config.server.witness(),
                        std::make_shared<disk::SyncTimer>([&] { return driver.sync_delay(); }),
                        config.server.archive_dir,
                        config.server.archive_keep_mib << 20,
                        memory::Space(pod::kMapGroup.value),
                        must_have_begun};
  if (must_have_begun || disk::waits_to_begin(site)) {
    Result<> begun = await_beginning(config.server, site, stopping);
    if (!begun || disk::waits_to_begin(site)) return begun;
  }
  DiskAlarm alarm;
  const auto wake = [&] {
    driver.wake();
    alarm.check();
  };
  const auto store =
      open_patiently([&] { return disk::FileStore::open(site, options.durability, wake); });
  if (!store) return tl::unexpected(store.error());
  if (must_have_begun) note_start(config.server, site);

  memory::Host host({.owner = config.server.id,
                     .residents = config.server.cell,
                     .timeout = options.timeout_ms * 1ms,
                     .permission_cost = options.permission_us * 1us,
                     .attach_cost = options.attach_us * 1us,
                     .seed = random_id(),
                     .wall_clock = [&] { return driver.wall_clock(); },
                     .exited_process = [&] { return driver.exited_process(); },
                     .program_version = program_version()},
                    (*store)->identity(), **store, driver.on_reply());
  log_start(config, **store);
  alarm.watch(store->get());
  trim_heap();
  announce_ready();
  driver.run(host);
  alarm.watch(nullptr);
  const int status = driver.dismissal() ? accept_dismissal(*driver.dismissal()) : 0;
  if (const Result<> stopped = stop_or_exit(**store); !stopped) {
    return fail(
        "the stop was not clean: {}. Make room and start this host again before the machine is "
        "rebooted, or its memory will lose its vote",
        stopped.error());
  }
  spdlog::info("event=stopped");
  if (status == 0) return {};
  stop_log();
  std::_Exit(status);
}

}  // namespace
}  // namespace tenure::server

int main(int argc, char** argv) {
  return tenure::server::run_daemon(
      argc, argv, "tenure-memory",
      "One server's memory host: it serves read, write and change-permission.",
      tenure::server::serve);
}
