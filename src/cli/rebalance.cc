#include "cli/rebalance.h"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "base/clock.h"
#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "pod/settings.h"

namespace tenure::cli::rebalance_command {
namespace {

constexpr Duration kLookEvery = 200ms;
constexpr uint64_t kBarWidth = 40;
constexpr uint64_t kEpochsWithoutGain = 16;

std::string unheard_text(const v1::RebalanceResponse& plan) {
  return name_all("group", {plan.unheard_groups().begin(), plan.unheard_groups().end()});
}

void print_preview(const v1::RebalanceResponse& plan) {
  std::vector<Row> rows{{"SERVER", "PRIMARIES", "AFTER", "CHANGE"}};
  for (int id = 0; id < plan.primaries_now_size(); ++id) {
    const int64_t now = plan.primaries_now(id);
    const int64_t after = plan.primaries_after(id);
    if (now == after) continue;
    rows.push_back({fmt::to_string(id), fmt::to_string(now), fmt::to_string(after),
                    fmt::format("{:+}", after - now)});
  }
  if (rows.size() > 1) fmt::print("{}\n", table(rows));
  fmt::print("{} shards would move. Values that clients chose stay.\n", plan.shards_to_move());
  if (!plan.unheard_groups().empty()) {
    fmt::print("That leaves out {}, for which no leader answers.\n", unheard_text(plan));
  }
}

// That of the group which is furthest behind. Empty if the pod does not say.
std::optional<uint64_t> settled_epoch(const client::Reply<v1::StatusResponse>& status) {
  if (!status || status->groups().empty()) return std::nullopt;
  return std::ranges::min(status->groups(), {}, &v1::StatusResponse::Group::settled_epoch)
      .settled_epoch();
}

// If the pod has made moves, and has then gained nothing in so many epochs, clients' moves undo as
// much as it does. Another group's moves may still wait for their primaries to release the shards.
uint64_t most_epochs_without_gain(const v1::StatusResponse& status) {
  const Duration epoch = status.epoch_ms() * 1ms;
  const pod::Tuning tuning =
      pod::tuning_for(status.servers_size(), epoch, {}, status.timeout_us() * 1us);
  return kEpochsWithoutGain + tuning.patience / epoch;
}

// A process that takes a group over knows nothing of the request, so it is repeated.
Exit carry_out(uint64_t total, const Flags& flags, Target target) {
  v1::RebalanceRequest request;
  request.set_confirmed(true);
  const auto give_up = clock_now() + flags.wait_s * 1s;
  uint64_t fewest_left = UINT64_MAX;
  std::optional<uint64_t> gained_in;  // Or the last epoch before the pod tried again.
  uint64_t moves_made_by_then = 0;
  for (;; std::this_thread::sleep_for(kLookEvery)) {
    const auto status = target.client.status();
    if (status && status->restart_left_ms() > 0) {
      return complain(
          Exit::kFailed,
          "no shard moves while a restart is under way. Run `tenure restart end`, and repeat this");
    }
    const auto plan = target.client.rebalance(request);
    if (!plan) return complain(plan.error());
    const uint64_t left = plan->shards_to_move();
    total = std::max(total, left);
    const bool all_heard = plan->unheard_groups().empty();
    const auto epoch = settled_epoch(status);
    const bool has_tried = plan->moves_made() > moves_made_by_then;
    if (left < fewest_left || !all_heard || !gained_in || !has_tried) {
      gained_in = epoch;
      moves_made_by_then = plan->moves_made();
    }
    fewest_left = all_heard ? std::min(fewest_left, left) : UINT64_MAX;
    const bool is_in_vain =
        gained_in && epoch && *epoch > *gained_in + most_epochs_without_gain(*status);
    const bool is_done = all_heard && (left == 0 || is_in_vain);
    const bool is_last = is_done || clock_now() >= give_up;
    show_progress(left, total, "shards", is_last);
    if (!is_last) continue;

    if (target.json) print_json({{"moved", total - left}, {"left", to_json(*plan)}});
    if (left > 0 && !is_done) {
      return complain(Exit::kFailed, fmt::format("{} shards have yet to move; it goes on", left));
    }
    if (!all_heard) {
      return complain(Exit::kFailed, fmt::format("no leader answers for {}; see `tenure doctor`",
                                                 unheard_text(*plan)));
    }
    if (target.json) return Exit::kOk;
    fmt::print("Moved {} shards.\n", total - left);
    if (left > 0) fmt::print("Clients' own moves keep about {} out of place.\n", left);
    return Exit::kOk;
  }
}

Exit rebalance(const Flags& flags, Target target) {
  const auto plan = target.client.rebalance({});
  if (!plan) return complain(plan.error());
  const bool is_needed = plan->shards_to_move() > 0 || !plan->unheard_groups().empty();
  if (target.json && !flags.confirmed) {
    print_json(to_json(*plan));
    return Exit::kOk;
  }
  if (!target.json && !is_needed) {
    fmt::print("Nothing to move: every shard is at home, or where a client or a fault keeps it.\n");
    return Exit::kOk;
  }
  if (!target.json) print_preview(*plan);
  if (!flags.confirmed && !operator_types("rebalance")) {
    fmt::print("Nothing has changed. `tenure rebalance --confirm` moves them.\n");
    return Exit::kOk;
  }
  return carry_out(plan->shards_to_move(), flags, target);
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_flag("--confirm", flags->confirmed, "Move them without being asked");
  command.add_flag("--copies", flags->copies,
                   "Even out the shards' homes, and not their primaries");
  command.add_option("--wait", flags->wait_s, "How long to wait for the shards to move")
      ->check(unlisted(CLI::Range(0.0, 1e7)))
      ->type_name("SECONDS")
      ->capture_default_str();
  command.footer(
      "Shards that the pod placed go to their first candidates, or are spread evenly where any\n"
      "server will do. At most a 64th of them move in an epoch. Values that clients chose stay.\n"
      "With `failback_after_ms` the pod does this by itself. It needs an admin token.\n\n"
      "With --copies it moves the fewest homes that even the servers' loads, as after adding a "
      "rack,\n"
      "and replaces those on servers that are gone. Their primaries then fill the new homes.");
  return on_named_pod(command, [flags](Target target) {
    return flags->copies ? rebalance_copies(*flags, target) : rebalance(*flags, target);
  });
}

const Command kRebalance("rebalance", Section::kOperator,
                         "Send shards home, or even out copies, with a preview", define);

}  // namespace

void show_progress(uint64_t left, uint64_t total, std::string_view things, bool is_last) {
  if (total == 0 || !isatty(STDERR_FILENO)) return;
  const std::string bar((total - left) * kBarWidth / total, '#');
  fmt::print(stderr, "\r[{:.<{}}] {} of {} {}{}", bar, kBarWidth, total - left, total, things,
             is_last ? "\n" : "");
}

}  // namespace tenure::cli::rebalance_command
