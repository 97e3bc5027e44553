#include <map>
#include <set>
#include <thread>

#include "base/clock.h"
#include "cli/changing.h"
#include "cli/remote/shard_numbers.h"
#include "cli/remote/text.h"
#include "cli/shard_lists.h"
#include "ownership/last_copies.h"
#include "ownership/set_request.h"
#include "pod/pod_map.h"
#include "server/api/request_size.h"
#include "server/config/pod_file.h"

namespace tenure::cli::shards_command {
namespace {

// Shards that are added after a loss wait as the others of their group do.
constexpr char kWithheldNote[] =
    "\nSome shards have had no primary since a recovery or a restore: see `tenure resume`.";

constexpr char kCreatedNote[] =
    "\nSome of those numbers may have been taken by `tenure shard create`. They stay as they were.";

constexpr Duration kPauseBetweenTries = 10ms;

struct Flags {
  uint32_t total = 0;
  std::vector<std::string> choices;
  std::string file;
  bool force = false;
};

// As many of the lists as fit in one call, and the sets that they are to overrule.
struct Part {
  v1::ChangeRequest change;
  v1::SetCandidatesRequest overrule;
  // The lists of shards that have sets, and so take none. They are only checked.
  v1::ChangeRequest outranked;
  std::set<uint32_t> with_sets;
  size_t passed_over = 0;
  std::vector<uint32_t> created;  // Listed shards that exist already among the new numbers.
};

// Each part adds the shards up to its last, so that every new shard is born with its list.
std::vector<Part> split(const ownership::Lists& lists, uint32_t total, uint32_t present) {
  std::vector<Part> parts(1);
  for (size_t place = 0; place < lists.size(); ++place) {
    if (place > 0 && place % server::kMaxRequestEntries == 0) {
      const uint32_t reached = std::min(lists.keys[place - 1] + 1, total);
      if (reached > present) parts.back().change.mutable_shards()->set_total(reached);
      parts.emplace_back();
    }
    auto& choice = *parts.back().change.mutable_shards()->add_candidates();
    choice.set_shard(lists.keys[place]);
    for (const ServerId server : lists.at(place)) choice.add_servers(server.value);
  }
  parts.back().change.mutable_shards()->set_total(total);
  return parts;
}

// A Ping may tell of an old map, and the shards that this lacks may have sets by now.
Result<pod::PodMap> newest_map(Changing& changing) {
  v1::ChangeRequest no_change;
  no_change.mutable_shards();
  const auto newest = changing.decide(std::move(no_change));
  if (!newest) return tl::unexpected(newest.error());
  if (auto map = decode<pod::PodMap>(newest->map())) return *std::move(map);
  return fail("the pod's map is unreadable; use the release that the pod runs");
}

Result<bool> keeps_sets(client::Client& client) {
  const auto pod = client.describe();
  if (!pod) return fail("{}", explain(pod.error()));
  return server::PodFile::parse(pod->pod_toml(), "the pod's pod.toml")
      .map([](const server::PodFile& file) { return file.options.sets; });
}

bool has_set(const v1::GetCandidatesResponse::Candidates& candidates) {
  return candidates.born() > 0 || (candidates.version() > 0 && !candidates.is_new());
}

std::vector<ServerId> ids_of(const google::protobuf::RepeatedField<uint32_t>& servers) {
  return {servers.begin(), servers.end()};
}

// For those of the shards whose primaries keep their candidates, where a list has no say.
Result<> find_sets_of(Part& part, const v1::StatusResponse& pod, const pod::PodMap& map,
                      const Flags& flags, client::Client& client) {
  const bool force = flags.force;
  v1::GetCandidatesRequest get;
  std::vector<const v1::ChangeRequest::Choice*> choices;
  for (const auto& choice : part.change.shards().candidates()) {
    if (!has_number(pod, choice.shard())) continue;
    get.add_shards(choice.shard());
    choices.push_back(&choice);
  }
  const auto sets = client.candidates(get);
  if (!sets) return fail("cannot read their candidates: {}", explain(sets.error()));
  const Result<bool> makes_sets = force ? keeps_sets(client) : true;
  if (!makes_sets) return tl::unexpected(makes_sets.error());

  v1::SetCandidatesRequest& overrule = part.overrule;
  overrule.set_force(true);
  // After a loss an operator repeats lists, which may be from before a replacement.
  const std::vector<ServerId> blank = map.blank_since(0);
  for (int i = 0; i < sets->candidates_size(); ++i) {
    const auto& set = sets->candidates(i);
    const bool is_deleted = set.vacant() && set.version() > 0;
    const bool is_added = get.shards(i) >= pod.shards() && get.shards(i) < flags.total;
    if (is_added && is_deleted) {
      ++part.passed_over;
      continue;
    }
    if (is_deleted) {
      return fail(
          "nothing has changed: shard {} has been deleted. Leave it out, or use `tenure shard "
          "create`",
          get.shards(i));
    }
    const auto gained = std::ranges::find_if(blank, [&](ServerId id) {
      return ownership::vouches_for(id, ids_of(set.servers()), ids_of(choices[i]->servers()),
                                    [&](ServerId other) { return map.is_removed(other); });
    });
    if (set.in_doubt() && gained != blank.end()) {
      if (!force) {
        return fail(
            "nothing has changed: shard {} is in doubt after a loss, and server {} has been given "
            "a "
            "blank machine. Leave it out, or add --force if it has a good copy by now",
            get.shards(i), *gained);
      }
      // Its group would refuse the list, so it gets only the set.
      if (*makes_sets) part.with_sets.insert(get.shards(i));
    }
    if (is_added && set.born() > 0) part.created.push_back(get.shards(i));
    if (has_set(set) && !is_added) part.with_sets.insert(get.shards(i));
    // A loss may have taken the set itself.
    if (!has_set(set) && !(force && set.in_doubt())) continue;
    auto& entry = *overrule.add_entries();
    entry.set_shard(get.shards(i));
    entry.set_version(set.version());
    if (*makes_sets) {
      *entry.mutable_servers() = choices[i]->servers();
    } else {
      entry.set_unchanged(true);
      entry.set_lost_through(set.lost_through());
    }
  }
  return {};
}

// Empty if there are none.
std::string name_created(const std::vector<Part>& parts) {
  std::vector<uint32_t> created;
  for (const Part& part : parts) std::ranges::copy(part.created, std::back_inserter(created));
  return created.empty() ? "" : name_all("shard", created);
}

Result<> find_sets(std::vector<Part>& parts, const v1::StatusResponse& pod, const pod::PodMap& map,
                   const Flags& flags, client::Client& client) {
  std::vector<uint32_t> with_sets;
  for (Part& part : parts) {
    if (auto found = find_sets_of(part, pod, map, flags, client); !found) return found;
    for (const auto& entry : part.overrule.entries()) with_sets.push_back(entry.shard());
    for (auto& choice : std::exchange(*part.change.mutable_shards()->mutable_candidates(), {})) {
      const bool is_beyond = choice.shard() >= std::max(pod.shards(), flags.total) &&
                             std::ranges::binary_search(with_sets, choice.shard());
      *(is_beyond || part.with_sets.contains(choice.shard()) ? part.outranked : part.change)
           .mutable_shards()
           ->add_candidates() = std::move(choice);
    }
  }
  if (with_sets.empty() || flags.force) return {};
  if (const std::string created = name_created(parts); !created.empty()) {
    return fail(
        "nothing has changed: `tenure shard create` has made {} already. Leave that out of the "
        "lists. With --force they replace its set, and a server without its data may take over",
        created);
  }
  return fail(
      "nothing has changed: the candidates of {} of those shards, such as {}, are the copies that "
      "their primaries know to be in sync. With --force a copy that is out of date may take over",
      with_sets.size(), with_sets.front());
}

Result<> only_check(v1::ChangeRequest change, uint32_t shards_before, Changing& changing) {
  change.mutable_shards()->set_only_check_from(shards_before);
  return changing.decide(std::move(change)).map([](const auto&) {});
}

// The pod judges each change whole, so the first needs no check of its own.
Result<> check_parts(std::vector<Part>& parts, uint32_t present, Changing& changing) {
  Result<> sound;
  for (size_t number = 0; number < parts.size() && sound; ++number) {
    Part& part = parts[number];
    if (number > 0)
      sound = only_check(part.change, parts[number - 1].change.shards().total(), changing);
    if (!sound || !part.outranked.has_shards()) continue;
    const uint32_t end =
        std::max(present, part.outranked.shards().candidates().rbegin()->shard() + 1);
    if (end > present) part.outranked.mutable_shards()->set_total(end);
    sound = only_check(std::move(part.outranked), end, changing);
  }
  return sound;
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

// A verdict comes without its reason, so this gives all that can apply to an operator's list.
std::string advice_on(v1::SetCandidatesResponse::Verdict verdict) {
  if (verdict == v1::SetCandidatesResponse::UNAVAILABLE) {
    return fmt::format(
        ": its group has no leader, or the list adds a copy and the primary has not let go of "
        "the shard ({})",
        ownership::kHowToLetGo);
  }
  if (verdict != v1::SetCandidatesResponse::REFUSED) return "";
  return ": a value that was decided at once for a coming epoch names a server that the list "
         "leaves out. Such a value is final, so put that server on the list, or repeat this once "
         "the epoch has come, within 64 ticks. Or else the list is too long, adds a server that is "
         "removed or awaits its swap, or has only servers that are leaving, drained or down: see "
         "`tenure server list`, and name others or undrain one. Or it adds to the copies of a "
         "shard that has lost its primary, whose daemon may still be writing to them: start the "
         "process and the daemon of one of them first, or, if all are gone for good, name only new "
         "servers. Or it adds a copy to a shard that is in doubt after a loss: " +
         std::string(ownership::kHowToAddInDoubt);
}

Result<v1::GetCandidatesResponse> sets_named_in(const v1::SetCandidatesRequest& overrule,
                                                client::Client& client) {
  v1::GetCandidatesRequest get;
  for (const auto& entry : overrule.entries()) get.add_shards(entry.shard());
  auto sets = client.candidates(get);
  if (!sets) return fail("{}", explain(sets.error()));
  return *std::move(sets);
}

// A leader waits only briefly for a release. This goes on asking for as long as a list would.
client::Reply<v1::SetCandidatesResponse> set_patiently(const v1::SetCandidatesRequest& overrule,
                                                       client::Client& client) {
  const auto give_up = clock_now() + client.options().call_timeout;
  for (;; std::this_thread::sleep_for(kPauseBetweenTries)) {
    auto answers = client.set_candidates(overrule);
    if (!answers || clock_now() >= give_up ||
        std::ranges::count(answers->verdicts(), v1::SetCandidatesResponse::UNAVAILABLE) == 0)
      return answers;
  }
}

// The pod voids a change that adds a replaced server to a version from before the replacement, by
// raising that version. This command knows its own age, and asks again if it began afterwards.
Result<v1::SetCandidatesResponse> force_sets(v1::SetCandidatesRequest overrule, uint64_t first_map,
                                             Changing& changing) {
  client::Client& client = changing.target.client;
  const auto before = sets_named_in(overrule, client);
  if (!before) return tl::unexpected(before.error());
  // A shard in doubt that has no set has just taken the list, which may have raised its version.
  for (int i = 0; i < before->candidates_size(); ++i) {
    const auto& set = before->candidates(i);
    if (!has_set(set)) overrule.mutable_entries(i)->set_version(set.version());
  }
  auto answers = set_patiently(overrule, client);
  if (answers && std::ranges::count(answers->verdicts(), v1::SetCandidatesResponse::CONFLICT) > 0) {
    const auto after = sets_named_in(overrule, client);
    const auto map = after.and_then([&](const auto&) { return newest_map(changing); });
    if (!map) return tl::unexpected(map.error());
    if (!map->blank_since(first_map).empty()) return *answers;
    for (int i = 0; i < after->candidates_size(); ++i) {
      const auto& set = after->candidates(i);
      if (answers->verdicts(i) == v1::SetCandidatesResponse::CONFLICT &&
          before->candidates(i).version() == overrule.entries(i).version() &&
          set.version() == overrule.entries(i).version() + 1 &&
          std::ranges::equal(set.servers(), before->candidates(i).servers())) {
        overrule.mutable_entries(i)->set_version(set.version());
      }
    }
    const auto first = std::exchange(answers, set_patiently(overrule, client));
    // A primary may have changed such a set again since.
    for (int i = 0; answers && i < first->verdicts_size(); ++i) {
      if (first->verdicts(i) == v1::SetCandidatesResponse::DECIDED)
        answers->set_verdicts(i, first->verdicts(i));
    }
  }
  if (!answers) return fail("{}", explain(answers.error()));
  return *answers;
}

Result<> overrule_primaries(const v1::SetCandidatesRequest& overrule, uint64_t first_map,
                            Changing& changing) {
  if (overrule.entries().empty()) return {};
  constexpr std::string_view kPartly =
      "Lists have changed, and other sets may have. It is safe to repeat";
  const auto answers = force_sets(overrule, first_map, changing);
  if (!answers) return fail("{}. {}", answers.error(), kPartly);
  for (int i = 0; i < answers->verdicts_size(); ++i) {
    if (answers->verdicts(i) == v1::SetCandidatesResponse::DECIDED) continue;
    return fail("shard {} was answered {}{}. {}", overrule.entries(i).shard(),
                v1::SetCandidatesResponse::Verdict_Name(answers->verdicts(i)),
                advice_on(answers->verdicts(i)), kPartly);
  }
  return {};
}

// Yields the version of the last map. No set is touched before the pod has accepted all the lists.
Result<uint64_t> make(std::vector<Part> parts, uint64_t first_map, Changing& changing) {
  uint64_t version = 0;
  for (Part& part : parts) {
    const auto decided = changing.decide(std::move(part.change));
    if (!decided && version == 0) return tl::unexpected(decided.error());
    if (!decided) {
      return fail("the first of the lists have been set, and the next were answered: {}",
                  decided.error());
    }
    version = decided->map_version();
  }
  for (const Part& part : parts) {
    auto overruled = overrule_primaries(part.overrule, first_map, changing);
    if (!overruled) return tl::unexpected(overruled.error());
  }
  return version;
}

Result<std::string> run(const Flags& flags, Changing& changing) {
  const auto lists = read_shard_lists(flags.file, flags.choices);
  changing.bad_input = !lists || (lists->empty() && flags.total == 0);
  if (!lists) return tl::unexpected(lists.error());
  if (changing.bad_input) return fail("give --total, --file, or some SHARDS=SERVERS");
  const Result<pod::PodMap> map = newest_map(changing);
  if (!map) return tl::unexpected(map.error());
  const uint32_t present = map->shards;

  const bool goes_beyond =
      flags.total > present || (!lists->empty() && lists->keys.back() >= present);
  const auto concerned = flags.total > present ? std::span<const uint32_t>() : lists->keys;
  auto pod = goes_beyond ? changing.full_status(concerned) : v1::StatusResponse();
  if (!pod) return tl::unexpected(pod.error());
  pod->set_shards(present);

  std::vector<Part> parts = split(*lists, flags.total, present);
  if (auto found = find_sets(parts, *pod, *map, flags, changing.target.client); !found)
    return tl::unexpected(found.error());
  const std::string created = name_created(parts);
  size_t listed = lists->size();
  for (const Part& part : parts) listed -= part.passed_over;
  return check_parts(parts, present, changing)
      .and_then([&] { return make(std::move(parts), map->version, changing); })
      .and_then(
          [&](uint64_t version) { return changing.await(version, [](const auto&) { return ""; }); })
      .map([&](const v1::StatusResponse& status) {
        std::string overlap;
        if (!created.empty()) {
          overlap = fmt::format(
              "\nThat has replaced the set of {}, which `tenure shard create` had made.", created);
        } else if (may_any_be_taken(present, flags.total, changing.target.client)) {
          overlap = kCreatedNote;
        }
        const bool are_any_withheld =
            std::ranges::any_of(status.groups(), &v1::StatusResponse::Group::has_withheld_shard);
        return fmt::format("The pod has {} shards. Candidates were set for {}.{}{}",
                           shards_in(status), listed, overlap,
                           are_any_withheld ? kWithheldNote : "");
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
