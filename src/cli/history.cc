#include <algorithm>
#include <deque>
#include <future>

#include "base/time.h"
#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "cli/remote/verdicts.h"
#include "cli/target.h"

namespace tenure::cli::history_command {
namespace {

constexpr size_t kReadsInFlight = 128;
// A later move to a server is not put down to its undrain.
constexpr Duration kTimeToGoHome = 5min;

struct Flags {
  std::optional<uint32_t> shard;
  uint64_t from = 0;
  uint64_t to = 0;
  uint64_t epochs = 3000;
};

// Epochs in a row with the same answer.
struct Stretch {
  struct Answer {
    v1::Outcome outcome;
    int32_t primary;
    uint32_t tag;
    friend bool operator==(Answer, Answer) = default;
  };
  uint64_t first;
  uint64_t last;
  Answer answer;
};

v1::ReadRequest read_of(uint32_t shard, uint64_t epoch) {
  v1::ReadRequest request;
  request.set_epoch(epoch);
  request.add_shards(shard);
  return request;
}

// Reads, and not a watch: a watch would end at epochs that were lost, and these are shown.
client::Reply<std::vector<Stretch>> read_history(client::Client& client, uint32_t shard,
                                                 uint64_t first, uint64_t last) {
  using Reply = client::Reply<v1::Answers>;
  std::vector<Stretch> history;
  std::deque<std::future<Reply>> reads;
  for (uint64_t epoch = first; epoch <= last; ++epoch) {
    while (reads.size() < kReadsInFlight && epoch + reads.size() <= last) {
      const auto promise = std::make_shared<std::promise<Reply>>();
      client.read(read_of(shard, epoch + reads.size()),
                  [promise](Reply reply) { promise->set_value(std::move(reply)); });
      reads.push_back(promise->get_future());
    }
    const Reply reply = reads.front().get();
    reads.pop_front();
    if (!reply) return tl::unexpected(reply.error());
    const Stretch::Answer answer{reply->outcomes(0), reply->primaries(0), reply->tags(0)};
    if (history.empty() || history.back().answer != answer)
      history.push_back({epoch, epoch, answer});
    history.back().last = epoch;
  }
  return history;
}

// The log does not say why a shard moved, so this tells only of the two servers' last drains.
std::string explain_by_drains(const v1::StatusResponse& status, int32_t from, int32_t to,
                              uint64_t epoch) {
  if (from == to || std::min(from, to) < 0 || std::max(from, to) >= status.servers_size())
    return {};
  const int64_t epoch_ns = status.epoch_ms() * int64_t{1'000'000};
  const int64_t tick = status.genesis_unix_ns() + static_cast<int64_t>(epoch) * epoch_ns;
  const auto& giver = status.servers(from);
  if (giver.drained_unix_ns() != 0 && giver.drained_unix_ns() < tick + epoch_ns &&
      (giver.undrained_unix_ns() == 0 || giver.undrained_unix_ns() > tick - epoch_ns)) {
    return fmt::format("server {} was drained at {}", from, time_text(giver.drained_unix_ns()));
  }
  const int64_t back_at = status.servers(to).undrained_unix_ns();
  const int64_t home_by = back_at + (status.failback_after_ms() * 1ms + kTimeToGoHome) / 1ns;
  if (back_at == 0 || tick + epoch_ns < back_at || tick > home_by) return {};
  return fmt::format("server {} was undrained at {}", to, time_text(back_at));
}

void print(const std::vector<Stretch>& history, const v1::PingResponse& pod,
           const v1::StatusResponse& status, const Verdicts& verdicts, bool json) {
  Json objects = Json::array();
  std::vector<Row> rows = {{"EPOCHS", "FROM (UTC)", "FOR", "PRIMARY", "TAG"}};
  int32_t former = -1;
  for (const auto& [first, last, answer] : history) {
    const bool decided = answer.outcome == v1::OUTCOME_DECIDED;
    // A failover's value has tag 0.
    const Verdict* cause =
        decided && answer.tag == 0 ? cause_of_move(verdicts, pod, former, first) : nullptr;
    std::string why =
        decided && answer.tag == 0 ? explain_by_drains(status, former, answer.primary, first) : "";
    former = decided ? answer.primary : -1;
    objects.push_back({{"first_epoch", first},
                       {"last_epoch", last},
                       {"outcome", outcome_text(answer.outcome)},
                       {"primary", decided ? Json(answer.primary) : Json()},
                       {"tag", decided ? Json(answer.tag) : Json()}});
    rows.push_back({first == last ? std::to_string(first) : fmt::format("{}-{}", first, last),
                    tick_text(pod, first),
                    fmt::format("{:.1f} s", (last - first + 1) * pod.epoch_ms() / 1e3),
                    decided ? primary_text(answer.primary) : outcome_text(answer.outcome),
                    decided ? std::to_string(answer.tag) : "-"});
    if (cause) {
      objects.back()["verdict"] = to_json(*cause);
      why = fmt::format("server {} declared {} dead at {}: {}", cause->judge(), cause->server(),
                        time_text(cause->unix_ns()), reason_text(*cause));
    }
    if (why.empty()) continue;
    objects.back()["why"] = why;
    if (rows.front().size() == rows.back().size()) rows.front().emplace_back("WHY");
    rows.back().push_back(std::move(why));
  }
  if (json) return print_json(objects);
  fmt::print("{}", table(rows));
}

Exit list_verdicts(Target target) {
  const auto status = target.client.status();
  if (!status) return complain(status.error());
  Json objects = Json::array();
  std::vector<Row> rows = {{"WHEN (UTC)", "SERVER", "DECLARED DEAD BY", "WHY", "SINCE THEN"}};
  for (const Verdict& verdict : gather_verdicts(target.client, *status)) {
    objects.push_back(to_json(verdict));
    rows.push_back({time_text(verdict.unix_ns()), std::to_string(verdict.server()),
                    std::to_string(verdict.judge()), reason_text(verdict), sequel_text(verdict)});
  }
  if (target.json) {
    print_json(objects);
  } else {
    fmt::print("{}",
               objects.empty() ? "No server is known to have been declared dead.\n" : table(rows));
  }
  return Exit::kOk;
}

Exit run(const Flags& flags, Target target) {
  if (!flags.shard) return list_verdicts(target);
  if (flags.to != 0 && flags.from > flags.to) {
    return complain(Exit::kBadInput, "--from must not be after --to");
  }
  const auto pod = target.client.ping();
  if (!pod) return complain(pod.error());
  const auto newest = target.client.read(read_of(*flags.shard, 0));
  if (!newest) return complain(newest.error());
  if (newest->outcomes(0) != v1::OUTCOME_DECIDED) {
    return complain(Exit::kFailed, "the shard has no settled epoch to show; try `tenure doctor`");
  }

  uint64_t last = flags.to == 0 ? newest->epochs(0) : std::min(flags.to, newest->epochs(0));
  const uint64_t first = flags.from != 0 ? flags.from : last - std::min(last, flags.epochs) + 1;
  if (flags.to == 0 && first <= last && last - first >= flags.epochs)
    last = first + flags.epochs - 1;
  const auto history = read_history(target.client, *flags.shard, first, last);
  if (!history) return complain(history.error());
  const auto status = history->size() > 1 ? target.client.status() : v1::StatusResponse();
  print(*history, *pod, status.value_or(v1::StatusResponse()),
        status ? gather_verdicts(target.client, *status) : Verdicts(), target.json);
  if (!target.json && flags.from == 0 && first > 1) {
    fmt::print("\nFor earlier epochs, add --to {}.\n", first - 1);
  }
  return Exit::kOk;
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  const auto positive = unlisted(CLI::PositiveNumber);
  CLI::Option* shard =
      command.add_option("SHARD", flags->shard, "Without one, list who was declared dead");
  command.add_option("--from", flags->from, "The first epoch to show")
      ->check(positive)
      ->needs(shard);
  command.add_option("--to", flags->to, "The last. Default: the newest")
      ->check(positive)
      ->needs(shard);
  command.add_option("--epochs", flags->epochs, "How many to show, unless both ends are given")
      ->check(positive)
      ->needs(shard)
      ->capture_default_str();
  return on_pod(command, [flags](Target target) { return run(*flags, target); });
}

const Command kHistory("history", Section::kClient,
                       "Show who has held a shard, or who was declared dead", define);

}  // namespace
}  // namespace tenure::cli::history_command
