#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/recovery_words.h"
#include "cli/changing.h"
#include "cli/remote/beginning.h"
#include "cli/remote/output.h"
#include "cli/remote/shown_losses.h"
#include "cli/remote/text.h"
#include "cli/vouch.h"
#include "pod/calls.h"

namespace tenure::cli::recover_command {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr int kMostLooks = 30;
constexpr int kWaitsInTimeout = 5;  // So a silent memory is given 3 s, unless --timeout is given.

struct Flags {
  std::string groups;
  bool confirmed = false;
  bool without_vouch = false;
  bool without_unreadable = false;
  bool unbegun_is_gone = false;
  std::optional<uint64_t> after_epoch;
  uint32_t servers_in_newest_map = 0;
};

struct Answer {
  v1::RecoverResponse recovery;
  bool may_yet_be_done = false;  // A confirmation is out, and its outcome is unknown.
};
using Recoveries = std::map<uint32_t, Answer>;

struct Needs {
  std::vector<uint32_t> refusing;
  std::vector<uint32_t> unknown;  // They have no leader, but do not ask for a recovery.
};

// A group is often without a leader for a moment, so it asks again.
client::Reply<Needs> find_needs(client::Client& client) {
  for (int looks = 1;; ++looks, std::this_thread::sleep_for(kLookEvery)) {
    const auto status = client.status();
    if (!status) return tl::unexpected(status.error());
    Needs needs;
    for (const auto& group : status->groups()) {
      if (group.needs_recovery() || !group.awaiting_vouch().empty()) {
        needs.refusing.push_back(group.id());
      } else if (group.leader() < 0) {
        needs.unknown.push_back(group.id());
      }
    }
    if (needs.unknown.empty() || looks == kMostLooks) return needs;
  }
}

// A command that names no group has looked at all of the pod's.
void note_as_shown(const Recoveries& recoveries, uint32_t groups_looked_at, ShownLosses& shown) {
  std::map<uint32_t, std::string> previews;
  for (uint32_t group = 0; group < groups_looked_at; ++group) previews.emplace(group, "");
  for (const auto& [group, answer] : recoveries) previews[group] = answer.recovery.preview();
  if (const Result<> noted = shown.note(previews); !noted)
    fmt::print(stderr, "tenure: {}. So only the pod's processes remember this preview\n",
               noted.error());
}

v1::RecoverRequest draft_request(const Flags& flags, const Target& target) {
  v1::RecoverRequest request;
  request.set_unseen(flags.confirmed);
  request.set_none_may_begin(flags.unbegun_is_gone ||
                             (!target.dir.empty() && is_original_folder(folder_of(target.dir))));
  request.set_without_vouch(flags.without_vouch);
  request.set_without_unreadable(flags.without_unreadable);
  request.set_after_epoch(flags.after_epoch.value_or(0));
  request.set_clocks_are_right(flags.after_epoch > 0U);
  request.set_clocks_were_never_ahead(flags.after_epoch == 0U);
  request.set_servers_in_newest_map(flags.servers_in_newest_map);
  return request;
}

// A recovery needs memories that have only just been started, and one late answer makes a memory
// count as silent. Such a refusal has changed nothing, so the same request is made again.
client::Reply<v1::RecoverResponse> ask_until(Instant give_up, client::Client& client,
                                             const v1::RecoverRequest& request) {
  for (;; std::this_thread::sleep_for(kLookEvery)) {
    auto reply = client.recover(request);
    if (!reply || !reply->detail().starts_with(kRecoveryLacksMemories) || clock_now() >= give_up)
      return reply;
  }
}

// Stops at the first call that fails. What came before it stays in `recoveries`.
grpc::Status ask(client::Client& client, const std::vector<uint32_t>& groups,
                 v1::RecoverRequest request, Recoveries& recoveries) {
  // It waits in vain only once, since a memory that stays away may be missed by every group.
  Duration patience = client.options().call_timeout / kWaitsInTimeout;
  for (const uint32_t group : groups) {
    request.set_group(group);
    Answer& answer = recoveries[group];
    request.set_preview(answer.recovery.preview());
    const auto reply = ask_until(clock_now() + patience, client, request);
    if (reply && reply->detail().starts_with(kRecoveryLacksMemories)) patience = 0s;
    answer.may_yet_be_done =
        request.confirmed() && (!reply || reply->detail().starts_with(kRecoveryUnanswered));
    if (!reply) return reply.error();
    answer.recovery = *reply;
  }
  return grpc::Status::OK;
}

void print_doubt(const Recoveries& recoveries, uint32_t groups_in_pod) {
  std::vector<uint32_t> groups;
  for (const auto& [group, answer] : recoveries) {
    const auto& [recovery, may_yet_be_done] = answer;
    if (recovery.possible() || recovery.done() || may_yet_be_done) groups.push_back(group);
  }
  if (groups.empty()) return;
  fmt::print(
      "\nChanges of candidates are lost with those epochs. That puts in doubt every shard whose\n"
      "number, modulo {}, is among {}: a copy that was dropped may be a candidate again.\n"
      "Unless the pod has `sets = false` and no lists, they get no primaries by themselves.\n"
      "First repeat any `tenure shards` that you ran in those epochs. Then, if storage never\n"
      "calls SetCandidates, end that wait with `tenure resume`. Otherwise let the data path\n"
      "compare its copies, or name the good ones with `tenure shards SHARD=SERVERS --force`,\n"
      "and then run `tenure resume SHARD --force`.\n",
      groups_in_pod, ranges(groups));
}

std::string exceptions_in(const v1::RecoverResponse& recovery) {
  std::vector<std::string> parts;
  for (const auto& epochs : recovery.also_lost()) {
    parts.push_back(fmt::format(
        "epochs {} to {}, which {}", epochs.first(), epochs.last(),
        epochs.unread() ? "have not been read and may be lost" : "no disk is known to have"));
  }
  return parts.empty() ? "" : fmt::format(", but for {}", fmt::join(parts, ", and "));
}

void print_loss(uint32_t group, const v1::RecoverResponse& recovery) {
  fmt::print("group {}: {} through epoch {}{}; epochs {} to {}{} unavailable for ever\n", group,
             recovery.done() ? "recovered. It is known" : "known", recovery.known_through(),
             exceptions_in(recovery), recovery.known_through() + 1, recovery.lost_through(),
             recovery.done() ? " are" : ", or later if you wait, would be");
  if (std::ranges::none_of(recovery.also_lost(), &v1::RecoverResponse::Epochs::unread)) return;
  fmt::print(
      "  Once recovered, it reads those and keeps all that it finds. Until `tenure status`\n"
      "  shows it whole, no server can be removed or replaced. Keep every backup until a new\n"
      "  one is whole\n");
}

void print(const Recoveries& recoveries, uint32_t groups_in_pod, bool json) {
  Json objects = Json::array();
  for (const auto& [group, answer] : recoveries) {
    const auto& [recovery, may_yet_be_done] = answer;
    objects.emplace_back(to_json(recovery))["group"] = group;
    if (json) continue;
    if (may_yet_be_done) {
      fmt::print("group {}: may yet be recovered; `tenure status` shows when it is\n", group);
    } else if (recovery.possible() || recovery.done()) {
      print_loss(group, recovery);
    } else if (!recovery.awaiting_vouch().empty()) {
      fmt::print("group {}: waits for a vouch, which gives nothing up\n", group);
    } else {
      fmt::print("group {}: cannot be recovered now\n", group);
    }
    if (recovery.possible() && !recovery.unreadable().empty()) {
      fmt::print("  Memory {} may hold more, in parts that cannot be read now\n",
                 fmt::join(recovery.unreadable(), ", "));
    }
    if (!recovery.detail().empty()) fmt::print("  {}\n", recovery.detail());
  }
  json ? print_json(objects) : print_doubt(recoveries, groups_in_pod);
}

bool operator_consents() {
  fmt::print(
      "\nThis cannot be undone. If a memory can still be brought back, do that first. It is\n"
      "safe only if the disks that are given up never return, and the lost records had not\n"
      "settled epochs beyond the clocks and all that survives. They may have, if most clocks\n"
      "were ahead and have been set back: then give --after-epoch. Check the clocks, and\n"
      "erase those disks. Refusals may be lost too: a proposal that was refused could win if\n"
      "it is sent again.\n");
  return operator_types("lose these epochs");
}

// --confirm is consent to a loss. It says nothing of the disks, so it gives no vouch.
Exit offer_vouch(const Recoveries& recoveries, const std::vector<uint32_t>& heirs,
                 const Flags& flags, Target target) {
  if (!flags.confirmed && !target.json) {
    fmt::print(
        "\nIf you cannot vouch for these disks, --without-vouch gives up the epochs in doubt.\n");
    return vouch_for(heirs, false, target);
  }
  std::vector<uint32_t> groups;
  for (const auto& [group, answer] : recoveries) {
    if (!answer.recovery.awaiting_vouch().empty()) groups.push_back(group);
  }
  return complain(Exit::kFailed,
                  fmt::format("nothing of {} need be lost: see `tenure vouch {}`. If you cannot "
                              "vouch for those disks, add --without-vouch",
                              name_all("group", groups), ranges(heirs)));
}

Exit recover(const std::vector<uint32_t>& groups, const Flags& flags, Target target) {
  const auto pod = target.client.status();
  if (!pod) return complain(pod.error());
  v1::RecoverRequest request = draft_request(flags, target);
  Recoveries recoveries;
  ShownLosses shown(pod->pod_id());
  std::vector<uint32_t> asked;
  for (const uint32_t group : groups) {
    v1::RecoverResponse& recovery = recoveries[group].recovery;
    recovery.set_preview(shown.preview_of(group));
    if (flags.confirmed && shown.was_left_out(group)) {
      recovery.set_detail(
          "the last preview showed no loss of it. Run this without --confirm first");
    } else {
      asked.push_back(group);
    }
  }
  grpc::Status status = ask(target.client, asked, request, recoveries);
  if (!status.ok()) return complain(status);
  std::set<uint32_t> heirs;
  std::vector<uint32_t> possible;
  for (const auto& [group, answer] : recoveries) {
    const v1::RecoverResponse& recovery = answer.recovery;
    if (recovery.possible()) possible.push_back(group);
    if (!flags.without_vouch)
      heirs.insert(recovery.awaiting_vouch().begin(), recovery.awaiting_vouch().end());
  }

  if (!flags.confirmed) {
    print(recoveries, pod->groups_size(), target.json);
    note_as_shown(recoveries, flags.groups.empty() ? pod->groups_size() : 0, shown);
    // What costs nothing comes first. The other groups wait for the next run.
    if (!heirs.empty()) {
      const Exit exit = offer_vouch(recoveries, {heirs.begin(), heirs.end()}, flags, target);
      return possible.empty() ? exit : Exit::kFailed;
    }
    if (possible.empty()) return Exit::kFailed;
    if (target.json || !operator_consents()) {
      return complain(Exit::kFailed, "nothing has changed; --confirm gives those epochs up");
    }
  }
  if (!possible.empty() && !target.dir.empty()) {
    if (const Result<> ended = end_beginning(folder_of(target.dir)); !ended) {
      return complain(Exit::kFailed,
                      fmt::format("{}. Nothing has changed: delete `unbegun` from the pod's "
                                  "folder, and run this again",
                                  ended.error()));
    }
  }
  request.set_confirmed(true);
  status = ask(target.client, possible, request, recoveries);
  for (const auto& [group, answer] : recoveries) {
    if (answer.recovery.done()) shown.note_recovered(group);
  }
  const auto is_well = [&](const v1::StatusResponse::Group& group) {
    const auto answer = recoveries.find(group.id());
    return answer == recoveries.end() ? group.led() : answer->second.recovery.done();
  };
  if (std::ranges::all_of(pod->groups(), is_well)) shown.forget_all();
  print(recoveries, pod->groups_size(), target.json);
  if (!status.ok()) return complain(status);
  if (!heirs.empty()) return offer_vouch(recoveries, {heirs.begin(), heirs.end()}, flags, target);
  const auto done = [](const auto& entry) { return entry.second.recovery.done(); };
  return std::ranges::all_of(recoveries, done) ? Exit::kOk : Exit::kFailed;
}

Exit run(const Flags& flags, Target target) {
  if (!flags.groups.empty()) {
    const auto groups = parse_ranges(flags.groups, pod::kMaxCallEntries);
    if (!groups) return complain(Exit::kBadInput, groups.error());
    return recover(*groups, flags, target);
  }
  const auto needs = find_needs(target.client);
  if (!needs) return complain(needs.error());
  Exit exit = Exit::kOk;
  if (!needs->refusing.empty()) {
    exit = recover(needs->refusing, flags, target);
  } else if (target.json) {
    print_json(Json::array());
  } else if (needs->unknown.empty()) {
    fmt::print("No group needs recovery.\n");
  }
  if (needs->unknown.empty()) return exit;
  return complain(Exit::kFailed,
                  fmt::format("groups {} have no leader, and it is not known whether they need "
                              "recovery; `tenure doctor` says what they wait for",
                              ranges(needs->unknown)));
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("GROUPS", flags->groups, "Such as 3 or 0-7. Default: all that need it");
  command.add_flag("--confirm", flags->confirmed,
                   "Give up the epochs in doubt without asking, but no more than was last shown");
  // RecoverRequest in tenure.proto says why these four are off, and when to give them.
  command.add_flag("--without-vouch", flags->without_vouch,
                   "Even where `tenure vouch` could keep them");
  command.add_flag("--without-unreadable", flags->without_unreadable,
                   "Even where a disk that cannot be read now may hold more");
  command.add_flag("--unbegun-is-gone", flags->unbegun_is_gone,
                   "No copy of the pod's folder has the file `unbegun`");
  command.add_option("--after-epoch", flags->after_epoch,
                     "The clocks are right, and no client has seen a later epoch settled. 0: they "
                     "were never ahead");
  add_word_about_map(command, flags->servers_in_newest_map);
  command.footer(
      "A group that has lost a majority of its memories cannot know its last decisions, and\n"
      "refuses. This shows what is known and what could be lost, and asks before it acts. The\n"
      "epochs in doubt are never decided again, provided that the lost disks never return,\n"
      "and that the clocks, a surviving log or --after-epoch show how far the group had come.\n"
      "Where disks that only lost power would do, it first offers `tenure vouch`, which loses\n"
      "nothing. It needs an admin token.");
  return on_named_pod(command, [flags](Target target) { return run(*flags, target); });
}

const Command kRecover("recover", Section::kOperator,
                       "Resume groups that have lost a majority of their memories", define);

}  // namespace
}  // namespace tenure::cli::recover_command
