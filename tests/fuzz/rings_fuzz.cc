// Rings whose peer scribbles on the shared memory between honest reads and writes.
#include <sys/stat.h>
#include <unistd.h>

#include "base/overloaded.h"
#include "fabric/link/rings.h"
#include "fuzz/target.h"

namespace tenure::fuzz {
namespace {

using fabric::Rings;

struct Write {
  bool by_dialer = false;
  uint16_t bytes = 0;
  TENURE_FIELDS(by_dialer, bytes)
};
struct Read {
  bool by_dialer = false;
  TENURE_FIELDS(by_dialer)
};
// Every index and size lies at the start of a cache line.
struct Scribble {
  uint16_t line = 0;
  int64_t word = 0;
  TENURE_FIELDS(line, word)
};
using Step = std::variant<Write, Read, Scribble>;

}  // namespace

void run(ByteView input) {
  Rings dialer = Rings::create().value();
  std::vector<Descriptor> offer;
  for (const int descriptor : dialer.offer()) offer.emplace_back(dup(descriptor));
  Rings listener = Rings::join(std::move(offer)).value();
  const int file = dialer.offer()[0];
  const off_t file_bytes = lseek(file, 0, SEEK_END);

  bool honest = true;
  std::array<Bytes, 2> unread;  // By reader.
  const auto write = [&](const Write& step) {
    const Bytes bytes(step.bytes, static_cast<char>(step.bytes));
    Rings& end = step.by_dialer ? dialer : listener;
    const auto written = end.write(bytes);
    end.notify();
    TENURE_CHECK(written ? *written <= bytes.size() : !honest);
    unread[!step.by_dialer].append(bytes, 0, written.value_or(0));
  };
  const auto read = [&](const Read& step) {
    Bytes taken;
    Rings& end = step.by_dialer ? dialer : listener;
    end.read([&](ByteView bytes) {
      // ASan does not watch the edges of a mapping.
      TENURE_CHECK(bytes.size() < Rings::kCapacity);
      taken += bytes;
    });
    end.sleep(true);
    TENURE_CHECK(!honest || unread[step.by_dialer].starts_with(taken));
    unread[step.by_dialer].erase(0, taken.size());
  };
  const auto scribble = [&](const Scribble& step) {
    honest = false;
    TENURE_CHECK(pwrite(file, &step.word, sizeof step.word, off_t{step.line} * 64 % file_bytes) >
                 0);
  };
  for (const Step& step : steps_of<Step>(input)) {
    std::visit(Overloaded{write, read, scribble}, step);
  }
}

std::vector<Bytes> seeds() {
  std::vector<Step> laps;
  for (int i = 0; i < 12; ++i) laps.emplace_back(Write{true, 60'000});
  laps[5] = laps[11] = Read{false};
  return {script(laps),
          script<Step>({Write{true, 5000}, Read{false}, Scribble{0, 64}, Write{true, 100}}),
          script<Step>({Write{true, 10}, Scribble{4, -1}, Read{false}, Write{false, 9}})};
}

}  // namespace tenure::fuzz
