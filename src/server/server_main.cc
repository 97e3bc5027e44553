// tenure-server: one server's process. The Node runs on the main thread, and gRPC, HTTP and
// reloading each have their own.

#include <spdlog/spdlog.h>

#include <future>

#include "pod/map/first_layout.h"
#include "pod/map/old_maps.h"
#include "pod/record_format.h"
#include "server/api/events.h"
#include "server/api/grpc_server.h"
#include "server/config/version.h"
#include "server/daemon/daemon.h"
#include "server/daemon/dismissal.h"
#include "server/daemon/heap.h"
#include "server/daemon/kept_file.h"
#include "server/daemon/log.h"
#include "server/daemon/making_way.h"
#include "server/daemon/reach_file.h"
#include "server/daemon/run_file.h"
#include "server/http/http_server.h"
#include "server/http/routes.h"

namespace tenure::server {
namespace {

template <typename Server>
void run_on_thread(const char* name, Server& server) {
  std::thread([name, &server] {
    pthread_setname_np(pthread_self(), name);
    server.run();
  }).detach();
}

bool has_place_in(const pod::Layout& layout, const Config& config) {
  const ServerId self = config.server.id;
  return self.value < layout.servers() && !layout.is_removed(self) &&
         address_of(self, layout.map(), config.pod) == config.own_address() &&
         layout.map().machine_of(self) <= config.machine;
}

fabric::Directory directory_of(const pod::Layout& layout, const Config& config) {
  const pod::PodMap& map = layout.map();
  fabric::Directory directory{map.version};
  for (ServerId id; id.value < layout.servers(); ++id) {
    if (layout.is_removed(id)) {
      directory.entries.push_back({id});
    } else if (!map.servers[id.value].address.empty()) {
      directory.entries.push_back(
          {id, endpoints_at(address_of(id, map, config.pod)).process.text(), map.machine_of(id)});
    } else if (map.machine_of(id) != 0) {
      directory.entries.push_back({.server = id, .machine = map.machine_of(id)});
    }
  }
  return directory;
}

fabric::Config fabric_by(const pod::Layout& layout, const Config& config) {
  fabric::Config fabric = fabric_config(config, Half::kProcess);
  fabric.servers.resize(layout.servers());
  for (ServerId id; id.value < layout.servers(); ++id) {
    fabric.servers[id.value] = endpoints_at(address_of(id, layout.map(), config.pod));
  }
  fabric.directory = directory_of(layout, config);
  return fabric;
}

fabric::Dismissal dismissal_by(const pod::Layout& layout, const Config& config) {
  const ServerId self = config.server.id;
  const std::string own = fmt::format("machine {} at {} is not server {}", config.machine,
                                      config.own_address().of(Port::kGrpc), self);
  if (self.value >= layout.servers() || layout.is_removed(self)) {
    return {.why = own + ", which has been removed"};
  }
  return {.why =
              fmt::format("{}, which is now machine {} at {}", own, layout.map().machine_of(self),
                          address_of(self, layout.map(), config.pod).of(Port::kGrpc))};
}

Result<> check_format(const pod::PodMap& map) {
  if (map.format <= pod::kNewestFormat) return {};
  return fail(
      "the pod writes records of format {}, and this release reads only {}; run a newer one",
      map.format, pod::kNewestFormat);
}

pod::Layout first_layout(const Config& config, const pod::Layout& given, const KeptFile& kept_map) {
  const auto map = decode<pod::PodMap>(kept_map.read().value_or(""));
  const pod::Layout newest = pod::first_layout(given, map, config.server.id);
  return has_place_in(newest, config) ? newest : given;
}

// Keeps the order of the storage daemon's runs, and the process's waits and reaches, for the next
// start. They end with the machine, so the files are in RAM. The watermarks must outlast it.
class RunKeeper : public EventLog {
 public:
  RunKeeper(const Config& config, ReachFile reaches)
      : reaches_(std::move(reaches)),
        runs_(config.server.daemon_runs(), config.pod.id.value),
        waits_(config.server.process_waits(), config.pod.id.value),
        watermarks_(config.server.watermarks(), config.pod.id.value, KeptFile::Writing::kInPlace) {}

  void on_runs(const std::vector<pod::DaemonRun>& runs) override { runs_.keep(runs); }
  void on_waits(ByteView waits) override { waits_.keep(Bytes(waits)); }
  void on_watermarks(ByteView watermarks) override { watermarks_.keep(Bytes(watermarks)); }
  void on_reach(GroupId group, Epoch reach) override { reaches_.raise(group, reach); }
  const KeptFile& watermarks() const { return watermarks_; }
  void recall(fabric::ProcessDriver& driver) {
    // Ahead, as calls of KeepAlive are, of which none may come first.
    driver.submit_ahead([runs = runs_.recall(), waits = waits_.read(),
                         watermarks = watermarks_.read(),
                         reaches = reaches_.read()](pod::Node& node) {
      node.recall_runs(runs);
      if (waits) node.recall_waits(*waits);
      node.recall_watermarks(watermarks.value_or(""), reaches);
    });
  }

