// Floods each method of the API with its dearest legal requests: once at a leader that lives, and
// once at one that has just died, so that its successor is asked everything again.

#include <google/protobuf/descriptor.h>

#include <set>

#include "flooded_pod.h"
#include "tenure.pb.h"

namespace tenure::sim {

namespace {

// As in docs/deploy.md.
constexpr uint32_t kEntries = 1 << 18;
constexpr uint32_t kCalls = 8192;
constexpr uint32_t kLargeCalls = 16;
constexpr uint32_t kLargeCallsOfLists = 4;

constexpr uint32_t kBusyShards = 64;
constexpr uint32_t kEpochsOfPast = 500;
constexpr uint32_t kEpochsOfBusyPast = 100;
constexpr uint32_t kPromisedEpochs = 58;
constexpr auto kIgnore = [](const auto&...) {};

struct Flood {
  std::string method;
  std::string how;
  uint32_t calls;
  // The real driver takes calls for a millisecond in each step.
  uint32_t calls_in_step;
  std::function<std::optional<pod::Node::Accepted>(pod::Node&, uint32_t number)> call;
};

pod::WatchSink sink_for(std::function<void()> on_epoch) {
  return {[on_epoch = std::move(on_epoch)](const auto&) {
            on_epoch();
            return true;
          },
          kIgnore, [](const auto&) { return true; }, kIgnore};
}

class EveryMethod : public testing::Test, public FloodedPod {
 protected:
  EveryMethod() {
    promise(first_shards(1), kEpochsOfPast);
    run_for(harness.plan.shape.epoch * pod::kMaxTicksAhead);
    busy_past_ = harness.epoch() + 2;
    promise(first_shards(kBusyShards), kEpochsOfBusyPast);
    run_for(harness.plan.shape.epoch * (pod::kMaxTicksAhead + 1));
  }

  enum class Leader { kLives, kDies };

  void flood_each(Leader fate) {
    const std::vector<Flood> all = floods();
    const auto* service = v1::Answers::descriptor()->file()->service(0);
    for (int i = 0; i < service->method_count(); ++i) {
      const std::string& method = service->method(i)->name();
      EXPECT_GT(std::ranges::count(all, method, &Flood::method), 0) << "no flood of " << method;
    }
    for (const Flood& flood : all) {
      SCOPED_TRACE(flood.method + ": " + flood.how);
      if (flood.method == "SetCandidates") promise(first_shards(1), kPromisedEpochs);
      Process& first = leader();
      if (fate == Leader::kDies) first.crash();
      take_longest_step();
      let_loose(flood);
      expect_others_served();
      end_flood();
      EXPECT_LT(take_longest_step(), kMostBlocksInStep);
      first.start();
      run_for(200ms);
    }
  }

 private:
  std::vector<Flood> floods() {
    std::vector<Flood> all = floods_of_values();
    for (const auto& more : {floods_of_lists(), floods_of_watches(), other_floods()}) {
      all.insert(all.end(), more.begin(), more.end());
    }
    return all;
  }

  void let_loose(const Flood& flood) {
    for (uint32_t number = 0; number < flood.calls; ++number) {
      call([&, number](pod::Node& node) {
        const auto accepted = flood.call(node, number);
        if (accepted && *accepted) open_.push_back(**accepted);
        if (accepted && !*accepted) {
          EXPECT_EQ(accepted->error().kind, pod::Rejection::Kind::kOverloaded)
              << accepted->error().message;
        }
      });
      if ((number + 1) % flood.calls_in_step == 0) run_for(60us);
    }
  }

  // Through the same process, and in the group that is worst off.
  void expect_others_served() {
    const auto served = std::make_shared<std::set<std::string>>();
    const uint32_t shard = first_shards(kBusyShards + 1).back();
    const auto note = [served](const char* method) {
      return [=](const pod::Answers& answers) {
        if (answers.outcomes[0] == pod::Outcome::kDecided) served->insert(method);
      };
    };
    call([=, this](pod::Node& node) {
      pod::ReadCall read{.shards = {shard}};
      pod::ProposeCall propose{harness.epoch() + 2, {shard}, {kVia.value}, {1}, true};
      pod::GetCandidatesCall get{{shard}};
      read.modesty = propose.modesty = get.modesty = pod::Modesty::kOfWriter;
      ASSERT_TRUE(node.read(read, note("Read")) && node.propose(propose, note("Propose")));
      ASSERT_TRUE(node.get_candidates(get, [=](const pod::CandidateSets& sets) {
        if (sets[0]) served->insert("GetCandidates");
      }));
      ASSERT_TRUE(node.status([=](const auto&) { served->insert("Status"); }));
      open_.push_back(
          node.watch({.groups = {GroupId(0)}}, sink_for([=] { served->insert("Watch"); })).value());
    });
    run_for(200ms);
    EXPECT_EQ(*served,
              (std::set<std::string>{"GetCandidates", "Propose", "Read", "Status", "Watch"}));
  }

