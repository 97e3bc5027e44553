// Buffers, entries and checkpoints: as they are, and inside frames whose checksums are right.
#include "consensus/checkpoint.h"
#include "fuzz/target.h"

namespace tenure::fuzz {
namespace {

using namespace consensus;

const LogId kLog{PodId(7), GroupId(1)};

// All that goes into a buffer.
struct Forgery {
  Ballot ballot;
  Record record;
  Range gap;
  EntryKind kind{};
  Bytes payload;
  TENURE_FIELDS(ballot, record.position, record.checkpoint, record.mark, record.before,
                record.after, record.forks, gap, kind, payload)
};

void read_entry(const Entry& entry) {
  const auto checkpoint = parse_checkpoint(entry);
  if (!checkpoint) return;
  const CheckpointRef& last = checkpoint->index.back();
  const Index next = extend_index(checkpoint->index, last.mark, last.position + 1);
  TENURE_CHECK(next.back().position == last.position + 1);
}

void read_log(const LogId& log, Position position, ByteView bytes) {
  ByteView entries = bytes.substr(0, sound_prefix(log, position, bytes));
  while (!entries.empty()) read_entry(pop_entry(entries));
}

void read_buffer(ByteView buffer) {
  const auto accepted = parse_buffer(kLog.pod, kLog.group, buffer);
  if (!accepted) return;
  const Record& record = accepted->record;
  TENURE_CHECK(record.end() > record.position && !outranks(*accepted, *accepted));
  TENURE_CHECK(!parse_buffer(kLog.pod, kLog.group + 1, buffer));
  const uint64_t size = parse_buffer_head(kLog.pod, kLog.group, buffer)->buffer_size();
  TENURE_CHECK(!parse_buffer(kLog.pod, kLog.group, buffer.substr(0, size - 1)));
  read_log({kLog.pod, kLog.group, record.forks}, record.position, record.entry);
}

Bytes buffer_of(Forgery forgery) {
  Record& record = forgery.record;
  const LogId log{kLog.pod, kLog.group, record.forks};
  record.entry = make_entry(log, record.position, forgery.kind, forgery.payload);
  return make_buffer(log, forgery.ballot, record, Incarnation(1), forgery.gap);
}

}  // namespace

void run(ByteView input) {
  read_buffer(input);
  read_log(kLog, Position(0), input);
  read_entry({EntryKind::kCheckpoint, input});
  if (const auto forgery = decode<Forgery>(input)) read_buffer(buffer_of(*forgery));
}

std::vector<Bytes> seeds() {
  const Members members{{ServerId(0), Incarnation(1)}, {ServerId(1), Incarnation(2)}};
  Index index;
  for (uint64_t i = 0; i < 40; ++i) index = extend_index(index, i, Position(100 * i));
  const Bytes checkpoint = make_checkpoint({index, "state"});
  const Ballot ballot = make_ballot(2, ServerId(1));
  const Forgery sound{
      ballot,
      {Position(3900), Position(3900), 39, members, members, {{Position(50), ballot}}},
      {Position(10), Position(20)},
      EntryKind::kCheckpoint,
      checkpoint};
  const Bytes first = first_record(kLog, members).entry;
  return {checkpoint, encode(sound), buffer_of(sound),
          first + make_entry(kLog, Position(first.size()), EntryKind::kChange, "change")};
}

}  // namespace tenure::fuzz
