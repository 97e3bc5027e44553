#include "server/launch/claims.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <random>
#include <sstream>

#include "base/descriptor.h"
#include "server/config/pod_file.h"
#include "server/daemon/ram_folder.h"

namespace tenure::server {
namespace {

namespace fs = std::filesystem;

// Above the ports of most well-known services.
constexpr uint32_t kLowestPort = 10'100;
constexpr uint32_t kFirstPortSpread = 15'000;
constexpr uint32_t kPorts = 1 << 16;
// A claim's first line is followed by one for each further run, with its first port and its length.
// This file beside it has the same for servers that may not have joined yet.
constexpr char kMorePorts[] = "more-ports";
// This file is as old as the first sweep that missed the pod's directory.
constexpr char kMissed[] = "missed";
constexpr auto kLongestMove = std::chrono::hours(24);

Path usual_root() { return fmt::format("/dev/shm/tenure-{}", ::geteuid()); }

Path root() { return own_folder_for(usual_root()); }

Result<Descriptor> lock_root() {
  if (auto made = make_private_folder(root()); !made) return tl::unexpected(made.error());
  Descriptor lock(::open(root().c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0) {
    return fail("cannot lock {}: {}", root().string(), last_error());
  }
  return lock;
}

std::string line_for(PortRun run) { return fmt::format("{} {}\n", run.first, run.count); }

void mark(PortRun run, std::vector<bool>& taken) {
  std::fill_n(taken.begin() + run.first, std::min(run.count, kPorts - run.first), true);
}

void mark_lines(std::istream&& lines, std::vector<bool>& taken) {
  for (PortRun run; lines >> run.first >> run.count;) mark(run, taken);
}

// False if it is illegible. Leaves `text` at the further runs.
bool read_claim(std::istream& text, Claim& claim, pid_t& maker) {
  return static_cast<bool>(text >> claim.ports.first >> claim.ports.count >> claim.temporary >>
                           maker >> claim.dir);
}

// Whether the pod whose folder in RAM this is lies in `dir`. Empty if that cannot be read now.
std::optional<bool> lies_in(const Path& folder, const Path& dir) {
  if (const auto pod_toml = read_file(dir / "pod.toml")) {
    return pod_toml->find(folder.filename()) != std::string::npos;
  }
  std::error_code error;
  return fs::exists(dir / "pod.toml", error) || error ? std::nullopt : std::optional(false);
}

// A memory host locks its witness, wherever its pod has been moved to.
bool has_running_host(const Path& folder) {
  std::error_code ignored;
  return std::ranges::any_of(fs::directory_iterator(folder, ignored), [](const auto& entry) {
    if (entry.path().extension() != ".witness") return false;
    const Descriptor witness(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    return witness && ::flock(witness.get(), LOCK_SH | LOCK_NB) != 0;
  });
}

// A host that stops cleanly leaves one page of its witness.
bool has_killed_host(const Path& folder) {
  std::error_code ignored;
  return std::ranges::any_of(fs::directory_iterator(folder, ignored), [](const auto& entry) {
    struct stat file {};
    return entry.path().extension() == ".witness" && ::stat(entry.path().c_str(), &file) == 0 &&
           file.st_blocks * S_BLKSIZE > ::getpagesize();
  });
}

// Nothing tells a directory that was deleted from one that was moved. So witnesses that votes rest
// on are kept for a while, unless RAM is short.
bool may_be_wanted_back(const Path& folder) {
  std::error_code error;
  const fs::space_info ram = fs::space(folder, error);
  if (!has_killed_host(folder) || ram.available < ram.capacity / 2) return false;
  const auto missed_at = fs::last_write_time(folder / kMissed, error);
  if (error) return write_file(folder / kMissed, "").has_value();
  return fs::file_time_type::clock::now() - missed_at < kLongestMove;
}

// Removes the claims of pods that are gone, and marks the ports of the rest.
void sweep(std::vector<bool>& taken) {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(root(), ignored)) {
    const Path& folder = entry.path();
    Claim claim;
    pid_t maker = 0;
    std::ifstream text(folder / "claim");
    const bool legible = read_claim(text, claim, maker);
    if (!legible || ::kill(maker, 0) != 0) {
      const std::optional<bool> stands = legible ? lies_in(folder, claim.dir) : false;
      if (stands == true && claim.temporary) fs::remove_all(claim.dir, ignored);
      if (claim.temporary || (stands == false && !has_running_host(folder))) {
        if (claim.temporary || !may_be_wanted_back(folder)) fs::remove_all(folder, ignored);
        continue;
      }
    }
    fs::remove(folder / kMissed, ignored);
    mark(claim.ports, taken);
    mark_lines(std::move(text), taken);
    mark_lines(std::ifstream(folder / kMorePorts), taken);
  }
}

std::optional<uint16_t> find_ports(const std::vector<bool>& taken, uint32_t from, uint32_t count) {
  for (uint32_t port = from, run = 0; port < kPorts; ++port) {
    run = !taken[port] && port_is_free(port) ? run + 1 : 0;
    if (run == count) return port + 1 - count;
  }
  return std::nullopt;
}

Result<uint16_t> choose_ports(const std::vector<bool>& taken, uint32_t count) {
  uint16_t low = 32768;
  uint16_t high = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> low >> high;
  std::vector<bool> unsafe = taken;
  std::fill(unsafe.begin() + low, unsafe.begin() + high + 1, true);
  // Not always the lowest: those are the ones that another pod has most likely just left.
  const uint32_t somewhere = kLowestPort + std::random_device()() % kFirstPortSpread;
  for (const uint32_t from : {somewhere, kLowestPort}) {
    if (const auto first = find_ports(unsafe, from, count)) return *first;
  }
  if (const auto first = find_ports(taken, kLowestPort, count)) return *first;
  return fail(
      "no {} ports in a row are free; remove the directories of pods that you no longer need",
      count);
}

}  // namespace

Path ram_dir_of(PodId pod) { return root() / to_text(pod); }

bool has_moved(const Path& ram_dir) {
  const Path former_root = ram_dir.parent_path();
  return is_folder_for(usual_root(), former_root) && !is_own_folder(former_root);
}

Result<uint16_t> stake(Claim claim) {
  const auto lock = lock_root();
  if (!lock) return tl::unexpected(lock.error());
  const Path file = ram_dir_of(claim.pod) / "claim";
  const auto record = [&] {
    std::ostringstream text;
    text << claim.ports.first << ' ' << claim.ports.count << ' ' << claim.temporary << ' '
         << ::getpid() << ' ' << claim.dir << '\n';
    for (const PortRun run : claim.later_ports) text << line_for(run);
    return write_file(file, text.str()).map([&] { return claim.ports.first; });
  };
  if (claim.ports.first != 0) return record();

  std::vector<bool> taken(kPorts);
  sweep(taken);
  return choose_ports(taken, claim.ports.count).and_then([&](uint16_t first_port) {
    claim.ports.first = first_port;
    return record();
  });
}

Result<uint16_t> stake_more(PodId pod, uint32_t ports) {
  const auto lock = lock_root();
  if (!lock) return tl::unexpected(lock.error());
  std::vector<bool> taken(kPorts);
  sweep(taken);
  const Path file = ram_dir_of(pod) / kMorePorts;
  return choose_ports(taken, ports).and_then([&](uint16_t first_port) {
    const std::string runs = read_file(file).value_or("") + line_for({first_port, ports});
    return write_file(file, runs).map([&] { return first_port; });
  });
}

void give_up_claim(PodId pod, const Path& dir) {
  const auto lock = lock_root();
  const Path folder = ram_dir_of(pod);
  Claim claim;
  pid_t maker = 0;
  std::ifstream text(folder / "claim");
  const bool stands_elsewhere =
      read_claim(text, claim, maker) && claim.dir != dir && lies_in(folder, claim.dir) != false;
  std::error_code ignored;
  if (lock && !stands_elsewhere && !has_running_host(folder)) fs::remove_all(folder, ignored);
}

bool port_is_free(uint16_t port) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  for (const int kind : {SOCK_STREAM, SOCK_DGRAM}) {
    const Descriptor socket(::socket(AF_INET, kind | SOCK_CLOEXEC, 0));
    const int reuse = kind == SOCK_STREAM;
    ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
      return false;
    }
  }
  return true;
}

}  // namespace tenure::server
