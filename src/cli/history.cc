#include <algorithm>
#include <deque>
#include <future>

#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "cli/target.h"

namespace tenure::cli::history_command {
namespace {

constexpr size_t kReadsInFlight = 128;

struct Flags {
  uint32_t shard = 0;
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

void print(const std::vector<Stretch>& history, const v1::PingResponse& pod, bool json) {
  Json objects = Json::array();
  std::vector<Row> rows = {{"EPOCHS", "FROM (UTC)", "FOR", "PRIMARY", "TAG"}};
  for (const auto& [first, last, answer] : history) {
    const bool decided = answer.outcome == v1::OUTCOME_DECIDED;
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
  }
  if (json) return print_json(objects);
  fmt::print("{}", table(rows));
}

Exit run(const Flags& flags, Target target) {
  if (flags.to != 0 && flags.from > flags.to) {
    return complain(Exit::kBadInput, "--from must not be after --to");
  }
  const auto pod = target.client.ping();
  if (!pod) return complain(pod.error());
  const auto newest = target.client.read(read_of(flags.shard, 0));
  if (!newest) return complain(newest.error());
  if (newest->outcomes(0) != v1::OUTCOME_DECIDED) {
    return complain(Exit::kFailed, "the shard has no settled epoch to show; try `tenure doctor`");
  }

  uint64_t last = flags.to == 0 ? newest->epochs(0) : std::min(flags.to, newest->epochs(0));
  const uint64_t first = flags.from != 0 ? flags.from : last - std::min(last, flags.epochs) + 1;
  if (flags.to == 0 && first <= last && last - first >= flags.epochs)
    last = first + flags.epochs - 1;
  const auto history = read_history(target.client, flags.shard, first, last);
  if (!history) return complain(history.error());
  print(*history, *pod, target.json);
  if (!target.json && flags.from == 0 && first > 1) {
    fmt::print("\nFor earlier epochs, add --to {}.\n", first - 1);
  }
  return Exit::kOk;
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  const auto positive = unlisted(CLI::PositiveNumber);
  command.add_option("SHARD", flags->shard, "The shard's number")->required();
  command.add_option("--from", flags->from, "The first epoch to show")->check(positive);
  command.add_option("--to", flags->to, "The last. Default: the newest")->check(positive);
  command.add_option("--epochs", flags->epochs, "How many to show, unless both ends are given")
      ->check(positive)
      ->capture_default_str();
  return on_pod(command, [flags](Target target) { return run(*flags, target); });
}

const Command kHistory("history", Section::kClient, "Show who has held a shard, and when", define);

}  // namespace
}  // namespace tenure::cli::history_command
