// Snapshots and changes of ownership, applied to a ledger.
#include <algorithm>

#include "base/overloaded.h"
#include "fuzz/target.h"
#include "ownership/ledger.h"

namespace tenure::fuzz {
namespace {

using namespace ownership;

constexpr uint32_t kShards = 4;

struct Snapshot {
  Bytes bytes;
  TENURE_FIELDS(bytes)
};
// A Change is encoded in place, so that the fuzzer can alter its length.
using Step = std::variant<Snapshot, Change, Bytes>;

}  // namespace

void run(ByteView input) {
  Ledger ledger(kShards, [] { return Epoch(); });
  const Table& table = ledger.table();
  const auto restore = [&](const Snapshot& snapshot) { ledger.restore(snapshot.bytes); };
  const auto apply = [&](const Bytes& bytes) {
    const Epoch before = table.settled();
    ledger.apply(bytes);
    TENURE_CHECK(table.settled() >= before);
  };
  for (const Step& step : steps_of<Step>(input)) {
    std::visit(Overloaded{restore, apply, [&](const Change& change) { apply(encode(change)); }},
               step);
  }

  Table copy(kShards);
  TENURE_CHECK(copy.restore(table.snapshot()));
  TENURE_CHECK(copy.settled() == table.settled() && copy.early_count() == table.early_count());
  TENURE_CHECK(std::ranges::equal(copy.values(), table.values()));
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
