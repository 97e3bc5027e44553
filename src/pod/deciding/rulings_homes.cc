// A leader's rulings on operators' changes of homes.

#include "base/check.h"
#include "pod/deciding/answers.h"
#include "pod/deciding/rulings.h"

namespace tenure::pod {
namespace {

template <typename... Args>
Ruling homes_refusal(fmt::format_string<Args...> format, Args&&... args) {
  return {Ruling::Verdict::kRefused, fmt::format(format, std::forward<Args>(args)...)};
}

}  // namespace

// A shard that has had a later change is passed over, as if this one had come before that. So is a
// created or deleted number that a rising total passes.
Judgement Rulings::judge(const ListsRequest& request, std::span<const Life> lives) const {
  const auto& [ticket, lists, rows_after] = request;
  TENURE_CHECK(ticket <= table_.roster().map_version);
  if (!lists.empty() && ticket <= table_.homes().last_forgotten_ticket())
    return homes_refusal("hundreds of later changes of homes have overtaken this one");
  ownership::NewHomes record{.ticket = ticket, .sets_follow = !layout_.shape().keeps_sets};
  for (size_t place = 0; place < lists.size(); ++place) {
    const uint32_t index = lists.keys[place];
    const uint32_t shard = layout_.shard_at(group_, index);
    const bool is_added = index >= table_.announced() && index < rows_after;
    if (is_added && table_.chosen().has_set(index)) continue;
    if (!is_added && !table_.has_shard(index))
      return homes_refusal("shard {} has been deleted, or was never created", shard);
    if (!table_.takes_homes(index, ticket)) continue;
    if (const auto fit = check_new_copies(table_.roster(), lists.at(place), lives); !fit)
      return homes_refusal("the homes of shard {} came too late ({})", shard, fit.error());
    if (index < table_.size() && (record.sets_follow || table_.set_follows_homes(index, ticket))) {
      if (auto bar = bar_to_set(index, lists.at(place), ticket)) return *std::move(bar);
    }
    record.lists.add(index, lists.at(place));
  }
  if (record.lists.empty()) return Ruling{Ruling::Verdict::kDecided};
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
