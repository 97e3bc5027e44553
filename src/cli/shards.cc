#include <absl/strings/ascii.h>

#include <fstream>
#include <map>
#include <set>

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
  bool force = false;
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
  if (std::set(servers->begin(), servers->end()).size() < servers->size()) {
    return fail("{:?} names a server twice", text);
  }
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
  std::string line;
  for (size_t number = 1; std::getline(in, line); ++number) {
    line.resize(std::min(line.size(), line.find('#')));
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    if (auto added = add_choice(request, line); !added) {
      return fail("{}:{}: {}", file, number, added.error());
    }
  }
  if (!in.eof()) return fail("cannot read {}", file);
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

// For those of the shards whose primaries keep their candidates, where the pod map has no say.
Result<v1::SetCandidatesRequest> overruling(const Request& request, bool force,
                                            client::Client& client) {
  const auto pod = client.ping();
  if (!pod) return fail("{}", pod.error().error_message());
  std::map<uint32_t, const v1::ChangeRequest::Choice*> choices;
  for (const auto& choice : request.candidates()) {
    if (choice.shard() < pod->shards()) choices[choice.shard()] = &choice;
  }
  v1::GetCandidatesRequest get;
  for (const auto& [shard, choice] : choices) get.add_shards(shard);
  const auto sets = client.candidates(get);
  if (!sets) return fail("cannot read their candidates: {}", sets.error().error_message());

  v1::SetCandidatesRequest overrule;
  overrule.set_force(true);
  for (int i = 0; i < sets->candidates_size(); ++i) {
    // A loss may have taken the set itself.
    const bool ends_doubt = force && sets->candidates(i).in_doubt();
    if (sets->candidates(i).version() == 0 && !ends_doubt) continue;
    auto& entry = *overrule.add_entries();
    entry.set_shard(get.shards(i));
    entry.set_version(sets->candidates(i).version());
    *entry.mutable_servers() = choices[get.shards(i)]->servers();
  }
  return overrule;
}

// A verdict comes without its reason, so this gives all that can apply to an operator's list.
std::string_view advice_on(v1::SetCandidatesResponse::Verdict verdict) {
  if (verdict != v1::SetCandidatesResponse::REFUSED) return "";
  return ": a value that was decided at once for a coming epoch names a server that the list "
         "leaves out. Such a value is final, so put that server on the list, or repeat this once "
         "the epoch has come, within 64 ticks. Or else the list is too long, adds a server that is "
         "removed or awaits its swap, or has only servers that are leaving: see `tenure server "
         "list`, and name others";
}

Result<> overrule_primaries(const v1::SetCandidatesRequest& overrule, client::Client& client) {
  if (overrule.entries().empty()) return {};
  constexpr std::string_view kPartly =
      "The pod map has changed, and other sets may have. It is safe to repeat";
  const auto answers = client.set_candidates(overrule);
  if (!answers) return fail("{}. {}", answers.error().error_message(), kPartly);
  for (int i = 0; i < answers->verdicts_size(); ++i) {
    if (answers->verdicts(i) == v1::SetCandidatesResponse::DECIDED) continue;
    return fail("shard {} was answered {}{}. {}", overrule.entries(i).shard(),
                v1::SetCandidatesResponse::Verdict_Name(answers->verdicts(i)),
                advice_on(answers->verdicts(i)), kPartly);
  }
  return {};
}

Result<std::string> run(const Flags& flags, Changing& changing) {
  const auto request = request_for(flags);
  changing.bad_input = !request;
  if (!request) return tl::unexpected(request.error());
  const auto overrule = overruling(request->shards(), flags.force, changing.target.client);
  if (!overrule) return tl::unexpected(overrule.error());
  if (!overrule->entries().empty() && !flags.force) {
    return fail(
        "nothing has changed: the candidates of {} of those shards, such as {}, are the copies "
        "that their primaries know to be in sync. With --force a copy that is out of date may take "
        "over",
        overrule->entries_size(), overrule->entries(0).shard());
  }
  // The pod judges the whole input as it decides the map, so no set is touched before that.
  return changing.decide(*request)
      .and_then([&](const v1::ChangeResponse& decided) {
        return overrule_primaries(*overrule, changing.target.client).map([&] { return decided; });
      })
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
  // SetCandidatesRequest in tenure.proto says why this is off, and when to give it.
  command.add_flag("--force", flags->force,
                   "Even where primaries keep the copies that are in sync");
  command.footer(
      "Servers are listed in order of preference; `any` stands for all. A shard whose primary\n"
      "is no longer a candidate moves in the next epoch. It needs an admin token.");
  return Changing::define(command, [flags](Changing& changing) { return run(*flags, changing); });
}

const Command kShards("shards", Section::kOperator, "Add shards, or set their candidates", define);

}  // namespace
}  // namespace tenure::cli::shards_command
