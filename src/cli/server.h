// The subcommands of `tenure server`. Each returns what it did.
#pragma once

#include "base/ids.h"
#include "cli/changing.h"

namespace tenure::cli {

using Ids = std::vector<uint32_t>;

// For machines that the command cannot reach: where to take their files from, and where to put
// them.
struct Folders {
  std::string like;
  std::string out;
};

struct Newcomers {
  uint32_t count = 0;               // For a local pod.
  std::vector<std::string> places;  // For any other: each ADDRESS@RACK.
};

struct DrainFlags {
  bool force = false;
  std::optional<uint64_t> keep_memory_ms;
  std::optional<std::string> owner;
};

// What an operator accepts when a server's disk goes.
struct Risk {
  bool force = false;
  bool is_disk_lost = false;
  bool confirms_loss = false;
};

struct Replacement {
  uint32_t id = 0;
  std::string address;
  Risk risk;
  bool keeps_data = false;
};

Exit ok_to_stop(Target target, const Ids& ids);
Result<std::string> drain(Changing& changing, const Ids& ids, DrainFlags flags);
Result<std::string> undrain(Changing& changing, const Ids& ids, bool awaits_sync);
// Returns once `awaited` are back: their processes are up, and their memories vote.
Result<std::string> undrain_and_await(Changing& changing, const Ids& ids, const Ids& awaited);
Result<std::string> add(Changing& changing, const Newcomers& newcomers, const Folders& folders);
Result<std::string> remove(Changing& changing, const Ids& ids, Risk risk);
Result<std::string> replace(Changing& changing, const Replacement& wanted, const Folders& folders);

Result<std::string> lose_disks(Changing& changing, const Ids& ids, bool is_confirmed);

enum class LabelPart { kZone, kWeight };
// Each word is SERVERS=NUMBER.
Result<std::string> relabel(Changing& changing, const std::vector<std::string>& words,
                            LabelPart part, bool force);

}  // namespace tenure::cli
