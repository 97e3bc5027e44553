// tenure shard move

#include <fmt/ranges.h>

#include <thread>

#include "base/clock.h"
#include "cli/changing.h"
#include "cli/remote/output.h"
#include "cli/shard.h"
#include "client/premises.h"

namespace tenure::cli::shard_command {
namespace {

using Homes = std::vector<uint32_t>;
using StatusOfServer = v1::StatusResponse::Server;

constexpr Duration kBetweenLooksAtMove = 100ms;

struct MoveFlags {
  uint32_t shard = 0;
  uint32_t server = 0;
};

Result<v1::ShardResponse> read_shard(uint32_t shard, client::Client& client) {
  const auto answer = client.shard(shard);
  if (!answer) return fail("{}", explain(answer.error()));
  if (answer->verdict() != v1::ShardResponse::DECIDED) return fail("{}", answer->reason());
  return *answer;
}

// Null if the pod has none with that id.
const StatusOfServer* server_in(const v1::StatusResponse& status, uint32_t id) {
  const auto found = std::ranges::find(status.servers(), id, &StatusOfServer::id);
  return found == status.servers().end() ? nullptr : &*found;
}

// A server that is no home yet takes the place of the last that is most like it. So the shard keeps
// its number of copies, and their spread over racks and zones.
Homes homes_with_first(const StatusOfServer& first, Homes homes, const v1::StatusResponse& status) {
  const auto likeness = [&](uint32_t id) {
    const StatusOfServer* home = server_in(status, id);
    const bool shares_zone = home && home->zone() == first.zone();
    return std::tuple(id == first.id(), shares_zone && home->rack() == first.rack(), shares_zone);
  };
  std::erase(homes,
             uint32_t{*std::ranges::max_element(homes.rbegin(), homes.rend(), {}, likeness)});
  homes.insert(homes.begin(), first.id());
  return homes;
}

// What the move still waits for. Empty once it is done.
Result<std::string> push(const MoveFlags& flags, uint64_t born, client::Client& client) {
  const Result<v1::ShardResponse> now = read_shard(flags.shard, client);
  if (!now) return now.error();
  if (!now->exists() || now->born() != born) return fail("shard {} has been deleted", flags.shard);
  const auto& set = now->set();
  if (set.homes().empty() || set.homes(0) != flags.server)
    return fail("somebody has given shard {} other homes meanwhile", flags.shard);
  if (std::cmp_equal(now->primary(), flags.server)) return "";
  if (std::ranges::count(set.servers(), flags.server) == 0)
    return fmt::format("the shard's primary has yet to fill server {} and add it to the set",
                       flags.server);
  // A leader keeps no such request across a takeover, so it is repeated.
  v1::RebalanceRequest request;
  request.set_confirmed(true);
  request.set_shard(flags.shard);
  const auto answer = client.rebalance(request);
  if (!answer) return explain(answer.error());
  return fmt::format(
      "the shard has yet to be handed over. That needs server {} to be up and not drained",
      flags.server);
}

Result<Homes> make_first_home(const MoveFlags& flags, const v1::ShardResponse& shard,
                              Changing& changing) {
  const Result<v1::StatusResponse> status = changing.status();
  if (!status) return tl::unexpected(status.error());
  const StatusOfServer* server = server_in(*status, flags.server);
  changing.bad_input = !server;
  if (!server) return fail("there is no server {}: see `tenure server list`", flags.server);
  if (server->standing() != v1::STANDING_SERVING) {
    return fail("server {} is {}, so it can hold no shard. Name another{}", flags.server,
                standing_text(server->standing()),
                server->standing() == v1::STANDING_DRAINED ? ", or undrain it" : "");
  }
  const Homes present(shard.set().homes().begin(), shard.set().homes().end());
  if (present.empty()) {
    return fail(
        "shard {0} has no homes. Give it some, as in `tenure shards {0}={1},...`, or move it "
        "once with `tenure propose {0} {1}`",
        flags.shard, flags.server);
  }
  Homes homes = homes_with_first(*server, present, *status);
  if (homes == present) return homes;
  v1::ChangeRequest request;
  auto& choice = *request.mutable_shards()->add_candidates();
  choice.set_shard(flags.shard);
  choice.mutable_servers()->Add(homes.begin(), homes.end());
  client::name_premise(choice, shard.set());
  return changing.decide(std::move(request)).map([&](const auto&) { return homes; });
}

Result<std::string> move_shard(const MoveFlags& flags, Changing& changing) {
  client::Client& client = changing.target.client;
  const Result<v1::ShardResponse> shard = read_shard(flags.shard, client);
  if (!shard) return tl::unexpected(shard.error());
  changing.bad_input = !shard->exists();
  if (!shard->exists()) return fail("there is no shard {}", flags.shard);
  const Result<Homes> homes = make_first_home(flags, *shard, changing);
  if (!homes) return tl::unexpected(homes.error());
  const std::string said = fmt::format("Its homes are {}.", fmt::join(*homes, ","));
  for (const Instant give_up = clock_now() + changing.longest_wait();;
       std::this_thread::sleep_for(kBetweenLooksAtMove)) {
    Result<std::string> lacking = push(flags, shard->born(), client);
    if (!lacking) return lacking;
    if (lacking->empty())
      return fmt::format("Server {} holds shard {}. {}", flags.server, flags.shard, said);
    if (clock_now() >= give_up)
      return fail("{}. {} Repeat this command to finish the move", *lacking, said);
  }
}

}  // namespace

Command::Run define_move(CLI::App& command) {
  const auto flags = std::make_shared<MoveFlags>();
  command.add_option("SHARD", flags->shard, "Its number")->required();
  command.add_option("SERVER", flags->server, "Its first home and primary from now on")->required();
  command.footer(
      "A server that is no home yet takes the place of one in its rack, or else in its zone, or "
      "else\n"
      "of the last. The primary fills it, and is then asked to release the shard.");
  return Changing::define(command,
                          [flags](Changing& changing) { return move_shard(*flags, changing); });
}

}  // namespace tenure::cli::shard_command
