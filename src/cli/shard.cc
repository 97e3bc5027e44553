#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>

#include "base/bytes.h"
#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "cli/shard.h"
#include "cli/target.h"
#include "ownership/lists.h"

namespace tenure::cli::shard_command {
namespace {

using Response = v1::ShardResponse;

// So many more are drawn if a group takes a new id for one that it has forgotten.
constexpr int kMostNewIds = 4;

struct Flags {
  std::optional<uint32_t> shard;
  std::string servers;
  std::optional<std::string> request_id;
  uint64_t not_before = 0;
  uint64_t lost_through = 0;
  std::optional<uint64_t> born;
  bool confirmed = false;
  bool one_zone = false;
};

std::string verdict_text(Response::Verdict verdict) {
  return absl::AsciiStrToLower(Response::Verdict_Name(verdict));
}

Json json_of(const Response& answer) {
  const auto if_it_exists = [&](const Json& value) { return answer.exists() ? value : Json(); };
  const auto& set = answer.set();
  return {{"verdict", verdict_text(answer.verdict())},
          {"reason", answer.reason()},
          {"shard", answer.has_shard() ? Json(answer.shard()) : Json()},
          {"exists", answer.has_shard() ? Json(answer.exists()) : Json()},
          {"born", if_it_exists(answer.born())},
          {"primary", if_it_exists(answer.primary())},
          {"tag", if_it_exists(answer.tag())},
          {"token", if_it_exists(answer.token())},
          {"set", if_it_exists(std::vector(set.servers().begin(), set.servers().end()))},
          {"homes", if_it_exists(std::vector(set.homes().begin(), set.homes().end()))},
          {"version", if_it_exists(set.version())},
          {"in_doubt", set.in_doubt()},
          {"lost_through", set.lost_through()}};
}

void print(const Response& answer) {
  const auto& set = answer.set();
  const std::string servers =
      set.servers().empty() ? "any" : fmt::to_string(fmt::join(set.servers(), ","));
  const std::string homes = set.homes().empty() ? "-" : fmt::to_string(fmt::join(set.homes(), ","));
  // Homes go back with their sets.
  const char* doubt = set.in_doubt() ? " (in doubt)" : "";
  fmt::print("{}", table({{"SHARD", "BORN", "PRIMARY", "TOKEN", "TAG", "VERSION", "SET", "HOMES"},
                          {std::to_string(answer.shard()), std::to_string(answer.born()),
                           primary_text(answer.primary()),
                           answer.token() == 0 ? "-" : std::to_string(answer.token()),
                           std::to_string(answer.tag()), std::to_string(set.version()),
                           servers + doubt, homes + doubt}}));
}

Exit exit_by(const Response& answer, std::string_view what) {
  if (answer.verdict() == Response::DECIDED) return Exit::kOk;
  return complain(Exit::kFailed, fmt::format("{}: {}", what, answer.reason()));
}

Exit create(const Flags& flags, const Target& target) {
  v1::CreateShardRequest request;
  if (flags.shard) request.set_shard(*flags.shard);
  request.set_lost_through(flags.lost_through);
  request.set_one_zone(flags.one_zone);
  if (!flags.servers.empty()) {
    const auto servers = parse_ranges(flags.servers, ownership::kMaxCandidates);
    if (!servers) return complain(Exit::kBadInput, "--homes: " + servers.error());
    request.mutable_servers()->Add(servers->begin(), servers->end());
  }
  if (flags.request_id == "") return complain(Exit::kBadInput, "--request-id must not be empty");

  std::string id;
  const auto ask = [&](uint64_t not_before) {
    id = flags.request_id.value_or(fmt::format("{:x}", client::new_request_id()));
    request.set_request_id(std::max<uint64_t>(checksum(id, 0), 1));
    request.set_not_before(not_before);
    return target.client.create_shard(request);
  };
  auto answer = ask(flags.not_before);
  for (int left = flags.request_id ? 0 : kMostNewIds;
       left > 0 && answer && answer->not_before() != 0; --left)
    answer = ask(answer->not_before());
  if (answer && target.json) {
    Json json = json_of(*answer);
    json["request_id"] = id;
    if (answer->not_before() != 0) json["not_before"] = answer->not_before();
    print_json(json);
  } else if (answer && answer->verdict() == Response::DECIDED) {
    print(*answer);
  }
  const bool is_open = answer ? answer->verdict() == Response::UNAVAILABLE
                              : answer.error().error_code() == grpc::DEADLINE_EXCEEDED ||
                                    answer.error().error_code() == grpc::RESOURCE_EXHAUSTED;
  const Exit exit = answer ? exit_by(*answer, is_open ? "no answer" : "no shard was created")
                           : complain(answer.error());
  if (!is_open) return exit;
  return complain(exit, "the shard may yet be created, so give the repeat --request-id " + id);
}

Exit show(const Flags& flags, const Target& target) {
  const auto answer = target.client.shard(*flags.shard);
  if (!answer) return complain(answer.error());
  if (target.json) print_json(json_of(*answer));
  if (answer->verdict() != Response::DECIDED) return exit_by(*answer, "no answer");
  if (!answer->exists())
    return complain(Exit::kFailed, fmt::format("there is no shard {}", *flags.shard));
  if (!target.json) print(*answer);
  return Exit::kOk;
}

Exit remove(const Flags& flags, const Target& target) {
  v1::DeleteShardRequest request;
  request.set_shard(*flags.shard);
  request.set_born(flags.born.value_or(0));
  client::Reply<Response> answer =
      flags.born ? target.client.delete_shard(request) : target.client.shard(*flags.shard);
  if (!flags.born && answer && answer->exists()) {
    if (!target.json) print(*answer);
    if (!flags.confirmed && !operator_types("delete")) {
      return complain(Exit::kFailed,
                      fmt::format("nothing has changed. To delete this very shard, add --born {}",
                                  answer->born()));
    }
    request.set_born(answer->born());
    answer = target.client.delete_shard(request);
  }
  if (!answer) return complain(answer.error());
  if (target.json) {
    print_json(json_of(*answer));
  } else if (answer->verdict() == Response::DECIDED) {
    fmt::print("Shard {} is gone.{}\n", *flags.shard,
               answer->exists() ? " A later shard has its number, and stays." : "");
  }
  return exit_by(*answer, "the shard is not known to be deleted");
}

Command::Run define_create(CLI::App& command, const std::shared_ptr<Flags>& flags) {
  command.add_option("SHARD", flags->shard, "Its number, which must be free. Default: any");
  command
      .add_option("--homes,--candidates", flags->servers,
                  "Where its copies belong, in order, such as 3,7,11. Default: the pod's")
      ->type_name("SERVERS");
  // CreateShardRequest in tenure.proto says why this is off, and when to give it.
  command.add_flag("--one-zone", flags->one_zone, "Even if all of its homes share a zone");
  command.add_option("--request-id", flags->request_id,
                     "Any unique text, such as a volume's UUID. A repeat yields the same shard");
  command
      .add_option("--not-before", flags->not_before, "If the refusal of your last id asks for it")
      ->type_name("EPOCH")
      ->needs("--request-id");
  command
      .add_option("--lost-through", flags->lost_through,
                  "For a shard that a recovery or a restore has lost")
      ->type_name("EPOCH")
      ->needs("SHARD");
  return on_named_pod(command, [flags](Target target) { return create(*flags, target); });
}

Command::Run define_delete(CLI::App& command, const std::shared_ptr<Flags>& flags) {
  command.add_option("SHARD", flags->shard, "Its number")->required();
  command.add_option("--born", flags->born, "As `create` or `show` gave it. Safe to repeat")
      ->type_name("EPOCH");
  command.add_flag("--confirm", flags->confirmed, "Or else whichever shard has the number now");
  return on_named_pod(command, [flags](Target target) { return remove(*flags, target); });
}

Command::Run define_show(CLI::App& command, const std::shared_ptr<Flags>& flags) {
  command.add_option("SHARD", flags->shard, "Its number")->required();
  return on_pod(command, [flags](Target target) { return show(*flags, target); });
}

Command::Run define(CLI::App& command) {
  std::map<const CLI::App*, Command::Run> runs;
  const auto sub = [&](const char* name, const char* summary, auto define_one) {
    CLI::App* one = command.add_subcommand(name, summary);
    runs[one] = define_one(*one, std::make_shared<Flags>());
  };
  sub("create", "Create a shard, and give it a primary at once", define_create);
  sub("delete", "Delete a shard. Its history stays, and its number becomes free", define_delete);
  sub("show", "Show a shard's primary, token, set and homes", define_show);
  sub("list", "List shards, or those with some primary, home or trouble",
      [](CLI::App& one, const auto&) { return define_list(one); });
  sub("move", "Make a server a shard's first home, and hand the shard over to it",
      [](CLI::App& one, const auto&) { return define_move(one); });
  command.require_subcommand(1);
  command.footer(
      "`create`, `delete` and `move` need an admin token. To add many, see `tenure shards`.");
  return [&command, runs] { return runs.at(command.get_subcommands().front())(); };
}

const Command kShard("shard", Section::kOperator, "Create, delete, show, list or move shards",
                     define);

}  // namespace
}  // namespace tenure::cli::shard_command
