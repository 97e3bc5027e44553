#include "cli/shard_lists.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <fstream>
#include <numeric>
#include <set>

#include "cli/remote/text.h"

namespace tenure::cli {
namespace {

// They are all held in RAM, and a mistyped range must not take all of it.
constexpr uint32_t kMostListsInCommand = 1 << 24;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Only spaces beside a comma are taken out, so that "1 2" does not pass for 12.
std::string trim(const std::string& numbers) {
  return absl::StrJoin(absl::StrSplit(numbers, ','), ",", [](std::string* out, auto part) {
    out->append(std::string(absl::StripAsciiWhitespace(part)));
  });
}

Result<> add_line(ShardLists& lists, const std::string& text, int32_t origin) {
  const size_t equals = text.find('=');
  if (equals == text.npos) return fail("write {:?} as SHARDS=SERVERS, such as 0-99=3,7,11", text);
  const std::string list = trim(text.substr(equals + 1));
  const auto shards = parse_shards(trim(text.substr(0, equals)), kMostListsInCommand);
  const auto servers =
      list == "any" ? std::vector<uint32_t>() : parse_ranges(list, ownership::kMaxCandidates);
  if (!shards || !servers) return tl::unexpected(shards ? servers.error() : shards.error());
  if (std::set(servers->begin(), servers->end()).size() < servers->size()) {
    return fail("{:?} names a server twice", text);
  }
  if (lists.size() + shards->size() > kMostListsInCommand) {
    return fail("one command sets at most {} lists; give the rest to another", kMostListsInCommand);
  }
  const std::vector<ServerId> ids(servers->begin(), servers->end());
  for (const uint32_t shard : *shards) lists.add(shard, ids);
  lists.origins.resize(lists.size(), origin);
  return {};
}

Result<> add_file(ShardLists& lists) {
  const std::string& file = lists.file;
  std::ifstream in(file);
  std::string line;
  for (int32_t number = 1; std::getline(in, line); ++number) {
    if (number == 1 && line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    if (line.find('\0') != line.npos) return fail("{} is not UTF-8 text; save it as that", file);
    // A comment would hide all that follows it.
    if (absl::StripAsciiWhitespace(line).find('\r') != line.npos) {
      return fail("{}:{}: its line ends are carriage returns; save it with LF or CRLF", file,
                  number);
    }
    line.resize(std::min(line.size(), line.find('#')));
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    if (auto added = add_line(lists, line, number); !added) {
      return fail("{}:{}: {}", file, number, added.error());
    }
  }
  if (!in.eof()) return fail("cannot read {}", file);
  return {};
}

Result<ShardLists> in_order(const ShardLists& lists) {
  std::vector<uint32_t> places(lists.size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::sort(places, {},
                    [&](uint32_t place) { return std::pair(lists.keys[place], place); });
  ShardLists sorted{{}, lists.file, lists.arguments};
  for (const uint32_t place : places) {
    const uint32_t shard = lists.keys[place];
    if (sorted.empty() || sorted.keys.back() != shard) {
      sorted.add(shard, lists.at(place));
      sorted.origins.push_back(lists.origins[place]);
    } else if (!std::ranges::equal(sorted.at(sorted.size() - 1), lists.at(place))) {
      return fail("{}: shard {} is given two lists. The other is at {}", lists.origin_of(place),
                  shard, sorted.origin_of(sorted.size() - 1));
    }
  }
  return sorted;
}

}  // namespace

std::string ShardLists::origin_of(size_t place) const {
  const int32_t origin = origins[place];
  return origin > 0 ? fmt::format("{}:{}", file, origin) : fmt::format("{:?}", arguments[-origin]);
}

Result<ShardLists> read_shard_lists(const std::string& file,
                                    std::span<const std::string> arguments) {
  ShardLists lists{{}, file, {arguments.begin(), arguments.end()}};
  Result<> read = file.empty() ? Result<>() : add_file(lists);
  for (int32_t place = 0; read && place < std::ssize(arguments); ++place)
    read = add_line(lists, arguments[place], -place);
  return read.and_then([&] { return in_order(lists); });
}

}  // namespace tenure::cli
