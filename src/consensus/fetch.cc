#include "consensus/fetch.h"

#include <algorithm>
#include <memory>

namespace tenure::consensus {
namespace {

constexpr uint64_t kChunkBytes = 1 << 20;

class Fetch : public std::enable_shared_from_this<Fetch> {
 public:
  Fetch(Environment& environment, LogId log, FetchRequest request, Lifetime::Watch asker,
        std::function<void(Fetched)> done)
      : environment_(environment),
        log_(std::move(log)),
        request_(std::move(request)),
        asker_(std::move(asker)),
        done_(std::move(done)) {
    std::stable_sort(request_.sources.begin(), request_.sources.end(), [&](ServerId a, ServerId b) {
      return environment.contact(a) < environment.contact(b);
    });
  }

  void go_on() {
    if (rest().empty() || fetched_.entries.size() >= request_.enough_bytes ||
        failures_ == request_.sources.size()) {
      return done_(std::move(fetched_));
    }
    if (environment_.contact(source()) == Contact::kSilent) return try_next_source(true);
    read(std::min({rest().size(), request_.enough_bytes, kChunkBytes}));
  }

 private:
  Range rest() const { return {request_.range.from + fetched_.entries.size(), request_.range.to}; }
  ServerId source() const { return request_.sources[turn_ % request_.sources.size()]; }

  void read(uint64_t length) {
    const auto from = environment_.settings().address(memory::Region::kLog, rest().from.value);
    environment_.post(
        source(), memory::Read{from, static_cast<uint32_t>(length)}, asker_,
        [self = shared_from_this(), length](Answer& answer) { self->take(answer, length); });
  }

  void take(const Answer& answer, uint64_t length) {
    if (!answer.ok()) return try_next_source(true);
    const ByteView bytes = ByteView(answer.data).substr(0, length);
    if (const uint64_t sound = sound_prefix(log_, rest().from, bytes); sound > 0) {
      fetched_.entries.append(bytes.substr(0, sound));
      fetched_.silent.clear();
      failures_ = 0;
      return go_on();
    }
    const uint64_t claimed = claimed_entry_size(bytes);
    const uint64_t most = std::min<uint64_t>(rest().size(), memory::kMaxOpBytes);
    if (claimed > length && claimed <= most) return read(claimed);
    try_next_source(false);
  }

  void try_next_source(bool silent) {
    if (silent) fetched_.silent.push_back(source());
    ++turn_;
    ++failures_;
    go_on();
  }

  Environment& environment_;
  LogId log_;
  FetchRequest request_;
  Lifetime::Watch asker_;
  std::function<void(Fetched)> done_;
  Fetched fetched_;
  size_t turn_ = 0;
  size_t failures_ = 0;  // Since the last entry was found.
};

}  // namespace

bool Fetched::is_out_of_reach(const Environment& environment) const {
  return std::ranges::all_of(
      silent, [&](ServerId memory) { return environment.contact(memory) == Contact::kSilent; });
}

void fetch(Environment& environment, const LogId& log, FetchRequest request, Lifetime::Watch asker,
           std::function<void(Fetched)> done) {
  // A read must be long enough to say how long its first entry is.
  request.enough_bytes = std::max<uint64_t>(request.enough_bytes, kEntryHeaderBytes);
  std::make_shared<Fetch>(environment, log, std::move(request), std::move(asker), std::move(done))
      ->go_on();
}

}  // namespace tenure::consensus
