#include "cli/changing.h"
#include "cli/remote/shard_numbers.h"
#include "cli/remote/text.h"
#include "cli/shard_lists.h"
#include "ownership/last_copies.h"
#include "ownership/set_request.h"
#include "pod/map_records.h"
#include "server/api/request_size.h"
#include "server/config/pod_file.h"

namespace tenure::cli::shards_command {
namespace {

using Set = v1::GetCandidatesResponse::Candidates;
using SetEntry = v1::SetCandidatesRequest::Entry;

// Shards that are added after a loss wait as the others of their group do.
constexpr char kWithheldNote[] =
    "\nSome shards have had no primary since a recovery or a restore: see `tenure resume`.";

constexpr char kInDoubtNote[] =
    "\nA set that was in doubt stays so, as that of shard {0} does. Let the storage daemons "
    "compare "
    "their copies. Or, if each server that you named has every write, say so with `tenure resume "
    "{0} --force`.";

constexpr char kCreatedNote[] =
    "\nSome of those numbers may have been taken by `tenure shard create`. They stay as they were.";

struct Flags {
  uint32_t total = 0;
  std::vector<std::string> choices;
  std::string file;
  bool force = false;
  bool reset = false;
  bool are_daemons_stopped = false;
};

// What the lists are checked against.
struct PodFacts {
  pod::PodMap map;
  ownership::Roster roster;
  v1::StatusResponse status;
  bool keeps_sets = true;  // These two are looked up only with --force.
  uint32_t min_copies = 1;
};

// All that the command does, in this order.
struct Steps {
  ownership::Lists homes;
  std::vector<uint64_t> borns;  // Beside those: the shards that they are for,
  ownership::Lists replaced;    // and the homes that these have now.
  size_t passed_over = 0;  // Of those: created and deleted numbers, which a rising total passes.
  std::vector<SetEntry> sets;             // To shrink or reset.
  std::vector<SetEntry> doubts;           // To end, in a pod without sets.
  std::optional<uint32_t> left_in_doubt;  // A shard whose set is shrunk.
};

// A Ping may tell of an old map, which may lack shards and servers.
Result<pod::PodMap> newest_map(Changing& changing) {
  v1::ChangeRequest no_change;
  no_change.mutable_shards();
  const auto newest = changing.decide(std::move(no_change));
  if (!newest) return tl::unexpected(newest.error());
  if (auto map = decode<pod::PodMap>(newest->map())) return *std::move(map);
  return fail("the pod's map is unreadable; use the release that the pod runs");
}

Result<PodFacts> with_settings(PodFacts facts, client::Client& client) {
  const auto pod = client.describe();
  if (!pod) return fail("{}", explain(pod.error()));
  return server::PodFile::parse(pod->pod_toml(), "the pod's pod.toml")
      .map([&](const server::PodFile& file) {
        facts.keeps_sets = file.options.sets;
        facts.min_copies = file.options.min_copies;
        return std::move(facts);
      });
}

Result<PodFacts> look_at_pod(const Flags& flags, const ShardLists& lists, Changing& changing) {
  const Result<pod::PodMap> map = newest_map(changing);
  if (!map) return tl::unexpected(map.error());
  const bool adds = flags.total > map->shards;
  // Only the groups know which shards have been created beyond the map's total.
  const bool goes_beyond = adds || (!lists.empty() && lists.keys.back() >= map->shards);
  auto status = goes_beyond ? changing.full_status(adds ? std::span<const uint32_t>() : lists.keys)
                            : changing.status();
  if (!status) return tl::unexpected(status.error());
  status->set_shards(map->shards);
  PodFacts facts{*map, pod::roster_of(*map), *std::move(status)};
  return flags.force ? with_settings(std::move(facts), changing.target.client) : facts;
}

bool is_too_small_for_writes(size_t members, const Set& set, const PodFacts& pod) {
  return members < std::min<size_t>(pod.min_copies, set.homes_size());
}

bool has_process(ServerId id, const PodFacts& pod) {
  return std::ranges::any_of(pod.status.servers(), [&](const v1::StatusResponse::Server& server) {
    return server.id() == id.value && server.process_up();
  });
}

bool has_primary_with_process(uint32_t shard, const PodFacts& pod, client::Client& client) {
  const auto found = client.shard(shard);
  return found && found->verdict() == v1::ShardResponse::DECIDED && found->primary() >= 0 &&
         has_process(ServerId(found->primary()), pod);
}

// The last primary answers nothing once its process has told it that the tenure is over, or one of
// its members has gained the shard. A process tells a follower nothing.
// No primary serves a new set, and one that is too small for writes is read only with the pod's
// word. So every change that makes such a set must pass this check, and later ones need not.
Result<> check_last_primary_stops(uint32_t shard, std::span<const ServerId> chosen, const Set& set,
                                  const PodFacts& pod, client::Client& client) {
  const auto is_member = [&](uint32_t id) { return std::ranges::count(set.servers(), id) > 0; };
  // A server that has been taken out of the set may not know it.
  std::vector<uint32_t> unreached;
  for (const v1::StatusResponse::Server& server : pod.status.servers()) {
    if (!server.process_up() &&
        (server.standing() != v1::STANDING_REMOVED || is_member(server.id())))
      unreached.push_back(server.id());
  }
  if (unreached.empty()) return {};
  const auto will_gain_it = [&](ServerId id) {
    return is_member(id.value) && has_process(id, pod) && pod.roster.is_in_service(id);
  };
  // A set that is in doubt says nothing of the last primary.
  if (!set.in_doubt() &&
      (set.version() == 0 || set.is_new() ||
       is_too_small_for_writes(set.servers_size(), set, pod) ||
       std::ranges::any_of(chosen, will_gain_it) || has_primary_with_process(shard, pod, client)))
    return {};
  return fail(
      "the pod cannot reach {}, whose storage daemons may still be serving shard {}, and would not "
      "hear of this change. The shard could get a second primary. Start their processes. Or stop "
      "those daemons, or switch their machines off, and add --daemons-stopped",
      name_all("server", unreached), shard);
}

// `set` is null if the pod has never had that number.
Result<> check_list(uint32_t shard, std::span<const ServerId> servers, const Set* set,
                    const Flags& flags, const PodFacts& pod, client::Client& client) {
  const bool is_added = shard >= pod.map.shards && shard < flags.total;
  if (!is_added && set && set->vacant() && set->version() > 0)
    return fail("shard {} has been deleted{}. Leave it out, or use `tenure shard create`", shard,
                set->lost_through() > 0 ? ", or a recovery has lost its creation" : "");
  if (!is_added && (!set || set->vacant())) {
    return fail("there is no shard {}: the last is {}", shard,
                std::max(pod.map.shards, flags.total) - 1);
  }
  for (const ServerId id : servers) {
    if (id.value >= pod.roster.servers)
      return fail("there is no server {}: the last is {}", id, pod.roster.servers - 1);
  }
  if (flags.reset && servers.size() != 1) return fail("--reset takes one server for each shard");
  if (is_added || !flags.force || !pod.keeps_sets) {
    const size_t most = ownership::most_homes(shard / std::max(pod.status.groups_size(), 1));
    if (servers.size() > most) return fail("shard {} can have at most {} homes", shard, most);
    return check_new_copies(pod.roster, servers);
  }
  const auto is_member = [&](ServerId id) { return std::ranges::count(set->servers(), id.value); };
  const bool are_members = !servers.empty() && std::ranges::all_of(servers, is_member);
  const bool stops_writes =
      are_members && !set->in_doubt() && is_too_small_for_writes(servers.size(), *set, pod);
  if ((flags.reset || stops_writes) && !flags.are_daemons_stopped) {
    if (auto stops = check_last_primary_stops(shard, servers, *set, pod, client); !stops)
      return stops;
  }
  if (are_members) return {};
  if (set->servers().empty() || flags.reset) return check_new_copies(pod.roster, servers);
  // The server may have left the set since the operator looked, and then lacks writes.
  if (servers.size() == 1) {
    return fail(
        "server {} is not in the set of shard {}, which is {}, so it may lack writes. Name members "
        "to shrink the set, or add --reset to give those writes up and go on from that server",
        servers.front(), shard, fmt::join(set->servers(), ","));
  }
  return fail(
      "that would add a server to the set of shard {}, which is {}, and only its primary can do "
      "that. Leave out --force to make these its homes, or name one server with --reset",
      shard, fmt::join(set->servers(), ","));
}

void add_steps(Steps& steps, uint32_t shard, std::span<const ServerId> servers, const Set* set,
               const Flags& flags, const PodFacts& pod) {
  const bool is_added = shard >= pod.map.shards && shard < flags.total;
  if (is_added && set && set->version() > 0) ++steps.passed_over;
  const bool changes_set = flags.force && pod.keeps_sets && !is_added;
  if (!changes_set) {
    const Set& present = is_added ? Set::default_instance() : *set;
    steps.homes.add(shard, servers);
    steps.borns.push_back(present.born());
    steps.replaced.add(shard,
                       ownership::ServerList(present.homes().begin(), present.homes().end()));
  }
  if (!flags.force || is_added) return;
  SetEntry entry;
  entry.set_shard(shard);
  entry.set_version(set->version());
  entry.set_born(set->born());
  if (changes_set) {
    SetEntry& change = steps.sets.emplace_back(entry);
    for (const ServerId id : servers) change.add_servers(id.value);
    change.set_reset(flags.reset);
    // The members that stay may be stale, and only the doubt has every copy compared.
    if (set->in_doubt() && !flags.reset) steps.left_in_doubt = shard;
    return;
  }
  if (!set->in_doubt()) return;
  entry.set_unchanged(true);
  entry.set_lost_through(set->lost_through());
  steps.doubts.push_back(std::move(entry));
}

// It checks every list, and changes nothing.
Result<Steps> steps_for(const ShardLists& lists, const Flags& flags, const PodFacts& pod,
                        client::Client& client) {
  Steps steps;
  for (size_t first = 0; first < lists.size(); first += server::kMaxRequestEntries) {
    const size_t end = std::min(lists.size(), first + server::kMaxRequestEntries);
    v1::GetCandidatesRequest get;
    for (const uint32_t shard : std::span(lists.keys).subspan(first, end - first)) {
      if (has_number(pod.status, shard)) get.add_shards(shard);
    }
    const auto sets = client.candidates(get);
    if (!sets) return fail("cannot read their sets: {}", explain(sets.error()));
    int next = 0;
    for (size_t place = first; place < end; ++place) {
      const uint32_t shard = lists.keys[place];
      const Set* set = has_number(pod.status, shard) ? &sets->candidates(next++) : nullptr;
      if (const auto sound = check_list(shard, lists.at(place), set, flags, pod, client); !sound)
        return fail("nothing has changed: {}: {}", lists.origin_of(place), sound.error());
      add_steps(steps, shard, lists.at(place), set, flags, pod);
    }
  }
  return steps;
}

// Each call adds the shards up to its last, so that every new shard is born with its homes.
std::vector<v1::ChangeRequest> split(const Steps& steps, uint32_t total, uint32_t present) {
  const ownership::Lists& homes = steps.homes;
  std::vector<v1::ChangeRequest> calls(1);
  for (size_t place = 0; place < homes.size(); ++place) {
    if (place > 0 && place % server::kMaxRequestEntries == 0) {
      const uint32_t reached = std::min(homes.keys[place - 1] + 1, total);
      if (reached > present) calls.back().mutable_shards()->set_total(reached);
      calls.emplace_back();
    }
    auto& choice = *calls.back().mutable_shards()->add_candidates();
    choice.set_shard(homes.keys[place]);
    for (const ServerId server : homes.at(place)) choice.add_servers(server.value);
    choice.set_born(steps.borns[place]);
    auto& replaces = *choice.mutable_replaces();
    for (const ServerId server : steps.replaced.at(place)) replaces.add_servers(server.value);
  }
  calls.back().mutable_shards()->set_total(total);
  return calls;
}

// Yields the version of the last map. The pod judges each call whole, so all but the first are
// checked before any is made.
Result<uint64_t> set_homes(std::vector<v1::ChangeRequest> calls, Changing& changing) {
  for (size_t number = 1; number < calls.size(); ++number) {
    v1::ChangeRequest check = calls[number];
    check.mutable_shards()->set_only_check_from(calls[number - 1].shards().total());
    if (const auto sound = changing.decide(std::move(check)); !sound)
      return tl::unexpected(sound.error());
  }
  uint64_t version = 0;
  for (v1::ChangeRequest& call : calls) {
    const bool is_first = &call == calls.data();
    const auto decided = changing.decide(std::move(call));
    if (!decided && is_first) return tl::unexpected(decided.error());
    if (!decided) {
      return fail("the first of the lists have been set, and the next were answered: {}",
                  decided.error());
    }
    version = decided->map_version();
  }
  return version;
}

// A verdict comes without its reason, so this gives all that can apply to a list that was checked.
std::string_view advice_on(v1::SetCandidatesResponse::Verdict verdict) {
  if (verdict == v1::SetCandidatesResponse::UNAVAILABLE) return ": its group has no leader";
  if (verdict != v1::SetCandidatesResponse::REFUSED) return ": its set has changed meanwhile";
  return ": a value that was decided at once for a coming epoch names a server that the list "
         "leaves out. Such a value is final, so put that server on the list, or repeat this once "
         "the epoch has come, within 64 "
         "ticks. Or else the list adds a server that is removed or being replaced, or has only "
         "servers that are leaving, drained or down: see `tenure "
         "server list`, and name others or undrain one";
}

// The command reads the versions anew each time, so unlike its calls it would reset a set again.
std::string advice_on_repeat(const SetEntry& failed, bool may_be_made, bool is_alone) {
  if (!failed.reset()) return "Other shards may have changed. It is safe to repeat";
  std::string this_one =
      may_be_made ? fmt::format(
                        "Its reset may have been made. Repeat it only if `tenure shard show {}` "
                        "still gives the version {}",
                        failed.shard(), failed.version())
                  : "It has not been reset";
  if (is_alone) return this_one;
  return this_one +
         ". The shards before it have been reset, and later ones may have been. Leave "
         "those out of a repeat, which would reset them again";
}

Result<> force(std::span<const SetEntry> entries, client::Client& client) {
  using Response = v1::SetCandidatesResponse;
  // A group remembers only so many changes, and must still know the first when it answers.
  constexpr size_t kMostInCall = ownership::OperatorChanges::kMost / 2;
  const bool is_alone = entries.size() == 1;
  while (!entries.empty()) {
    const auto some = entries.first(std::min(entries.size(), kMostInCall));
    v1::SetCandidatesRequest request;
    request.set_force(true);
    request.mutable_entries()->Add(some.begin(), some.end());
    const auto answers = client.set_candidates(request);
    if (!answers) {
      return fail("shard {} has no answer: {}. {}", some[0].shard(), explain(answers.error()),
                  advice_on_repeat(some[0], true, is_alone));
    }
    for (int i = 0; i < answers->verdicts_size(); ++i) {
      const Response::Verdict verdict = answers->verdicts(i);
      if (verdict == Response::DECIDED) continue;
      return fail("shard {} was answered {}{}. {}", some[i].shard(),
                  Response::Verdict_Name(verdict), advice_on(verdict),
                  advice_on_repeat(some[i], verdict == Response::UNAVAILABLE, is_alone));
    }
    entries = entries.subspan(some.size());
  }
  return {};
}

// A creation can take one of these numbers until its group has added them.
bool may_any_be_taken(uint32_t first, uint32_t end, client::Client& client) {
  const auto is_taken = [](const auto& set) { return set.vacant() || set.born() != 0; };
  while (first < end) {
    v1::GetCandidatesRequest get;
    for (; first < end && std::cmp_less(get.shards_size(), server::kMaxRequestEntries); ++first)
      get.add_shards(first);
    const auto sets = client.candidates(get);
    if (!sets || std::ranges::any_of(sets->candidates(), is_taken)) return true;
  }
  return false;
}

Result<std::string> carry_out(Steps steps, const Flags& flags, const PodFacts& pod,
                              Changing& changing) {
  client::Client& client = changing.target.client;
  const Result<uint64_t> version = set_homes(split(steps, flags.total, pod.map.shards), changing);
  return version.and_then([&](uint64_t) { return force(steps.sets, client); })
      .and_then([&] { return force(steps.doubts, client); })
      .and_then([&] { return changing.await(*version, [](const auto&) { return ""; }); })
      .map([&](const v1::StatusResponse& status) {
        std::string said = fmt::format("The pod has {} shards.", shards_in(status));
        if (!steps.homes.empty())
          said += fmt::format(" Homes were set for {}.", steps.homes.size() - steps.passed_over);
        if (!steps.sets.empty())
          said += fmt::format(" Sets were changed for {}, whose homes stay.", steps.sets.size());
        if (may_any_be_taken(pod.map.shards, flags.total, client)) said += kCreatedNote;
        if (steps.left_in_doubt) {
          said += fmt::format(kInDoubtNote, *steps.left_in_doubt);
        } else if (std::ranges::any_of(status.groups(),
                                       &v1::StatusResponse::Group::has_withheld_shard)) {
          said += kWithheldNote;
        }
        return said;
      });
}

Result<std::string> run(const Flags& flags, Changing& changing) {
  const auto lists = read_shard_lists(flags.file, flags.choices);
  changing.bad_input = !lists || (lists->empty() && flags.total == 0);
  if (!lists) return tl::unexpected(lists.error());
  if (changing.bad_input) return fail("give --total, --file, or some SHARDS=SERVERS");
  const Result<PodFacts> pod = look_at_pod(flags, *lists, changing);
  if (!pod) return tl::unexpected(pod.error());
  return steps_for(*lists, flags, *pod, changing.target.client).and_then([&](Steps steps) {
    return carry_out(std::move(steps), flags, *pod, changing);
  });
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("HOMES", flags->choices, "Each as SHARDS=SERVERS, such as 0-99=3,7,11");
  command.add_option("--total", flags->total, "Add shards until there are this many");
  command.add_option("--file", flags->file, "A file with one SHARDS=SERVERS on each line");
  // SetCandidatesRequest in tenure.proto says why this is off, and when to give it.
  CLI::Option* force = command.add_flag(
      "--force", flags->force, "Change the sets, and not the homes: shrink each to these members");
  command
      .add_flag("--reset", flags->reset,
                "Go on from one server, and give up the writes that it lacks")
      ->needs(force);
  // Off, since a daemon that is only cut off would go on as a second primary.
  command
      .add_flag("--daemons-stopped", flags->are_daemons_stopped,
                "Your word that no storage daemon runs on the servers whose processes are down")
      ->needs(force);
  command.footer(
      "Servers are listed in order of preference, and `any` means no homes. Each shard's primary\n"
      "fills its new homes, and then drops its other copies. It needs an admin token.");
  return Changing::define(command, [flags](Changing& changing) { return run(*flags, changing); });
}

const Command kShards("shards", Section::kOperator, "Add shards, or say where their copies belong",
                      define);

}  // namespace
}  // namespace tenure::cli::shards_command
