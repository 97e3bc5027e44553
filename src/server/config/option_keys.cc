#include "server/config/option_keys.h"

#include <fmt/format.h>

#include <vector>

#include "pod/settings.h"

namespace tenure::server {
namespace {

int counts_of_groups_in(const PodOptions& options) {
  return (options.groups != 0) + (options.groups_per_cell != 0) + (options.groups_per_server != 0);
}

}  // namespace

Result<> check_ranges(const PodOptions& options) {
  Result<> result;
  for_each_option(
      [&]<typename Value>(const OptionKey& key, Value value) {
        if constexpr (std::is_same_v<Value, uint32_t>) {
          if (result && (value < key.least || value > key.most)) {
            result = fail("{} must be {} to {}, not {}", key.name, key.least, key.most, value);
          }
        }
      },
      options);
  if (result && options.timeout_ms != 0 && options.heartbeat_ms >= options.timeout_ms) {
    return fail("timeout_ms must be longer than heartbeat_ms; by 50 ms or more works well");
  }
  if (result && options.tie_breakers != 0 && options.zones == 1) {
    return fail("tie_breakers stand in a zone of their own; set zones = 3");
  }
  const uint32_t most = most_rollbacks(options);
  if (result && counts_of_groups_in(options) > 1) {
    return fail(
        "groups, groups_per_cell and groups_per_server exclude each other; give one of them");
  }
  if (result && rollbacks_of(options) > most) {
    return fail("rollbacks must be at most {}, a minority of {} replicas, not {}; lower it", most,
                options.replicas, rollbacks_of(options));
  }
  return result;
}

PodOptions with_groups_chosen(PodOptions options) {
  if (counts_of_groups_in(options) != 0) return options;
  options.groups = pod::groups_for(options.servers, options.shards);
  options.groups_per_server = options.groups == 0 ? 1 : 0;
  return options;
}

Result<> check_same(const PodOptions& wanted, const PodOptions& actual) {
  PodOptions filled = wanted;
  filled.racks = std::min(wanted.racks, wanted.servers);
  // Several pairs of these can mean the same.
  bool has_same_zones = true;
  for (uint32_t server = 0; server < actual.servers; ++server) {
    has_same_zones &= wanted.zones > 0 && wanted.zone_of(server) == actual.zone_of(server);
  }
  if (has_same_zones) {
    filled.zones = actual.zones;
    filled.tie_breakers = actual.tie_breakers;
  }
  if (filled.heartbeat_ms == 0) filled.heartbeat_ms = actual.heartbeat_ms;
  if (filled.timeout_ms == 0) filled.timeout_ms = actual.timeout_ms;
  if (counts_of_groups_in(filled) == 0) {
    filled.groups = actual.groups;
    filled.groups_per_cell = actual.groups_per_cell;
    filled.groups_per_server = actual.groups_per_server;
  }
  if (!filled.rollbacks) filled.rollbacks = actual.rollbacks;

  std::vector<std::string> differences;
  for_each_option(
      [&](const OptionKey& key, auto asked, auto has) {
        if (asked == has) return;
        differences.push_back(
            fmt::format("{} = {}, not {}", key.name, to_toml(has), to_toml(asked)));
      },
      filled, actual);
  if (differences.empty()) return {};
  return fail("{}", fmt::join(differences, "; "));
}

}  // namespace tenure::server
