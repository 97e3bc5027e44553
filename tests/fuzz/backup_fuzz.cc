// A backup's file. An input is a script of parts, which are given their checksums.
#include "fuzz/scratch.h"
#include "fuzz/target.h"
#include "pod/layout.h"
#include "server/backup/contents.h"

namespace tenure::fuzz {
namespace {

using namespace backup;

constexpr PodId kPod(7);

struct Step {
  Part part;
  // If the part is a stretch, these become its entries.
  std::vector<Bytes> checkpoints;
  std::vector<Bytes> changes;
  TENURE_FIELDS(part, checkpoints, changes)
};

void add_entries(Stretch& stretch, consensus::EntryKind kind, const std::vector<Bytes>& payloads) {
  for (const Bytes& payload : payloads) {
    stretch.entries += make_entry({kPod, stretch.group, stretch.forks},
                                  stretch.position + stretch.entries.size(), kind, payload);
  }
}

Result<Contents> write_and_read(ByteView input) {
  const Scratch scratch;
  const auto writer = Writer::open(scratch / "backup").value();
  for (Step& step : steps_of<Step>(input)) {
    if (auto* stretch = std::get_if<Stretch>(&step.part)) {
      add_entries(*stretch, consensus::EntryKind::kCheckpoint, step.checkpoints);
      add_entries(*stretch, consensus::EntryKind::kChange, step.changes);
    }
    TENURE_CHECK(writer->append(step.part));
  }
  TENURE_CHECK(writer->finish());
  return Contents::read(scratch / "backup");
}

}  // namespace

void run(ByteView input) {
  if (const auto contents = write_and_read(input)) {
    TENURE_CHECK(contents->groups.size() == contents->map.groups.size());
  }
}

std::vector<Bytes> seeds() {
  server::PodFile pod{.options = {.shards = 2, .replicas = 3, .heartbeat_ms = 10, .timeout_ms = 60},
                      .id = kPod};
  for (const char* host : {"a", "b", "c"})
    pod.servers.push_back({{}, *server::Address::parse(host)});
  const Bytes checkpoint = consensus::make_checkpoint({consensus::extend_index({}, 0, {}), {}});
  const Bytes seal = encode(ownership::Change(ownership::Seal{Epoch(1), {{0, {2, 9}}}}));
  // It has every field, since within a step more bytes follow.
  Closing closing{.map = pod::Layout::make(pod.shape())->map(), .has_archives = true};
  closing.map.has_lists = true;
  const Bytes sound = script<Step>({{Opening{pod.to_toml()}},
                                    {Stretch{GroupId(0)}, {checkpoint}, {seal}},
                                    {Stretch{GroupId(1), consensus::Position(50)}, {checkpoint}},
                                    {closing}});
  TENURE_CHECK(write_and_read(sound));
  return {sound};
}

}  // namespace tenure::fuzz
