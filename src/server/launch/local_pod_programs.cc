// A local pod's programs: starting them, waiting for them and stopping them.

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <grpcpp/create_channel.h>

#include <csignal>
#include <thread>

#include "base/clock.h"
#include "fabric/faults.h"
#include "server/launch/daemons.h"
#include "server/launch/local_pod_state.h"
#include "server/launch/new_folder.h"
#include "tenure.grpc.pb.h"

namespace tenure::server {
namespace {

constexpr Duration kStartPatience = 60s;
constexpr Duration kStopPatience = 30s;

std::string last_line_of(const Path& log) {
  const std::string text(absl::StripAsciiWhitespace(read_file(log).value_or("")));
  return text.substr(text.rfind('\n') + 1);
}

// Asks them all first, so that they stop side by side. Returns how many had to be killed.
size_t end_all(std::span<Running> programs, int signal) {
  for (Running& program : programs) program.signal(signal);
  for (Running& program : programs) program.signal(SIGCONT);
  const Instant give_up = clock_now() + kStopPatience;
  size_t killed = 0;
  for (Running& program : programs) {
    if (program.await_end(give_up - clock_now())) continue;
    program.signal(SIGKILL);
    program.await_end(kStopPatience);
    ++killed;
  }
  return killed;
}

// Processes go first, so that memories stop with no write half done.
size_t end_daemons_under(const Path& dir, int signal) {
  const std::vector<FoundDaemon> daemons = find_daemons(dir);
  size_t killed = 0;
  for (const Half half : {Half::kProcess, Half::kMemory}) {
    std::vector<Running> found;
    for (const FoundDaemon& daemon : daemons) {
      if (daemon.half == half) found.emplace_back(daemon.pid);
    }
    killed += end_all(found, signal);
  }
  return killed;
}

// They keep nothing, and a polite end would only wait for processes that are gone.
void end_stand_ins(const LocalPod& pod) {
  std::vector<Running> found;
  for (const auto& [server, pid] : pod.find_stand_ins()) found.emplace_back(pid);
  end_all(found, SIGKILL);
}

Result<v1::StatusResponse> ask_status(const LocalPod& pod, const LocalServer& server) {
  const auto credentials = pod.options().tls
                               ? grpc::SslCredentials({read_file(pod.ca_file()).value_or("")})
                               : grpc::InsecureChannelCredentials();
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  const auto stub =
      v1::Tenure::NewStub(grpc::CreateCustomChannel("ipv4:" + server.grpc, credentials, arguments));
  grpc::ClientContext context;
  context.AddMetadata("authorization", "Bearer " + pod.tokens().read);
  context.set_deadline(wall_now() + 2s);
  v1::StatusResponse status;
  const grpc::Status call = stub->Status(&context, {}, &status);
  if (!call.ok()) return fail("server {} does not answer: {}", server.id, call.error_message());
  return status;
}

Result<> check_settled(const v1::StatusResponse& status, Epoch wanted) {
  for (const auto& group : status.groups()) {
    if (group.settled_epoch() >= wanted.value) continue;
    return fail("group {} has not settled epoch {}{}{}", group.id(), wanted,
                group.trouble().empty() ? "" : ": ", group.trouble());
  }
  return {};
}

}  // namespace

Result<> LocalPod::check_ports() {
  for (const LocalServer& server : servers()) {
    for (const Port which : {Port::kGrpc, Port::kHttp, Port::kMessages, Port::kMemory}) {
      const uint16_t port = state_->pod.servers[server.id.value].address.port(which);
      if (server.removed || pid(server.id, which == Port::kMemory ? Half::kMemory : Half::kProcess))
        continue;
      // A program that has just been killed may need a moment to let go.
      for (const Instant give_up = clock_now() + 500ms; !port_is_free(port);) {
        if (clock_now() > give_up) {
          return fail(
              "port {0} of server {1} is in use by another program; `ss -lpn src :{0}` names it",
              port, server.id);
        }
        std::this_thread::sleep_for(10ms);
      }
    }
  }
  return {};
}

Result<> LocalPod::start_all() {
  find_programs();
  if (auto free = check_ports(); !free) return free;
  // After a reboot, nothing is left in RAM.
  if (auto followed = follow_ram_dir(); !followed) return followed;
  if (auto staked = stake(state_->claim()); !staked) return tl::unexpected(staked.error());
  if (std::ranges::all_of(state_->programs, [](Running& program) { return program.await_end(); })) {
    auto faults = fabric::Faults::create(fault_control());
    if (!faults) return tl::unexpected(faults.error());
    for (const LocalServer& server : servers()) {
      if (server.removed) continue;
      if (auto asked = write_file(server.upgrade, ""); !asked) return asked;
    }
  }

  ReadySocket ready;
  std::vector<Running*> started;
  absl::flat_hash_map<pid_t, std::pair<Running*, const Program*>> starting;
  const auto abandon = [&](const std::string& why) {
    for (Running* program : started) program->signal(SIGTERM);
    for (Running* program : started) program->await_end(kStopPatience);
    return tl::unexpected(why);
  };
  for (const Half half : kHalves) {
    for (const LocalServer& server : servers()) {
      Running& running = state_->program(server.id, half);
      if (server.removed || !running.await_end()) continue;
      const Program& program = server.half(half);
      auto spawned = make_folder(program.dir).and_then([&] {
        return state_->spawner.spawn(program.command, program.log, &ready);
      });
      if (!spawned) return abandon(spawned.error());
      running = *std::move(spawned);
      started.push_back(&running);
      starting[running.pid()] = {&running, &program};
      for (const pid_t pid : ready.take({})) starting.erase(pid);
    }
  }
  for (const Instant give_up = clock_now() + kStartPatience; !starting.empty();) {
    const std::vector<pid_t> listening = ready.take(50ms);
    for (const pid_t pid : listening) starting.erase(pid);
    if (!listening.empty()) continue;
    for (const auto& [pid, waited] : starting) {
      const auto [running, program] = waited;
      if (!running->await_end() && clock_now() < give_up) continue;
      return abandon(fmt::format("a program did not start. {} ends: {}", program->log.string(),
                                 last_line_of(program->log)));
    }
  }
  if (auto written = write_pod_json(); !written) return abandon(written.error());
  return start_stand_ins();
}

Result<> LocalPod::await_epoch(Duration patience, const std::function<bool()>& interrupted) {
  const Epoch wanted = layout().epoch_at(wall_now()) + 1;
  const WallTime tick = layout().tick_of(wanted);
  Result<> settled = fail("no process is running");
  for (size_t asked = 0; wall_now() < tick + patience;) {
    if (interrupted && interrupted()) return fail("interrupted");
    std::this_thread::sleep_for(20ms);
    if (wall_now() < tick) continue;
    const auto status = ask_status(*this, servers()[asked % servers().size()]);
    if (!status) ++asked;
    settled = status.and_then([&](const auto& status) { return check_settled(status, wanted); });
    if (settled) break;
  }
  const std::string said = settled ? "" : last_line_of(servers().front().process.log);
  if (said.find("event=awaiting_release") != std::string::npos) {
    return fail(
        "this pod runs another release. Start it with that one, put this release's programs in "
        "their place, and run `tenure upgrade`");
  }
  return settled;
}

Result<pid_t> LocalPod::start(ServerId server, Half half) {
  if (const auto running = pid(server, half)) {
    return fail("that program of server {} is still running, as pid {}", server, *running);
  }
  const Program& program = servers().at(server.value).half(half);
  return state_->spawner.spawn(program.command, program.log, nullptr).map([&](Running running) {
    return (state_->program(server, half) = std::move(running)).pid();
  });
}

std::optional<pid_t> LocalPod::pid(ServerId server, Half half) {
  Running& program = state_->program(server, half);
  return program.await_end() ? std::nullopt : std::optional(program.pid());
}

bool LocalPod::signal(ServerId server, Half half, int number) {
  return pid(server, half) && state_->program(server, half).signal(number);
}

void LocalPod::kill(ServerId server, Half half) {
  if (signal(server, half, SIGKILL)) state_->program(server, half).await_end(kStopPatience);
}

void LocalPod::find_programs() {
  for (const FoundDaemon& daemon : find_daemons(dir())) {
    const auto server = std::ranges::find(servers(), daemon.config.string(), [](auto& server) {
      return server.process.command.back();
    });
    if (server == servers().end() || pid(server->id, daemon.half)) continue;
    state_->program(server->id, daemon.half) = Running(daemon.pid);
  }
}

Result<> LocalPod::stop() {
  std::vector<Path> logs_of_hosts;
  for (const LocalServer& server : servers()) {
    if (pid(server.id, Half::kMemory)) logs_of_hosts.push_back(server.memory.log);
  }
  // One that is just starting or just dying shows no command line, so ours are ended directly too.
  const size_t killed = end_daemons_under(dir(), SIGTERM) + end_all(state_->programs, SIGTERM);
  end_stand_ins(*this);
  // Only its parent could learn a program's exit code.
  for (const Path& log : logs_of_hosts) {
    const std::string line = last_line_of(log);
    if (line.find("not clean") != std::string::npos) return fail("{} ends: {}", log.string(), line);
  }
  if (killed == 0) return {};
  return fail("{} programs did not stop within {} s and were killed", killed, kStopPatience / 1s);
}

void LocalPod::destroy() {
  for (Running& program : state_->programs) program.signal(SIGKILL);
  end_daemons_under(dir(), SIGKILL);
  end_stand_ins(*this);
  for (Running& program : state_->programs) program.await_end(kStopPatience);
  std::error_code ignored;
  if (state_->lifetime == Lifetime::kTemporary) std::filesystem::remove_all(dir(), ignored);
  remove_files_of_pod(dir());
  std::filesystem::remove(dir(), ignored);
  give_up_claim(state_->pod.id, dir());
  state_->lifetime = Lifetime::kDetached;
}

}  // namespace tenure::server
