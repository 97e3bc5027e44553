#include "replica_failover_daemon.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <tenure/replica.h>

#include <cmath>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "base/descriptor.h"
#include "base/random.h"

namespace tenure {
namespace {

constexpr int kLoadPeriodMs = 2;
constexpr uint32_t kTtlMs = 5000;  // A victim's process goes silent too, so this never matters.
// A silent peer's messages are dropped beyond this.
constexpr size_t kMostUnsentBytes = 64 << 20;

struct FrameHeader {
  uint32_t sender = 0;
  uint32_t size = 0;
};

// The connections to and from the other daemons.
class Mesh {
 public:
  Mesh(Board& board, uint32_t self, int poller) : board_(board), self_(self), poller_(poller) {
    sockaddr_in address = loopback(0);
    socklen_t size = sizeof address;
    TENURE_CHECK(::bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), size) == 0);
    ::listen(listener_.get(), Board::kMostServers);
    ::getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    board.servers[self].port = ntohs(address.sin_port);
    watch(listener_.get(), EPOLLIN);
  }

  void watch(int descriptor, uint32_t events) const {
    epoll_event interest{.events = events, .data = {.fd = descriptor}};
    TENURE_CHECK(::epoll_ctl(poller_, EPOLL_CTL_ADD, descriptor, &interest) == 0);
  }

  void send(uint32_t to, std::string_view message) {
    Line& line = out_[to];
    if (!line.socket) line.socket = connect(to);
    if (line.bytes.size() > kMostUnsentBytes) return;
    const FrameHeader header{self_, static_cast<uint32_t>(message.size())};
    line.bytes.append(reinterpret_cast<const char*>(&header), sizeof header).append(message);
    flush(line);
  }

  // For a descriptor of this mesh that the poller has found ready.
  void serve(int descriptor, tenure_replica* replica) {
    if (descriptor == listener_.get()) {
      const int accepted = ::accept4(descriptor, nullptr, nullptr, SOCK_NONBLOCK);
      in_[accepted].socket = Descriptor(accepted);
      watch(accepted, EPOLLIN);
    } else if (const auto found = in_.find(descriptor); found != in_.end()) {
      receive(found->second, replica);
    } else {
      for (auto& [server, line] : out_) {
        if (line.socket.get() == descriptor) flush(line);
      }
    }
  }

 private:
  struct Line {
    Descriptor socket;
    std::string bytes;
  };

  static sockaddr_in loopback(uint16_t port) {
    return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  }

  Descriptor connect(uint32_t to) const {
    Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    const int yes = 1;
    ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    const sockaddr_in address = loopback(board_.servers[to].port);
    (void)::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
    watch(socket.get(), EPOLLOUT | EPOLLET);
    return socket;
  }

  static void flush(Line& line) {
    if (line.bytes.empty()) return;
    const auto sent = ::send(line.socket.get(), line.bytes.data(), line.bytes.size(), MSG_NOSIGNAL);
    line.bytes.erase(0, std::max<ssize_t>(sent, 0));
  }

  void receive(Line& line, tenure_replica* replica) {
    const ssize_t size = ::recv(line.socket.get(), buffer_.data(), buffer_.size(), 0);
    if (size == 0) return void(in_.erase(line.socket.get()));
    line.bytes.append(buffer_.data(), std::max<ssize_t>(size, 0));
    std::string_view rest = line.bytes;
    for (FrameHeader header; rest.size() >= sizeof header;) {
      std::memcpy(&header, rest.data(), sizeof header);
      if (rest.size() < sizeof header + header.size) break;
      TENURE_CHECK(
          !tenure_replica_receive(replica, header.sender, &rest[sizeof header], header.size));
      rest.remove_prefix(sizeof header + header.size);
    }
    line.bytes.erase(0, line.bytes.size() - rest.size());
  }

  Board& board_;
  const uint32_t self_;
  const int poller_;
  const Descriptor listener_{::socket(AF_INET, SOCK_STREAM, 0)};
  absl::flat_hash_map<uint32_t, Line> out_;  // By server.
  absl::flat_hash_map<int, Line> in_;        // By descriptor.
  std::vector<char> buffer_ = std::vector<char>(256 << 10);
};

class Daemon {
 public:
  Daemon(Board& board, uint32_t self, const Workload& workload)
      : board_(board),
        workload_(workload),
        mesh_(board, self, poller_.get()),
        random_(workload.seed * Board::kMostServers + self),
        payload_(workload.write_bytes, 'x') {
    while (!board.is_pod_up) std::this_thread::sleep_for(10ms);
    const tenure_replica_options options{
        .pod = {.address = board.servers[self].process.data(),
                .server = self,
                .ttl_ms = kTtlMs,
                .token = board.token.data(),
                .ca_file = board.ca_file[0] != 0 ? board.ca_file.data() : nullptr},
        .min_copies = workload.min_copies,
        .tells_events = true};
    replica_ = tenure_replica_open(&options);
    mesh_.watch(tenure_replica_fd(replica_), EPOLLIN);
  }

