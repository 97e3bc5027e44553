// block-daemon CONFIG SERVER FOLDER: one server's storage. It keeps its copies in FOLDER, and is
// the primary of those volumes for which the pod names it. Any signal may end it at any moment.
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <tenure/client.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <map>
#include <semaphore>
#include <system_error>
#include <thread>

#include "config.h"
#include "copy.h"
#include "interim.h"
#include "primary.h"

namespace block {
namespace {

using namespace std::chrono_literals;
using tenure::client::Client;

// Each connection has a thread. A failover may bring those of a volume's primary and of all its
// gateways to any one of its homes.
constexpr int kConnectionsPerCopy = 64;
constexpr int kSpareConnections = 1000;
constexpr auto kComplaintPause = 10s;
// A handshake ends after this long, or once this many newer connections have come. So strangers
// cannot hold all the places.
constexpr auto kLongestHandshake = 2s;
constexpr uint64_t kMostHandshakes = kSpareConnections / 2;
constexpr int kHandshakeLookMs = 100;  // Seldom, or their threads would take all the cores.

// With no destructors, since other threads may be at work.
[[noreturn]] void exit_with(const std::string& why) {
  fmt::print(stderr, "block-daemon: {}\n", why);
  std::_Exit(2);
}

// The usual limit is 1,024.
void allow_most_files() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

int bind_to(const sockaddr_in& address) {
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot listen at its address");
  }
  return listener;
}

std::unique_ptr<Client> open_client(const tenure::client::Options& options) {
  auto client = Client::open(options);
  if (!client) throw std::runtime_error(client.error());
  return std::move(*client);
}

std::unique_ptr<Client> open_own_process(tenure::client::Options options, uint32_t server) {
  options.servers = {options.servers.at(server)};
  options.learn_servers = false;
  return open_client(options);
}

// It is seldom used, and every daemon has one, so it keeps few connections.
std::unique_ptr<Client> open_any_process(tenure::client::Options options, uint32_t server) {
  options.preferred = server;
  options.standbys = 2;
  return open_client(options);
}

class Daemon {
 public:
  Daemon(const Config& config, uint32_t server, const std::filesystem::path& folder)
      : config_(config),
        server_(server),
        listener_(bind_to(config.daemons.at(server))),
        own_process_(open_own_process(config.pod, server)),
        any_process_(open_any_process(config.pod, server)) {
    for (const Volume& volume : config.volumes) {
      if (!volume.has_home(server)) continue;
      copies_.try_emplace(volume.id, volume, folder / volume.file_name());
      primaries_.try_emplace(volume.id, config, volume, server, *own_process_, *any_process_,
                             tenures_);
      room_.release(kConnectionsPerCopy);
    }
  }

  [[noreturn]] void run() {
    if (listen(listener_, kSpareConnections) < 0) throw std::runtime_error("cannot listen");
    std::thread(&Daemon::accept_connections, this).detach();
    for (auto& entry : primaries_) {
      std::thread([this, &entry] {
        for (;; tenures_.await_news(entry.first, Primary::kTendPause)) entry.second.tend();
      }).detach();
    }
    std::thread([this] {
      Interim(config_, server_, *any_process_, tenures_, copies_).run();
    }).detach();
    // Only now that it can serve does it ask to be a primary.
    exit_with("the pod has ended its run: " + tenures_.run());
  }

 private:
  [[noreturn]] void accept_connections() {
    for (std::chrono::steady_clock::time_point complain_at;;) {
      while (!room_.try_acquire_for(kComplaintPause)) {
        spdlog::warn("all places for connections are taken: attach volumes to fewer gateways");
      }
      try {
        accept_one();
      } catch (const std::system_error& error) {
        room_.release();
        if (const auto now = std::chrono::steady_clock::now(); now >= complain_at) {
          spdlog::warn("cannot take a connection: {}. Allow more files and threads", error.what());
          complain_at = now + kComplaintPause;
        }
        std::this_thread::sleep_for(Primary::kTendPause);
      }
    }
  }

  void accept_one() {
    const int socket = accept4(listener_, nullptr, nullptr, SOCK_CLOEXEC);
    if (socket < 0) throw std::system_error(errno, std::generic_category());
    auto connection = Connection::accepted(socket, config_.key_of(server_));
    std::thread([this, connection = std::move(connection), id = ++connections_]() mutable {
      converse(std::move(connection), id);
      room_.release();
    }).detach();
  }

  void converse(Connection connection, uint64_t id) {
    const auto deadline = std::chrono::steady_clock::now() + kLongestHandshake;
    auto request = connection.try_receive();
    for (; !connection.trusted(); request = connection.try_receive()) {
      const bool is_late = std::chrono::steady_clock::now() > deadline;
      if (is_late || connection.broken() || connections_ - id >= kMostHandshakes) return;
      Connection::wait({&connection}, kHandshakeLookMs);
    }
    if (!request) request = connection.receive();
    for (; request; request = connection.receive()) connection.send(serve(*request, id));
  }

  Message serve(const Message& request, uint64_t connection) {
    const Header& asked = request.header;
    if (!copies_.contains(asked.volume)) return {{.kind = Kind::kRefused}};
    if (const uint64_t born = config_.volumes[asked.volume].born; asked.born != born) {
      return {{.kind = asked.born < born ? Kind::kDeleted : Kind::kRefused}};
    }
    const uint64_t bytes = config_.volumes[asked.volume].bytes;
    const uint64_t length = std::max<uint64_t>(asked.length, request.data.size());
    if (length > kMostBytes) return {{.kind = Kind::kRefused}};
    if (asked.offset > bytes || length > bytes - asked.offset) {
      return {{.kind = Kind::kBeyondEnd}};
    }
    if (asked.kind == Kind::kClientRead || asked.kind == Kind::kClientWrite ||
        asked.kind == Kind::kPreempt) {
      return primaries_.at(asked.volume).serve(request);
    }
    return copies_.at(asked.volume).serve(request, connection);
  }

  const Config& config_;
  const uint32_t server_;
  const int listener_;  // A second start fails on this, and so does not end the first's run.
  const std::unique_ptr<Client> own_process_;
  const std::unique_ptr<Client> any_process_;
  Tenures tenures_{config_, server_};
  std::map<uint32_t, Copy> copies_;
  std::map<uint32_t, Primary> primaries_;
  std::atomic<uint64_t> connections_ = 0;  // That it has accepted so far.
  std::counting_semaphore<> room_{kSpareConnections};
};

}  // namespace
}  // namespace block

int main(int argc, char** argv) try {
  if (argc != 4) throw std::runtime_error("usage: block-daemon CONFIG SERVER FOLDER");
  const auto config = block::Config::read(argv[1]);
  const uint32_t server = std::stoul(argv[2]);
  if (server >= std::min(config.daemons.size(), config.pod.servers.size())) {
    throw std::runtime_error("both the pod and `daemons` must have that server");
  }
  block::allow_most_files();
  std::filesystem::create_directories(argv[3]);
  block::Daemon(config, server, argv[3]).run();
} catch (const std::exception& error) {
  block::exit_with(error.what());
}
