// Snapshots and changes of ownership: applied to a ledger, and recalled from a log.
#include <algorithm>

#include "base/overloaded.h"
#include "consensus/checkpoint.h"
#include "fuzz/target.h"
#include "ownership/ledger.h"

namespace tenure::fuzz {
namespace {

using namespace ownership;

constexpr uint32_t kShards = 4;

struct Restore {
  Bytes bytes;
  TENURE_FIELDS(bytes)
};
// A Change is encoded in place, so that the fuzzer can alter its length.
using Step = std::variant<Restore, Change, Bytes>;

void append(Bytes& log, consensus::EntryKind kind, ByteView payload) {
  log += consensus::make_entry({}, consensus::Position(log.size()), kind, payload);
}

void read_past(Ledger& ledger, Epoch epoch) {
  const Table* table = ledger.find(epoch);
  if (table == nullptr) return;
  for (const Move& move : table->moves_in(epoch)) {
    TENURE_CHECK(move.to == table->value_in(epoch, move.index));
  }
}

}  // namespace

void run(ByteView input) {
  Ledger ledger(kShards, [] { return Epoch(); });
  ledger.restore({});
  const Table& table = ledger.table();
  Bytes log;
  const auto restore = [&](const Restore& snapshot) {
    ledger.restore(snapshot.bytes);
    append(log, consensus::EntryKind::kCheckpoint,
           consensus::make_checkpoint({{consensus::CheckpointRef{}}, snapshot.bytes}));
  };
  const auto apply = [&](const Bytes& bytes) {
    const Epoch before = table.settled();
    ledger.apply(bytes);
    TENURE_CHECK(table.settled() >= before);
    append(log, consensus::EntryKind::kChange, bytes);
  };
  for (const Step& step : steps_of<Step>(input)) {
    std::visit(Overloaded{restore, apply, [&](const Change& change) { apply(encode(change)); }},
               step);
  }

  Table copy(kShards);
  TENURE_CHECK(copy.restore(table.snapshot()));
  TENURE_CHECK(copy.settled() == table.settled() && copy.early_count() == table.early_count());
  TENURE_CHECK(std::ranges::equal(copy.values(), table.values()));
  for (uint32_t index = 0; index < table.values().size(); ++index) {
    TENURE_CHECK(copy.in_force(index) == table.in_force(index));
    TENURE_CHECK(copy.set_of(index) == table.set_of(index));
    TENURE_CHECK(copy.is_clients(index) == table.is_clients(index));
  }

  ledger.recall(log);
  for (const Epoch epoch : {Epoch(1), Epoch(4), table.settled(), Epoch(UINT64_MAX)}) {
    read_past(ledger, epoch);
  }
}

std::vector<Bytes> seeds() {
  const Change early = std::vector{Early{Epoch(4), {{1, {2, 9}}}}};
  const Change first = Seal{Epoch(1), {{0, {1, 0}}, {3, {2, 7}}}};
  const Change late = Seal{Epoch(6), {{2, {}}}};
  const Change failovers = Failovers{{{Epoch(2), {{0, {2, 0}}, {3, {0, 0}}}}}, {{ServerId(2), 5}}};
  const Change sets = std::vector{NewSet{3, {ServerId(0), ServerId(2)}}};
  Table table(kShards);
  table.apply(first);
  table.apply(sets);
  table.apply(early);
  table.apply(failovers);
  return {script<Step>({Restore{}, first, early, sets, failovers, late}),
          script<Step>({Restore{table.snapshot()}, encode(late)})};
}

}  // namespace tenure::fuzz
