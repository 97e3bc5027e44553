#include <fmt/format.h>

#include <map>
#include <thread>

#include "base/clock.h"
#include "cli/remote/full_status.h"
#include "cli/remote/output.h"
#include "cli/remote/shard_numbers.h"
#include "cli/remote/text.h"
#include "cli/target.h"
#include "ownership/last_copies.h"
#include "pod/pod_map.h"

namespace tenure::cli::resume_command {
namespace {

using Entry = v1::SetCandidatesRequest::Entry;

constexpr size_t kShardsInCall = 1 << 14;
constexpr size_t kMostShardsNamed = 1 << 26;
constexpr Duration kRetryPause = 200ms;

struct Flags {
  std::string shards;
  bool confirmed = false;
  bool force = false;
  double wait_s = 120;
};

struct Survey {
  std::vector<Entry> in_doubt;  // Each would end its shard's doubt.
  std::optional<uint32_t> with_set;
  std::map<std::vector<ServerId>, uint32_t> lists;  // A shard in doubt that has those candidates.
  size_t unavailable = 0;
};

template <typename Item>
std::span<const Item> batch_at(const std::vector<Item>& items, size_t first) {
  return std::span(items).subspan(first, std::min(kShardsInCall, items.size() - first));
}

tl::expected<Survey, grpc::Status> look_at(const std::vector<uint32_t>& shards,
                                           client::Client& client) {
  Survey survey;
  for (size_t first = 0; first < shards.size(); first += kShardsInCall) {
    v1::GetCandidatesRequest request;
    request.set_partial(true);
    for (const uint32_t shard : batch_at(shards, first)) request.add_shards(shard);
    const auto answer = client.candidates(request);
    if (!answer) return tl::unexpected(answer.error());
    for (int i = 0; i < answer->candidates_size(); ++i) {
      const auto& candidates = answer->candidates(i);
      survey.unavailable += candidates.unavailable();
      // Every created shard is born with a set, which shows nothing about storage until it changes.
      if (candidates.version() > 0 && !candidates.vacant() && !candidates.is_new())
        survey.with_set = request.shards(i);
      if (!candidates.in_doubt()) continue;
      survey.lists[{candidates.servers().begin(), candidates.servers().end()}] = request.shards(i);
      Entry& entry = survey.in_doubt.emplace_back();
      entry.set_shard(request.shards(i));
      entry.set_version(candidates.version());
      entry.set_lost_through(candidates.lost_through());
      entry.set_unchanged(true);
    }
  }
  return survey;
}

// One set anywhere shows that storage drops copies, so a shard that is unavailable is asked again.
tl::expected<Survey, grpc::Status> look_until(Instant deadline, const std::vector<uint32_t>& shards,
                                              client::Client& client) {
  for (;; std::this_thread::sleep_for(kRetryPause)) {
    auto survey = look_at(shards, client);
    if (!survey || survey->unavailable == 0 || clock_now() >= deadline) return survey;
  }
}

// Returns how many doubts have ended. A group takes none until its lost epochs have passed, which
// is some seconds after a recovery, so those that are unavailable are repeated until the deadline.
tl::expected<size_t, grpc::Status> end_doubts(std::vector<Entry> entries, Instant deadline,
                                              client::Client& client) {
  size_t ended = 0;
  for (;; std::this_thread::sleep_for(kRetryPause)) {
    std::vector<Entry> unavailable;
    for (size_t first = 0; first < entries.size(); first += kShardsInCall) {
      v1::SetCandidatesRequest request;
      request.set_force(true);
      for (const Entry& entry : batch_at(entries, first)) *request.add_entries() = entry;
      const auto answer = client.set_candidates(request);
      if (!answer) return tl::unexpected(answer.error());
      for (int i = 0; i < answer->verdicts_size(); ++i) {
        ended += answer->verdicts(i) == v1::SetCandidatesResponse::DECIDED;
        if (answer->verdicts(i) == v1::SetCandidatesResponse::UNAVAILABLE)
          unavailable.push_back(request.entries(i));
        // The pod may have taken a removed server out meanwhile, which ends no doubt.
        if (answer->verdicts(i) == v1::SetCandidatesResponse::CONFLICT)
          unavailable.emplace_back(request.entries(i)).set_version(answer->versions(i));
      }
    }
    if (unavailable.empty() || clock_now() >= deadline) return ended;
    entries = std::move(unavailable);
  }
}

// No replacement takes a shard's only candidate out, and the loss may have taken its other copies.
Result<> check_only_copies(const Survey& survey, client::Client& client) {
  if (survey.lists.empty()) return {};
  const auto pod = client.describe();
  if (!pod) return fail("{}", explain(pod.error()));
  const auto map = decode<pod::PodMap>(pod->map());
  if (!map) return fail("the pod's map is unreadable; use the release that the pod runs");
  for (const ServerId server : map->blank_since(0)) {
    const auto found = std::ranges::find_if(survey.lists, [&](const auto& list) {
      return ownership::is_only_copy(server, list.first,
                                     [&](ServerId id) { return map->is_removed(id); });
    });
    if (found == survey.lists.end()) continue;
    return fail(
        "nothing has changed: server {0} is the only candidate of shard {1}, and has been given a "
        "blank machine. Name the good copies with `tenure shards {1}=SERVERS --force`, or add "
        "--force here if that server has the data by now",
        server, found->second);
  }
  return {};
}

bool withholds_numbers(const v1::StatusResponse::Group& group) {
  return group.numbers_lost_through() != 0;
}

// A group whose primaries have ended every doubt themselves has yet to hear the operator's word
// that its free numbers are free. Its first number, which is its id, stands for those. Returns how
// many groups have not taken the word.
tl::expected<size_t, grpc::Status> free_numbers(const v1::StatusResponse& pod, Instant deadline,
                                                client::Client& client) {
  v1::GetCandidatesRequest request;
  request.set_partial(true);
  for (const auto& group : pod.groups()) {
    if (withholds_numbers(group)) request.add_shards(group.id());
  }
  const auto answer = client.candidates(request);
  if (!answer) return tl::unexpected(answer.error());
  std::vector<Entry> entries(answer->candidates_size());
  for (int i = 0; i < answer->candidates_size(); ++i) {
    entries[i].set_shard(request.shards(i));
    entries[i].set_version(answer->candidates(i).version());
    entries[i].set_lost_through(
        pod.groups(static_cast<int>(request.shards(i))).numbers_lost_through());
    entries[i].set_unchanged(true);
  }
  return end_doubts(entries, deadline, client).map([&](size_t ended) {
    return entries.size() - ended;
  });
}

Exit report(const Target& target, size_t resumed, size_t left) {
  if (target.json) {
    print_json({{"resumed", resumed}, {"left", left}});
  } else if (resumed > 0) {
    fmt::print("The pod names primaries for {} shards again.\n", resumed);
  } else if (left == 0) {
    fmt::print("No shard is in doubt.\n");
  }
  if (left == 0) return Exit::kOk;
  return complain(
      Exit::kFailed,
      fmt::format("{} shards may still be in doubt: their groups do not settle, or their "
                  "candidates have just changed. Repeat this, or see `tenure doctor`",
                  left));
}

Exit resume(const Flags& flags, const Target& target) {
  Result<std::vector<uint32_t>> shards;
  if (!flags.shards.empty()) shards = parse_shards(flags.shards, kMostShardsNamed);
  if (!shards) return complain(Exit::kBadInput, shards.error());
  const auto patience = std::chrono::duration_cast<Duration>(flags.wait_s * 1s);
  const auto full = full_status(target.client, patience, *shards);
  // With --force no set is a bar, so the groups that answer need not wait for the others.
  const auto pod = !full && flags.force ? target.client.status() : full;
  if (!pod) return complain(pod.error());
  if (flags.shards.empty()) shards = all_numbers(*pod);
  const auto survey = look_until(clock_now() + (full ? patience : 0s), *shards, target.client);
  if (!survey) return complain(survey.error());
  if (survey->unavailable > 0 && !flags.force) {
    return complain(Exit::kFailed,
                    fmt::format("nothing has changed: {} shards cannot show whether they have "
                                "sets. Repeat this, or see `tenure doctor`",
                                survey->unavailable));
  }
  const auto conclude = [&](size_t resumed, size_t left) {
    if (full) return report(target, resumed, left);
    if (resumed > 0 || left > 0) report(target, resumed, left);
    return complain(full.error());
  };
  const bool frees_numbers =
      flags.shards.empty() && std::ranges::any_of(pod->groups(), withholds_numbers);
  if (survey->in_doubt.empty() && !frees_numbers) return conclude(0, survey->unavailable);
  if (survey->with_set && !survey->in_doubt.empty() && !flags.force) {
    return complain(
        Exit::kFailed,
        fmt::format("nothing has changed: shard {} has a set that its storage has made. So a "
                    "copy that was dropped may be a candidate again. Let the storage daemons "
                    "compare their copies, or name the good ones with `tenure shards "
                    "SHARD=SERVERS --force` and then repeat this for those shards with --force. "
                    "For shards that never had sets, run `tenure resume "
                    "SHARDS`. With --force a copy that is out of date may take over",
                    *survey->with_set));
  }
  if (auto sound = flags.force ? Result<>() : check_only_copies(*survey, target.client); !sound)
    return complain(Exit::kFailed, sound.error());
  if (!target.json) {
    fmt::print(
        "{} shards are in doubt. This is your word that storage changed the candidates of none of\n"
        "them in the epochs that were lost, or that you have shrunk those to their good copies.\n"
        "The first is so if it never calls SetCandidates.\n"
        "It is also your word that any shards created or added in them have been made again,\n"
        "and, after a restore, that no candidate's machine has been replaced since the backup.\n"
        "If it is false, a copy that is out of date or blank may become a primary.\n",
        survey->in_doubt.size());
  }
  if (!flags.confirmed && !operator_types("resume")) {
    return complain(Exit::kFailed, "nothing has changed; add --confirm to give that word");
  }
  const Instant deadline = clock_now() + patience;
  const auto ended = end_doubts(survey->in_doubt, deadline, target.client);
  if (!ended) return complain(ended.error());
  tl::expected<size_t, grpc::Status> left = survey->in_doubt.size() - *ended + survey->unavailable;
  if (*left == 0 && frees_numbers) left = free_numbers(*pod, deadline, target.client);
  return left ? conclude(*ended, *left) : complain(left.error());
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("SHARDS", flags->shards, "Such as 0-99,200. Default: all");
  command.add_flag("--confirm", flags->confirmed, "Give your word without being asked");
  // Off, since a dropped copy may then serve. Give it if every member has every write. There
  // is no gain to measure (journal/bugs/restore-names-a-copy-that-a-first-set-dropped.md).
  command.add_flag("--force", flags->force, "Even if some have sets, which then hold as they are");
  command.add_option("--wait", flags->wait_s, "How long to wait for groups to settle again")
      ->check(unlisted(CLI::Range(0.0, 1e7)))
      ->type_name("SECONDS")
      ->capture_default_str();
  command.footer(
      "A recovery or a restore may take back changes of candidates, so it leaves shards without\n"
      "primaries. If your storage never calls SetCandidates, this ends that wait. It changes no\n"
      "candidates, is safe to repeat, and needs an admin token.");
  return on_named_pod(command, [flags](Target target) { return resume(*flags, target); });
}

const Command kResume("resume", Section::kOperator,
                      "Let shards have primaries again after a recovery or a restore", define);

}  // namespace
}  // namespace tenure::cli::resume_command
