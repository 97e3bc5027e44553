// tenure rebalance --copies. The command makes the plan, since the fewest moves follow only from
// the loads of the whole pod, and no group's leader knows those. It then sets the homes as any
// operator would, a few at a time.

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <thread>

#include "base/clock.h"
#include "cli/rebalance.h"
#include "cli/remote/copy_plan.h"
#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "cli/shard.h"
#include "client/premises.h"
#include "server/config/pod_file.h"

namespace tenure::cli::rebalance_command {
namespace {

using ownership::HomePicker;

constexpr Duration kBetweenBatches = 100ms;
constexpr size_t kMostShardsInBatch = 1 << 14;

// A shard as the plan found it, or as this command has since left it.
struct PlannedShard {
  uint64_t born = 0;
  ownership::ServerList homes;
  std::optional<ownership::ServerList>
      asked;  // Homes of which no answer says whether they were set.
};
using PlannedShards = absl::flat_hash_map<uint32_t, PlannedShard>;

// The shards that a primary could move now. Their numbers rise.
struct Movable {
  ownership::Lists homes;
  std::vector<uint64_t> borns;
};

struct CopyPlan {
  std::vector<HomePicker::Server> servers;  // As they are now.
  std::vector<uint32_t> dead;               // Those that lose their homes, and are not removed.
  uint64_t left_alone = 0;                  // Shards that no primary could move now.
  std::vector<HomeMove> moves;
  PlannedShards shards;             // Those of the moves.
  std::vector<HomeMove> under_way;  // Homes that have yet to be filled. Each is its own `from`.
  uint32_t max_fills = 0;
};

// The pod gives new homes itself while servers are leaving, and the dead of a restart come back.
Result<> check_at_rest(const v1::StatusResponse& status) {
  if (status.restart_left_ms() > 0)
    return fail("no copy moves while a restart is under way. Run `tenure restart end` first");
  for (const auto& server : status.servers()) {
    if (server.standing() != v1::STANDING_JOINING && server.standing() != v1::STANDING_LEAVING)
      continue;
    return fail("server {} is {}. Repeat this once that has ended: see `tenure server list`",
                server.id(), standing_text(server.standing()));
  }
  return {};
}

void note_servers(const v1::StatusResponse& status, CopyPlan& plan) {
  for (const auto& server : status.servers()) {
    const bool is_in_service = server.standing() == v1::STANDING_SERVING && !server.awaits_swap();
    const bool is_dead = is_in_service && !server.process_up() && !server.memory_up();
    if (is_dead) plan.dead.push_back(server.id());
    plan.servers.push_back({RackId(server.rack()),
                            {ZoneId(server.zone()), server.weight()},
                            !is_dead && server.standing() != v1::STANDING_REMOVED,
                            is_in_service && server.process_up()});
  }
}

void note_page(const v1::ListShardsResponse& page, CopyPlan& plan, Movable& movable) {
  const auto is_known = [&](ServerId id) { return id.value < plan.servers.size(); };
  const uint32_t* next_set = page.sets().data();
  const uint32_t* next_homes = page.homes().data();
  const auto take = [](const uint32_t*& next, size_t size) {
    next += size;
    return ownership::ServerList(next - size, next);
  };
  for (int place = 0; place < page.shards_size(); ++place) {
    const ownership::ServerList set = take(next_set, page.set_sizes(place));
    const ownership::ServerList homes = take(next_homes, page.home_sizes(place));
    for (const ServerId home : homes) {
      if (!is_known(home)) continue;
      ++plan.servers[home.value].homes;
      if (std::ranges::count(set, home) == 0)
        plan.under_way.push_back({page.shards(place), home, home});
    }
    const auto is_ready = [&](ServerId id) {
      return is_known(id) && plan.servers[id.value].is_ready;
    };
    if (!page.in_doubt(place) && std::ranges::any_of(set, is_ready)) {
      movable.homes.add(page.shards(place), homes);
      movable.borns.push_back(page.borns(place));
    } else {
      plan.left_alone += !homes.empty();
    }
  }
}

Result<CopyPlan> make_plan(client::Client& client) {
  const auto status = client.status();
  if (!status) return fail("{}", explain(status.error()));
  if (auto at_rest = check_at_rest(*status); !at_rest) return tl::unexpected(at_rest.error());
  const auto described = client.describe();
  if (!described) return fail("{}", explain(described.error()));
  const auto settings = server::PodFile::parse(described->pod_toml(), "the pod's pod.toml");
  if (!settings) return tl::unexpected(settings.error());
  CopyPlan plan{.max_fills = settings->options.max_fills};
  note_servers(*status, plan);
  Movable movable;
  v1::ListShardsRequest request;
  for (bool has_more = true; has_more;) {
    const auto page = shard_command::fetch_page(client, request);
    if (!page) return fail("{}", explain(page.error()));
    if (!page->unavailable_groups().empty())
      return fail("group {} does not answer. `tenure doctor` says why",
                  page->unavailable_groups(0));
    note_page(*page, plan, movable);
    has_more = page->has_next();
    request.set_first(page->next());
  }
  plan.moves = plan_home_moves(movable.homes, plan.servers);
  const std::vector<uint32_t>& numbers = movable.homes.keys;
  for (const HomeMove& move : plan.moves) {
    const size_t place = std::ranges::lower_bound(numbers, move.shard) - numbers.begin();
    const std::span<const ServerId> homes = movable.homes.at(place);
    plan.shards[move.shard] = {movable.borns[place], {homes.begin(), homes.end()}};
  }
  return plan;
}

void print_plan(const CopyPlan& plan, bool json) {
  std::vector<int64_t> now;
  for (const HomePicker::Server& server : plan.servers) now.push_back(server.homes);
  std::vector<int64_t> after = now;
  for (const HomeMove& move : plan.moves) {
    --after[move.from.value];
    ++after[move.to.value];
  }
  if (json) {
    return print_json({{"copies_to_move", plan.moves.size()},
                       {"homes_now", now},
                       {"homes_after", after},
                       {"dead_servers", plan.dead},
                       {"shards_left_alone", plan.left_alone}});
  }
  std::vector<Row> rows{{"SERVER", "HOMES", "AFTER", "CHANGE"}};
  for (size_t id = 0; id < now.size(); ++id) {
    if (now[id] == after[id]) continue;
    rows.push_back({fmt::to_string(id), fmt::to_string(now[id]), fmt::to_string(after[id]),
                    fmt::format("{:+}", after[id] - now[id])});
  }
  if (rows.size() > 1) fmt::print("{}\n", table(rows));
  fmt::print("{} copies would move.\n", plan.moves.size());
  if (!plan.dead.empty()) {
    fmt::print("That takes {} for gone. If one will return, drain it to keep its homes.\n",
               name_all("server", plan.dead));
  }
  if (plan.left_alone > 0) {
    fmt::print(
        "It leaves out {} shards that are in doubt, or have no copy on a server that serves.\n",
        plan.left_alone);
  }
}

// The moves that are left, in a queue for each server that gains homes. Only the first `max_fills`
// of a queue may have been asked for. What has become of those is read from the pod, so an answer
// that is lost does no harm. A shard that somebody else has changed since the plan was made is left
// alone, since its moves were chosen for other homes.
class FillQueues {
 public:
  explicit FillQueues(const CopyPlan& plan)
      : max_fills_(plan.max_fills), left_(plan.moves.size()), shards_(plan.shards) {
    for (const HomeMove& move : plan.moves) queues_[move.to].push_back(move);
    for (const HomeMove& fill : plan.under_way) {
      if (queues_.contains(fill.to)) queues_[fill.to].push_front(fill);
    }
  }

