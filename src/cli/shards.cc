#include <absl/strings/ascii.h>

#include <fstream>

#include "cli/changing.h"
#include "cli/remote/text.h"
#include "ownership/candidates.h"

namespace tenure::cli::shards_command {
namespace {

using Request = v1::ChangeRequest::Shards;

constexpr int kMostShards = ownership::Choices::kMostShards;

struct Flags {
  uint32_t total = 0;
  std::vector<std::string> choices;
  std::string file;
};

Result<> add_choice(Request& request, const std::string& text) {
  const auto trim = [](const std::string& part) {
    return std::string(absl::StripAsciiWhitespace(part));
  };
  const size_t equals = text.find('=');
  if (equals == text.npos) return fail("write {:?} as SHARDS=SERVERS, such as 0-99=3,7,11", text);
  const std::string list = trim(text.substr(equals + 1));
  const auto shards = parse_ranges(trim(text.substr(0, equals)), kMostShards);
  const auto servers =
      list == "any" ? std::vector<uint32_t>() : parse_ranges(list, ownership::kMaxCandidates);
  if (!shards || !servers) return tl::unexpected(shards ? servers.error() : shards.error());
  if (request.candidates_size() + shards->size() > kMostShards) {
    return fail("candidates can be set for at most {} shards", kMostShards);
  }
  for (const uint32_t shard : *shards) {
    auto& choice = *request.add_candidates();
    choice.set_shard(shard);
    choice.mutable_servers()->Add(servers->begin(), servers->end());
  }
  return {};
}

Result<> add_choices_from(Request& request, const std::string& file) {
  std::ifstream in(file);
  if (!in) return fail("cannot read {}", file);
  std::string line;
  for (size_t number = 1; std::getline(in, line); ++number) {
    line.resize(std::min(line.size(), line.find('#')));
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    if (auto added = add_choice(request, line); !added) {
      return fail("{}:{}: {}", file, number, added.error());
    }
  }
  return {};
}

Result<v1::ChangeRequest> request_for(const Flags& flags) {
  v1::ChangeRequest request;
  Request& shards = *request.mutable_shards();
  shards.set_total(flags.total);
  Result<> read = flags.file.empty() ? Result<>() : add_choices_from(shards, flags.file);
  for (const std::string& choice : flags.choices) {
    read = read.and_then([&] { return add_choice(shards, choice); });
  }
  if (read && flags.total == 0 && shards.candidates().empty()) {
    return fail("give --total, --file, or some SHARDS=SERVERS");
  }
  return read.map([&] { return request; });
}

Result<std::string> run(const Flags& flags, Changing& changing) {
  const auto request = request_for(flags);
  changing.bad_input = !request;
  return request.and_then([&](const auto& sound) { return changing.decide(sound); })
      .and_then([&](const v1::ChangeResponse& decided) {
        return changing.await(decided.map_version(), [](const auto&) { return ""; });
      })
      .map([&](const v1::StatusResponse& status) {
        return fmt::format("The pod has {} shards. Candidates were set for {}.", status.shards(),
                           request->shards().candidates_size());
      });
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("CANDIDATES", flags->choices, "Each as SHARDS=SERVERS, such as 0-99=3,7,11");
  command.add_option("--total", flags->total, "Add shards until there are this many");
  command.add_option("--file", flags->file, "A file with one SHARDS=SERVERS on each line");
  command.footer(
      "Servers are listed in order of preference; `any` stands for all. A shard whose primary\n"
      "is no longer a candidate moves in the next epoch. It needs an admin token.");
  return Changing::define(command, [flags](Changing& changing) { return run(*flags, changing); });
}

const Command kShards("shards", Section::kOperator, "Add shards, or set their candidates", define);

}  // namespace
}  // namespace tenure::cli::shards_command
