#include "pod/copyist.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostOrders = 8;
// A piece may be longer, by its last entry.
constexpr uint64_t kPieceBytes = 256 << 10;

}  // namespace

void Copyist::take(Inquiry inquiry) {
  const auto is_same = [&](const Order& order) {
    return order.inquiry.query.id == inquiry.query.id;
  };
  if (std::ranges::any_of(orders_, is_same)) return;
  if (orders_.size() == kMostOrders) return courier_.respond(inquiry, Unavailable{});
  orders_.push_back({std::move(inquiry)});
}

void Copyist::advance() {
  for (; !orders_.empty(); orders_.pop_front()) {
    std::optional<Reply> reply = copy(orders_.front());
    if (!reply) return;
    courier_.respond(orders_.front().inquiry, *std::move(reply));
  }
}

std::optional<Reply> Copyist::copy(Order& order) {
  // A deposed leader's log would lack decisions that have been reported.
  if (!order.ticket) order.ticket = leader_.draw_ticket();
  if (!leader_.is_confirmed(*order.ticket)) return std::nullopt;

  const consensus::Log& log = leader_.log();
  const consensus::Position from = std::get<LogQuestion>(order.inquiry.query.question).from;
  LogPiece piece{.next = from, .end = log.tail_start + log.tail.size(), .forks = log.id.forks};
  if (from < log.tail_start) return copy_from_memories(order, std::move(piece));
  if (from >= piece.end) return piece;

  const ByteView rest = log.slice({from, piece.end});
  const ByteView some = rest.substr(0, std::max(kPieceBytes, consensus::claimed_entry_size(rest)));
  piece.entries = some.substr(0, consensus::sound_prefix(log.id, from, some));
  piece.next = from + piece.entries.size();
  return piece;
}

std::optional<Reply> Copyist::copy_from_memories(Order& order, LogPiece piece) {
  const consensus::Log& log = leader_.log();
  const consensus::Position from = piece.next;
  if (!std::exchange(order.fetching, true)) {
    const consensus::FetchRequest request{
        {from, log.tail_start}, log.sources(environment_.settings(), from), kPieceBytes};
    consensus::fetch(environment_, log.id, request, lifetime_.watch(),
                     [&order](consensus::Fetched fetched) { order.fetched = std::move(fetched); });
  }
  if (!order.fetched) return std::nullopt;
  if (!order.fetched->entries.empty()) {
    piece.entries = std::move(order.fetched->entries);
    piece.next = from + piece.entries.size();
    return piece;
  }
  if (!log.is_lost(*order.fetched)) return Unavailable{};
  const auto resumes_at = leader_.archive().checkpoint_after(from);
  if (!resumes_at) return std::nullopt;
  piece.next = *resumes_at;
  return piece;
}

}  // namespace tenure::pod
