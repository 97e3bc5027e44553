#include "network.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <system_error>
#include <utility>

namespace block {
namespace {

using namespace std::chrono_literals;

// In the poller. The ids of peers and callers are lower.
constexpr uint64_t kListener = UINT64_MAX;
constexpr uint64_t kNotOurs = UINT64_MAX - 1;

constexpr uint32_t kEdges = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;
constexpr uint32_t kHangUps = EPOLLRDHUP | EPOLLHUP | EPOLLERR;
// A turn must be short, since the daemon tells the pod that it is well only between two.
constexpr int kMostPerTurn = 64;
constexpr int kLongestTurnMs = 100;
constexpr auto kLongestHandshake = 2s;
constexpr auto kRedialPause = 5ms;
constexpr auto kComplaintPause = 10s;
constexpr size_t kMostUnsentBytes = 64 << 20;  // To one peer.
// A new connection gets through a mended cut sooner than TCP's next repeat on the old one.
constexpr unsigned kLongestUnacknowledgedMs = 2000;

int bind_to(const sockaddr_in& address) {
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const int on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot listen at its address");
  }
  return listener;
}

}  // namespace

Network::Network(const Config& config, uint32_t server, size_t callers, OnRequest on_request,
                 OnMessage on_message)
    : config_(config),
      server_(server),
      most_callers_(callers),
      on_request_(std::move(on_request)),
      on_message_(std::move(on_message)),
      poller_(epoll_create1(EPOLL_CLOEXEC)),
      listener_(bind_to(config.daemons.at(server))),
      peers_(config.daemons.size()) {}

void Network::wake_while_readable(int descriptor) { watch(descriptor, kNotOurs, EPOLLIN); }
void Network::wake_for_each_write(int descriptor) {
  watch(descriptor, kNotOurs, EPOLLIN | EPOLLET);
}

void Network::listen() {
  if (::listen(listener_, SOMAXCONN) < 0) throw std::runtime_error("cannot listen at its address");
  watch(listener_, kListener, EPOLLIN);
}

void Network::watch(int descriptor, uint64_t id, uint32_t events) const {
  epoll_event event{.events = events, .data = {.u64 = id}};
  if (epoll_ctl(poller_, EPOLL_CTL_ADD, descriptor, &event) < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot watch a descriptor");
  }
}

void Network::turn() {
  std::array<epoll_event, kMostPerTurn> events;
  const int count =
      epoll_wait(poller_, events.data(), kMostPerTurn, unread_.empty() ? kLongestTurnMs : 0);
  for (const uint64_t id : std::exchange(unread_, {})) serve(id, /*events=*/0);
  for (int index = 0; index < count; ++index) {
    const uint64_t id = events[index].data.u64;
    if (id == kListener) {
      accept_callers();
    } else if (id < peers_.size()) {
      tend(id, events[index].events);
    } else if (id != kNotOurs) {
      serve(id, events[index].events);
    }
  }
  end_handshakes(/*needs_room=*/false);
}

void Network::accept_callers() {
  for (int taken = 0; taken < kMostPerTurn; ++taken) {
    const int socket = accept4(listener_, nullptr, nullptr, SOCK_CLOEXEC);
    if (socket < 0) {
      if (errno != EAGAIN) complain(std::generic_category().message(errno));
      return;
    }
    auto connection = Connection::accepted(socket, config_.key_of(server_));
    if (callers_.size() >= most_callers_) end_handshakes(/*needs_room=*/true);
    if (callers_.size() >= most_callers_)
      return complain("all places are taken. Allow more open files");
    if (connection.broken()) continue;
    watch(socket, ++last_caller_, kEdges);
    callers_.emplace(last_caller_, std::move(connection));
    handshakes_.push_back({last_caller_, Clock::now() + kLongestHandshake});
  }
}

// Those who have proved nothing give way to newcomers, so strangers cannot hold all the places.
void Network::end_handshakes(bool needs_room) {
  for (; !handshakes_.empty(); handshakes_.pop_front()) {
    const auto caller = callers_.find(handshakes_.front().caller);
    if (caller == callers_.end() || caller->second.connection.trusted()) continue;
    if (!std::exchange(needs_room, false) && Clock::now() < handshakes_.front().deadline) return;
    callers_.erase(caller);
  }
}

void Network::serve(uint64_t id, uint32_t events) {
  const auto found = callers_.find(id);
  if (found == callers_.end()) return;
  Caller& caller = found->second;
  const bool has_hung_up = (events & kHangUps) != 0;
  if (events != 0) caller.connection.note_event(has_hung_up);
  for (int taken = 0; !caller.awaits_reply; ++taken) {
    if (taken == kMostPerTurn) return unread_.push_back(id);
    const std::optional<Message> message = caller.connection.try_receive();
    if (!message) break;
    if (message->header.kind == Kind::kOfLibrary) {
      const uint32_t sender = message->header.sender;
      if (sender >= peers_.size() || sender == server_) continue;
      const bool was_of_other_version =
          std::exchange(peers_[sender].is_of_other_version, message->header.protocol != kProtocol);
      if (!peers_[sender].is_of_other_version) {
        on_message_(sender, message->data);
      } else if (!was_of_other_version) {
        spdlog::warn(
            "the daemon of server {} is ignored, since it is another version of block-daemon. Run "
            "the newer one on every server",
            sender);
      }
    } else {
      caller.awaits_reply = true;
      on_request_(id, *message);
    }
  }
  if (caller.connection.broken() || (has_hung_up && caller.awaits_reply)) callers_.erase(found);
}

void Network::reply(uint64_t id, const Header& header, std::string_view data) {
  const auto caller = callers_.find(id);
  if (caller == callers_.end()) return;
  Connection& connection = caller->second.connection;
  connection.send(header, data);
  caller->second.awaits_reply = false;
  if (connection.may_have_more() || connection.broken()) unread_.push_back(id);
}

void Network::send(uint32_t server, std::string_view message) {
  if (server >= peers_.size()) {
    return complain(
        fmt::format("`daemons` has no address for server {}. Add it, and start this "
                    "daemon again",
                    server));
  }
  Peer& peer = peers_[server];
  if (peer.connection.broken()) {
    const auto now = Clock::now();
    if (now < peer.dial_at) return;
    peer.dial_at = now + kRedialPause;
    peer.connection = Connection::dial(config_.daemons[server], config_.key_of(server));
    if (peer.connection.broken()) return;
    setsockopt(peer.connection.descriptor(), IPPROTO_TCP, TCP_USER_TIMEOUT,
               &kLongestUnacknowledgedMs, sizeof kLongestUnacknowledgedMs);
    watch(peer.connection.descriptor(), server, kEdges);
  }
  if (peer.connection.unsent_bytes() > kMostUnsentBytes) return;
  peer.connection.send({.kind = Kind::kOfLibrary, .sender = server_, .protocol = kProtocol},
                       message);
}

// Nothing comes back on this connection. Trying to receive shakes hands, sends, and finds its end.
void Network::tend(uint32_t server, uint32_t events) {
  Peer& peer = peers_[server];
  peer.connection.note_event((events & kHangUps) != 0);
  peer.connection.try_receive();
  if (peer.connection.met_stranger() && !std::exchange(peer.is_known_as_stranger, true)) {
    spdlog::warn("{}", about_stranger(server));
  }
}

void Network::complain(std::string_view trouble) {
  const auto now = Clock::now();
  if (now < complain_at_) return;
  complain_at_ = now + kComplaintPause;
  spdlog::warn("cannot make or take a connection: {}", trouble);
}

}  // namespace block
