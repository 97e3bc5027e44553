#include "lab/scenario/scenario.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "lab/scenario/overrides.h"
#include "pod/calls.h"
#include "pod/change_calls.h"
#include "pod/layout.h"
#include "server/config/option_keys.h"
#include "server/config/toml_file.h"

namespace tenure::scenario {
namespace {

// The bench sends them in one call.
constexpr size_t kMostReshardedLists = 1 << 18;

using server::Section;

constexpr int64_t kMaxMs = 1'000'000'000;
constexpr uint32_t kMaxListedServers = 1'000'000;
constexpr int64_t kMaxBatch = 65'536;

constexpr std::string_view kHotShardsNames[] = {"scattered", "adjacent"};

// The layout knows which shapes work. Setting the keys one by one shows which of them is to blame.
void check_shape(Section& section, const server::PodOptions& pod) {
  pod::Shape shape{.shards = 1, .replicas = 3};
  const auto check = [&](std::string_view key) {
    if (!section.ok()) return;
    if (const auto layout = pod::Layout::make(shape); !layout) {
      section.reject(section.has(key) ? key : "servers", layout.error());
    }
  };
  if (pod.servers > kMaxListedServers) return section.reject("servers", "is more than any pod has");
  for (uint32_t i = 0; i < pod.servers; ++i) shape.racks.emplace_back(i % pod.racks);
  check("servers");
  shape.replicas = pod.replicas;
  check("replicas");
  shape.candidates = pod.candidates;
  check("candidates");
  const server::PodOptions chosen = server::with_groups_chosen(pod);
  shape.groups = chosen.groups;
  check("groups");
  shape.groups_per_cell = chosen.groups_per_cell;
  check("groups_per_cell");
  shape.groups_per_server = chosen.groups_per_server;
  check("groups_per_server");
  shape.epoch = pod.epoch_ms * 1ms;
  check("epoch_ms");
  shape.shards = pod.shards;
  check("shards");
}

void read_pod(Section& root, server::PodOptions& pod) {
  Section section = root.table("pod");
  read_options(section, "pod", pod);
  if (pod.timeout_ms != 0 && pod.timeout_ms <= pod.heartbeat_ms) {
    section.reject("timeout_ms", "must be longer than heartbeat_ms");
  }
  check_shape(section, pod);
  Section fabric = root.table("fabric");
  read_options(fabric, "fabric", pod);
}

void read_load(Section& section, const server::PodOptions& pod, Load& load) {
  load.moves_per_epoch = std::min(load.moves_per_epoch, pod.shards);
  section.get("moves_per_epoch", load.moves_per_epoch, 0, pod.shards);
  section.get("contenders", load.contenders, 1, std::min(pod.servers, 64U));
  section.get("at_once", load.at_once);
  section.get("batch", load.batch, 1, kMaxBatch);
  section.get("reads_per_second", load.reads_per_second, 0, 1'000'000'000);
  section.get("old_read_share", load.old_read_share, 0, 1);
  section.get("edge_read_share", load.edge_read_share, 0, 1);
  section.get("zipf", load.zipf, 0, 10);
  section.choose("hot_shards", load.hot_shards, kHotShardsNames);
  section.get("slow_watchers", load.slow_watchers, 0, 256);
  section.reject_the_rest();
  if (load.old_read_share + load.edge_read_share > 1) {
    section.reject("edge_read_share", "together with old_read_share, must not be more than 1");
  }
}

std::vector<Phase> read_phases(Section& root, Section& base, const server::PodOptions& pod) {
  std::vector<Phase> phases(1);
  read_load(base, pod, phases.front().load);

  // Each phase builds on the one before it in time, wherever that stands in the file.
  std::vector<std::pair<Duration, Section>> later;
  for (Section& section : root.tables("phase")) {
    Duration from{};
    section.get("at_ms", from, 1ms, 0, kMaxMs);
    later.emplace_back(from, section);
  }
  std::ranges::stable_sort(later, {}, [](const auto& entry) { return entry.first; });
  for (auto& [from, section] : later) {
    phases.push_back({from, phases.back().load});
    read_load(section, pod, phases.back().load);
    section.require("at_ms");
  }
  return phases;
}

void read_own_keys(Section& section, Fault& fault) {
  if (fault.kills()) section.choose("back", fault.back, kBackNames);
  if (fault.harm == Harm::kCut) {
    section.choose("links", fault.links, kLinksNames);
    section.get("one_way", fault.one_way);
  }
  if (fault.shifts_time()) {
    section.require("by_ms");
    section.get("by_ms", fault.by, 1ms, fault.harm == Harm::kSkew ? -kMaxMs : 0, kMaxMs);
  }
}

void check_daemon(Section& section, const Fault& fault, const server::PodOptions& pod) {
  if (!pod.keepalive) {
    section.reject(
        "what",
        "only a pod with keepalive = true has daemons; \"server\" hits a process and its memory");
  }
  if (fault.harm != Harm::kKill && fault.harm != Harm::kPower && fault.harm != Harm::kPause) {
    section.reject("what", "a daemon can be hit only by \"kill\", \"power\" and \"pause\"");
  }
  if (fault.what == What::kDaemon && fault.back != Back::kIntact) {
    section.reject("back", "a stand-in daemon has no disk");
  }
}

void check_what(Section& section, Fault& fault) {
  const bool of_memory =
      fault.harm == Harm::kTear || fault.harm == Harm::kSlowDisk || fault.harm == Harm::kHang;
  if (of_memory && !section.has("what")) fault.what = What::kMemory;
  if (fault.harm == Harm::kHang && fault.what != What::kMemory) {
    section.reject("what", "only a memory's host can hang; for a process use do = \"pause\"");
  }
  if (fault.harm == Harm::kSlowDisk && !fault.hits_memory()) {
    section.reject("what", "only a memory has a disk; use \"memory\" or \"server\"");
  }
  if (fault.harm == Harm::kTear && !fault.hits_memory()) {
    section.reject("what", "only a memory can tear; use \"memory\" or \"server\"");
  }
  if (fault.harm == Harm::kHold && !fault.hits_process()) {
    section.reject("what", "this fault needs a process; use \"process\" or \"server\"");
  }
}

Fault read_fault(Section& section, const server::PodOptions& pod) {
  Fault fault;
  std::string pick = fault.pick.text;
  Duration lasts{};
  section.get("at_ms", fault.at, 1ms, 0, kMaxMs);
  section.choose("do", fault.harm, kHarmNames);
  section.choose("what", fault.what, kWhatNames);
  section.get("pick", pick);
  section.get("for_ms", lasts, 1ms, 0, kMaxMs);
  section.get("every_ms", fault.every, 1ms, 0, kMaxMs);
  section.get("until_ms", fault.until, 1ms, 0, kMaxMs);
  section.get("after_repairs", fault.after_repairs);
  if (const auto parsed = parse_pick(pick, pod)) {
    fault.pick = *parsed;
  } else {
    section.reject("pick", parsed.error());
  }
  read_own_keys(section, fault);
  section.reject_the_rest();

  if (section.has("for_ms")) fault.lasts = lasts;
  if (fault.every > 0ms && fault.every < 1ms) section.reject("every_ms", "must be 0, or 1 or more");
  fault.hits_daemon() ? check_daemon(section, fault, pod) : check_what(section, fault);
  for (const std::string_view key : {"at_ms", "do", "pick"}) section.require(key);
  return fault;
}

Reshard read_reshard(Section section, const server::PodOptions& pod) {
  constexpr uint32_t kMost = kMostReshardedLists;
  Reshard reshard;
  section.get("at_ms", reshard.at, 1ms, 0, kMaxMs);
  section.get("add_shards", reshard.add_shards, 0, kMost);
  section.get("new_candidates", reshard.new_candidates, 0,
              std::min(pod.shards, kMost - reshard.add_shards));
  section.get("drop_candidates", reshard.drop_candidates, 0, pod.shards);
  if (reshard.drop_candidates > 0 &&
      (pod.candidates < 2 || reshard.add_shards + reshard.new_candidates > 0)) {
    section.reject("drop_candidates", "needs a pod with 2 candidates or more, and no other change");
  }
  section.reject_the_rest();
  section.require("at_ms");
  return reshard;
}

Scenario read_scenario(Section root, const server::PodOptions& base) {
  Scenario scenario{.pod = base};
  root.get("name", scenario.name);
  root.get("seed", scenario.seed, 0, INT64_MAX);
  root.get("seconds", scenario.length, 1s, 0.001, kMaxMs / 1000);
  read_pod(root, scenario.pod);
  if (!root.ok()) return scenario;
  Section load = root.table("load");
  load.get("server_watchers", scenario.server_watchers);
  load.get("daemon_ttl_ms", scenario.daemon_ttl, 1ms, pod::kLeastTtl / 1ms, pod::kMostTtl / 1ms);
  load.get("keep_sets", scenario.keep_sets);
  if (scenario.keep_sets &&
      (!scenario.pod.keepalive || scenario.pod.candidates == 0 || root.has("reshard"))) {
    load.reject("keep_sets", "it needs a pod with keepalive and candidates, and no [reshard]");
  }
  // The stand-in daemons take writes on a shard's last copy, unless the scenario says otherwise.
  if (scenario.keep_sets && !root.table("pod").has("min_copies")) scenario.pod.min_copies = 1;
  scenario.phases = read_phases(root, load, scenario.pod);
  for (Section& fault : root.tables("fault")) {
    scenario.faults.push_back(read_fault(fault, scenario.pod));
  }
  if (root.has("reshard")) scenario.reshard = read_reshard(root.table("reshard"), scenario.pod);
  root.reject_the_rest();
  return scenario;
}

}  // namespace

const Load& Scenario::load_at(Duration time) const {
  const auto next =
      std::ranges::upper_bound(phases, std::max(time, Duration::zero()), {}, &Phase::from);
  return std::prev(next)->load;
}

Result<Scenario> read(const std::filesystem::path& file, std::span<const std::string> overrides,
                      const server::PodOptions& base) {
  std::ifstream stream(file);
  if (std::error_code error; !stream || std::filesystem::is_directory(file, error)) {
    return fail("{}: cannot read this scenario file; there are examples in scenarios/",
                file.string());
  }
  std::ostringstream text;
  text << stream.rdbuf();
  return parse(text.str(), file.string(), overrides, base);
}

Result<Scenario> parse(std::string_view text, std::string_view file_name,
                       std::span<const std::string> overrides, const server::PodOptions& base) {
  Result<toml::table> table = server::parse_table(text, file_name);
  if (!table) return tl::unexpected(table.error());
  toml::table& root = *table;
  for (const std::string& assignment : overrides) {
    if (auto applied = apply_override(root, assignment); !applied) {
      return tl::unexpected(applied.error());
    }
  }
  std::optional<std::string> error;
  Scenario scenario = read_scenario(Section(root, file_name, error), base);
  if (error) return tl::unexpected(*error);
  return scenario;
}

std::string describe(const Fault& fault) {
  return fmt::format("{} of {}, {}", kHarmNames[static_cast<size_t>(fault.harm)],
                     kWhatNames[static_cast<size_t>(fault.what)], fault.pick.text);
}

}  // namespace tenure::scenario
