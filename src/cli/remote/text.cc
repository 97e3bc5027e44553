#include "cli/remote/text.h"

#include <algorithm>
#include <charconv>
#include <optional>
#include <regex>

namespace tenure::cli {
namespace {

std::optional<uint32_t> parse_number(std::string_view text) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

}  // namespace

std::string table(const std::vector<Row>& rows) {
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    text += line.substr(0, line.find_last_not_of(' ') + 1) + "\n";
  }
  return text;
}

void drop_default_labels(std::vector<Row>& rows) {
  for (const auto& [heading, plain] : {std::pair("ZONE", "0"), std::pair("WEIGHT", "1")}) {
    const auto column = std::ranges::find(rows.front(), heading) - rows.front().begin();
    if (column == std::ssize(rows.front())) continue;
    const auto entry_of = [&](const Row& row) { return row[column]; };
    if (std::ranges::count(rows, plain, entry_of) + 1 < std::ssize(rows)) continue;
    for (Row& row : rows) row.erase(row.begin() + column);
  }
}

Result<std::vector<uint32_t>> parse_ranges(std::string_view text, size_t most) {
  std::vector<uint32_t> numbers;
  for (size_t begin = 0; begin <= text.size();) {
    const std::string_view range = text.substr(begin, text.find(',', begin) - begin);
    const size_t dash = range.find('-');
    const auto first = parse_number(range.substr(0, dash));
    const auto last = dash == range.npos ? first : parse_number(range.substr(dash + 1));
    if (!first || !last || *last < *first) {
      return fail("'{}' is not a list of numbers: write it like 7 or 0-9,20", text);
    }
    if (numbers.size() + (*last - *first) >= most) {
      return fail("'{}' names more than {} at once: split it", text, most);
    }
    for (uint64_t number = *first; number <= *last; ++number) numbers.push_back(number);
    begin += range.size() + 1;
  }
  return numbers;
}

Result<std::vector<uint32_t>> parse_shards(std::string_view text, size_t most) {
  static const std::regex padded(R"(\b[1-9]\d{0,2},0\d\d\b)");
  static const std::regex grouped(R"(\d{1,3}(,\d{3}){0,3}(-\d{1,3}(,\d{3}){0,3})?)");
  auto shards = parse_ranges(text, most);
  if (text.find(',') == text.npos) return shards;
  const bool rises =
      shards && std::ranges::adjacent_find(*shards, std::greater_equal()) == shards->end();
  if (!std::regex_search(text.begin(), text.end(), padded) &&
      (rises || !std::regex_match(text.begin(), text.end(), grouped)))
    return shards;
  return fail(
      "'{}' seems to have a comma within a number. Write 250000 for 250,000, and list shards in "
      "rising order, with no leading zeros",
      text);
}

std::string primary_text(int32_t primary) { return primary < 0 ? "none" : std::to_string(primary); }

}  // namespace tenure::cli
