#include "consensus/search.h"

#include <algorithm>
#include <memory>

#include "consensus/checkpoint.h"

namespace tenure::consensus {
namespace {

// A disk fails by the page. Reads are aligned to their size, so they close in on such a page.
constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kFirstWindowBytes = 64 << 10;
constexpr uint64_t kWidestWindowBytes = 1 << 20;
// After this many bad pages in a row the strides double, or a dead disk would take for ever.
constexpr int kPagesBeforeStrides = 64;
constexpr int kLongestStrideBits = 32;

class Search : public std::enable_shared_from_this<Search> {
 public:
  Search(Environment& environment, SearchRequest request, Lifetime::Watch caller,
         std::function<void(Searched)> done)
      : environment_(environment),
        request_(std::move(request)),
        caller_(std::move(caller)),
        done_(std::move(done)) {
    for (const Extent& extent : request_.extents) {
      cursors_.push_back({extent.memory, extent.end, extent.in_doubt_from});
    }
  }

  // The logs keep abreast, so none is read much further back than what another has.
  void go_on() {
    const auto cursor = std::ranges::max_element(cursors_, {}, [&](const Cursor& any) {
      return any.at > floor_of(any) ? any.at : Position(0);
    });
    if (cursor == cursors_.end() || cursor->at <= floor_of(*cursor)) return conclude();
    if (environment_.contact(cursor->memory) == Contact::kSilent) return give_up(*cursor);
    const Position aligned((cursor->at.value - 1) / cursor->window * cursor->window);
    const Position from = std::max(floor_of(*cursor), aligned);
    const memory::Read read{environment_.settings().address(memory::Region::kLog, from.value),
                            static_cast<uint32_t>(cursor->at - from)};
    environment_.post(cursor->memory, read, caller_,
                      [=, self = shared_from_this()](Answer& answer) {
                        answer.ok() ? self->take(*cursor, from, std::move(answer.data))
                                    : self->take_failure(*cursor, from, answer);
                      });
  }

 private:
  struct Cursor {
    ServerId memory;
    Position at;  // All from here on has been looked at.
    Position in_doubt_from;
    Bytes after;  // The bytes that start there, for a checkpoint that lies across two reads.
    uint64_t window = kFirstWindowBytes;
    int bad_pages = 0;  // In a row.
    bool timed_out = false;
    bool is_silent = false;
    Position unread_to;
  };

  Position floor() const {
    return found_.checkpoint.empty() ? request_.down_to
                                     : found_.position + found_.checkpoint.size();
  }
  Position floor_of(const Cursor& cursor) const {
    const bool has_doubt = cursor.in_doubt_from < cursor.at;
    return has_doubt ? std::min(floor(), cursor.in_doubt_from) : floor();
  }

  void take(Cursor& cursor, Position from, Bytes bytes) {
    bytes.resize(cursor.at - from);
    bytes += cursor.after;
    const Position top = std::exchange(cursor.at, from);
    cursor.after = bytes.substr(0, kMostBytesToKnowCheckpoint);
    cursor.window = std::min(cursor.window * 2, kWidestWindowBytes);
    cursor.bad_pages = 0;
    cursor.timed_out = false;
    for (uint64_t offset = 0; from + offset < top; ++offset) {
      const ByteView rest = ByteView(bytes).substr(offset);
      if (!looks_like_entry(rest)) continue;
      if (request_.on_entry) request_.on_entry(cursor.memory, from + offset, rest);
      if (names_later_branch(from + offset, rest)) {
        return search_back(environment_, request_, caller_, std::move(done_));
      }
      if (from + offset >= floor() && looks_like_checkpoint(from + offset, rest)) {
        candidates_.push_back({from + offset, from + offset + claimed_entry_size(rest)});
      }
    }
    try_candidates(cursor);
  }

  // If it does, the request goes over to that branch.
  bool names_later_branch(Position position, ByteView bytes) {
    if (!request_.follows_forks_above) return false;
    LogId& log = request_.log;
    std::vector<Fork> forks = forks_named_at(log.pod, log.group, position, bytes);
    if (forks.empty() || forks.back().ballot <= *request_.follows_forks_above) return false;
    request_.follows_forks_above = forks.back().ballot;
    log.forks = std::move(forks);
    return true;
  }

  void try_candidates(Cursor& cursor) {
    if (candidates_.empty()) return go_on();
    const Range range = candidates_.back();
    candidates_.pop_back();
    fetch(environment_, request_.log, {range, {cursor.memory}}, caller_,
          [this, range, &cursor, self = shared_from_this()](Fetched fetched) {
            if (!fetched.silent.empty()) cursor.unread_to = std::max(cursor.unread_to, range.to);
            if (!fetched.entries.empty()) {
              found_ = {request_.log, range.from, std::move(fetched.entries)};
              candidates_.clear();
            }
            try_candidates(cursor);
          });
  }

  void take_failure(Cursor& cursor, Position from, const Answer& answer) {
    if (!answer.status) return std::exchange(cursor.timed_out, true) ? give_up(cursor) : go_on();
    if (cursor.window > kPageBytes) {
      cursor.window /= 2;
      return go_on();
    }
    const int bits = std::min(++cursor.bad_pages - kPagesBeforeStrides, kLongestStrideBits);
    const uint64_t stride = bits > 0 ? kPageBytes << bits : 0;
    pass_over(cursor, Position(from.value - std::min(from.value, stride)));
  }

  void give_up(Cursor& cursor) {
    cursor.is_silent = true;
    pass_over(cursor, Position(0));
  }

  void pass_over(Cursor& cursor, Position down_to) {
    cursor.unread_to = std::max(cursor.unread_to, std::exchange(cursor.at, down_to));
    cursor.after.clear();
    go_on();
  }

  void conclude() {
    for (const Cursor& cursor : cursors_) {
      if (cursor.unread_to <= floor()) continue;
      found_.unread.push_back({cursor.memory, cursor.unread_to});
      if (cursor.is_silent) found_.silent.push_back(cursor.memory);
    }
    done_(std::move(found_));
  }

  Environment& environment_;
  SearchRequest request_;
  Lifetime::Watch caller_;
  std::function<void(Searched)> done_;
  std::vector<Cursor> cursors_;
  std::vector<Range> candidates_;  // Of the last read, rising.
  Searched found_{request_.log};
};

}  // namespace

void search_back(Environment& environment, SearchRequest request, Lifetime::Watch caller,
                 std::function<void(Searched)> done) {
  std::make_shared<Search>(environment, std::move(request), std::move(caller), std::move(done))
      ->go_on();
}

}  // namespace tenure::consensus
