// A leader's rulings on operators' changes of homes.

#include <fmt/ranges.h>

#include "base/check.h"
#include "base/planted.h"
#include "pod/deciding/answers.h"
#include "pod/deciding/rulings.h"

namespace tenure::pod {
namespace {

template <typename... Args>
Ruling homes_refusal(fmt::format_string<Args...> format, Args&&... args) {
  return {Ruling::Verdict::kRefused, fmt::format(format, std::forward<Args>(args)...)};
}

std::string homes_text(std::span<const ServerId> homes) {
  return homes.empty() ? "no homes" : fmt::format("the homes {}", fmt::join(homes, ","));
}

// Empty unless the row has another shard than the one that the caller may have meant.
std::optional<Ruling> doubt_about_birth(const ownership::Table& table, uint32_t index,
                                        std::optional<Epoch> born, uint64_t made_on) {
  using enum Ruling::Verdict;
  if (planted(Bug::kHomesOutliveShard)) return std::nullopt;
  const uint32_t shard = table.draw().shard_of(index);
  if (!born) {
    if (made_on >= table.registry().first_map_of(index)) return std::nullopt;
    return Ruling{kOvertaken,
                  fmt::format("the number {} may have gone to another shard since this call was "
                              "made. Ask anew if you mean the shard with `born` {}",
                              shard, table.born(index))};
  }
  if (*born == table.born(index)) return std::nullopt;
  return Ruling{kMismatch, fmt::format("shard {} has `born` {}, not {}, so it is another shard "
                                       "than the one that these homes were meant for",
                                       shard, table.born(index), *born)};
}

}  // namespace

// The request is judged again after its record, and another try of its call may have come first. So
// a shard that has the homes already is no mismatch. A created or deleted number that a rising
// total passes is left alone.
Judgement Rulings::judge(const ListsRequest& request, std::span<const Life> lives) const {
  using enum Ruling::Verdict;
  const auto& [ticket, lists, rows_after, premises, made_on, only_checks] = request;
  TENURE_CHECK(ticket <= table_.roster().map_version);
  if (!lists.empty() && ticket <= table_.homes().last_forgotten_ticket())
    return homes_refusal("hundreds of later changes of homes have overtaken this one");
  ownership::NewHomes record{.ticket = ticket, .sets_follow = !layout_.shape().keeps_sets};
  const ownership::Premise none;
  for (size_t place = 0; place < lists.size(); ++place) {
    const uint32_t index = lists.keys[place];
    const uint32_t shard = layout_.shard_at(group_, index);
    const ownership::Premise& premise = place < premises.size() ? premises[place] : none;
    const bool is_added = index >= table_.announced() && index < rows_after;
    if (is_added && table_.chosen().has_set(index)) continue;
    if (!is_added && !table_.has_shard(index)) {
      return Ruling{premise.born ? kMismatch : kRefused,
                    fmt::format("shard {} has been deleted, or was never created", shard)};
    }
    if (auto doubt = doubt_about_birth(table_, index, premise.born, made_on); doubt && !is_added)
      return *std::move(doubt);
    const ownership::ServerList present = table_.homes().of(index, table_.draw());
    const bool has_them = std::ranges::equal(present, lists.at(place));
    if (!table_.takes_homes(index, ticket)) {
      const bool is_made = ticket == table_.homes().ticket_of(index);
      if (is_made || has_them) continue;
      // That change may rest on the homes from before this one, so this one cannot pass for having
      // come first.
      return homes_refusal("a later change has given shard {} {}", shard, homes_text(present));
    }
    if (!is_added && !has_them && premise.homes && *premise.homes != present &&
        !planted(Bug::kHomesReplaceAny)) {
      return Ruling{kMismatch,
                    fmt::format("shard {} has {} now, and this change was made when it had {}",
                                shard, homes_text(present), homes_text(*premise.homes))};
    }
    if (const auto fit = check_new_copies(table_.roster(), lists.at(place), lives); !fit)
      return homes_refusal("the homes of shard {} came too late ({})", shard, fit.error());
    if (index < table_.size() && (record.sets_follow || table_.set_follows_homes(index, ticket))) {
      if (auto bar = bar_to_set(index, lists.at(place), ticket)) return *std::move(bar);
    }
    record.lists.add(index, lists.at(place));
  }
  if (record.lists.empty() || only_checks) return Ruling{kDecided};
  return record;
}

std::optional<Ruling> Rulings::bar_to_set(uint32_t index, std::span<const ServerId> servers,
                                          uint64_t ticket) const {
  const uint32_t shard = layout_.shard_at(group_, index);
  // After a loss an operator repeats old lists.
  if (const auto blank = layout_.shape().keeps_sets
                             ? blank_machine_in(layout_.map(), table_, index, servers,
                                                table_.is_in_doubt(index) ? 0 : ticket)
                             : std::nullopt) {
    return homes_refusal(
        "the homes of shard {} may be from before server {} was given a blank machine. Leave it "
        "out until `tenure resume` has ended the shard's doubt",
        shard, *blank);
  }
  // A value that was decided at once is final, so its server will be named whatever the set says.
  for (const auto [primary, tag] : table_.values_ahead(index)) {
    if (primary == ownership::kNoPrimary || ownership::is_among(servers, primary)) continue;
    return homes_refusal(
        "the homes of shard {} must wait for a coming epoch, in which a value that was decided at "
        "once gives it to server {}",
        shard, primary);
  }
  return std::nullopt;
}

}  // namespace tenure::pod
