// pod.toml: what every server of a pod must agree on. A person writes it without [formatted], as
// the plan that `tenure init` takes; formatting adds that table and settles every default.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "pod/pod_map.h"
#include "pod/settings.h"
#include "server/config/address.h"
#include "server/config/files.h"
#include "server/config/option_keys.h"

namespace tenure::server {

// Of a pod that was restored from a backup: the pod that was first formatted, and how many restores
// have followed.
struct Lineage {
  PodId pod;
  WallTime genesis;
  uint32_t servers = 0;  // Those after them were added later.
  uint32_t restores = 0;
  uint32_t format = 0;  // The first pod's. 0: the release that first restored it did not say.
};

struct PodFile {
  struct Server {
    RackId rack;
    Address address;
    Label label;
  };

  std::vector<Server> servers;  // By id.
  PodOptions options;           // Its `servers` and `racks` are counted from the list above.
  // For a plan only: the servers may listen beyond loopback without TLS.
  // It sets ServerFile::allow_plaintext for each, which says when to (journal/grpc-threads.md).
  bool allow_plaintext = false;

  PodId id;
  WallTime genesis;
  uint32_t format = pod::kNewestFormat;     // Of records, when the pod was formatted.
  uint16_t protocol = pod::kFirstProtocol;  // Of its processes, likewise.
  std::vector<CellId> cells;                // As in pod::Shape.
  uint32_t draw_rule = 1;                   // Likewise.
  std::optional<Lineage> lineage;

  static Result<PodFile> read_plan(const Path& file);
  // Refuses a file in which the pod's shape was edited after formatting.
  static Result<PodFile> read(const Path& file);
  // For a backup's copy. Nobody can edit that, so a `rollbacks` that is too high is lowered.
  static Result<PodFile> parse(std::string_view text, const Path& file);

  std::string to_toml() const;
  // Each option as it is written, and a digest of the servers' addresses.
  std::map<std::string, std::string> settings() const;
  pod::Shape shape() const;
  // Inline, so that the memory host, which never calls it, links no code of the pod's.
  pod::Tuning tuning() const {
    pod::Tuning tuning = pod::tuning_for(options.servers, options.epoch_ms * 1ms,
                                         options.heartbeat_ms * 1ms, options.timeout_ms * 1ms);
    tuning.replace_after = options.replace_after_ms * 1ms;
    tuning.rollbacks = rollbacks_of(options);
    tuning.fails_over_early = options.failover == Failover::kEarly;
    tuning.failback_after = options.failback_after_ms * 1ms;
    tuning.keepalive = options.keepalive;
    tuning.min_copies = options.min_copies;
    tuning.max_fills = options.max_fills;
    return tuning;
  }
};

// Of two files of one pod. Fails, naming what `actual` has instead, unless their settings and
// addresses are the same.
Result<> check_same(const PodFile& wanted, const PodFile& actual);

// As people see it: 16 hexadecimal digits.
std::string to_text(PodId id);

Address address_of(ServerId server, const pod::PodMap& map, const PodFile& pod);

}  // namespace tenure::server
