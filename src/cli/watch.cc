#include <algorithm>
#include <future>
#include <map>
#include <set>

#include "base/clock.h"
#include "cli/remote/full_status.h"
#include "cli/remote/output.h"
#include "cli/remote/shard_numbers.h"
#include "cli/remote/text.h"
#include "cli/target.h"
#include "pod/calls.h"

namespace tenure::cli::watch_command {
namespace {

// An epoch that some group has not settled is shown as it is, once this many more have begun.
constexpr size_t kMostOpenEpochs = 10;

struct Flags {
  uint64_t from_epoch = 0;
  std::string groups;
  std::string shards;
  std::optional<int32_t> primary;
  uint64_t epochs = 0;
  bool early = false;
};

// Prints a line for each epoch, or for each change of the chosen shards, or JSON for each group.
class Printer {
 public:
  Printer(v1::PingResponse pod, size_t groups, std::set<uint32_t> shards, bool json)
      : pod_(std::move(pod)), groups_(groups), shards_(std::move(shards)), json_(json) {
    if (json_) return;
    shards_.empty() ? line("EPOCH", "GROUPS", "SHARDS", "LATE MS")
                    : line("EPOCH", "SHARD", "PRIMARY", "TAG");
  }

  void print(const v1::Settled& settled) {
    if (json_) return print_json(to_json(chosen_part(settled)));
    if (shards_.empty()) return count(settled);
    list(chosen_part(settled));
  }

  void print(const v1::Failover& failover) const {
    const v1::Failover part = chosen_part(failover);
    if (part.shards().empty()) return;
    if (json_) return print_json({{"failover", to_json(part)}});
    if (!shards_.empty()) return list(part);
    line(part.epoch(), fmt::format("group {}", part.group()), part.shards_size(),
         fmt::format("{:.1f}  failover", late_ms(part.epoch())));
  }

  // Shows the epochs that some group has yet to settle.
  void finish() {
    while (!open_.empty()) print_oldest();
  }

 private:
  struct Tally {
    size_t groups = 0;
    size_t shards = 0;
    double late_ms = 0;
  };

  static void line(const auto&... columns) {
    fmt::print("{:<10} {:<10} {:<10} {}\n", columns...);
    std::fflush(stdout);
  }

  static const char* remark_on(const v1::Failover&, uint32_t) { return "  failover"; }
  // Without it, a new tenure of the same primary would look like a line that is repeated.
  static const char* remark_on(const v1::Settled& settled, uint32_t shard) {
    return std::ranges::binary_search(settled.renewed(), shard) ? "  new token" : "";
  }

  static void list(const auto& news) {
    for (int entry = 0; entry < news.shards_size(); ++entry) {
      const uint32_t shard = news.shards(entry);
      line(news.epoch(), shard, primary_text(news.primaries(entry)),
           fmt::format("{}{}", news.tags(entry), remark_on(news, shard)));
    }
  }

  double late_ms(uint64_t epoch) const {
    return (wall_now().time_since_epoch() - Duration(pod_.genesis_unix_ns())) / 1.0ms -
           static_cast<double>(epoch * pod_.epoch_ms());
  }

  template <typename News>
  News chosen_part(const News& settled) const {
    if (shards_.empty()) return settled;
    News part;
    part.set_group(settled.group());
    part.set_epoch(settled.epoch());
    for (int entry = 0; entry < settled.shards_size(); ++entry) {
      if (!shards_.contains(settled.shards(entry))) continue;
      part.add_shards(settled.shards(entry));
      part.add_primaries(settled.primaries(entry));
      part.add_tags(settled.tags(entry));
    }
    for (const uint32_t shard : settled.vacant()) {
      if (shards_.contains(shard)) part.add_vacant(shard);
    }
    if constexpr (std::is_same_v<News, v1::Settled>) {
      part.set_skipped(settled.skipped());
      for (const uint32_t shard : settled.renewed()) {
        if (shards_.contains(shard)) part.add_renewed(shard);
      }
    }
    return part;
  }

  void count(const v1::Settled& settled) {
    Tally& tally = open_[settled.epoch()];
    ++tally.groups;
    tally.shards += settled.shards_size();
    tally.late_ms = late_ms(settled.epoch());
    if (tally.groups == groups_) {
      while (open_.contains(settled.epoch())) print_oldest();
    }
    if (open_.size() > kMostOpenEpochs) print_oldest();
  }

  void print_oldest() {
    const auto oldest = open_.extract(open_.begin());
    const Tally& tally = oldest.mapped();
    line(oldest.key(), fmt::format("{}/{}", tally.groups, groups_), tally.shards,
         fmt::format("{:.1f}", tally.late_ms));
  }

