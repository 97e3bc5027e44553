// Snapshots and changes of ownership: applied to a table, and replayed from a log.
#include <algorithm>

#include "base/overloaded.h"
#include "consensus/checkpoint.h"
#include "fuzz/target.h"
#include "ownership/replay.h"

namespace tenure::fuzz {
namespace {

using namespace ownership;
using consensus::EntryKind;

constexpr uint32_t kShards = 4;

struct Snapshot {
  Bytes bytes;
  TENURE_FIELDS(bytes)
};
// A Change is encoded in place, so that the fuzzer can alter its length.
using Step = std::variant<Snapshot, Change, Bytes>;

void append(Bytes& log, EntryKind kind, ByteView payload) {
  log += consensus::make_entry({}, consensus::Position(log.size()), kind, payload);
}

}  // namespace

void run(ByteView input) {
  Table table(kShards);
  Bytes log;
  const auto restore = [&](const Snapshot& snapshot) {
    table.restore(snapshot.bytes);
    append(log, EntryKind::kCheckpoint,
           consensus::make_checkpoint({{consensus::Landmark{}}, snapshot.bytes}));
  };
  const auto apply = [&](const Bytes& bytes) {
    const Epoch before = table.settled();
    if (const auto change = table.parse(bytes)) table.apply(*change);
    TENURE_CHECK(table.settled() >= before);
    append(log, EntryKind::kChange, bytes);
  };
  for (const Step& step : steps_of<Step>(input)) {
    std::visit(Overloaded{restore, apply, [&](const Change& change) { apply(encode(change)); }},
               step);
  }

  Table copy(kShards);
  TENURE_CHECK(copy.restore(table.snapshot()));
  TENURE_CHECK(copy.settled() == table.settled() && copy.early_count() == table.early_count());
  TENURE_CHECK(std::ranges::equal(copy.values(), table.values()));

  Replay replay(kShards, log);
  for (const Epoch epoch : {Epoch(1), Epoch(3), table.settled(), Epoch(UINT64_MAX)}) {
    if (replay.seek(epoch)) TENURE_CHECK(replay.table().settled() == epoch);
  }
}

std::vector<Bytes> seeds() {
  const Change early = std::vector{Early{Epoch(4), {{1, {2, 9}}}}};
  const Change first = Seal{Epoch(1), {{0, {1, 0}}, {3, {2, 7}}}};
  const Change late = Seal{Epoch(6), {{2, {}}}};
  Table table(kShards);
  table.apply(first);
  table.apply(early);
  return {script<Step>({Snapshot{}, first, early, late}),
          script<Step>({Snapshot{table.snapshot()}, encode(late)})};
}

}  // namespace tenure::fuzz
