#include "fabric/gauges/gauges.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"

namespace tenure::fabric {
namespace {

constexpr uint64_t kVersion = 4;

Result<Mapping> map_gauges(const std::filesystem::path& path, IfMissing if_missing, size_t groups) {
  constexpr size_t kBallots = std::tuple_size_v<decltype(Gauges::ballots)>;
  return map_whole(path, sizeof(Gauges), if_missing,
                   (kBallots - std::min(groups, kBallots)) * sizeof(Counter));
}

// Measurements are not worth refusing to start for.
Result<Mapping> map_own_gauges(const std::filesystem::path& path, size_t groups) {
  if (path.empty()) return Mapping::anonymous(sizeof(Gauges));
  std::error_code ignored;  // The mapping reports what matters.
  if (!GaugeFile::open(path)) std::filesystem::remove(path, ignored);
  std::filesystem::create_directories(path.parent_path(), ignored);
  Result<Mapping> memory = map_gauges(path, IfMissing::kCreate, groups);
  if (memory) return memory;
  spdlog::warn("{}; until it is restarted, no other program sees its gauges", memory.error());
  std::filesystem::remove(path, ignored);
  return Mapping::anonymous(sizeof(Gauges));
}

}  // namespace

Result<GaugeFile> GaugeFile::keep(const std::filesystem::path& path, size_t most_groups) {
  Result<Mapping> memory = map_own_gauges(path, most_groups);
  if (!memory) return tl::unexpected(memory.error());
  GaugeFile file(std::move(*memory));
  Gauges& gauges = *file;
  gauges.version.set(kVersion);
  gauges.starts.add();
  gauges.started_unix_ns.set(wall_now().time_since_epoch() / 1ns);
  gauges.links.set(0);
  gauges.ring_links.set(0);
  gauges.remote_accessors.set(0);
  gauges.memory_protocol.set(0);
  return file;
}

Result<GaugeFile> GaugeFile::open(const std::filesystem::path& path) {
  auto memory = map_gauges(path, IfMissing::kFail, 0);
  if (!memory) return tl::unexpected(memory.error());
  GaugeFile file(std::move(*memory));
  if (file->version.get() != kVersion) {
    return fail("{} has version {}, not {}; read it with the release that wrote it", path.string(),
                file->version.get(), kVersion);
  }
  return file;
}

}  // namespace tenure::fabric
