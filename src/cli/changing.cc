#include "cli/changing.h"

#include <absl/time/time.h>

#include <thread>

#include "base/clock.h"
#include "cli/remote/full_status.h"
#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "pod/settings.h"
#include "server/config/pod_file.h"
#include "server/diagnosis/diagnosis.h"

namespace tenure::cli {
namespace {

// Each look costs every leader a pass over its shards, so a long wait has fewer.
Duration pause_after(Duration waited) { return std::clamp<Duration>(waited / 20, 50ms, 1s); }

// A process listens for a newer map before it restarts the map's log. In a pod with a long timeout,
// that alone could take all of the command's time.
Duration wait_before_restart(client::Client& client) {
  const auto pod = client.ping();
  if (!pod) return 0s;
  return pod::tuning_for(pod->servers_size(), pod->epoch_ms() * 1ms, {}, pod->timeout_ms() * 1ms)
      .patience;
}

}  // namespace

std::string what_is_in_flux(const v1::StatusResponse& status) {
  if (std::string held = what_holds_removals(status); !held.empty()) return held;
  for (const auto& group : status.groups()) {
    if (group.cell() == group.goal_cell()) continue;
    return fmt::format("group {} is moving to cell {}. {}", group.id(), group.goal_cell(),
                       group.trouble());
  }
  for (const auto& server : status.servers()) {
    if (server.standing() == v1::STANDING_JOINING || server.standing() == v1::STANDING_LEAVING) {
      return fmt::format("server {} is {}", server.id(), standing_text(server.standing()));
    }
  }
  return {};
}

std::string what_holds_removals(const v1::StatusResponse& status) {
  for (const auto& group : status.groups()) {
    if (!group.has_stranded_shard()) continue;
    return fmt::format(
        "servers that are leaving have the last live copy in sync of shard {0}. They stay until it "
        "has another, or `tenure shards {0}=SERVER --force --reset` gives that up. `tenure server "
        "undrain` calls their removal off. After a recovery or a restore, see `tenure resume`",
        group.stranded_shard());
  }
  std::optional<Finding> held = find_removal_held_by_history(status);
  if (!held) held = find_removal_held_by_copies(status);
  return held ? fmt::format("{}. {}", held->what, held->remedy) : std::string();
}

CLI::Option* add_word_about_map(CLI::App& command, uint32_t& servers) {
  return command
      .add_option("--map-is-newest", servers,
                  "Your word that the pod map is the newest, and that the pod has so many servers")
      ->check(unlisted(CLI::PositiveNumber))
      ->type_name("SERVERS");
}

CLI::Option* add_length_of_time(CLI::App& command, std::optional<uint64_t>& ms, Duration longest,
                                const std::string& help) {
  const auto parse = [&ms, longest = absl::FromChrono(longest)](const std::string& text) {
    absl::Duration length;
    if (!absl::ParseDuration(text, &length) || length < absl::ZeroDuration() || length > longest) {
      throw CLI::ValidationError(
          "--for", fmt::format("give a time of at most {} with its unit, as in 90s or 5m",
                               absl::FormatDuration(longest)));
    }
    ms = absl::ToInt64Milliseconds(length);
  };
  return command.add_option_function<std::string>("--for", parse, help)->type_name("TIME");
}

Command::Run Changing::define(CLI::App& command,
                              std::function<Result<std::string>(Changing&)> run) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("--wait", flags->wait_s, "How long to wait for the change to finish")
      ->check(unlisted(CLI::Range(0.0, 1e7)))
      ->type_name("SECONDS")
      ->capture_default_str();
  // ChangeRequest in tenure.proto says why this is off, and when to give it.
  command.add_flag("--restart-map", flags->restart_map,
                   "If the pod map's log has lost its majority, go on from the newest map known");
  add_word_about_map(command, flags->servers_in_newest_map)->needs("--restart-map");
  return on_named_pod(command, [flags, run = std::move(run)](Target target) {
    Changing changing(target, *flags);
    const Result<std::string> done = run(changing);
    if (!done) return complain(changing.bad_input ? Exit::kBadInput : Exit::kFailed, done.error());
    target.json ? print_json({{"map_version", changing.version_}, {"done", *done}})
                : fmt::print("{}\n", *done);
    return Exit::kOk;
  });
}

