#include "lab/scenario/pick.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>

namespace tenure::scenario {
namespace {

using Kind = Pick::Kind;

struct Form {
  std::string_view name;
  Kind kind;
  std::optional<size_t> numbers;  // Empty: a list, with commas.
};

constexpr Form kForms[] = {
    {"ids", Kind::kIds, {}},          {"racks", Kind::kRacks, {}},
    {"random", Kind::kRandom, 1},     {"all", Kind::kAll, 0},
    {"all-but", Kind::kAllBut, 1},    {"leader", Kind::kLeader, 1},
    {"memories", Kind::kMemories, 2}, {"neighbors", Kind::kNeighbors, 1},
    {"zones", Kind::kZones, {}},
};

std::optional<Pick> parse_form(std::string_view text) {
  const size_t colon = text.find(':');
  const Form* form = std::ranges::find(kForms, text.substr(0, colon), &Form::name);
  if (form == std::end(kForms)) return std::nullopt;

  Pick pick{.kind = form->kind, .text = std::string(text)};
  if (colon != std::string_view::npos) {
    const std::string rest(text.substr(colon + 1));
    for (const auto word : absl::StrSplit(rest, form->numbers ? ':' : ',')) {
      if (!absl::SimpleAtoi(word, &pick.numbers.emplace_back())) return std::nullopt;
    }
  }
  const bool complete =
      form->numbers ? pick.numbers.size() == *form->numbers : !pick.numbers.empty();
  return complete ? std::optional(pick) : std::nullopt;
}

Result<> within(std::string_view what, uint32_t number, uint32_t least, uint32_t most) {
  if (number >= least && number <= most) return {};
  return fail("{} must be {} to {} in this pod, not {}", what, least, most, number);
}

Result<> check_numbers(const Pick& pick, const server::PodOptions& pod) {
  if (pick.kind == Kind::kAll) return {};
  const uint32_t first = pick.numbers.front();
  const uint32_t highest = std::ranges::max(pick.numbers);
  switch (pick.kind) {
    case Kind::kIds:
      return within("a server", highest, 0, pod.servers - 1);
    case Kind::kRacks:
      return within("a rack", highest, 0, std::min(pod.racks, pod.servers) - 1);
    case Kind::kZones:
      return within("a zone", highest, 0, std::min(pod.zones, pod.servers) - 1);
    case Kind::kRandom:
      return within("the count", first, 1, pod.servers);
    case Kind::kAllBut:
      return within("the count", first, 0, pod.servers);
    case Kind::kMemories:
      if (auto fits = within("the count", pick.numbers[1], 1, pod.replicas); !fits) return fits;
      [[fallthrough]];
    default:
      return within("the shard", first, 0, pod.shards - 1);
  }
}

}  // namespace

Result<Pick> parse_pick(std::string_view text, const server::PodOptions& pod) {
  const std::optional<Pick> pick = parse_form(text);
  if (!pick) {
    return fail(
        "\"{}\" is not one of ids:3,17  racks:0,1  zones:0  random:25  all  all-but:1  leader:7  "
        "memories:7:2  neighbors:7",
        text);
  }
  return check_numbers(*pick, pod).map([&] { return *pick; });
}

}  // namespace tenure::scenario
