#include "fabric/rig.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/check.h"
#include "base/clock.h"
#include "fabric/host_driver.h"
#include "memory/ram_store.h"

namespace tenure::fabric {
namespace {

// Only a test that fails waits this long.
constexpr Duration kPatience = 60s;
constexpr Duration kRetryPause = 20ms;
// Below the ports of local pods, which other tests may open on every address.
constexpr uint16_t kFirstPort = 10'002;

[[noreturn]] void be_a_host(const Config& config, int listening) {
  leave_parent(listening);
  const auto driver = HostDriver::open(config).value();
  memory::RamStore store;
  memory::Host host({.owner = config.self}, {.incarnation = kIncarnation}, store,
                    driver->on_reply());
  TENURE_CHECK(write(listening, "!", 1) == 1);
  driver->run(host);
  _exit(0);
}

}  // namespace

std::string own_host(bool second) {
  const pid_t pid = getpid();
  return fmt::format("127.{}.{}.{}", (second ? 192 : 128) + (pid >> 16), (pid >> 8) & 255,
                     pid & 255);
}

memory::Request request_of(uint64_t id, memory::Verb verb) {
  memory::Request request;
  request.ops.push_back({memory::OpId(id), std::move(verb)});
  return request;
}

memory::Request read_info(uint64_t id) {
  return request_of(id, memory::Read{.from = {.region = memory::Region::kInfo}, .length = 100});
}

void leave_parent(int kept_descriptor) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  close_range(STDERR_FILENO + 1, kept_descriptor - 1, 0);
  close_range(kept_descriptor + 1, ~0U, 0);
}

Process::Process(const Config& config)
    : context(Context::open(config, Half::kProcess).value()), transport(*context) {
  TENURE_CHECK(transport.listen());
}

void Process::turn(Instant until) {
  context->loop.wait(std::min(until, transport.next_due()));
  transport.deliver(clock_now(),
                    {[&](ServerId, memory::Reply reply) { replies.push_back(std::move(reply)); },
                     [&](ServerId from, ByteView message) {
                       last_sender = from;
                       messages.emplace_back(message);
                     }});
}

Rig::Rig(uint32_t servers, Carrier carrier)
    : dir_(fmt::format("/dev/shm/tenure-fabric-test-{}", getpid())) {
  std::filesystem::create_directories(dir_);
  config = {.pod = PodId(random_number()),
            .secret = Bytes(32, 's'),
            .rings = carrier == Carrier::kRings,
            .rings_folder = dir_,
            .faults_file = dir_ / "faults"};
  const std::string host = own_host();
  for (uint16_t port = kFirstPort; config.servers.size() < servers; port += 2) {
    config.servers.push_back({{host, port}, {host, static_cast<uint16_t>(port + 1)}});
  }
  faults_ = Faults::create(config.faults_file).value();
}

Rig::~Rig() {
  while (!hosts_.empty()) kill_host(hosts_.begin()->first);
  std::filesystem::remove_all(dir_);
}

Config Rig::config_of(ServerId server, Half half) const {
  Config own = config;
  own.self = server;
  own.gauges_file = dir_ / fmt::format("gauges-{}-{}", server, static_cast<int>(half));
  return own;
}

Process& Rig::start_process(ServerId server) {
  return *(processes_[server] = std::make_unique<Process>(config_of(server, Half::kProcess)));
}

void Rig::start_host(ServerId server) {
  int ends[2];
  TENURE_CHECK(pipe(ends) == 0);
  const Descriptor listening(ends[0]);
  const pid_t pid = fork();
  TENURE_CHECK(pid >= 0);
  if (pid == 0) be_a_host(config_of(server, Half::kMemory), ends[1]);
  hosts_[server] = pid;
  close(ends[1]);
  char byte = 0;
  TENURE_CHECK(read(listening.get(), &byte, 1) == 1);
}

int Rig::await_death(ServerId host) {
  int status = 0;
  TENURE_CHECK(run_until([&] { return waitpid(hosts_.at(host), &status, WNOHANG) > 0; }));
  hosts_.erase(host);
  return status;
}

void Rig::kill_host(ServerId host) {
  kill(hosts_.at(host), SIGKILL);
  waitpid(hosts_.extract(host).mapped(), nullptr, 0);
}

void Rig::pause_host(ServerId host) {
  kill(hosts_.at(host), SIGSTOP);
  waitpid(hosts_.at(host), nullptr, WUNTRACED);
}

void Rig::resume_host(ServerId host) { kill(hosts_.at(host), SIGCONT); }

GaugeFile Rig::host_gauges(ServerId host) const {
  return GaugeFile::open(config_of(host, Half::kMemory).gauges_file).value();
}

bool Rig::run_until(const std::function<bool()>& done) {
  const Instant give_up = clock_now() + kPatience;
  while (!done()) {
    if (clock_now() > give_up) return false;
    for (auto& [id, process] : processes_) process->turn(clock_now() + 100us);
  }
  return true;
}

bool Rig::retry_until(const std::function<void()>& attempt, const std::function<bool()>& done) {
  Instant next = kLongAgo;
  return run_until([&] {
    if (done()) return true;
    if (clock_now() >= next) {
      attempt();
      next = clock_now() + kRetryPause;
    }
    return false;
  });
}

void Rig::connect_to_host(Process& process, ServerId host) {
  process.replies.clear();
  TENURE_CHECK(retry_until([&] { process.transport.post(host, read_info(0)); },
                           [&] { return !process.replies.empty(); }));
  call(process, host, memory::Attach{});
  process.replies.clear();
}

void Rig::connect_to_process(Process& from, Process& to) {
  const ServerId id = to.context->config.self;
  to.messages.clear();
  TENURE_CHECK(
      retry_until([&] { from.transport.send(id, "hello"); }, [&] { return !to.messages.empty(); }));
  from.transport.send(id, "last");
  TENURE_CHECK(run_until([&] { return to.messages.back() == "last"; }));
  to.messages.clear();
}

memory::Completion Rig::call(Process& process, ServerId host, memory::Verb verb) {
  const memory::OpId id(next_id_++);
  process.transport.post(host, request_of(id.value, std::move(verb)));
  TENURE_CHECK(run_until([&] {
    return !process.replies.empty() && process.replies.back().completions.at(0).id == id;
  }));
  memory::Completion completion = std::move(process.replies.back().completions[0]);
  process.replies.pop_back();
  return completion;
}

}  // namespace tenure::fabric