 private:
  ReachFile reaches_;
  RunFile runs_;
  KeptFile waits_;
  KeptFile watermarks_;
};

// Passes each new pod map on to the fabric, to the other threads and to the next start.
class MapFollower : public RunKeeper {
 public:
  MapFollower(const Config& config, const pod::Layout& layout, KeptFile& kept_map,
              ReachFile reaches)
      : RunKeeper(config, std::move(reaches)),
        current(layout),
        config_(config),
        kept_map_(kept_map) {}

  void on_map(const pod::Layout& layout) override {
    spdlog::info("event=pod_map version={}", layout.map().version);
    const auto before = current.get();
    current.set(layout);
    const auto machine_in = [](const pod::PodMap& map, ServerId id) {
      return std::pair(map.machine_of(id), map.awaits_swap(id));
    };
    for (ServerId id; id.value < layout.servers(); ++id) {
      const auto address = address_of(id, layout.map(), config_.pod);
      driver->set_endpoints(id, endpoints_at(address));
      // A new machine may have the old one's name, and interim primaries are known by their
      // address. The name may be moved as late as the start of that machine, which ends the swap.
      if (machine_in(before->map(), id) != machine_in(layout.map(), id))
        driver->addresses().look_up_again(address.host);
    }
    if (has_place_in(layout, config_)) {
      kept_map_.keep(encode(layout.map()));
      driver->set_directory(directory_of(layout, config_));
    } else {
      accept_dismissal(dismissal_by(layout, config_));
      driver->stop();
    }
  }

  void on_map_forgotten() override {
    spdlog::warn(
        "event=map_forgotten detail=\"the pod map was restarted without some servers; start this "
        "process again\"");
    kept_map_.discard();
    driver->stop();
  }

  void on_left_out_of_map() override {
    spdlog::error(
        "event=left_out_of_map detail=\"the pod map was restarted without this server. Its disks "
        "keep the earlier map, and its groups; see docs/pod-map.md before you erase them\"");
    driver->stop();
  }

  void on_superseded(pod::Generation later) override {
    spdlog::info("event=superseded pods_protocol={}",
                 pod::protocol_of(later, config_.pod.protocol));
    superseded_by = later;
    driver->stop();
  }

  CurrentLayout current;
  std::optional<pod::Generation> superseded_by;
  fabric::ProcessDriver* driver = nullptr;  // Set before it runs.

 private:
  const Config& config_;
  KeptFile& kept_map_;
};

Result<> check(const Config& config) {
  return Keys::read_current(config)
      .and_then([&](const Keys&) { return CurrentLayout::from(config); })
      .map([](const pod::Layout&) {});
}

// Takes new keys at each SIGHUP, and then checks all that --check does, so that a file which would
// keep the process from starting raises the alert. Such a file does not keep a token from being
// retired. This has a thread to itself, since a disk may keep it waiting.
struct Reloader {
  [[noreturn]] void run() const {
    for (;;) {
      await_hangup();
      Result<Keys> fresh = Keys::read_current(config, keys.get().get());
      if (!fresh) {
        keys.reload_failed = true;
        spdlog::error("event=reload_failed detail={:?}", fresh.error());
        continue;
      }
      take(*std::move(fresh));
      const Result<> sound = load_config(config.file).and_then([&](const Config& on_disk) {
        return check(on_disk).map([&] { compare_with(on_disk); });
      });
      keys.reload_failed = !sound;
      if (!sound) spdlog::error("event=check_failed detail={:?}", sound.error());
      spdlog::info("event=reloaded");
    }
  }

  void compare_with(const Config& on_disk) const {
    std::vector<std::string> names = settings_not_in_force(config, on_disk);
    if (!names.empty()) {
      spdlog::warn("event=settings_not_in_force names={} detail=\"restart both daemons\"",
                   fmt::join(names, ","));
    }
    keys.note_settings_not_in_force(std::move(names));
  }

  void take(Keys fresh) const {
    if (fresh.pod_key_waits) {
      spdlog::warn(
          "event=pod_key_changed detail=\"the old one is used until a restart, and all servers "
          "must restart together\"");
    }
    keys.set(std::move(fresh));
    // Waiting keeps a storm of signals from filling the other thread's queue.
    std::promise<void> closed;
    const std::future<void> done = closed.get_future();
    grpc.close_revoked([closed = std::move(closed)]() mutable { closed.set_value(); });
    done.wait();
  }

