// A scenario file, as scenarios/README.md describes it: a pod, its traffic and its faults.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "lab/scenario/pick.h"
#include "server/config/options.h"

namespace tenure::scenario {

enum class HotShards { kScattered, kAdjacent };

struct Load {
  uint32_t moves_per_epoch = 2500;  // Never more than the pod has shards.
  uint32_t contenders = 1;
  bool at_once = false;
  uint32_t batch = 64;
  uint32_t reads_per_second = 10'000;
  double old_read_share = 0.1;
  double edge_read_share = 0;  // Reads that ask for the epoch whose tick is nearest.
  double zipf = 0.99;
  HotShards hot_shards = HotShards::kScattered;
  uint32_t slow_watchers = 0;
};

struct Phase {
  Duration from{};  // Counted from the first measured tick.
  Load load;        // All of it, not only the keys that the phase names.
};

enum class Harm { kKill, kPower, kPause, kTear, kHold, kCut, kSlow, kSlowDisk, kSkew, kHang };
enum class What { kProcess, kMemory, kServer, kDaemon, kMachine };
enum class Back { kIntact, kEmpty, kOld, kCorrupt };
enum class Links { kBoth, kMessages, kMemory };

// As a file spells them, in the order of the enumerators.
inline constexpr std::string_view kHarmNames[] = {"kill", "power", "pause",     "tear", "hold",
                                                  "cut",  "slow",  "slow-disk", "skew", "hang"};
inline constexpr std::string_view kWhatNames[] = {"process", "memory", "server", "daemon",
                                                  "machine"};
inline constexpr std::string_view kBackNames[] = {"intact", "empty", "old", "corrupt"};
inline constexpr std::string_view kLinksNames[] = {"both", "messages", "memory"};

struct Fault {
  Duration at{};  // Counted from the first measured tick.
  Harm harm = Harm::kKill;
  What what = What::kProcess;
  Pick pick;
  std::optional<Duration> lasts;  // Empty: it is never undone.
  Duration every{};               // 0: it does not repeat.
  Duration until{};               // 0: it repeats for as long as the run lasts.
  // It is put off while any memory lacks what it had, so a slow machine loses no majority by
  // accident. Off, since faults are otherwise to strike on time. Turn it on for one that counts on
  // the repair of the last. Not measured (journal/bugs/scenarios-assume-speed.md).
  bool after_repairs = false;
  Back back = Back::kIntact;
  Links links = Links::kBoth;
  bool one_way = false;
  Duration by{};

  bool hits_process() const { return what != What::kMemory && what != What::kDaemon; }
  bool hits_memory() const { return what != What::kProcess && what != What::kDaemon; }
  bool hits_daemon() const { return what == What::kDaemon || what == What::kMachine; }
  // Whether it hits something that a primary needs.
  bool hits_primary() const { return what != What::kMemory; }
  // Whether what it hits stops running. The other faults only disturb it.
  bool stops() const { return harm != Harm::kCut && harm != Harm::kHang && !shifts_time(); }
  bool shifts_time() const {
    return harm == Harm::kSlow || harm == Harm::kSlowDisk || harm == Harm::kSkew;
  }
  // Whether what it hits must be started anew when it is undone.
  bool kills() const { return harm == Harm::kKill || harm == Harm::kPower || harm == Harm::kTear; }
};

// A change of shards during the run. Candidates are drawn for all that it concerns.
struct Reshard {
  Duration at{};
  uint32_t add_shards = 0;
  uint32_t new_candidates = 0;   // For this many of the shards that there were.
  uint32_t drop_candidates = 0;  // Instead: so many shards' primaries each drop one.
};

struct Scenario {
  std::string name = "unnamed";
  uint64_t seed = 1;
  Duration length = 30s;
  server::PodOptions pod;
  std::vector<Phase> phases{Phase{}};  // In order. The first is [load], from time 0.
  // Every server watches its own shards, through its own process, as storage daemons would. Off,
  // since the watchers share the pod's cores: `thousand` then took 16.2. Turn it on to measure what
  // each server sees (journal/exchanges.md).
  bool server_watchers = false;
  Duration daemon_ttl{};  // Of the stand-ins, in a pod with `keepalive`. 0: the pod's timeout.
  // The stand-ins drop dead servers from their sets, and the bench times that. Off, since the sets
  // then narrow the choice of primaries. Turn it on for `writable_ms` (journal/out-of-sync.md).
  bool keep_sets = false;
  std::vector<Fault> faults;
  std::optional<Reshard> reshard;

  // The load in force at a time. Before time 0, that of time 0.
  const Load& load_at(Duration time) const;
};

// Each override reads KEY=VALUE, such as "pod.servers=8" or "fault.0.pick=all", and replaces what
// the file says. An error names the file, the line and the key. The file's [pod] and [fabric] go
// over `base`.
Result<Scenario> read(const std::filesystem::path& file,
                      std::span<const std::string> overrides = {},
                      const server::PodOptions& base = {});
Result<Scenario> parse(std::string_view text, std::string_view file_name,
                       std::span<const std::string> overrides = {},
                       const server::PodOptions& base = {});

// Such as "power of process, random:25".
std::string describe(const Fault& fault);

}  // namespace tenure::scenario
