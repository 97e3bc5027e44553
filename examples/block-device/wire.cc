#include "wire.h"

#include <netinet/tcp.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <poll.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <utility>

namespace block {
namespace {

// What precedes a message's data.
struct Frame {
  Header header;
  uint64_t data_bytes = 0;
};

// One message of the library has the writes of many volumes.
constexpr size_t kMostLibraryBytes = size_t{4} << 30;
constexpr size_t kChallengeBytes = 32;
constexpr size_t kAnswerBytes = 32;
constexpr int kProbeAfterS = 5;  // So that a peer that has lost power frees its place in a minute.

// It names the end that gives it, so that nobody can hand an end its own answer back. The number
// rises when `Frame` changes, so that programs which would misread each other never talk.
std::string answer(const std::string& key, bool is_dialer, const std::string& own_challenge,
                   const std::string& other_challenge) {
  const std::string text = (is_dialer ? "dialer" : "daemon 4") + own_challenge + other_challenge;
  std::string hash(kAnswerBytes, '\0');
  if (!HMAC(EVP_sha256(), key.data(), key.size(), reinterpret_cast<const uint8_t*>(text.data()),
            text.size(), reinterpret_cast<uint8_t*>(hash.data()), nullptr)) {
    std::abort();
  }
  return hash;
}

}  // namespace

Connection::Connection(int socket, std::string key, bool is_dialer)
    : socket_(socket), key_(std::move(key)), is_dialer_(is_dialer), challenge_(kChallengeBytes, 0) {
  const int on = 1;
  setsockopt(socket_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(socket_, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
  setsockopt(socket_, IPPROTO_TCP, TCP_KEEPIDLE, &kProbeAfterS, sizeof kProbeAfterS);
  setsockopt(socket_, IPPROTO_TCP, TCP_KEEPINTVL, &kProbeAfterS, sizeof kProbeAfterS);
  if (getrandom(challenge_.data(), kChallengeBytes, 0) != kChallengeBytes) close();
  unsent_ = challenge_;
}

Connection Connection::accepted(int socket, std::string key) {
  return {socket, std::move(key), /*is_dialer=*/false};
}

Connection Connection::dial(const sockaddr_in& address, std::string key) {
  Connection connection(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        std::move(key), /*is_dialer=*/true);
  // It ends with a reset. An orderly end would hold its port for a minute, and volumes that wait
  // and try again would use them all up.
  const linger reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(connection.socket_, SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  const auto* peer = reinterpret_cast<const sockaddr*>(&address);
  if (connect(connection.socket_, peer, sizeof address) < 0 && errno != EINPROGRESS) {
    connection.close();
  }
  return connection;
}

Connection& Connection::operator=(Connection&& other) noexcept {
  std::swap(socket_, other.socket_);
  key_ = std::move(other.key_);
  is_dialer_ = other.is_dialer_;
  is_drained_ = other.is_drained_;
  has_hung_up_ = other.has_hung_up_;
  stage_ = other.stage_;
  challenge_ = std::move(other.challenge_);
  held_ = std::move(other.held_);
  unsent_ = std::move(other.unsent_);
  received_ = std::move(other.received_);
  return *this;
}

void Connection::close() {
  if (!broken()) ::close(std::exchange(socket_, -1));
}

void Connection::send(const Header& header, std::string_view data) {
  if (broken()) return;
  const Frame frame{header, data.size()};
  std::string& queue = trusted() ? unsent_ : held_;
  queue.append(reinterpret_cast<const char*>(&frame), sizeof frame).append(data);
  flush();
}

void Connection::flush() {
  if (broken() || unsent_.empty()) return;
  const ssize_t sent = ::send(socket_, unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) close();
  if (sent > 0) unsent_.erase(0, sent);
}

std::optional<Message> Connection::try_receive() {
  while (true) {
    shake_hands();
    flush();
    if (broken() || !unsent_.empty()) return std::nullopt;
    if (auto message = take_message()) return message;
    if (is_drained_) return std::nullopt;
    std::array<char, kMostBytes / 4> bytes;
    const ssize_t got = recv(socket_, bytes.data(), bytes.size(), MSG_DONTWAIT);
    is_drained_ = got < std::ssize(bytes) && !has_hung_up_;
    if (got < 0 && errno == EAGAIN) return std::nullopt;
    if (got <= 0) close();
    if (got > 0) received_.append(bytes.data(), got);
  }
}

void Connection::note_event(bool has_hung_up) {
  is_drained_ = false;
  has_hung_up_ |= has_hung_up;
}

void Connection::shake_hands() {
  if (trusted() || broken() || received_.size() < kChallengeBytes) return;
  const std::string theirs = received_.substr(0, kChallengeBytes);
  if (std::exchange(stage_, Stage::kAnswered) == Stage::kChallenged) {
    unsent_ += answer(key_, is_dialer_, challenge_, theirs);
  }
  if (received_.size() < kChallengeBytes + kAnswerBytes) return;
  const std::string right = answer(key_, !is_dialer_, theirs, challenge_);
  if (CRYPTO_memcmp(right.data(), &received_[kChallengeBytes], kAnswerBytes) != 0) {
    stage_ = Stage::kRejected;
    return close();
  }
  received_.erase(0, kChallengeBytes + kAnswerBytes);
  unsent_ += std::exchange(held_, {});
  stage_ = Stage::kTrusted;
}

std::optional<Message> Connection::take_message() {
  Frame frame;
  if (!trusted() || received_.size() < sizeof frame) return std::nullopt;
  std::memcpy(&frame, received_.data(), sizeof frame);
  const bool is_of_library = frame.header.kind == Kind::kOfLibrary;
  if (frame.data_bytes > (is_of_library ? kMostLibraryBytes : kMostBytes)) close();
  if (broken() || received_.size() < sizeof frame + frame.data_bytes) return std::nullopt;
  Message message{frame.header, received_.substr(sizeof frame, frame.data_bytes)};
  received_.erase(0, sizeof frame + frame.data_bytes);
  return message;
}

std::optional<Message> Connection::receive(std::chrono::steady_clock::time_point deadline,
                                           int alarm) {
  using std::chrono::milliseconds;
  for (bool has_rung = false;;) {
    if (auto message = try_receive()) return message;
    const auto left = std::chrono::ceil<milliseconds>(deadline - std::chrono::steady_clock::now());
    if (broken() || has_rung || left <= milliseconds(0)) return std::nullopt;
    const short events = unsent_.empty() ? POLLIN : POLLOUT;
    std::array<pollfd, 2> both{
        {{.fd = socket_, .events = events}, {.fd = alarm, .events = POLLIN}}};
    poll(both.data(), both.size(), static_cast<int>(left.count()));
    if (both[0].revents != 0) note_event(/*has_hung_up=*/false);
    has_rung = both[1].revents != 0;
  }
}

std::string about_stranger(uint32_t server) {
  return "the daemon of server " + std::to_string(server) +
         " has another secret, or is of another release. Give all daemons and gateways the same";
}

}  // namespace block
