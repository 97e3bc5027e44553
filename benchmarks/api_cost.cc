// What a client's call costs a real process: api_cost [plain|tls] [CALLS_PER_SECOND]
//
// It sends Pings, which cross to the Node's thread and back but ask no other server, and prints
// the process's threads, its CPU time per call beyond what it uses when idle, and its start time.

#include <fmt/core.h>
#include <grpcpp/create_channel.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "server/config/files.h"
#include "server/launch/local_pod.h"
#include "tenure.grpc.pb.h"

namespace tenure::server {
namespace {

constexpr Duration kLength = 4s;

Duration cpu_time_of(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  TENURE_CHECK(clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

void measure(LocalPod& pod, int calls_per_second) {
  const ServerId id(0);
  const auto credentials = pod.options().tls ? grpc::SslCredentials({*read_file(pod.ca_file())})
                                             : grpc::InsecureChannelCredentials();
  const auto stub = v1::Tenure::NewStub(grpc::CreateChannel(pod.servers()[0].grpc, credentials));
  const pid_t pid = *pod.pid(id, Half::kProcess);

  const Duration at_start = cpu_time_of(pid);
  std::this_thread::sleep_for(kLength);
  const Duration before = cpu_time_of(pid);
  std::vector<Duration> latencies;
  for (Instant due = clock_now(), end = due + kLength; due < end;
       due += Duration(1s) / calls_per_second) {
    std::this_thread::sleep_until(due);
    grpc::ClientContext context;
    context.AddMetadata("authorization", "Bearer " + pod.tokens().read);
    context.set_deadline(wall_now() + 1s);
    v1::PingResponse response;
    const Instant sent = clock_now();
    TENURE_CHECK(stub->Ping(&context, {}, &response).ok());
    latencies.push_back(clock_now() - sent);
  }
  const Duration extra = cpu_time_of(pid) - before - (before - at_start);
  const auto threads =
      std::ranges::distance(std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid)));

  std::vector<Duration> starts;
  while (starts.size() < 21) {
    pod.kill(id, Half::kProcess);
    const Path& log = pod.servers()[0].process.log;
    std::filesystem::resize_file(log, 0);
    const Instant begun = clock_now();
    TENURE_CHECK(pod.start(id, Half::kProcess).has_value());
    while (read_file(log)->find("event=started") == std::string::npos) {
      std::this_thread::sleep_for(200us);
    }
    starts.push_back(clock_now() - begun);
  }
  std::ranges::sort(latencies);
  std::ranges::sort(starts);
  fmt::print("threads {}  cpu {} us/call  p50 {} us  p99 {} us  start {} us\n", threads,
             extra / 1us / std::ssize(latencies), latencies[latencies.size() / 2] / 1us,
             latencies[latencies.size() * 99 / 100] / 1us, starts[starts.size() / 2] / 1us);
}

}  // namespace
}  // namespace tenure::server

int main(int argc, char** argv) {
  using namespace tenure::server;
  // Over TCP, since a process that spins on its rings would hide the cost.
  const PodOptions options{.servers = 3,
                           .shards = 300,
                           .replicas = 3,
                           .tls = argc > 1 && argv[1] == std::string_view("tls"),
                           .transport = Transport::kTcp};
  auto pod = LocalPod::create({}, options, LocalPod::Lifetime::kTemporary);
  TENURE_CHECK(pod && pod->start_all());
  measure(*pod, argc > 2 ? std::max(std::atoi(argv[2]), 1) : 500);
}