  uint64_t left() const { return left_; }
  uint64_t overtaken() const { return overtaken_; }
  const HomeMove& first() const { return queues_.begin()->second.front(); }

  // A call that fails is only a reason to try again, unless the pod has refused it.
  Result<> advance(client::Client& client) {
    for (auto queue = queues_.begin(); queue != queues_.end();) {
      const auto first_queue = queue;
      v1::GetCandidatesRequest read;
      read.set_partial(true);
      for (; queue != queues_.end() && read.shards_size() < int{kMostShardsInBatch}; ++queue) {
        for (size_t place = 0; place < window_of(queue->second); ++place)
          read.add_shards(queue->second[place].shard);
      }
      const auto sets = client.candidates(read);
      if (!sets) return check_transient(sets.error());
      Batch batch;
      auto set = sets->candidates().begin();
      for (auto next = first_queue; next != queue; ++next) {
        std::deque<HomeMove>& moves = next->second;
        const auto end = moves.begin() + static_cast<ptrdiff_t>(window_of(moves));
        auto kept = moves.begin();
        for (auto move = moves.begin(); move != end; ++move) {
          if (goes_on(*move, *set++, batch)) *kept++ = *move;
        }
        moves.erase(kept, end);
      }
      if (auto asked = ask_for(batch, client); !asked) return asked;
    }
    std::erase_if(queues_, [](const auto& queue) {
      return queue.second.empty() || queue.second.back().from == queue.first;
    });
    return {};
  }

 private:
  using Batch = std::map<uint32_t, v1::ChangeRequest::Choice>;  // By shard.

  size_t window_of(const std::deque<HomeMove>& moves) const {
    return std::min({moves.size(), size_t{max_fills_}, kMostShardsInBatch});
  }