  void end_flood() {
    for (size_t i = 0; i < open_.size(); ++i) {
      call([id = open_[i]](pod::Node& node) { node.cancel(id); });
      if (open_.size() < 100 || i % 100 == 0) run_for(60us);
    }
    open_.clear();
    run_for(200ms);
  }

  // So many entries, which go round the first shards of group 0.
  std::vector<uint32_t> round(uint32_t shards, uint32_t entries) const {
    std::vector<uint32_t> all = first_shards(shards);
    while (all.size() < entries) all.push_back(all[all.size() - shards]);
    return all;
  }

  std::vector<Flood> floods_of_values() {
    const std::vector<uint32_t> one_shard = round(1, kEntries);
    const std::vector<uint32_t> one_group = round(kShards / kServers, kEntries);
    const auto read = [](std::vector<uint32_t> shards, std::function<Epoch()> epoch) {
      return [=](pod::Node& node, uint32_t) { return node.read({epoch(), shards}, kIgnore); };
    };
    const auto propose = [](std::vector<uint32_t> shards, std::function<Epoch()> epoch,
                            bool at_once) {
      return [=](pod::Node& node, uint32_t number) {
        return node.propose({epoch(), shards, std::vector<int32_t>(shards.size(), kVia.value),
                             std::vector<uint32_t>(shards.size(), number), at_once},
                            kIgnore);
      };
    };
    const auto past = [this] { return past_; };
    const auto busy_past = [this] { return busy_past_; };
    const auto soon = [this] { return harness.epoch() + 8; };
    const auto far = [this] { return harness.epoch() + 1000; };
    return {
        {"Read", "a long past", kLargeCalls, 1, read(one_shard, past)},
        {"Read", "many long pasts", kCalls, 200, read(first_shards(kBusyShards), busy_past)},
        {"Read", "a coming epoch", kLargeCalls, 1, read(one_group, soon)},
        {"Propose", "a long past", kLargeCalls, 1, propose(one_shard, past, false)},
        {"Propose", "for the tick", kLargeCalls, 1, propose(one_group, soon, false)},
        {"Propose", "at once", kLargeCalls, 1, propose(one_group, soon, true)},
        {"Propose", "too far off", kLargeCalls, 1, propose(one_group, far, false)},
        {"Propose", "in every group", kCalls, 50, propose({0, 1, 2, 3, 4, 5, 6, 7}, soon, true)},
    };
  }

  std::vector<Flood> floods_of_lists() {
    const auto get = [shards = round(1, kEntries)](pod::Node& node, uint32_t) {
      return node.get_candidates({shards}, kIgnore);
    };
    const auto set = [this](uint32_t shards, ownership::ServerList servers) {
      return [=, this](pod::Node& node, uint32_t) {
        pod::SetCandidatesCall call{kVia};
        for (const uint32_t shard : round(shards, kEntries)) {
          call.entries.push_back({shard, harness.epoch() - 1, 0, servers});
        }
        return node.set_candidates(std::move(call), kIgnore);
      };
    };
    ownership::ServerList everyone;
    for (const ServerId id : pod.servers()) everyone.push_back(id);
    return {
        {"GetCandidates", "one group", kLargeCallsOfLists, 1, get},
        {"SetCandidates", "against promises", kLargeCallsOfLists, 1, set(1, {ServerId(1)})},
        {"SetCandidates", "long lists", kLargeCallsOfLists, 1, set(kBusyShards, everyone)},
    };
  }

  std::vector<Flood> floods_of_watches() {
    const auto watch = [](std::function<Epoch(uint32_t)> from) {
      return [=](pod::Node& node, uint32_t number) {
        const pod::WatchCall call{.from_epoch = from(number), .primary = number % kServers};
        return node.watch(call, sink_for(kIgnore));
      };
    };
    const auto past = [this](uint32_t number) { return past_ + number % kEpochsOfPast; };
    const auto coming = [this](uint32_t number) { return harness.epoch() + 20 + number % 64; };
    return {{"Watch", "old tables", 64, 64, watch(past)},
            {"Watch", "coming epochs", kCalls - 1, 100, watch(coming)}};
  }

