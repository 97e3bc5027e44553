#include "pod/harness/transcript.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <utility>

namespace tenure::pod::script {
namespace {

constexpr uint32_t kLongRun = 6;

std::string pairs_of(const std::map<uint32_t, int32_t>& primaries) {
  const auto name = [](int32_t id) { return id < 0 ? "none" : std::to_string(id); };
  std::vector<std::string> words;
  for (auto next = primaries.begin(); next != primaries.end();) {
    const auto [shard, primary] = *next;
    const auto run_with = [&, shard = shard, primary = primary](int32_t step) {
      int32_t length = 1;
      while (primaries.contains(shard + length) &&
             primaries.at(shard + length) == primary + length * step)
        ++length;
      return static_cast<uint32_t>(length);
    };
    uint32_t length = std::max(run_with(0), run_with(1));
    if (length < kLongRun) {
      length = 1;
      words.push_back(fmt::format("{}:{}", shard, name(primary)));
    } else {
      const uint32_t last = shard + length - 1;
      const std::string rise = run_with(0) == length ? "" : "-" + name(primaries.at(last));
      words.push_back(fmt::format("{}-{}:{}{}", shard, last, name(primary), rise));
    }
    std::advance(next, length);
  }
  return fmt::format("{}", fmt::join(words, " "));
}

// A line without its numbers, and those.
std::pair<std::string, std::vector<uint64_t>> parts_of(const std::string& line) {
  std::string words;
  std::vector<uint64_t> numbers{0};
  for (const char letter : line) {
    if (std::isdigit(letter)) {
      numbers.back() = numbers.back() * 10 + (letter - '0');
    } else {
      words += letter;
      numbers.push_back(0);
    }
  }
  return {words, numbers};
}

}  // namespace

std::string ranges_of(const Numbers& numbers) {
  std::vector<std::string> ranges;
  for (const uint32_t first : numbers) {
    if (first > 0 && numbers.contains(first - 1)) continue;
    uint32_t last = first;
    while (numbers.contains(last + 1)) ++last;
    ranges.push_back(first == last ? fmt::format("{}", first) : fmt::format("{}-{}", first, last));
  }
  return ranges.empty() ? "none" : fmt::format("{}", fmt::join(ranges, ","));
}

void Transcript::say(std::string line) {
  if (!line.empty()) lines_.push_back({std::move(line)});
}

void Transcript::list(const std::string& line, uint32_t number) {
  auto found = std::ranges::find(lines_, line, &Line::text);
  if (found == lines_.end()) found = lines_.insert(found, {line});
  found->numbers.insert(number);
}

void Transcript::list(const std::string& line, uint32_t shard, int32_t primary) {
  // A second value for one shard must never be hidden, so it begins another line.
  auto found = std::ranges::find_if(lines_, [&](const Line& old) {
    return old.text == line &&
           (!old.primaries.contains(shard) || old.primaries.at(shard) == primary);
  });
  if (found == lines_.end()) found = lines_.insert(found, {line});
  found->primaries[shard] = primary;
}

std::vector<std::string> Transcript::take() {
  // Neighbours that differ only in their numbers are in a race, which nobody needs to see.
  for (auto first = lines_.begin(); first != lines_.end();) {
    const auto end = std::find_if(first, lines_.end(), [&](const Line& line) {
      return parts_of(line.text).first != parts_of(first->text).first;
    });
    std::ranges::stable_sort(first, end, {}, [](const Line& line) { return parts_of(line.text); });
    first = end;
  }
  std::vector<std::string> lines;
  for (const auto& [text, numbers, primaries] : std::exchange(lines_, {})) {
    const bool is_one = numbers.size() == 1;
    const std::string list = primaries.empty() ? ranges_of(numbers) : pairs_of(primaries);
    lines.push_back(absl::StrReplaceAll(text, {{"{}", list},
                                               {"(s)", is_one ? "" : "s"},
                                               {"(es)", is_one ? "" : "es"},
                                               {"memory(ies)", is_one ? "memory" : "memories"}}));
  }
  return lines;
}

}  // namespace tenure::pod::script