Result<std::string> Changing::through(client::Client& other,
                                      const std::function<Result<std::string>(Changing&)>& steps) {
  Changing there({other, target.json, target.dir}, flags_);
  Result<std::string> done = steps(there);
  bad_input = there.bad_input;
  version_ = there.version_;
  return done;
}

Result<v1::ChangeResponse> Changing::decide(v1::ChangeRequest request) {
  request.set_restart_map(flags_.restart_map);
  request.set_servers_in_newest_map(flags_.servers_in_newest_map);
  const Duration timeout = target.client.options().call_timeout +
                           (flags_.restart_map ? wait_before_restart(target.client) : 0s);
  const auto response = target.client.change(request, timeout);
  if (!response) {
    bad_input = response.error().error_code() == grpc::INVALID_ARGUMENT;
    return fail("{}", explain(response.error()));
  }
  if (response->verdict() == v1::ChangeResponse::REFUSED) {
    return fail("refused, and nothing has changed: {}", response->reason());
  }
  if (response->mismatch()) {
    return fail("{}. Other shards may have their new homes. Repeat this only if it is still wanted",
                response->reason());
  }
  if (response->verdict() != v1::ChangeResponse::DECIDED) {
    return fail("{}. The change may yet take effect, and is safe to repeat", response->reason());
  }
  version_ = response->map_version();
  return *response;
}

Result<> Changing::check_pod(PodId id, std::string_view files) {
  const auto pod = target.client.ping();
  bad_input = pod && pod->pod_id() != server::to_text(id);
  if (!pod) return fail("{}", explain(pod.error()));
  if (!bad_input) return {};
  return fail(
      "nothing has changed: {} is of pod {}, and the pod that answers is {}. Say which "
      "pod you mean, and give its own files",
      files, server::to_text(id), pod->pod_id());
}

Result<Changing::Status> Changing::status() {
  return target.client.status().map_error([](const grpc::Status& error) { return explain(error); });
}

Result<Changing::Status> Changing::full_status(std::span<const uint32_t> shards) {
  return cli::full_status(target.client, std::chrono::duration_cast<Duration>(flags_.wait_s * 1s),
                          shards)
      .map_error([](const grpc::Status& error) { return explain(error); });
}

void Changing::share_one_wait() { waits_end_ = clock_now() + longest_wait(); }

Duration Changing::timeout_for_look() const {
  // Long enough for a status to name the servers that are down.
  constexpr Duration kLastLook = 2s;
  const Duration usual = target.client.options().call_timeout;
  if (waits_end_ == kNever) return usual;
  return std::min(usual, std::max(waits_end_ - clock_now(), kLastLook));
}

Result<Changing::Status> Changing::await(uint64_t version,
                                         const std::function<std::string(const Status&)>& lacking) {
  const auto look = [&](const Status& now) -> Result<Status> {
    if (now.map_version() < version) return fail("the new pod map has not got round");
    for (const auto& group : now.groups()) {
      if (group.map_version() >= now.map_version()) continue;
      return fail("group {} has not sealed an epoch by the new map. {}", group.id(),
                  group.trouble());
    }
    const std::string lack = lacking(now);
    return lack.empty() ? Result<Status>(now) : fail("{}", lack);
  };
  const Instant began = clock_now();
  const Instant give_up = std::min(began + longest_wait(), waits_end_);
  for (;; std::this_thread::sleep_for(pause_after(clock_now() - began))) {
    const auto reply = target.client.status(timeout_for_look());
    const Result<Status> now = reply.map_error([](const auto& error) { return explain(error); });
    // No wait would make the pod take this token.
    if (!reply && reply.error().error_code() == grpc::UNAUTHENTICATED)
      return fail("{}{}", now.error(), version_ > 0 ? ". The change is decided, and goes on" : "");
    Result<Status> done = now.and_then(look);
    if (done) return done;
    // Groups often lose their memories together with the map, and then wait for this very operator.
    const bool is_in_vain = flags_.restart_map && now && now->map_version() >= version &&
                            std::ranges::any_of(now->groups(), &Status::Group::needs_recovery);
    if (clock_now() < give_up && !is_in_vain) continue;
    return fail("the change is decided and goes on, but is not finished: {}", done.error());
  }
}

Result<Changing::Status> Changing::await_rest(uint64_t version) {
  return await(version, what_is_in_flux);
}

}  // namespace tenure::cli
