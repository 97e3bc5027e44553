#include <cmath>
#include <future>
#include <map>

#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "cli/target.h"
#include "client/coming_epoch.h"
#include "pod/calls.h"
#include "server/diagnosis/diagnosis.h"

namespace tenure::cli::propose_command {
namespace {

constexpr Duration kPatienceForTime = 1s;

struct Flags {
  std::string shards;
  int32_t primary = 0;
  uint32_t tag = 0;
  uint64_t epoch = 0;
  bool at_once = false;
  uint64_t lost_through = 0;
  std::optional<uint64_t> born;
};

// Blank if the pod does not say.
v1::GetCandidatesResponse::Candidates candidates_of(client::Client& client, uint32_t shard) {
  v1::GetCandidatesRequest request;
  request.add_shards(shard);
  const auto reply = client.candidates(request);
  if (!reply || reply->candidates_size() != 1) return {};
  return reply->candidates(0);
}

std::string why_refused(client::Client& client, uint32_t shard, int32_t primary) {
  const auto set = candidates_of(client, shard);
  if (set.vacant()) return fmt::format("there is no shard {}: see `tenure shard create`", shard);
  const auto& servers = set.servers();
  if (!servers.empty() && std::ranges::count(servers, static_cast<uint32_t>(primary)) == 0) {
    return fmt::format("server {} is not a candidate for shard {}: choose from {}", primary, shard,
                       ranges({servers.begin(), servers.end()}));
  }
  return "refused: the primary must be a candidate, and the epoch within the pod's first century. "
         "A proposal that was refused before stays so: give it another --tag";
}

std::string why_lost(client::Client& client, uint32_t shard, const Flags& flags, int32_t winner) {
  const auto set = candidates_of(client, shard);
  if (winner < 0 && set.in_doubt() && set.lost_through() != flags.lost_through) {
    return fmt::format(
        "shard {0} has no primary, and a recovery or a restore may have left it in doubt. If "
        "server {1} will compare all copies before it serves, add --lost-through {2}. Otherwise "
        "name the good copies with `tenure shards {0}=SERVERS --force`, and then run `tenure "
        "resume {0} --force`. If it never had a set, run `tenure resume`",
        shard, flags.primary, set.lost_through());
  }
  return fmt::format(
      "shard {} decided another value: the epoch had settled, a rival or a failover came first, or "
      "server {} is down{}",
      shard, flags.primary,
      flags.born.value_or(0) == set.born()
          ? ""
          : fmt::format(
                ". Or it may have been meant for an earlier shard of that number: add --born {}",
                set.born()));
}

// The first epoch after a recovery may be a minute away, in a pod that is well.
std::string why_open(client::Client& client, uint32_t shard, uint64_t epoch) {
  const auto pod = client.ping(kPatienceForTime);
  if (pod && pod->memories_time_unix_ns() != 0) {
    const Duration age(pod->memories_time_unix_ns() - pod->genesis_unix_ns());
    const double seconds_left = static_cast<double>(epoch) * pod->epoch_ms() / 1000 - age / 1.0s;
    if (seconds_left * 1000 > static_cast<double>(pod::kMaxTicksAhead * pod->epoch_ms())) {
      return fmt::format(
          "epoch {} ticks only in {} s, and a pod takes proposals at most {} ticks ahead: leave "
          "--epoch out, or repeat this later",
          epoch, std::ceil(seconds_left), pod::kMaxTicksAhead);
    }
    if (seconds_left > 0) {
      return fmt::format(
          "epoch {} ticks only in {} s, and the proposal for shard {} may yet win: read that epoch "
          "then, or give a longer --timeout",
          epoch, std::ceil(seconds_left), shard);
    }
  }
  return fmt::format(
      "shard {} is unavailable, and the proposal may yet win: read epoch {} later to find out",
      shard, epoch);
}

Exit judge(const Flags& flags, const v1::ProposeRequest& request, const v1::Answers& answers,
           client::Client& client) {
  for (int entry = 0; entry < answers.outcomes_size(); ++entry) {
    const uint32_t shard = request.shards(entry);
    if (answers.outcomes(entry) == v1::OUTCOME_REFUSED) {
      return complain(Exit::kFailed, why_refused(client, shard, request.primaries(entry)));
    }
    if (answers.outcomes(entry) != v1::OUTCOME_DECIDED) {
      return complain(Exit::kFailed, why_open(client, shard, answers.epochs(entry)));
    }
    if (answers.primaries(entry) != request.primaries(entry) ||
        answers.tags(entry) != request.tags(entry)) {
      return complain(Exit::kFailed, why_lost(client, shard, flags, answers.primaries(entry)));
    }
  }
  return Exit::kOk;
}

// By epoch. There are several only while the groups' logs are at different times.
using Requests = std::map<uint64_t, v1::ProposeRequest>;

Requests requests_for(const Flags& flags, std::span<const uint32_t> shards,
                      const v1::StatusResponse& pod) {
  Requests requests;
  for (const uint32_t shard : shards) {
    const uint64_t epoch = flags.epoch != 0 ? flags.epoch : client::coming_epoch_in(pod, shard);
    v1::ProposeRequest& request = requests[epoch];
    request.set_epoch(epoch);
    request.set_at_once(flags.at_once);
    request.add_shards(shard);
    request.add_primaries(flags.primary);
    request.add_tags(flags.tag);
    if (flags.lost_through != 0) request.add_lost_through(flags.lost_through);
    if (flags.born) request.add_born(*flags.born);
  }
  return requests;
}

// All at once, since each waits for its tick.
std::map<uint64_t, client::Reply<v1::Answers>> propose_all(const Requests& requests,
                                                           client::Client& client) {
  std::map<uint64_t, std::future<client::Reply<v1::Answers>>> calls;
  for (const auto& [epoch, request] : requests) {
    const auto promise = std::make_shared<std::promise<client::Reply<v1::Answers>>>();
    calls[epoch] = promise->get_future();
    client.propose(request, [promise](auto reply) { promise->set_value(std::move(reply)); });
  }
  std::map<uint64_t, client::Reply<v1::Answers>> replies;
  for (auto& [epoch, call] : calls) replies.emplace(epoch, call.get());
  return replies;
}

Exit run(const Flags& flags, Target target) {
  const auto shards = parse_shards(flags.shards, pod::kMaxCallEntries);
  if (!shards) return complain(Exit::kBadInput, shards.error());
  const auto pod =
      flags.epoch != 0 ? v1::StatusResponse() : client::await_coming_epochs(target.client, *shards);
  if (!pod) return complain(pod.error());

  const Requests requests = requests_for(flags, *shards, *pod);
  v1::ProposeRequest asked;
  v1::Answers answers;
  grpc::Status failure;
  for (const auto& [epoch, reply] : propose_all(requests, target.client)) {
    if (reply) {
      asked.MergeFrom(requests.at(epoch));
      answers.MergeFrom(*reply);
    } else {
      failure = reply.error();
    }
  }
  const std::vector<uint32_t> answered(asked.shards().begin(), asked.shards().end());
  if (!answered.empty()) print_answers(answered, answers, target.json);
  return failure.ok() ? judge(flags, asked, answers, target.client) : complain(failure);
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("SHARDS", flags->shards, "Such as 7 or 0-9,20")->required();
  command.add_option("PRIMARY", flags->primary, "The server that is to hold them")->required();
  command.add_option("--tag", flags->tag, "A number that is decided along with the primary");
  command.add_option("--epoch", flags->epoch, "Default: the next that there is time for")
      ->check(unlisted(CLI::PositiveNumber));
  // ProposeRequest in tenure.proto says why this is off, and when to give it.
  command.add_flag("--at-once", flags->at_once, "Decide now, and not at the epoch's tick");
  command.add_option("--lost-through", flags->lost_through,
                     "After the loss that ended with this epoch, PRIMARY will compare all copies");
  command.add_option("--born", flags->born,
                     "Only for the shard that `tenure shard show` says was born then");
  command.footer("Prints what was decided. Exits 1 unless that is what you proposed.");
  return on_named_pod(command, [flags](Target target) { return run(*flags, target); });
}

const Command kPropose("propose", Section::kClient, "Propose a primary for some shards", define);

}  // namespace
}  // namespace tenure::cli::propose_command