  int run() {
    for (std::array<epoll_event, 64> ready{};;) {
      const int count = ::epoll_wait(poller_.get(), ready.data(), ready.size(), kLoadPeriodMs);
      for (int place = 0; place < count; ++place) {
        const int descriptor = ready[place].data.fd;
        if (descriptor != tenure_replica_fd(replica_)) mesh_.serve(descriptor, replica_);
      }
      make_load();
      int got = 0;
      for (tenure_action action; (got = tenure_replica_next(replica_, &action)) > 0;)
        carry_out(action);
      if (got == 0) continue;
      fmt::print(stderr, "a daemon has ended: {}\n", tenure_replica_error(replica_));
      return 1;
    }
  }

 private:
  // A shard's data is its last write, and how many it has had.
  struct Copy {
    uint64_t writes = 0;
    std::string last;
    tenure_stamp stamp{};
    bool is_held = false;
    bool is_listed = false;  // In `held_`.
  };
  struct OpenCall {
    uint32_t shard = 0;
    bool is_after_fault = false;
    uint64_t writes_before = 0;
  };

  void write(uint32_t shard) {
    calls_[++last_call_] = {shard, board_.silent_since.load() != Instant(),
                            board_.shards[shard].writes};
    tenure_replica_write(replica_, last_call_, shard, payload_.data(), payload_.size());
  }

  // The chance of the nth shard is in proportion to 1 / n.
  void make_load() {
    const Instant now = clock_now();
    if (!board_.has_load || held_.empty()) load_due_ = now;
    const Duration gap = Duration(1s) / std::max(workload_.writes_per_second, 1U);
    for (; load_due_ < now; load_due_ += gap) {
      const double rank = std::pow(static_cast<double>(held_.size()), random_.fraction());
      const uint32_t shard = held_[static_cast<size_t>(rank) - 1];
      if (copies_[shard].is_held) write(shard);
    }
    if (board_.silent_since.load() == Instant() || std::exchange(has_seen_fault_, true)) return;
    for (const uint32_t shard : held_) {
      if (copies_[shard].is_held) write(shard);
    }
  }

  void carry_out(const tenure_action& action) {
    const std::string_view data(action.data, action.size);
    if (action.kind == TENURE_DO_SEND) mesh_.send(action.server, data);
    if (action.kind == TENURE_DO_ANSWER) take_answer(action);
    if (action.kind == TENURE_DO_NOTE) take_event(*action.event);
    if (action.kind < TENURE_DO_WRITE) return;
    Copy& copy = copies_[action.shard];
    if (action.has_stamp) copy.stamp = action.stamp;
    if (action.kind == TENURE_DO_WRITE) {
      ++copy.writes;
      copy.last = data;
    } else if (action.kind == TENURE_DO_ERASE) {
      copy.writes = 0;
      copy.last.clear();
    } else if (action.kind == TENURE_DO_APPLY_PIECE) {
      std::memcpy(&copy.writes, data.data(), sizeof copy.writes);
      copy.last = data.substr(sizeof copy.writes);
    }
    std::string result(reinterpret_cast<const char*>(&copy.writes), sizeof copy.writes);
    if (action.kind == TENURE_DO_READ_PIECE) result += copy.last;
    tenure_replica_finish(replica_, action.id, result.data(), result.size(), true);
  }

  // A write must count every write that was answered before it began.
  void take_answer(const tenure_action& action) {
    const OpenCall call = calls_.extract(action.id).mapped();
    Board::Shard& row = board_.shards[call.shard];
    if (action.outcome != TENURE_DONE) return;
    uint64_t writes = 0;
    std::memcpy(&writes, action.data, sizeof writes);
    if (writes <= call.writes_before) ++board_.wrong_answers;
    for (uint64_t known = row.writes; known < writes;)
      row.writes.compare_exchange_weak(known, writes);
    if (call.is_after_fault && row.written_at.load() == Instant()) row.written_at = clock_now();
  }

  void take_event(const tenure_event& event) {
    if (event.kind == TENURE_LOST) copies_[event.shard].is_held = false;
    if (event.set.count == 0) return;
    Board::Shard& row = board_.shards[event.shard];
    row.members = event.set.count;
    if (event.kind == TENURE_DECIDED || event.kind == TENURE_REFUSED) {
      if (row.written_at.load() == Instant()) row.answered_at = clock_now();
    }
    if (event.kind != TENURE_GAINED) return;
    if (row.written_at.load() == Instant()) row.gained_at = clock_now();
    std::copy_n(event.homes, row.homes.size(), row.homes.begin());
    Copy& copy = copies_[event.shard];
    copy.is_held = true;
    if (!std::exchange(copy.is_listed, true)) held_.push_back(event.shard);
    write(event.shard);
  }

  Board& board_;
  const Workload workload_;
  const Descriptor poller_{::epoll_create1(0)};
  Mesh mesh_;
  Random random_;
  const std::string payload_;
  tenure_replica* replica_ = nullptr;

  absl::flat_hash_map<uint32_t, Copy> copies_;
  std::vector<uint32_t> held_;  // Now or earlier.
  absl::flat_hash_map<uint64_t, OpenCall> calls_;
  uint64_t last_call_ = 0;
  Instant load_due_;
  bool has_seen_fault_ = false;
};

}  // namespace

int run_daemon(Board& board, uint32_t server, const Workload& workload) {
  return Daemon(board, server, workload).run();
}

}  // namespace tenure
