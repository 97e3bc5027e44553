#include "cli/restart.h"

#include <numeric>

#include "cli/remote/status_lag.h"
#include "cli/remote/text.h"
#include "pod/calls.h"
#include "pod/change_calls.h"
#include "server/diagnosis/diagnosis.h"

namespace tenure::cli::restart_command {

using Status = v1::StatusResponse;

Result<Status> announce(Changing& changing, uint64_t length_ms) {
  v1::ChangeRequest request;
  request.mutable_restart()->set_for_ms(length_ms);
  return changing.decide(request).and_then([&](const auto& decided) {
    return changing.await(decided.map_version(), [](const Status&) { return ""; });
  });
}

Result<Status> await_servers(Changing& changing, std::vector<uint32_t>& awaited) {
  StatusLag lag;
  const auto lacking = [&](const Status& status) -> std::string {
    std::vector<uint32_t> all(status.servers_size());
    std::iota(all.begin(), all.end(), 0);
    if (!lag.is_past(status, all)) return "a process that has just stopped would not show yet";
    if (status.restart_left_ms() == 0) return {};
    awaited.clear();
    for (const Status::Server& server : status.servers()) {
      if (server.awaited_in_restart()) awaited.push_back(server.id());
    }
    return awaited.empty() ? "" : fmt::format("shards wait for {}", name_all("server", awaited));
  };
  return changing.await(0, lacking);
}

namespace {

constexpr Duration kUsualLength = 1min;

Result<std::string> begin(Changing& changing, uint64_t length_ms) {
  return announce(changing, length_ms).and_then([](const Status& status) -> Result<std::string> {
    if (status.restart_left_ms() == 0)
      return fail("the time for the restart is over already. Give a longer one with --for");
    return fmt::format(
        "For {:.0f} s every shard waits for its server. Restart the daemons now, and then run "
        "`tenure restart end`.",
        status.restart_left_ms() / 1e3);
  });
}

Result<std::string> end(Changing& changing) {
  std::vector<uint32_t> awaited;
  return await_servers(changing, awaited)
      .and_then([&](const Status& status) -> Result<std::string> {
        if (!awaited.empty()) {
          return fail(
              "the restart is over, and the shards of {} could not wait any longer. See `tenure "
              "doctor`",
              name_all("server", awaited));
        }
        if (status.restart_ran_out()) {
          return fail(
              "the time for the restart ran out, so the shards of any server that was late have "
              "moved. "
              "See `tenure doctor`, and then run `tenure restart end --now` and `tenure "
              "rebalance`");
        }
        if (status.restart_left_ms() == 0) return "No restart is under way.";
        return announce(changing, 0).map([](const Status&) {
          return std::string("Every server has its shards back, and shards fail over again.");
        });
      });
}

Command::Run define(CLI::App& command) {
  CLI::App* first =
      command.add_subcommand("begin", "Let every shard wait for its server for a while");
  const auto length_ms = std::make_shared<std::optional<uint64_t>>();
  add_length_of_time(
      *first, *length_ms, pod::Restart::kLongest,
      fmt::format("How long no shard fails over, at most. Default: {}s", kUsualLength / 1s));
  const Command::Run run_begin = Changing::define(*first, [length_ms](Changing& changing) {
    return begin(changing, length_ms->value_or(kUsualLength / 1ms));
  });

  CLI::App* second =
      command.add_subcommand("end", "Wait for every server, and let shards fail over again");
  const auto at_once = std::make_shared<bool>();
  // Off, since a server that is merely slow would lose its shards. Give it when one will not come
  // back, so that its shards need not wait for the rest of the time (journal/maintenance.md).
  second->add_flag("--now", *at_once, "Do not wait: fail over the shards of those that are away");
  const Command::Run run_end = Changing::define(*second, [at_once](Changing& changing) {
    if (!*at_once) return end(changing);
    return announce(changing, 0).map([](const Status&) {
      return std::string("Shards fail over again.");
    });
  });

  command.require_subcommand(1);
  command.footer(
      "It restarts nothing itself. In between, a server that dies keeps its shards too.");
  return [=] { return first->parsed() ? run_begin() : run_end(); };
}

const Command kRestart("restart", Section::kOperator,
                       "Keep shards in place while every process restarts", define);

}  // namespace
}  // namespace tenure::cli::restart_command
