#include "pod/deciding/log_exporter.h"

#include "consensus/holes.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostJobs = 8;
// A piece may be longer, by its last entry.
constexpr uint64_t kPieceBytes = 256 << 10;

}  // namespace

void LogExporter::take(Incoming incoming) {
  const auto is_same = [&](const Job& job) { return job.incoming.query.id == incoming.query.id; };
  if (std::ranges::any_of(jobs_, is_same)) return;
  if (jobs_.size() == kMostJobs) return batcher_.respond(incoming, Unavailable{});
  jobs_.push_back({std::move(incoming)});
}

void LogExporter::advance() {
  for (; !jobs_.empty(); jobs_.pop_front()) {
    std::optional<Reply> reply = copy(jobs_.front());
    if (!reply) return;
    batcher_.respond(jobs_.front().incoming, *std::move(reply));
  }
}

std::optional<Reply> LogExporter::copy(Job& job) {
  if (job.awaits_callback()) return std::nullopt;
  // A deposed leader's log would lack decisions that have been reported.
  if (!job.read_index) job.read_index = leader_.request_read_index();
  const bool confirmed = leader_.is_confirmed(*job.read_index);
  if (!confirmed && !leader_.is_read_only()) return std::nullopt;

  const consensus::Log& log = leader_.log();
  const consensus::Position from = std::get<LogRequest>(job.incoming.query.request).from;
  LogPiece piece{.next = from,
                 .end = leader_.decided_end(),
                 .forks = log.id.forks,
                 .may_end_early = !confirmed,
                 .last_checkpoint = log.tail_start};
  if (from < log.tail_start) return copy_from_memories(job, std::move(piece));
  if (from >= piece.end) return confirmed ? piece : copy_rest(job, std::move(piece));

  const ByteView rest = log.slice({from, piece.end});
  const ByteView some = rest.substr(0, std::max(kPieceBytes, consensus::claimed_entry_size(rest)));
  piece.entries = some.substr(0, consensus::sound_prefix(log.id, from, some));
  piece.next = from + piece.entries.size();
  return piece;
}

std::optional<Reply> LogExporter::copy_rest(Job& job, LogPiece piece) {
  if (!std::exchange(job.finding_rest, true)) {
    job.rest_from = piece.end;
    leader_.find_rest([&job](std::optional<Bytes> rest) { job.rest.emplace(std::move(rest)); });
  }
  if (!job.rest) return std::nullopt;
  const std::optional<Bytes>& rest = *job.rest;
  if (!rest || job.rest_from != piece.end) return piece;
  if (piece.next == piece.end) piece.entries = *rest;
  piece.next = piece.next + piece.entries.size();
  piece.end = piece.end + rest->size();
  piece.may_end_early = false;
  return piece;
}

std::optional<Reply> LogExporter::copy_from_memories(Job& job, LogPiece piece) {
  const consensus::Log& log = leader_.log();
  const consensus::Position from = piece.next;
  if (!std::exchange(job.fetching, true)) {
    const consensus::FetchRequest request{
        {from, log.tail_start}, log.sources(environment_.settings(), from), kPieceBytes};
    consensus::fetch(environment_, log.id, request, lifetime_.watch(),
                     [&job](consensus::Fetched fetched) { job.fetched = std::move(fetched); });
  }
  if (!job.fetched) return std::nullopt;
  if (!job.fetched->entries.empty()) {
    piece.entries = std::move(job.fetched->entries);
    piece.next = from + piece.entries.size();
    return piece;
  }
  const auto is_heard = [&](const consensus::Member& member) {
    return job.fetched->heard_all({member.memory});
  };
  const consensus::Members& members = leader_.members();
  if (2 * std::ranges::count_if(members, is_heard) <= std::ssize(members)) return Unavailable{};
  piece.may_be_elsewhere = !log.is_lost(*job.fetched);
  return pass_hole(job, std::move(piece));
}

// The piece has no entries, and ends where a reader could go on.
std::optional<Reply> LogExporter::pass_hole(Job& job, LogPiece piece) {
  using consensus::Archive;
  const consensus::Position hole = piece.next;
  if (!job.looking_beyond) {
    const Archive::Bracket bracket = leader_.archive().checkpoints_around(hole);
    if (bracket.state == Archive::State::kPending) return std::nullopt;
    if (bracket.state == Archive::State::kUnavailable) return Unavailable{};
    piece.next = bracket.range.to;
    if (!bracket.is_read_beyond(hole)) return piece;
    job.looking_beyond = true;
    consensus::read_beyond(environment_, leader_.log(), {hole, piece.next}, lifetime_.watch(),
                           [&job, end = piece.next](const std::vector<consensus::Run>& runs,
                                                    const consensus::Fetched& shortfall) {
                             std::ranges::copy(shortfall.silent,
                                               std::back_inserter(job.fetched->silent));
                             job.end_of_hole = runs.empty() ? end : runs.front().position;
                           });
  }
  if (!job.end_of_hole) return std::nullopt;
  piece.next = *job.end_of_hole;
  return piece;
}

}  // namespace tenure::pod
