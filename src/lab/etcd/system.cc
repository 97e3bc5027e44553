#include "lab/etcd/system.h"

#include <unistd.h>

#include "base/clock.h"
#include "base/cores.h"
#include "lab/etcd/client.h"
#include "lab/etcd/servers.h"
#include "pod/settings.h"
#include "server/colocation/tuning.h"

namespace tenure::etcd {
namespace {

constexpr auto kPatience = 60s;
constexpr auto kStartPoll = 20ms;
constexpr auto kControllersStart = 1s;

Duration choose_election_timeout(const Options& options, const pod::Tuning& tuning) {
  if (options.election_ms != 0) return options.election_ms * 1ms;
  // An election takes one to two of these, and so is over by the time that the dead are found.
  // A transaction of 250,000 keys needs a far longer one, or it is lost to an election.
  return options.packing == Packing::kPacked ? std::max<Duration>(tuning.timeout / 2, 5ms) : 1s;
}

Plan plan_for(const scenario::Scenario& scenario, const Options& options) {
  const server::PodOptions& pod = scenario.pod;
  const pod::Tuning tuning =
      server::choose_tuning(pod.servers, available_cores(), pod.epoch_ms * 1ms,
                            pod.heartbeat_ms * 1ms, pod.timeout_ms * 1ms);
  const pid_t pid = getpid();
  Plan plan{.host = fmt::format("127.{}.{}.{}", 128 + (pid >> 16), pid >> 8 & 255, pid & 255),
            .members = pod.replicas,
            .shards = pod.shards,
            .groups = std::min(pod.servers * std::max(pod.groups_per_server, 1U), pod.shards),
            .candidates_per_shard = pod.candidates,
            .seed = scenario.seed,
            .packing = options.packing,
            .epoch = pod.epoch_ms * 1ms,
            .heartbeat = tuning.heartbeat,
            .timeout = tuning.timeout,
            .election_timeout = choose_election_timeout(options, tuning)};
  for (uint32_t server = 0; server < pod.servers; ++server) {
    plan.racks.emplace_back(server % pod.racks);
  }
  return plan;
}

bench::Geometry geometry_of(const Plan& plan) {
  bench::Geometry geometry{.racks = plan.racks,
                           .shards = plan.shards,
                           .groups = plan.groups,
                           .genesis = instant_of(plan.genesis),
                           .epoch = plan.epoch,
                           .heartbeat = plan.heartbeat,
                           .timeout = plan.timeout,
                           .candidates_per_shard = plan.candidates_per_shard};
  const ownership::Candidates candidates = plan.candidates();
  for (uint32_t shard = 0; shard < plan.shards; ++shard) {
    for (const ServerId server : candidates.of(shard)) geometry.candidates.push_back(server.value);
  }
  return geometry;
}

bool await(const std::function<bool()>& condition) {
  for (const Instant give_up = clock_now() + kPatience; clock_now() < give_up;) {
    if (condition()) return true;
    std::this_thread::sleep_for(kStartPoll);
  }
  return false;
}

class System final : public bench::System, public bench::Placement {
 public:
  explicit System(Plan plan) : plan_(std::move(plan)), servers_(plan_) {}

  Result<> start() {
    if (const auto started = servers_.start_members(); !started) return started;
    for (ServerId server; plan_.has_member(server); ++server) {
      Member member(plan_, server);
      if (!await([&] { return member.newest_revision(1s).has_value(); })) {
        return fail("etcd does not answer at {}", plan_.client_address(server));
      }
    }
    plan_.genesis = wall_now() + kControllersStart;
    if (const auto started = servers_.start_controllers(); !started) return started;
    geometry_ = geometry_of(plan_);
    frontend_.emplace(plan_);
    if (!await([&] { return frontend_->mirror().seal(0) != nullptr; })) {
      return fail("etcd settled no epoch; try fewer shards, or a longer --etcd-election-ms");
    }
    geometry_.first_epoch = frontend_->mirror().seal(0)->epoch;
    return {};
  }

  const bench::Geometry& geometry() const override { return geometry_; }
  Result<std::unique_ptr<bench::Client>> connect(ServerId) override {
    return std::make_unique<Client>(plan_, *frontend_);
  }
  bench::Machines* machines() override { return &servers_; }
  bench::Placement* placement() override { return this; }
  bench::Internals* internals() override { return &servers_; }

  std::optional<ServerId> leader(GroupId) override { return frontend_->mirror().controller(); }
  std::vector<ServerId> memories(GroupId) override {
    std::vector<ServerId> members;
    for (ServerId server; plan_.has_member(server); ++server) members.push_back(server);
    return members;
  }
  std::vector<ServerId> neighbors(GroupId group) override { return memories(group); }

 private:
  Plan plan_;
  Servers servers_;
  bench::Geometry geometry_;
  std::optional<Frontend> frontend_;
};

}  // namespace

Result<> check(const scenario::Scenario& scenario) {
  using scenario::Harm;
  if (scenario.pod.keepalive) return fail("etcd has no storage daemons: drop keepalive");
  for (const scenario::Phase& phase : scenario.phases) {
    if (phase.load.at_once)
      return fail("on etcd, values are decided only at the tick: drop at_once");
  }
  for (const scenario::Fault& fault : scenario.faults) {
    const bool plain =
        fault.harm == Harm::kKill || fault.harm == Harm::kPower || fault.harm == Harm::kPause;
    if (!plain || fault.back != scenario::Back::kIntact) {
      return fail("etcd can be killed, powered off or paused, and comes back intact: drop the {}",
                  scenario::describe(fault));
    }
  }
  if (std::system("command -v etcd >/dev/null") != 0) {
    return fail("etcd is not installed; on Debian, `apt-get install etcd-server`");
  }
  return {};
}

Result<std::unique_ptr<bench::System>> start(const scenario::Scenario& scenario,
                                             const Options& options) {
  auto system = std::make_unique<System>(plan_for(scenario, options));
  return system->start().map([&] { return std::unique_ptr<bench::System>(std::move(system)); });
}

}  // namespace tenure::etcd
