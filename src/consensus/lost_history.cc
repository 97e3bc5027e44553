#include "consensus/lost_history.h"

#include <algorithm>
#include <memory>
#include <set>

#include "consensus/replay.h"
#include "consensus/search.h"

namespace tenure::consensus {
namespace {

// At the end of the history, and at each end of a part that nobody claims.
constexpr uint64_t kBytesExamined = 4 << 20;

using Ranges = std::vector<Range>;  // In order, and apart.

Ranges without(const Ranges& ranges, Range taken) {
  if (taken.empty()) return ranges;
  Ranges rest;
  for (const Range range : ranges) {
    const Range below{range.from, std::min(range.to, taken.from)};
    const Range above{std::max(range.from, taken.to), range.to};
    if (!below.empty()) rest.push_back(below);
    if (!above.empty()) rest.push_back(above);
  }
  return rest;
}

Position examined_below(Position end) { return end - std::min(end.value, kBytesExamined); }

class LostHistory : public std::enable_shared_from_this<LostHistory> {
 public:
  LostHistory(Environment& environment, Machine& machine, LogId log, Index checkpoint,
              Findings findings, Lifetime::Watch caller, std::function<void(Shortfall)> done)
      : environment_(environment),
        machine_(machine),
        log_(std::move(log)),
        index_(std::move(checkpoint)),
        findings_(findings.begin(), findings.end()),
        caller_(std::move(caller)),
        done_(std::move(done)) {}

  void start() {
    const auto later = std::ranges::upper_bound(index_, examined_below(top().position), {},
                                                &CheckpointRef::position);
    const CheckpointRef& first = later == index_.begin() ? *later : *std::prev(later);
    const Position from = first.position;
    unread_through_ = first.mark;
    read({from, top().position}, [this, from](const Bytes& entries) {
      unclaimed_ = without({{Position(0), top().position}}, {from, from + entries.size()});
      claims_count_below_ = from;
      hear(0);
    });
  }

 private:
  // All that is lost after this checkpoint has been noted.
  const CheckpointRef& top() const { return index_.back(); }

  void hear(size_t next) {
    if (next == findings_.size()) return go_on();
    subtract_losses(next, claims_of(*findings_[next]), Position(0));
  }

  Ranges claims_of(const Finding& finding) const {
    if (!finding.newest) return {};
    const Position end =
        std::min(claims_count_below_, end_of(finding, end_on_branch(finding.newest->record, log_)));
    return without({{Position(0), end}}, finding.newest->gap);
  }

  void subtract_losses(size_t which, const Ranges& claims, Position from) {
    if (findings_[which]->info.inventory == 0 || claims.empty() || from >= claims.back().to) {
      return believe(which, claims);
    }
    ask_for_loss(which, from, [=, this](const Answer& answer) {
      if (!answer.ok()) return subtract_doubt(which, claims, from, {from, claims.back().to});
      Reader in(answer.data);
      const Range loss{std::max(from, Position(in.fixed<uint64_t>())),
                       Position(in.fixed<uint64_t>())};
      if (loss.empty()) return believe(which, claims);
      subtract_losses(which, without(claims, loss), loss.to);
    });
  }

  // A host whose archive is away answers only from beyond all that is archived. That place lies
  // within `edge`, and is found by halving.
  void subtract_doubt(size_t which, const Ranges& claims, Position from, Range edge) {
    if (edge.size() <= 1) {
      in_doubt_.insert(findings_[which]->memory);
      return subtract_losses(which, without(claims, {from, edge.to}), edge.to);
    }
    const Position middle = edge.from + edge.size() / 2;
    ask_for_loss(which, middle, [=, this](const Answer& answer) {
      if (answer.ok()) return subtract_doubt(which, claims, from, {edge.from, middle});
      const bool cannot_tell = answer.status == memory::Status::kUnreachable;
      subtract_doubt(which, claims, from, {cannot_tell ? middle : edge.to, edge.to});
    });
  }

  void ask_for_loss(size_t which, Position from, std::function<void(const Answer&)> then) {
    const auto address = environment_.settings().address(memory::Region::kLosses, from.value);
    environment_.post(
        findings_[which]->memory, memory::Read{address, memory::kLossBytes}, caller_,
        [then = std::move(then), self = shared_from_this()](Answer& answer) { then(answer); });
  }

  void believe(size_t which, const Ranges& claims) {
    for (const Range claim : claims) unclaimed_ = without(unclaimed_, claim);
    hear(which + 1);
  }

