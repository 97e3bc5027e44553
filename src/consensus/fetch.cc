#include "consensus/fetch.h"

#include <algorithm>
#include <memory>

#include "base/check.h"

namespace tenure::consensus {
namespace {

constexpr uint64_t kLongestReadBytes = 1 << 20;
// A read fails whole, wherever the bad sector lies. So each next one is this many times shorter.
constexpr uint64_t kNarrowing = 8;

// To a fetch, a memory without its archive is as good as silent.
bool is_away(const Environment& environment, ServerId memory) {
  return environment.contact(memory) == Contact::kSilent ||
         environment.last_info(memory).disk.archive == memory::ArchiveState::kUnreachable;
}

class Fetch : public std::enable_shared_from_this<Fetch> {
 public:
  Fetch(Environment& environment, LogId log, FetchRequest request, Lifetime::Watch caller,
        std::function<void(Fetched)> done)
      : environment_(environment),
        log_(std::move(log)),
        request_(std::move(request)),
        caller_(std::move(caller)),
        done_(std::move(done)) {
    std::ranges::stable_sort(request_.sources, {}, [&](ServerId source) {
      return std::pair(environment.contact(source), is_away(environment, source));
    });
    source_ = request_.sources.at(0);
  }

  void go_on() {
    TENURE_CHECK(fetched_.entries.size() <= request_.range.size());
    if (rest().empty() || fetched_.entries.size() >= request_.enough_bytes) {
      return done_(std::move(fetched_));
    }
    if (environment_.contact(source_) == Contact::kSilent) return try_next_source(true);
    read(std::min({rest().size(), request_.enough_bytes, longest_bytes_}));
  }

 private:
  Range rest() const { return {request_.range.from + fetched_.entries.size(), request_.range.to}; }

  bool comes_next(const Record& record) const {
    return record.position == rest().from && record.end() <= rest().to &&
           sound_prefix(log_, record.position, record.entry) > 0;
  }

  void read(uint64_t length) {
    const auto from = environment_.settings().address(memory::Region::kLog, rest().from.value);
    environment_.post(
        source_, memory::Read{from, static_cast<uint32_t>(length)}, caller_,
        [self = shared_from_this(), length](Answer& answer) { self->take(answer, length); });
  }

  void take(Answer& answer, uint64_t length) {
    if (answer.status == memory::Status::kUnreadable) return narrow(length);
    if (!answer.ok()) return try_next_source(true);
    const ByteView bytes = ByteView(answer.data).substr(0, length);
    if (const uint64_t sound = sound_prefix(log_, rest().from, bytes); sound > 0) {
      answer.data.resize(sound);
      return keep(std::move(answer.data));
    }
    const auto shown = std::ranges::find_if(request_.candidates, [&](const Record& record) {
      return comes_next(record) && is_remnant_of(record.entry, bytes);
    });
    if (shown != request_.candidates.end()) return keep(shown->entry);
    const uint64_t claimed = claimed_entry_size(bytes);
    const uint64_t most = std::min<uint64_t>(rest().size(), memory::kMaxOpBytes);
    if (claimed > length && claimed <= most) return read(claimed);
    try_next_source(false);
  }

  void keep(Bytes entries) {
    fetched_.entries.empty() ? fetched_.entries = std::move(entries) : fetched_.entries += entries;
    fetched_.silent.clear();
    fetched_.unreadable.clear();
    failed_.clear();
    go_on();
  }

  // Only a read of the first entry alone is ever longer than the limit.
  void narrow(uint64_t failed_length) {
    if (failed_length <= kEntryHeaderBytes || failed_length > longest_bytes_) {
      fetched_.unreadable.push_back(source_);
      return try_next_source(true);
    }
    longest_bytes_ = std::max<uint64_t>(failed_length / kNarrowing, kEntryHeaderBytes);
    go_on();
  }

  void try_next_source(bool silent) {
    longest_bytes_ = kLongestReadBytes;
    if (silent) fetched_.silent.push_back(source_);
    failed_.push_back(source_);
    if (failed_.size() == request_.sources.size()) give_second_chance();
    // The promptest again, if it has not failed at this entry: the next in turn may be dead.
    const auto untried = std::ranges::find_if(
        request_.sources, [&](ServerId source) { return !std::ranges::count(failed_, source); });
    if (untried == request_.sources.end()) return take_winner();
    source_ = *untried;
    go_on();
  }

  void take_winner() {
    const auto winner = std::ranges::find_if(
        request_.winners, [&](const Record& record) { return comes_next(record); });
    winner == request_.winners.end() ? done_(std::move(fetched_)) : keep(winner->entry);
  }

  // One lost request, or a host that has just restarted, is no reason to fall short.
  void give_second_chance() {
    if (fetched_.is_out_of_reach(environment_) || std::exchange(gave_second_chance_, true)) return;
    for (const ServerId source : std::exchange(fetched_.silent, {})) std::erase(failed_, source);
    fetched_.unreadable.clear();
  }

  Environment& environment_;
  LogId log_;
  FetchRequest request_;
  Lifetime::Watch caller_;
  std::function<void(Fetched)> done_;
  Fetched fetched_;
  ServerId source_;
  uint64_t longest_bytes_ = kLongestReadBytes;
  std::vector<ServerId> failed_;  // Since the last entry was found.
  bool gave_second_chance_ = false;
};

}  // namespace

bool Fetched::heard_all(const std::vector<ServerId>& memories) const {
  return std::ranges::find_first_of(memories, silent) == memories.end();
}

bool Fetched::is_out_of_reach(const Environment& environment) const {
  return std::ranges::all_of(silent, [&](ServerId memory) { return is_away(environment, memory); });
}

std::vector<Incarnation> reach_of(const Environment& environment) {
  std::vector<Incarnation> incarnations;
  for (const ServerId memory : environment.settings().readable()) {
    if (is_away(environment, memory)) continue;
    incarnations.push_back(environment.last_info(memory).incarnation);
  }
  return incarnations;
}

void fetch(Environment& environment, const LogId& log, FetchRequest request, Lifetime::Watch caller,
           std::function<void(Fetched)> done) {
  // A read must be long enough to say how long its first entry is.
  request.enough_bytes = std::max<uint64_t>(request.enough_bytes, kEntryHeaderBytes);
  std::make_shared<Fetch>(environment, log, std::move(request), std::move(caller), std::move(done))
      ->go_on();
}

}  // namespace tenure::consensus
