#include "pod/deciding/tenure_pages.h"

#include "base/planted.h"
#include "pod/core/page.h"
#include "pod/deciding/answers.h"

namespace tenure::pod {

TenurePageWriter::TenurePageWriter(const Layout& layout, const ownership::Table& table,
                                   std::span<const int32_t> primaries, Epoch whole)
    : layout_(layout),
      table_(table),
      whole_(whole),
      shares_(layout.servers(), Share{.is_wanted = primaries.empty()}) {
  for (const int32_t primary : primaries) {
    if (static_cast<uint32_t>(primary) < shares_.size()) shares_[primary].is_wanted = true;
  }
}

void TenurePageWriter::begin_listing(Epoch epoch, std::optional<uint32_t> failover) {
  write_deferred();
  ++listing_;
  epoch_ = epoch;
  is_failover_ = failover.has_value();
}

TenurePageWriter::Share& TenurePageWriter::begun_share(int32_t server) {
  Share& share = shares_[server];
  if (!share.out.empty()) return share;
  const auto& loss = table_.last_loss();
  share.out.begin(table_.incarnation_of_first_process(ServerId(server)),
                  loss ? loss->lost_through : Epoch());
  // A loss may have taken the record of an earlier run.
  share.has_had_one_run = !loss && table_.daemon_runs_of(server) == 1;
  has_told_primary_.resize(table_.size());
  return share;
}

[[gnu::flatten]] void TenurePageWriter::write_deferred() {
  for (const Entry& entry : std::span(deferred_).first(std::exchange(deferred_count_, 0))) {
    if (entry.kind == Kind::kChanged) {
      write_change(entry.index);
    } else {
      write_move(entry.server, entry.index, entry.kind == Kind::kGained, entry.is_renewed);
    }
  }
}

void TenurePageWriter::write_move(int32_t server, uint32_t index, bool holds, bool is_renewed) {
  const Epoch began = holds ? table_.tenure_began(index) : Epoch();
  if (holds && epoch_ != whole_ && began < epoch_) return;
  // The tenure has ended since, or its shard has been deleted. The table's set is a later one's.
  if (holds && (began > epoch_ || table_.is_vacant(index)) && !planted(Bug::kServeTellsLaterSet))
    return;
  if (shares_[server].listing != listing_) {
    Share& first = begun_share(server);
    first.out.add_epoch(epoch_);
    first.listing = listing_;
    first.last_index = UINT32_MAX;
  }
  Share& share = shares_[server];
  if (std::exchange(share.last_index, index) == index) return;
  if (!holds) return share.out.add_loss(index);

  uint32_t flags = 0;
  if ((is_renewed || is_failover_) && !planted(Bug::kServeHidesRenewal))
    flags |= TenureShareWriter::kRenewed;
  const ownership::CandidateStore& chosen = table_.chosen();
  const bool has_candidates = chosen.source_of(index) == ownership::CandidateStore::Source::kDrawn
                                  ? table_.draw().candidates.count() > 0
                                  : !chosen.servers_of(index).empty();
  if ((share.has_had_one_run && chosen.version_of(index) == 0 && has_candidates) ||
      planted(Bug::kServeDropsUnseen)) {
    flags |= TenureShareWriter::kOwnCopyWhole;
  }
  add_set(share, TenureNews::Kind::kGained, index, flags, began);
  has_told_primary_[index] = true;
}

void TenurePageWriter::add_change(uint32_t index) {
  if (index < table_.size() && !planted(Bug::kServeHidesOperator))
    defer({.index = index, .kind = Kind::kChanged});
}

void TenurePageWriter::write_change(uint32_t index) {
  if (index < has_told_primary_.size() && has_told_primary_[index]) return;
  const int32_t primary = table_.primary_in_force(index);
  if (static_cast<uint32_t>(primary) >= shares_.size() || !shares_[primary].is_wanted) return;
  add_set(begun_share(primary), TenureNews::Kind::kChanged, index, 0, table_.tenure_began(index));
  has_told_primary_[index] = true;
}

void TenurePageWriter::add_set(Share& share, TenureNews::Kind kind, uint32_t index, uint32_t flags,
                               Epoch began) {
  ++sets_;
  const ownership::CandidateStore& chosen = table_.chosen();
  if (is_told_of_doubt(layout_, table_, index)) flags |= TenureShareWriter::kInDoubt;
  if (table_.is_new(index)) flags |= TenureShareWriter::kNew;
  TenureShareWriter::Set set{flags, chosen.version_of(index), began, table_.born(index)};
  const bool is_drawn = chosen.source_of(index) == ownership::CandidateStore::Source::kDrawn;
  ownership::ServerList homes;
  using enum TenureShareWriter::HomesAre;
  if (table_.homes().are_as_drawn(index, table_.draw())) {
    set.homes_are = is_drawn ? kDrawnLikeTheSet : kDrawn;
  } else if (is_drawn || !table_.homes().are_given_as(index, chosen.servers_of(index))) {
    set.homes = homes = table_.homes_of(index);
    set.homes_are = kListed;
  }
  if (!is_drawn) {
    share.out.add_set(kind, index, set, chosen.servers_of(index));
  } else if (const auto drawn = table_.draw().drawn_ahead(index); !drawn.empty()) {
    share.out.add_set(kind, index, set, drawn);
  } else {
    share.out.add_set(kind, index, set, table_.draw().of(index));
  }
}

size_t TenurePageWriter::count_sets() {
  write_deferred();
  return sets_;
}

Bytes TenurePageWriter::finish() {
  write_deferred();
  size_t size = 0;
  for (const Share& share : shares_)
    size += share.out.empty() ? 0 : share.out.bytes().size() + 2 * kMaxVarintBytes;
  Bytes page;
  page.reserve(size);
  for (int32_t server = 0; server < std::ssize(shares_); ++server) {
    if (!shares_[server].out.empty()) put_share(page, server, shares_[server].out.bytes());
  }
  return page;
}

}  // namespace tenure::pod