  bool goes_on(HomeMove move, const v1::GetCandidatesResponse::Candidates& now, Batch& batch) {
    if (now.unavailable()) return true;
    const bool is_home = std::ranges::count(now.homes(), move.to.value) > 0;
    if (is_home && std::ranges::count(now.servers(), move.to.value) == 0) return true;
    if (!is_home && std::ranges::count(now.homes(), move.from.value) > 0 &&
        is_as_planned(move.shard, now)) {
      const auto [place, is_first] = batch.try_emplace(move.shard);
      v1::ChangeRequest::Choice& choice = place->second;
      if (is_first) {
        choice.set_shard(move.shard);
        *choice.mutable_servers() = now.homes();
        client::name_premise(choice, now);
      }
      std::ranges::replace(*choice.mutable_servers(), move.from.value, move.to.value);
      return true;
    }
    if (move.from != move.to) {
      --left_;
      overtaken_ += !is_home;
    }
    return false;
  }

  bool is_as_planned(uint32_t shard, const v1::GetCandidatesResponse::Candidates& now) {
    PlannedShard& planned = shards_.at(shard);
    const ownership::ServerList homes(now.homes().begin(), now.homes().end());
    if (homes == planned.asked) planned.homes = homes;
    return now.born() == planned.born && homes == planned.homes;
  }

  static Result<> check_transient(const grpc::Status& error) {
    const grpc::StatusCode code = error.error_code();
    if (code == grpc::UNAVAILABLE || code == grpc::DEADLINE_EXCEEDED ||
        code == grpc::RESOURCE_EXHAUSTED)
      return {};
    return fail("{}", explain(error));
  }

  Result<> ask_for(const Batch& batch, client::Client& client) {
    if (batch.empty()) return {};
    v1::ChangeRequest request;
    for (const auto& [shard, choice] : batch) {
      *request.mutable_shards()->add_candidates() = choice;
      shards_.at(shard).asked.emplace(choice.servers().begin(), choice.servers().end());
    }
    const auto answer = client.change(request);
    if (!answer) return check_transient(answer.error());
    if (answer->verdict() == v1::ChangeResponse::DECIDED) {
      for (const auto& [shard, choice] : batch) {
        PlannedShard& planned = shards_.at(shard);
        planned.homes = *std::exchange(planned.asked, std::nullopt);
      }
    }
    // After a mismatch, the next round finds which shards somebody else has changed.
    if (answer->verdict() != v1::ChangeResponse::REFUSED || answer->mismatch()) return {};
    return fail("the pod has changed since the plan was made: {}", answer->reason());
  }

  const uint32_t max_fills_;
  uint64_t left_;
  PlannedShards shards_;
  uint64_t overtaken_ = 0;  // Moves of shards that somebody has deleted, or given other homes.
  std::map<ServerId, std::deque<HomeMove>> queues_;
};

Exit move_copies(const CopyPlan& plan, const Flags& flags, Target target) {
  FillQueues queues(plan);
  const uint64_t total = plan.moves.size();
  const auto give_up = clock_now() + flags.wait_s * 1s;
  Result<> going;
  for (bool is_last = total == 0; !is_last;) {
    going = queues.advance(target.client);
    is_last = !going || queues.left() == 0 || clock_now() >= give_up;
    show_progress(queues.left(), total, "copies", is_last);
    if (!is_last) std::this_thread::sleep_for(kBetweenBatches);
  }
  const uint64_t moved = total - queues.left() - queues.overtaken();
  if (target.json) print_json({{"moved", moved}, {"left", queues.left()}});
  if (going && queues.left() > 0) {
    going = fail("the storage daemon of shard {}'s primary has yet to fill server {}",
                 queues.first().shard, queues.first().to);
  }
  if (!going) {
    return complain(Exit::kFailed,
                    fmt::format("{} copies have yet to move, and {}. Those that have "
                                "begun go on. Repeat this command for the rest",
                                queues.left(), going.error()));
  }
  if (target.json) return Exit::kOk;
  if (queues.overtaken() > 0) {
    fmt::print(
        "It left out {} moves, since somebody has deleted their shards or changed their homes.\n",
        queues.overtaken());
  }
  fmt::print("Moved {} copies.\n", moved);
  return Exit::kOk;
}

}  // namespace

Exit rebalance_copies(const Flags& flags, Target target) {
  const Result<CopyPlan> plan = make_plan(target.client);
  if (!plan) return complain(Exit::kFailed, plan.error());
  if (!target.json || !flags.confirmed) print_plan(*plan, target.json);
  if (!flags.confirmed && (target.json || plan->moves.empty())) return Exit::kOk;
  if (!flags.confirmed && !operator_types("rebalance")) {
    fmt::print("Nothing has changed. `tenure rebalance --copies --confirm` moves them.\n");
    return Exit::kOk;
  }
  return move_copies(*plan, flags, target);
}

}  // namespace tenure::cli::rebalance_command
