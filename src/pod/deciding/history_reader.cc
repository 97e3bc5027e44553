#include "pod/deciding/history_reader.h"

#include <algorithm>

#include "base/check.h"
#include "pod/deciding/answers.h"
#include "pod/deciding/referee.h"

namespace tenure::pod {
namespace {

using consensus::Archive;

constexpr size_t kMostWaiting = 1024;
constexpr size_t kLargeGroup = 1 << 14;

}  // namespace

HistoryReader::HistoryReader(const Context& context, const Admission& admission, GroupId group,
                             consensus::Leader& leader, ownership::Ledger& ledger,
                             Publisher& publisher, uint64_t& effort, Respond respond)
    : context_(context),
      admission_(admission),
      group_(group),
      leader_(leader),
      ledger_(ledger),
      table_(ledger.table()),
      publisher_(publisher),
      effort_(effort),
      respond_(std::move(respond)) {}

void HistoryReader::answer(Incoming incoming) {
  TENURE_CHECK(epoch_of(incoming.query.request) <= table_.settled());
  if (answer_at_hand(incoming)) return;
  if (is_watch(incoming)) return waiting_.push_front(std::move(incoming));
  // Modest callers have room of their own, and wait only for each other and for watches.
  const bool is_modest = incoming.query.is_modest();
  if (waiting_.size() >= kMostWaiting * (is_modest ? 2 : 1)) {
    return respond_(incoming, Busy{context_.pace.beat});
  }
  const auto gives_way = [](const Incoming& one) {
    return !one.query.is_modest() && !is_watch(one);
  };
  const auto place = is_modest ? std::ranges::find_if(waiting_, gives_way) : waiting_.end();
  waiting_.insert(place, std::move(incoming));
}

bool HistoryReader::advance() {
  // Answers that go by a segment's candidates are final only once that segment has ended.
  if (may_lack_refusals(context_.layout, table_)) ledger_.ask_for_checkpoint();
  return recall() && !waiting_.empty();
}

bool HistoryReader::is_held_up(const Incoming& incoming) const {
  if (reading_since_ >= context_.now() - context_.tuning.timeout) return false;
  const Epoch epoch = epoch_of(incoming.query.request);
  return !is_watch(incoming) && epoch != Epoch(0) && epoch < table_.settled();
}

bool HistoryReader::answer_at_hand(const Incoming& incoming) {
  const Request& request = incoming.query.request;
  const Epoch epoch = epoch_of(request);
  const auto* watch = std::get_if<WatchRequest>(&request);
  if (watch && publisher_.has_page_for(*watch)) {
    respond_(incoming, publisher_.answer(table_, *watch));
    return true;
  }
  // Just after a checkpoint the table has the last epoch's values, though not its moves.
  // Nor does it know whether an earlier release began the segment in which that epoch settled.
  const bool needs_segment =
      std::holds_alternative<ProposeRequest>(request) && is_older_than_refusals(context_.layout);
  const bool is_last = epoch == table_.settled() && table_.is_decision() && !needs_segment &&
                       (!watch || watch->topic.stage == Topic::Stage::kWhole);
  const ownership::Table* table = is_last ? &table_ : ledger_.find(epoch);
  if (!table) return false;
  const uint64_t undone = table->moves_undone();
  if (watch) {
    respond_(incoming, publisher_.answer(*table, *watch));
  } else {
    Values values = settled_values(*table, epoch, request);
    if (const auto* propose = std::get_if<ProposeRequest>(&request))
      values.refused = refused_in(context_.layout, *table, *propose, values);
    respond_(incoming, std::move(values));
  }
  effort_ += (table->moves_undone() - undone) / kMovesUndonePerEffort;
  return true;
}

// A large group's segment is as much work as several seals, and a rescuer may have the readers of a
// whole pod. In a fault even a small one holds writes up. A watcher that is behind cannot wait, and
// nobody waits for slack that never comes.
bool HistoryReader::is_put_off() {
  const bool is_heavy =
      table_.values().size() > kLargeGroup || admission_.is_rescuing() || admission_.is_in_fault();
  if (waiting_.empty() || !is_heavy || admission_.has_slack()) {
    put_off_until_ = kNever;
    return false;
  }
  put_off_until_ = std::min(put_off_until_, context_.now() + context_.pace.reads_give_way);
  return !is_watch(waiting_.front()) && context_.now() < put_off_until_;
}

// One segment of a large group takes as long as its failover. So reads that have waited for slack
// in vain are turned away while the thread is scarce, or a leader that is behind would stay behind.
void HistoryReader::shed() {
  if (table_.values().size() <= kLargeGroup || context_.now() < put_off_until_ ||
      !admission_.is_short_of_time()) {
    return;
  }
  std::erase_if(waiting_, [&](const Incoming& incoming) {
    if (is_watch(incoming) || incoming.query.is_modest()) return false;
    respond_(incoming, Busy{context_.layout.shape().epoch});
    return true;
  });
  if (waiting_.empty()) reading_since_ = kNever;
}

bool HistoryReader::recall() {
  const uint64_t end = end_of_slice(effort_);
  while (!waiting_.empty() && answer_at_hand(waiting_.front())) {
    waiting_.pop_front();
    reading_since_ = kNever;
    if (effort_ >= end) return true;
  }
  if (is_put_off()) return false;
  shed();
  if (waiting_.empty()) return false;
  // Whoever has gone to the front meanwhile must not make the segment begin again.
  const Epoch epoch = recalling_.value_or(epoch_of(waiting_.front().query.request));
  const Archive::Segment segment = leader_.archive().segment_reaching(epoch.value);
  reading_since_ = std::min(reading_since_, context_.now());
  if (segment.state == Archive::State::kPending) return false;

  const auto is_time_up = [&, until = context_.stopwatch() + consensus::kLongestSlice] {
    return context_.stopwatch() >= until;
  };
  recalling_ = epoch;
  if (!ledger_.recall(segment.entries, segment.beyond, consensus::kBytesInSlice, is_time_up))
    return true;
  recalling_.reset();
  reading_since_ = kNever;
  const bool found = ledger_.find(epoch) != nullptr;
  std::erase_if(waiting_, [&, end = end_of_slice(effort_)](const Incoming& incoming) {
    if (found && effort_ >= end) return false;
    if (answer_at_hand(incoming)) return true;
    const Request& request = incoming.query.request;
    // A missing segment is not cached, and each search for it asks every memory.
    const Epoch asked = epoch_of(request);
    const bool is_missing_too =
        segment.state != Archive::State::kFound && segment.marks.contains(asked.value);
    if (asked != epoch && !is_missing_too) return false;
    const ownership::Table* before = ledger_.find_early(asked);
    respond_(incoming, Unavailable{.for_ever = segment.state != Archive::State::kUnavailable,
                                   .early = before ? early_values(*before, request) : Values()});
    return true;
  });
  return true;
}

}  // namespace tenure::pod
