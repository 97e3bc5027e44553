#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "config.h"
#include "wire.h"

namespace block {

// All of a daemon's connections, on one thread. Gateways and other daemons call it, and it calls
// each other daemon once, to carry the library's messages there. Only turn() ever waits.
class Network {
 public:
  // A caller's next request is not read until this one has had its reply.
  using OnRequest = std::function<void(uint64_t caller, const Message& request)>;
  using OnMessage = std::function<void(uint32_t server, std::string_view message)>;

  // Throws if the daemon's address is taken. It has at most so many `callers`.
  Network(const Config& config, uint32_t server, size_t callers, OnRequest on_request,
          OnMessage on_message);

  void wake_while_readable(int descriptor);
  void wake_for_each_write(int descriptor);  // Nobody need read it.
  void listen();                             // Until then callers are refused, and so do not wait.

  // Waits until a connection has something, or one of those descriptors wakes it.
  void turn();
  // These two lose what they cannot send.
  void reply(uint64_t caller, const Header& header, std::string_view data = {});
  void send(uint32_t server, std::string_view message);

 private:
  using Clock = std::chrono::steady_clock;
  struct Caller {
    Connection connection;
    bool awaits_reply = false;
  };
  struct Peer {
    Connection connection;
    Clock::time_point dial_at;
    bool is_known_as_stranger = false;
    bool is_of_other_version = false;  // By its last message.
  };
  struct Handshake {
    uint64_t caller = 0;
    Clock::time_point deadline;
  };

  void watch(int descriptor, uint64_t id, uint32_t events) const;
  void accept_callers();
  void end_handshakes(bool needs_room);
  void serve(uint64_t id, uint32_t events);  // As the poller gives them.
  void tend(uint32_t server, uint32_t events);
  void complain(std::string_view trouble);

  const Config& config_;
  const uint32_t server_;
  const size_t most_callers_;
  const OnRequest on_request_;
  const OnMessage on_message_;
  const int poller_;
  const int listener_;
  std::vector<Peer> peers_;  // By server, which is also their id in the poller.
  std::unordered_map<uint64_t, Caller> callers_;
  uint64_t last_caller_ = UINT32_MAX;
  std::deque<Handshake> handshakes_;  // Oldest first. Some may be over.
  std::vector<uint64_t> unread_;      // Callers that may have more than the poller will say.
  Clock::time_point complain_at_;
};

}  // namespace block
