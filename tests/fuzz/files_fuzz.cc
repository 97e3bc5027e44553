// A memory's journal, logs and witness: damaged, cut, and forged with the right checksums, between
// runs of its store.
#include "base/overloaded.h"
#include "fabric/disk/file_store.h"
#include "fabric/disk/journal.h"
#include "fuzz/scratch.h"
#include "fuzz/target.h"

namespace tenure::fuzz {
namespace {

using disk::Journal;
using memory::Address;
using memory::Region;
using memory::Space;

constexpr Incarnation kIncarnation(5);
constexpr uint64_t kMostRead = 4096;

enum class File : uint8_t { kJournal, kLog, kWitness };

// A change, with any values in its head.
struct Change {
  uint64_t mark = 0;
  uint64_t offset = 0;
  uint32_t space = 0;
  disk::Change::Kind kind{};
  Bytes data;
  TENURE_FIELDS(mark, offset, space, kind, data)

  Bytes encoded() const {
    Bytes covered;
    put_fixed(covered, mark);
    put_fixed(covered, offset);
    put_fixed(covered, space);
    put_fixed(covered, static_cast<uint32_t>(data.size() << 8 | static_cast<uint8_t>(kind)));
    covered += data;
    Bytes bytes;
    put_fixed(bytes, checksum(covered, 0));
    return bytes + covered;
  }
};

// Starts the store, reads what it has, writes, and stops it.
struct Use {
  Address to;
  Bytes data;
  TENURE_FIELDS(to, data)
};
struct Overwrite {
  File file{};
  uint32_t offset = 0;
  std::variant<Bytes, Change> with;
  TENURE_FIELDS(file, offset, with)
};
struct Resize {
  File file{};
  std::optional<uint16_t> bytes;  // Empty: remove it.
  TENURE_FIELDS(file, bytes)
};
struct Relabel {
  File file{};
  Bytes body;
  TENURE_FIELDS(file, body)
};
// A journal that is sound in every way, but for what it says.
struct Rewrite {
  Journal::Head head;
  std::vector<Change> changes;
  TENURE_FIELDS(head, changes)
};
using Step = std::variant<Use, Overwrite, Resize, Relabel, Rewrite>;

class Files {
 public:
  Files() { TENURE_CHECK(disk::format(site_, kIncarnation, {})); }

  void operator()(const Use& use) const {
    const auto opened = disk::FileStore::open(site_, memory::Durability::kMemory, [] {});
    if (!opened) return;
    disk::FileStore& store = **opened;
    TENURE_CHECK(store.identity().incarnation != Incarnation());
    for (const Region region : {Region::kBuffer0, Region::kBuffer1, Region::kLog}) {
      const uint64_t size = store.size(use.to.space, region);
      Bytes end(std::min(size, kMostRead), '\0');
      if (size > 0) store.read({use.to.space, region, size - end.size()}, end);
    }
    if (!memory::fits_in_space(use.to, use.data.size()) || use.data.empty()) return;
    store.raise_key(use.to.space, {1, 1});
    store.write(use.to, use.data);
  }

  void operator()(const Overwrite& step) const {
    write(step.file, step.offset,
          std::visit(Overloaded{[](const Bytes& bytes) { return bytes; },
                                [](const Change& change) { return change.encoded(); }},
                     step.with));
  }

  void operator()(const Resize& step) const {
    std::error_code missing;
    if (step.bytes) return std::filesystem::resize_file(path_of(step.file), *step.bytes, missing);
    std::filesystem::remove(path_of(step.file), missing);
  }

  void operator()(const Relabel& step) const {
    constexpr size_t kMostBodyBytes = 400;
    const ByteView magic = step.file == File::kJournal ? disk::kJournalMagic
                           : step.file == File::kLog   ? disk::kLogMagic
                                                       : disk::kWitnessMagic;
    write(step.file, 0, make_label(site_, magic, step.body.substr(0, kMostBodyBytes)));
  }

  void operator()(Rewrite step) const {
    Bytes changes;
    for (const Change& change : step.changes) changes += change.encoded();
    step.head.end = disk::kLabelBytes + changes.size();
    step.head.digest = disk::extend_digest(0, changes);
    (*this)(Relabel{File::kJournal, encode(step.head)});
    write(File::kJournal, disk::kLabelBytes, changes);
  }

 private:
  std::filesystem::path path_of(File file) const {
    if (file == File::kJournal) return Journal::path(site_);
    return file == File::kLog ? site_.dir / "log-1" : site_.witness;
  }

  void write(File file, uint64_t offset, ByteView bytes) const {
    std::ofstream(path_of(file), std::ios::app).close();
    std::fstream stream(path_of(file), std::ios::in | std::ios::out | std::ios::binary);
    stream.seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  Scratch scratch_;
  disk::Site site_{PodId(7), ServerId(0), scratch_ / "memory", scratch_ / "witness"};
};

const Use kAppend{{Space(1), Region::kLog, 10}, "entry"};

}  // namespace

void run(ByteView input) {
  const Files files;
  for (const Step& step : steps_of<Step>(input, 8)) std::visit(files, step);
  files(kAppend);
}

std::vector<Bytes> seeds() {
  using Kind = disk::Change::Kind;
  const Use accept{{Space(1), Region::kBuffer0}, "record"};
  const Journal::Head head{.identity = {kIncarnation, {Incarnation(4)}}, .complete = true};
  const Change unsaved{0, 0, 1, Kind::kLog, "unsaved"};
  const Change lap{unsaved.encoded().size(), 0, 0, Kind::kLap};
  const std::vector<Change> changes{{0, 0, 1, Kind::kKey, Bytes(16, '\1')},
                                    {0, 8, 1, Kind::kBuffer1, "record"},
                                    {0, 0, 1, Kind::kLog, "entry"}};
  constexpr uint32_t kWitnessChanges = 4096;
  return {script<Step>({accept, kAppend, Overwrite{File::kJournal, 540, "x"}}),
          script<Step>({kAppend, Resize{File::kLog, 100}, Resize{File::kWitness, 5000}}),
          script<Step>({kAppend, Relabel{File::kLog, "\1\7"}, Relabel{File::kWitness, "\5"}}),
          script<Step>({Relabel{File::kJournal, encode(head)}, Resize{File::kWitness}}),
          script<Step>({Rewrite{head, changes}, accept}),
          script<Step>({kAppend, Rewrite{head, {{0, 15, 1, Kind::kLogSynced, Bytes(8, '\0')}}}}),
          script<Step>({Overwrite{File::kWitness, kWitnessChanges, unsaved},
                        Overwrite{File::kWitness, uint32_t(kWitnessChanges + lap.mark), lap},
                        Overwrite{File::kWitness, 512, Bytes(1, '\0')}})};
}

}  // namespace tenure::fuzz