  // Goes down to the first checkpoint after the next part that is in doubt.
  void go_on() {
    while (!unclaimed_.empty() && unclaimed_.back().from >= top().position) unclaimed_.pop_back();
    if (unclaimed_.empty()) return conclude();
    const Range doubt = unclaimed_.back();
    const auto nearer = std::ranges::lower_bound(index_, doubt.to, {}, &CheckpointRef::position);
    if (nearer == index_.end() || nearer->position == top().position) return step_into(doubt);
    read(
        {nearer->position, top().position},
        [this, doubt, from = nearer->position](const Bytes& entries) {
          std::optional<Index> index = index_in(from, entries);
          if (!index) return step_into(doubt);
          index_ = *std::move(index);
          go_on();
        },
        /*enough_bytes=*/1);
  }

  // The middle of a long part is passed over.
  void step_into(Range doubt) {
    const Position floor = std::max(doubt.from, examined_below(doubt.to));
    search({floor, top().position}, [this, doubt](const Searched& near) {
      if (!near.checkpoint.empty()) return read_segment(near, top().position);
      const Position end = std::min(top().position, doubt.from + kBytesExamined);
      search({Position(0), end}, [this, end](const Searched& far) { read_segment(far, end); });
    });
  }

  void read_segment(const Searched& searched, Position end) {
    const std::optional<Index> index = index_in(searched.position, searched.checkpoint);
    if (!index) {
      note_lost_after(0);
      return conclude();
    }
    read({searched.position, end}, [this, index = *index](Bytes entries) {
      if (index.back().position + entries.size() == top().position) {
        return step_down(index, top().mark);
      }
      entries_ = std::move(entries);
      replay_in_slices(environment_, index.back().position, entries_, {}, machine_, replayed_,
                       caller_, [this, index, self = shared_from_this()](bool made_sense) {
                         const bool tells = made_sense && !entries_.empty();
                         step_down(index, tells ? machine_.mark() : index.back().mark);
                       });
    });
  }

  void step_down(Index checkpoint, uint64_t mark_reached) {
    note_lost_after(mark_reached);
    index_ = std::move(checkpoint);
    go_on();
  }

  void note_lost_after(uint64_t mark) {
    if (mark >= top().mark) return;
    if (lost_.empty() || lost_.back().first > top().mark + 1) {
      lost_.push_back({.last = top().mark});
    }
    lost_.back().first = mark + 1;
  }

  void conclude() {
    std::ranges::reverse(lost_);
    if (lost_.empty()) in_doubt_.clear();
    done_({std::move(lost_), {in_doubt_.begin(), in_doubt_.end()}, unread_through_});
  }

  void read(Range range, std::function<void(Bytes)> then, uint64_t enough_bytes = UINT64_MAX) {
    FetchRequest request{.range = range, .enough_bytes = enough_bytes};
    for (const Finding* finding : findings_) {
      if (end_of(*finding, range.to) > range.from) request.sources.push_back(finding->memory);
    }
    if (request.sources.empty()) return then({});
    fetch(environment_, log_, std::move(request), caller_,
          [this, then = std::move(then), self = shared_from_this()](Fetched fetched) {
            in_doubt_.insert(fetched.silent.begin(), fetched.silent.end());
            then(std::move(fetched.entries));
          });
  }

  void search(Range range, std::function<void(const Searched&)> then) {
    SearchRequest request{.log = log_, .down_to = range.from};
    for (const Finding* finding : findings_) {
      request.extents.push_back({finding->memory, end_of(*finding, range.to)});
    }
    search_back(environment_, std::move(request), caller_,
                [then = std::move(then), self = shared_from_this()](const Searched& searched) {
                  then(searched);
                });
  }

  static Position end_of(const Finding& finding, Position at_most) {
    return std::min(at_most, Position(finding.info.log_bytes.value_or(at_most.value)));
  }

  Environment& environment_;
  Machine& machine_;
  LogId log_;
  Index index_;
  std::vector<const Finding*> findings_;
  Lifetime::Watch caller_;
  std::function<void(Shortfall)> done_;
  Position claims_count_below_;
  uint64_t unread_through_ = 0;
  Ranges unclaimed_;
  Bytes entries_;  // Those that are being replayed.
  Index replayed_;
  std::vector<Marks> lost_;  // The newest first.
  std::set<ServerId> in_doubt_;
};

}  // namespace

void find_lost_history(Environment& environment, Machine& machine, LogId log, Index checkpoint,
                       Findings findings, Lifetime::Watch caller,
                       std::function<void(Shortfall)> done) {
  std::make_shared<LostHistory>(environment, machine, std::move(log), std::move(checkpoint),
                                findings, std::move(caller), std::move(done))
      ->start();
}

}  // namespace tenure::consensus