  std::vector<Flood> other_floods() {
    const auto status = [](pod::Node& node, uint32_t) { return node.shared_status(kIgnore); };
    const auto ping = [](pod::Node& node, uint32_t) {
      node.readiness();
      return std::nullopt;
    };
    const auto keep_alive = [](pod::Node& node, uint32_t number) {
      static_cast<void>(node.keep_alive({.ttl = 1min, .server = kVia, .life = number}));
      return std::nullopt;
    };
    // A new run takes the place of the last, and each names every server and many shards.
    const auto serve = [](pod::Node& node, uint32_t) {
      const pod::Node::Accepted stream = node.serve({kVia, 1min}, {kIgnore, kIgnore});
      pod::ServeRequest request{.id = 1};
      for (uint32_t entry = 0; entry < pod::kMostServeEntries / 2; ++entry) {
        request.changes.push_back({entry, Epoch(1), 0, {kVia}});
        request.out_of_sync.emplace_back(entry);
      }
      if (stream) node.take(*stream, std::move(request));
      return stream;
    };
    // This and Begin are answered on the API's own thread.
    const auto describe = [](pod::Node&, uint32_t) { return std::nullopt; };
    const auto recover = [](pod::Node& node, uint32_t number) {
      return node.recover({GroupId(number % kServers)}, kIgnore);
    };
    const auto vouch = [this](pod::Node& node, uint32_t) {
      pod::VouchCall call;
      for (const ServerId id : pod.servers()) call.memories.push_back({id});
      return node.vouch(call, kIgnore);
    };
    const auto rebalance = [](pod::Node& node, uint32_t) { return node.rebalance({}, kIgnore); };
    const auto read_log = [](pod::Node& node, uint32_t number) {
      return node.read_log({GroupId(number % kServers)}, kIgnore);
    };
    const auto change = [](pod::Node& node, uint32_t number) {
      pod::Reshard reshard;
      for (uint32_t shard = 0; shard < kShards; ++shard) {
        reshard.candidates.add(shard, std::array{kVia, ServerId((shard + number) % kVia.value)});
      }
      return node.change({.change = std::move(reshard), .made_on = node.layout().map().version},
                         kIgnore);
    };
    using enum ownership::ShardRequest::Kind;
    const auto get_shard = [](pod::Node& node, uint32_t number) {
      return node.shard({kShow, number}, kIgnore);
    };
    const auto list_shards = [](pod::Node& node, uint32_t) {
      return node.list_shards({}, kIgnore);
    };
    const auto create_shard = [this](pod::Node& node, uint32_t number) {
      return node.shard(
          {kCreate, kShards + number, ownership::RequestId(number + 1)},
          [this](const pod::ShardAnswer& made) { born_[made.shard] = made.set.born; });
    };
    const auto delete_shard = [this](pod::Node& node, uint32_t number) {
      const Epoch born = born_[kShards + number];
      return node.shard({.kind = kDelete, .shard = kShards + number, .born = born}, kIgnore);
    };
    return {{"GetShard", "", kCalls, 100, get_shard},
            {"ListShards", "", 256, 100, list_shards},
            {"CreateShard", "", kCalls, 100, create_shard},
            {"DeleteShard", "", kCalls, 100, delete_shard},
            {"Status", "", kCalls, 1000, status},
            {"Ping", "", kCalls, 1000, ping},
            // The fabric does its work, which tests/server/test_path_floods.py floods.
            {"TryPaths", "", kCalls, 1000, ping},
            {"KeepAlive", "", kCalls, 20, keep_alive},
            {"Describe", "", kCalls, 1000, describe},
            {"Recover", "", kCalls, 100, recover},
            {"Vouch", "", kCalls, 100, vouch},
            {"Rebalance", "", 256, 100, rebalance},
            {"ReadLog", "", kCalls, 100, read_log},
            {"Change", "", kLargeCalls, 1, change},
            {"Begin", "", kCalls, 1000, describe},
            {"Serve", "", 256, 1, serve}};
  }

  const Epoch past_ = harness.epoch() + 2;
  Epoch busy_past_;
  std::map<uint32_t, Epoch> born_;
  std::vector<pod::CallId> open_;
};

TEST_F(EveryMethod, LeavesEveryStepShortAndOtherCallersServed) { flood_each(Leader::kLives); }

TEST_F(EveryMethod, DoesNoMoreToALeadersSuccessor) { flood_each(Leader::kDies); }

}  // namespace
}  // namespace tenure::sim