  const Config& config;
  CurrentKeys& keys;
  GrpcServer& grpc;
};

// What a process needs at once when it takes over its cell's groups, and its daemon gains shards.
// In a large pod that is too much for all, so only the cell's first two keep it ready: one of them
// usually leads, and the other is its heir. Nobody waits long for a cell that has no groups.
size_t heap_for_takeover(const pod::Layout& layout, ServerId self, bool has_daemons) {
  constexpr size_t kMostBytes = 256 << 20;
  if (self.value >= layout.servers()) return 0;
  const bool is_large = layout.shape().shards >= kShardsOfLargePod;
  const auto members = layout.servers_in(layout.cell_of(self));
  if (is_large && std::ranges::find(members, self) - members.begin() >= 2) return 0;
  const size_t bytes_per_shard_of_cell = has_daemons ? 100 : 25;
  const size_t bytes_per_shard_of_daemon = has_daemons ? 400 : 0;
  size_t bytes = 0;
  for (const GroupId group : layout.groups_in(layout.cell_of(self)))
    bytes += layout.shards_in(group) * bytes_per_shard_of_cell;
  if (bytes > 0) bytes += layout.shape().shards / layout.servers() * bytes_per_shard_of_daemon;
  return std::min(bytes, kMostBytes);
}

Result<> serve(const Config& config) {
  Result<Keys> first_keys = Keys::read(config);
  if (!first_keys) return tl::unexpected(first_keys.error());
  if (!first_keys->usable) {
    spdlog::error("event=certificate_unusable detail={:?}", first_keys->usable.error());
  }
  CurrentKeys keys(*std::move(first_keys));
  KeptFile kept_map(config.server.newest_map(), config.pod.id.value);
  const auto given = CurrentLayout::from(config);
  if (!given) return tl::unexpected(given.error());
  const pod::Layout layout = first_layout(config, *given, kept_map);
  pod::Tuning tuning = config.pod.tuning();
  const auto generation =
      await_own_release(config, layout, fabric_by(layout, config), tuning.timeout);
  if (!generation) return tl::unexpected(generation.error());
  if (auto readable = check_format(layout.map()); !readable) return readable;
  tuning.generation = *generation;
  tuning.program_version = program_version();
  tuning.machine = pod::machine_in_folder(given->map(), config.server.id);

  auto reaches = ReachFile::open(config.server.process_reaches(), config.pod.id, config.machine);
  if (!reaches) return tl::unexpected(reaches.error());
  MapFollower events(config, layout, kept_map, *std::move(reaches));
  const auto driver = open_patiently([&] {
    return fabric::ProcessDriver::open(fabric_by(layout, config), layout, tuning, events);
  });
  if (!driver) return tl::unexpected(driver.error());
  events.driver = driver->get();
  events.recall(**driver);
  Backend backend(config, keys, events.current, tuning, **driver, [&] {
    const std::string trouble = events.watermarks().trouble();
    return trouble.empty() ? kept_map.trouble() : trouble;
  });
  const auto http = open_patiently([&] { return HttpServer::listen(config, keys); });
  if (!http) return tl::unexpected(http.error());
  const auto grpc = open_patiently([&] { return GrpcServer::listen(backend); });
  if (!grpc) return tl::unexpected(grpc.error());

  Routes routes(backend, **grpc, **http);
  run_on_thread("grpc", **grpc);
  run_on_thread("http", routes);
  const Reloader reloader{config, keys, **grpc};
  run_on_thread("reload", reloader);
  std::atomic<bool> is_told_to_stop = false;
  const StopOnSignals stopper([&] {
    is_told_to_stop = true;
    (*driver)->stop();
  });
  spdlog::info("event=started version={} pod={} grpc={}", program_version(), to_text(config.pod.id),
               config.listen_address().of(Port::kGrpc));
  trim_heap();
  grow_heap_by_huge_pages(layout.shape().shards);
  keep_heap_warm(heap_for_takeover(layout, config.server.id, config.pod.options.keepalive));
  announce_ready();
  (*driver)->run();
  const std::optional<fabric::Dismissal>& dismissal = (*driver)->dismissal();
  const int status = dismissal ? accept_dismissal(*dismissal) : 0;
  if (events.superseded_by && !dismissal) {
    end_at_stop_signals();
    if (!is_told_to_stop) make_way_for(*events.superseded_by);
  }

  // A process has nothing to save, and clients must cope with its death at any moment. So this is
  // all there is to stopping, and no client that has stopped reading can hold it up.
  spdlog::info("event=stopped");
  stop_log();
  std::_Exit(status);
}

}  // namespace
}  // namespace tenure::server

int main(int argc, char** argv) {
  return tenure::server::run_daemon(argc, argv, "tenure-server",
                                    "One server's process: it leads groups and answers clients.",
                                    tenure::server::serve, tenure::server::check);
}