  v1::PingResponse pod_;
  size_t groups_;
  std::set<uint32_t> shards_;
  bool json_;
  std::map<uint64_t, Tally> open_;
};

Result<std::set<uint32_t>> parse_set(const std::string& text, const char* noun, uint32_t count) {
  if (text.empty()) return std::set<uint32_t>();
  const auto numbers = parse_ranges(text, pod::kMaxCallEntries);
  if (!numbers) return tl::unexpected(numbers.error());
  std::set set(numbers->begin(), numbers->end());
  if (*set.rbegin() < count) return set;
  return fail("there is no {} {}: the pod's are 0 to {}", noun, *set.rbegin(), count - 1);
}

// Only a status tells of created shards, and it asks every group.
client::Reply<uint32_t> end_of_numbers(const Flags& flags, const v1::PingResponse& pod,
                                       client::Client& client) {
  auto beyond = parse_ranges(flags.shards, pod::kMaxCallEntries).value_or(std::vector<uint32_t>());
  std::erase_if(beyond, [&](uint32_t shard) { return shard < pod.shards(); });
  if (beyond.empty()) return pod.shards();
  return full_status(client, client.options().call_timeout, beyond).map([](const auto& status) {
    return all_numbers(status).back() + 1;
  });
}

Exit run(const Flags& flags, Target target) {
  const auto pod = target.client.ping();
  if (!pod) return complain(pod.error());
  const auto numbers = end_of_numbers(flags, *pod, target.client);
  if (!numbers) return complain(numbers.error());
  const auto shards = parse_set(flags.shards, "shard", *numbers);
  if (!shards) return complain(Exit::kBadInput, shards.error());
  auto groups = parse_set(flags.groups, "group", pod->groups());
  if (!groups) return complain(Exit::kBadInput, groups.error());
  for (const uint32_t shard : *shards) groups->insert(shard % pod->groups());

  v1::WatchRequest request;
  request.set_from_epoch(flags.from_epoch);
  request.set_early(flags.early);
  request.set_onlooker(true);
  // Whoever counts epochs or reads history gets each of them.
  request.set_skip_unchanged(flags.from_epoch == 0 && flags.epochs == 0 &&
                             (flags.early || !target.json));
  request.mutable_groups()->Add(groups->begin(), groups->end());
  if (flags.primary) request.set_primary(*flags.primary);

  size_t unfinished = groups->empty() ? pod->groups() : groups->size();
  Printer printer(*pod, unfinished, *shards, target.json);
  std::map<uint32_t, uint64_t> epochs_seen;
  std::promise<grpc::Status> end;
  const auto on_settled = [&](const v1::Settled& settled) {
    const uint64_t seen = ++epochs_seen[settled.group()];
    if (flags.epochs == 0 || seen <= flags.epochs) printer.print(settled);
    if (seen == flags.epochs && --unfinished == 0) end.set_value(grpc::Status::OK);
  };
  const auto on_ended = [&](const grpc::Status& status) {
    if (unfinished > 0) end.set_value(status);
  };
  const auto on_failover = [&](const v1::Failover& failover) { printer.print(failover); };
  const auto on_stalled = [](const grpc::Status& why) {
    fmt::print(stderr, "tenure: {}\n",
               why.ok() ? "epochs come again" : "the watch has stalled: " + explain(why));
  };
  client::Watch watch =
      target.client.watch(request, {on_settled, on_ended, on_failover, on_stalled});
  const grpc::Status status = end.get_future().get();
  watch = {};
  printer.finish();
  return status.ok() ? Exit::kOk : complain(status);
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("SHARDS", flags->shards, "Show each change of these, such as 7 or 0-9,20");
  command.add_option("--groups", flags->groups, "Only these groups")->excludes("SHARDS");
  command.add_option("--primary", flags->primary, "Only what this server holds, gains or loses");
  command.add_option("--from-epoch", flags->from_epoch, "Default: the newest settled epoch")
      ->check(unlisted(CLI::NonNegativeNumber));
  command.add_option("--epochs", flags->epochs, "Stop after this many. Default: at Ctrl-C")
      ->check(unlisted(CLI::PositiveNumber));
  // WatchRequest in tenure.proto says why this is off, and when to give it.
  command.add_flag("--early", flags->early, "Also each failover, ahead of its tick. It may repeat");
  command.footer(
      "Without SHARDS, prints for each epoch how many groups settled it, how many shards they\n"
      "listed (all at first, then those that changed), and how long after the tick it arrived.");
  return on_whole_pod(command, [flags](Target target) { return run(*flags, target); });
}

const Command kWatch("watch", Section::kClient, "Follow epochs as they settle", define);

}  // namespace
}  // namespace tenure::cli::watch_command
