#include "fabric/gauges/gauges.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/check.h"

#include "base/clock.h"

namespace tenure::fabric {
namespace {

constexpr uint64_t kVersion = 4;

size_t unused_bytes(size_t groups) {
  constexpr size_t kBallots = std::tuple_size_v<decltype(Gauges::ballots)>;
  return (kBallots - std::min(groups, kBallots)) * sizeof(Counter);
}

Result<Mapping> map_gauges(const std::filesystem::path& path, IfMissing if_missing, size_t groups) {
  return map_whole(path, sizeof(Gauges), if_missing, unused_bytes(groups));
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
  file.own_path_ = path;
  file.used_bytes_ = sizeof(Gauges) - unused_bytes(most_groups);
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

// What other threads count during the move is lost, which measurements can bear.
void GaugeFile::keep_in_place() const {
  if (own_path_.empty() || ::access(own_path_.c_str(), F_OK) == 0) return;
  const std::string draft = own_path_.string() + ".new";
  const Descriptor file(::open(draft.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  char* const bytes = memory_.bytes().data();
  if (!file || ::write(file.get(), bytes, used_bytes_) != static_cast<ssize_t>(used_bytes_) ||
      ::ftruncate(file.get(), sizeof(Gauges)) != 0 ||
      ::rename(draft.c_str(), own_path_.c_str()) != 0) {
    ::unlink(draft.c_str());
    return;
  }
  TENURE_CHECK(::mmap(bytes, sizeof(Gauges), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                      file.get(), 0) != MAP_FAILED);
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
