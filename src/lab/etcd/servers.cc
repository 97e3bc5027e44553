#include "lab/etcd/servers.h"

#include <fmt/format.h>

#include <csignal>

namespace tenure::etcd {
namespace {

namespace fs = std::filesystem;

// etcd allows no fewer.
constexpr int kBeatsPerElection = 5;

std::vector<std::string> member_command(const Plan& plan, ServerId id, const server::Path& dir) {
  std::vector<std::string> cluster;
  for (ServerId each; plan.has_member(each); ++each) {
    cluster.push_back(fmt::format("m{}=http://{}", each, plan.peer_address(each)));
  }
  const auto election_ms = plan.election_timeout / 1ms;
  return {"/usr/bin/env",
          "GOGC=400",  // Trades memory for fewer collections.
          "nice",
          "--adjustment=-10",  // As a Tenure leader has. Without the privilege, etcd runs anyway.
          "etcd",
          fmt::format("--name=m{}", id),
          fmt::format("--data-dir={}/member-{}", dir.string(), id),
          fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
          fmt::format("--listen-peer-urls=http://{}", plan.peer_address(id)),
          fmt::format("--initial-advertise-peer-urls=http://{}", plan.peer_address(id)),
          fmt::format("--listen-client-urls=http://{}", plan.client_address(id)),
          fmt::format("--advertise-client-urls=http://{}", plan.client_address(id)),
          fmt::format("--election-timeout={}", election_ms),
          fmt::format("--heartbeat-interval={}", election_ms / kBeatsPerElection),
          "--pre-vote",            // A member that returns deposes nobody.
          "--snapshot-count=100",  // Nor does it have many entries to replay.
          fmt::format("--max-txn-ops={}", plan.shards + 1),
          fmt::format("--max-request-bytes={}", 1 << 30),
          fmt::format("--quota-backend-bytes={}", uint64_t{8} << 30),
          "--logger=zap",
          "--log-level=error"};
}

}  // namespace

Servers::Servers(const Plan& plan)
    : plan_(plan), dir_("/dev/shm/tenure-etcd-" + plan.host), servers_(plan.servers()) {}

Servers::~Servers() {
  for (ServerId id; id.value < plan_.servers(); ++id) signal({id}, SIGKILL);
  for (ServerId id; id.value < plan_.servers(); ++id) kill(id);
  std::error_code ignored;
  fs::remove_all(dir_, ignored);
}

Result<> Servers::start_members() {
  std::error_code ignored;
  fs::remove_all(dir_, ignored);
  Result<> started = server::make_folder(dir_);
  for (ServerId id; started && plan_.has_member(id); ++id) started = start_member(id);
  return started;
}

Result<> Servers::start_controllers() {
  Result<> started = server::write_file(dir_ / "plan", encode(plan_));
  for (ServerId id; started && id.value < plan_.servers(); ++id) started = start_controller(id);
  return started;
}

void Servers::signal(bench::Target target, int number) {
  if (target.is_memory()) return;
  Server& server = servers_[target.server.value];
  const std::scoped_lock lock(server.mutex);
  server.controller.signal(number);
  server.member.signal(number);
}

Result<> Servers::prepare_restart(bench::Target target, bool, scenario::Back, Instant) {
  if (!target.is_memory()) kill(target.server);
  return {};
}

Result<> Servers::start(bench::Target target) {
  if (target.is_memory()) return {};
  const Result<> member =
      plan_.has_member(target.server) ? start_member(target.server) : Result<>();
  return member.and_then([&] { return start_controller(target.server); });
}

Servers::State Servers::state(bench::Target target) {
  if (target.is_memory()) return State::kRunning;
  Server& server = servers_[target.server.value];
  const std::scoped_lock lock(server.mutex);
  const bool ended = server.controller.await_end() ||
                     (plan_.has_member(target.server) && server.member.await_end());
  return ended ? State::kEnded : State::kRunning;
}

std::vector<pid_t> Servers::pids() {
  std::vector<pid_t> pids;
  for (Server& server : servers_) {
    const std::scoped_lock lock(server.mutex);
    for (const pid_t pid : {server.controller.pid(), server.member.pid()}) {
      if (pid != 0) pids.push_back(pid);
    }
  }
  return pids;
}

Result<> Servers::start_member(ServerId id) {
  Server& server = servers_[id.value];
  const std::scoped_lock lock(server.mutex);
  const auto log = dir_ / fmt::format("member-{}.log", id);
  return spawner_.spawn(member_command(plan_, id, dir_), log, nullptr)
      .map([&](server::Running running) { server.member = std::move(running); });
}

Result<> Servers::start_controller(ServerId id) {
  std::error_code ignored;
  const std::string command[] = {
      fs::read_symlink("/proc/self/exe", ignored).replace_filename("tenure-etcd-controller"),
      dir_ / "plan", fmt::format("{}", id)};
  Server& server = servers_[id.value];
  const std::scoped_lock lock(server.mutex);
  return spawner_.spawn(command, dir_ / "controllers.log", nullptr)
      .map([&](server::Running running) { server.controller = std::move(running); });
}

void Servers::kill(ServerId id) {
  Server& server = servers_[id.value];
  const std::scoped_lock lock(server.mutex);
  for (server::Running* program : {&server.controller, &server.member}) {
    program->signal(SIGKILL);
    program->await_end(1min);
    *program = {};
  }
}

}  // namespace tenure::etcd
