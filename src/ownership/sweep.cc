#include "ownership/sweep.h"

#include <algorithm>

#include "base/planted.h"

namespace tenure::ownership {
namespace {

constexpr int kLifeShift = 24;
constexpr uint32_t kPlaceUnit = 1 << 16;

uint32_t rank_of(Life life, uint16_t server) {
  return static_cast<uint32_t>(life) << kLifeShift | server;
}

[[gnu::always_inline]] inline uint32_t best_rank(std::span<const uint32_t> ranks,
                                                 const auto& candidates) {
  uint32_t best = UINT32_MAX;
  uint32_t place = 0;
  for (const auto candidate : candidates) {
    const size_t server = std::min<size_t>(ServerId(candidate).value, ranks.size() - 1);
    best = std::min(best, ranks[server] + (place += kPlaceUnit));
  }
  return best;
}

}  // namespace

Sweep::Sweep(const View& view, const CandidateStore& chosen, const GroupDraw& draw)
    : chosen_(chosen), draw_(draw), rule_(view) {
  for (int32_t id = 0; id <= std::ssize(view.servers); ++id) {
    is_concerned_.push_back(view.of(id).is_gone);
    ranks_.push_back(rank_of(view.of(id).life, id));
  }
  for (const View::Run run : view.runs) is_concerned_[run.server.value] = true;
}

std::span<uint32_t> Sweep::concerned(const Rows& rows, const Hops* hops, uint32_t first) {
  auto primaries = rows.primaries().subspan(first, std::min(kRowsInBlock, rows.size() - first));
  std::array<uint16_t, kRowsInBlock> in_force;
  if (hops) {
    std::ranges::copy(primaries, in_force.begin());
    hops->overlay(first, std::span(in_force).first(primaries.size()));
    primaries = std::span(in_force).first(primaries.size());
  }
  const std::span is_concerned(is_concerned_);
  size_t found = 0;
  uint32_t row = first;
#pragma GCC unroll 4
  for (const uint16_t primary : primaries) {
    rows_[found] = row++;
    found += is_concerned[std::min<size_t>(primary, is_concerned.size() - 1)];
  }
  draw_.draw_if_dense(std::span(rows_).first(found));
  return std::span(rows_).first(found);
}

void Sweep::find_takers(std::span<const uint32_t> rows, bool only_sure,
                        std::span<uint16_t> takers) {
  std::array<uint16_t, static_cast<size_t>(Life::kDead) + 1> none_if;  // By life.
  for (size_t number = 0; number < none_if.size(); ++number) {
    const auto life = static_cast<Life>(number);
    none_if[number] = (only_sure ? is_sure(life) : life != Life::kDead) ? 0 : Rows::kNone;
  }
  if (chosen_.empty() && draw_.candidates.count() == 0 &&
      none_if[static_cast<size_t>(rule_.dealer().life())] == 0) {
    return rule_.dealer().deal(takers.first(rows.size()));
  }
  const auto take_each = [&](auto best_of) {
    for (size_t place = 0; place < rows.size(); ++place) {
      const Rank best = best_of(rows[place]);
      takers[place] = static_cast<uint16_t>(best) | none_if[best >> kLifeShift];
    }
  };
  if (!chosen_.empty() || rows.empty() || draw_.drawn_ahead(rows.back()).empty()) {
    for (const uint32_t row : rows) chosen_.prefetch(row);
    return take_each([this](uint32_t row) { return best_of(row); });
  }
  take_each([ranks = std::span(ranks_), drawn = std::span(*draw_.ahead),
             count = size_t{draw_.candidates.count()}](uint32_t row) {
    return best_rank(ranks, drawn.subspan(row * count, count));
  });
}

inline Sweep::Rank Sweep::best_of(uint32_t row) {
  if (chosen_.source_of(row) != CandidateStore::Source::kDrawn && !planted(Bug::kViewIgnoresSets)) {
    const std::span<const ServerId> chosen = chosen_.servers_of(row);
    if (!chosen.empty()) return best_rank(ranks_, chosen);
  } else if (draw_.candidates.count() > 0) {
    const std::span<const uint16_t> drawn = draw_.drawn_ahead(row);
    return drawn.empty() ? best_rank(ranks_, draw_.of(row)) : best_rank(ranks_, drawn);
  }
  return rank_of(rule_.dealer().life(), rule_.dealer().next());
}

}  // namespace tenure::ownership
