#include "server/launch/format.h"

#include <atomic>
#include <future>

#include "base/clock.h"
#include "fabric/disk/file.h"
#include "fabric/disk/file_store.h"
#include "fabric/disk/first_folder.h"
#include "pod/core/pace.h"
#include "pod/format.h"
#include "server/config/beginning.h"
#include "server/config/release.h"
#include "server/launch/certificates.h"
#include "server/launch/new_folder.h"
#include "server/launch/pod_json.h"

namespace tenure::server {
namespace {

namespace fs = std::filesystem;

// Formatting waits for the disk, not for a core.
constexpr size_t kFormattingThreads = 32;

// Returns the first failure, if any.
Result<> for_each_in_parallel(size_t count, const std::function<Result<>(size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::future<Result<>>> workers;
  while (workers.size() < std::min(count, kFormattingThreads)) {
    workers.push_back(std::async(std::launch::async, [&] {
      Result<> result;
      for (size_t i = next++; i < count && result; i = next++) result = work(i);
      return result;
    }));
  }
  for (auto& worker : workers) {
    if (auto result = worker.get(); !result) return result;
  }
  return {};
}

Result<> write_certificates(const PodFile& pod, const std::vector<Path>& folders, const Path& out) {
  const Authority authority = Authority::make();
  Result<> result = authority.write(out);
  for (size_t i = 0; i < folders.size() && result; ++i) {
    result = authority
                 .issue_to_server({pod.servers[i].address.host}, folders[i] / "tls.pem",
                                  folders[i] / "tls.key")
                 .and_then([&] { return read_file(out / "ca.pem"); })
                 .and_then([&](const std::string& pem) {
                   return write_file(folders[i] / "ca.pem", pem);
                 });
  }
  return result;
}

Result<> write_pod(const PodFile& pod, const pod::Layout& layout, const Path& out,
                   const Past* past) {
  ServerFile common{.pod_file = "pod.toml",
                    .secrets_file = "secrets.toml",
                    .allow_plaintext = pod.allow_plaintext,
                    .memory_dir = "memory",
                    .ram_dir = "/dev/shm/tenure-" + to_text(pod.id)};
  if (past && past->has_archives) common.archive_dir = "archive";
  std::vector<Path> folders;
  for (size_t i = 0; i < pod.servers.size(); ++i) {
    folders.push_back(out / fmt::format("server-{}", i));
  }
  if (pod.options.tls) {
    common.tls_certificate = "tls.pem";
    common.tls_key = "tls.key";
    common.tls_client_ca = "ca.pem";
    if (auto written = write_certificates(pod, folders, out); !written) return written;
  }
  const Secrets secrets = Secrets::generate();
  const std::string pod_toml = pod.to_toml();
  const auto finish_folder = [&](size_t i) -> Result<> {
    std::error_code ignored;
    if (layout.is_removed(ServerId(i))) {
      fs::remove_all(folders[i], ignored);
      return {};
    }
    return write_file(folders[i] / common.pod_file, pod_toml).and_then([&] {
      return secrets.write(folders[i] / common.secrets_file);
    });
  };
  nlohmann::ordered_json clients = pod_json(pod, secrets);
  Unbegun unbegun;
  for (size_t i = 0; i < folders.size(); ++i) {
    if (layout.is_removed(ServerId(i))) {
      // It keeps its place, by which a storage daemon finds its own server.
      clients["servers"][i]["removed"] = true;
    } else {
      unbegun.servers[ServerId(i)] = kNoTicket;
    }
  }
  // No daemon starts without pod.toml, so none can start from a memory that is half written.
  return format_servers(layout, common, folders, false, past)
      .and_then([&] { return for_each_in_parallel(folders.size(), finish_folder); })
      .and_then([&] {
        return write_file(out / kAdminTokenFile, secrets.token(Role::kAdmin) + "\n",
                          Readers::kOwner);
      })
      .and_then([&] { return unbegun.write(out); })
      .and_then([&] { return write_pod_json(out, clients); });
}

}  // namespace

Result<pod::Layout> settle_plan(PodFile& pod, const Past* past) {
  pod.id = PodId(random_id());
  pod.protocol = this_release().protocol;
  pod.options = with_groups_chosen(pod.options);
  pod.options.rollbacks = rollbacks_of(pod.options);
  return (past ? pod::Layout::make(pod.shape()) : pod::Layout::make_new(pod.shape()))
      .and_then([&](const pod::Layout& layout) -> Result<pod::Layout> {
        pod.cells = layout.shape().cells;
        pod.draw_rule = layout.shape().draw_rule;
        const pod::Tuning tuning = pod.tuning();
        pod.options.heartbeat_ms = std::max<int64_t>(tuning.heartbeat / 1ms, 1);
        pod.options.timeout_ms =
            std::max<int64_t>(tuning.timeout / 1ms, pod.options.heartbeat_ms + 1);
        return past ? layout.with(past->map) : layout;
      });
}

Result<> format_servers(const pod::Layout& layout, const ServerFile& common,
                        const std::vector<Path>& folders, bool run_here, const Past* past) {
  std::vector<Incarnation> incarnations(layout.servers());
  for (Incarnation& incarnation : incarnations) incarnation = Incarnation(random_id());
  pod::PodMap own_map = past ? past->map : pod::PodMap();
  own_map.stamps.pod = layout.shape().pod;
  const Bytes map = encode(own_map);
  std::vector<disk::Site> sites(folders.size());
  const auto write_settings = [&](size_t i) {
    ServerFile server = common;
    server.id = ServerId(i);
    const auto cell = layout.servers_in(layout.cell_of(server.id));
    server.cell.assign(cell.begin(), cell.end());
    if (past) server.map_file = "map";
    const Path memory_dir = folders[i] / server.memory_dir;
    sites[i] = {layout.shape().pod, server.id,
                run_here ? memory_dir : disk::first_folder(memory_dir),
                run_here ? server.witness() : Path()};
    if (!server.archive_dir.empty()) sites[i].archive = folders[i] / server.archive_dir;
    return write_file(folders[i] / "server.toml", server.to_toml())
        .and_then([&] { return past ? write_file(folders[i] / server.map_file, map) : Result<>(); })
        .and_then([&] { return make_folder(sites[i].dir); })
        .and_then([&] { return make_folder(sites[i].archive); });
  };
  TENURE_DISK_TRY(for_each_in_parallel(folders.size(), write_settings));
  // The journals come last and name the logs, so that a start notices one that is cut short.
  const auto logs = past ? past->write_logs(layout, sites) : std::vector<Bytes>(sites.size());
  if (!logs) return tl::unexpected(logs.error());
  return for_each_in_parallel(folders.size(), [&](size_t i) {
    return disk::format(
        sites[i], incarnations[i],
        pod::format_memory(layout, ServerId(i), incarnations, past ? past->last_record : nullptr),
        (*logs)[i]);
  });
}

Result<PodFile> init_pod(PodFile plan, const Path& out, const Past* past) {
  if (!past) plan.genesis = pod::Pace(plan.tuning()).between_beats(wall_now());
  const auto layout = settle_plan(plan, past);
  if (!layout) return tl::unexpected(layout.error());
  for (ServerId id; id.value < layout->servers(); ++id) {
    const Address& address = plan.servers[id.value].address;
    if (plan.options.tls || plan.allow_plaintext || address.is_loopback() || layout->is_removed(id))
      continue;
    return fail(
        "{} is beyond loopback, so {}", address.host,
        past ? "this pod without TLS needs --allow-plaintext, if the network is trusted"
             : "[pod] needs tls = true or, if the network is trusted, allow_plaintext = true");
  }
  const auto folder = NewFolder::take(out);
  if (!folder) return tl::unexpected(folder.error());
  if (auto written = write_pod(plan, *layout, folder->path(), past); !written) {
    folder->vacate();
    return tl::unexpected(written.error());
  }
  return plan;
}

}  // namespace tenure::server
