// What gateways and storage daemons say to each other: requests and replies over TCP, one at a
// time, between two ends that have shown each other that they hold the key.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <chrono>
#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

namespace block {

inline constexpr uint32_t kMostBytes = 256 << 10;  // In one read or write.

// A write that is to follow this count is never done. With it a gateway asks, for a client that has
// left, whether the volume takes writes again.
inline constexpr uint64_t kNoCount = UINT64_MAX;

inline constexpr std::chrono::milliseconds kReportPause{250};  // Between two of kAttached.

// How far a copy has come. Every copy begins at zero. It lies in the copy's file as it does here.
struct Version {
  uint64_t epoch = 0;   // The token of the last primary that changed it or took it over.
  uint64_t writes = 0;  // How many the volume has had, under all its primaries.
  uint64_t set = 0;     // The pod's version of the last set of candidates that it was in.

  friend bool operator==(Version, Version) = default;
  friend auto operator<=>(Version a, Version b) {
    return std::tie(a.epoch, a.set, a.writes) <=> std::tie(b.epoch, b.set, b.writes);
  }
};

// The data of a reply to a fence, once an operator has given up the copy's former disk,
inline constexpr char kDiskIsLost[] = "lost";
// or a primary has vouched for its file,
inline constexpr char kFileIsRecent[] = "recent";
// or has found writes in it that the volume lacks. A file that is cut short is spared too, and its
// version is given as zero.
inline constexpr char kFileIsSpared[] = "spared";

enum class Kind : uint32_t {
  // From a gateway to a primary. A write names the count of writes that it is to follow, and has
  // its client's id in place of `version.set`.
  kClientRead,
  kClientWrite,
  // From a primary to a copy.
  // Obey only this connection, whose primary has `version.epoch`. Gives the version, and the place
  // of the last write that it counts, if the copy knows that.
  kFence,
  kRead,    // Of no bytes, it only shows that the primary has not been fenced out.
  kDigest,  // Gives a hash of the bytes.
  kWrite,   // Store the bytes, if any, and then the version, unless that is zero.
  // Replies.
  kDone,
  kRefused,
  // Nothing was written, since the count or the ticket is not the present one. Gives the bytes that
  // the write would have replaced.
  kOtherVersion,
  // From a primary to a copy: its file is of the pod's present set. Answered as a fence is.
  kVouch,
  // A reply: the volume's number now belongs to one that was born later.
  kDeleted,
  // From a primary to a copy: mark its file as one that must not be refilled.
  kSpare,
  // From a gateway to a primary, about the client `writer`. `version.writes` is the count of its
  // last write, or 0, and `version.epoch` the microseconds since it attached.
  kAttached,
  // Gets kOtherVersion if that client has a successor. `version.set` is 1 if it is remote.
  kAskForTurn,
  kDetached,
};

inline bool is_report(Kind kind) { return kind == Kind::kAttached || kind == Kind::kDetached; }

// It travels as it lies in memory, so all machines must have one byte order.
struct Header {
  Kind kind = Kind::kRefused;
  union {
    uint32_t volume = 0;   // In a request.
    uint32_t last_writer;  // In a reply with a version: the client that wrote last. 0: unknown.
  };
  union {
    uint64_t offset = 0;
    uint64_t inherited;  // In a primary's reply: the count of writes that its tenure began with.
  };
  union {
    uint32_t length = 0;     // To read, or to digest.
    uint32_t ticket_age_ms;  // In a primary's reply.
  };
  union {
    uint32_t restarted = 0;  // In the reply to kFence: 1 if its files may be old. See copy.h.
    // In a primary's reply, and in a write that depends on it. It is odd. A copy is given it in
    // kRead, and gives it back with its age in the reply to kWrite.
    uint32_t ticket;
    uint32_t is_arrival;  // In kClientRead: 1 to change the ticket, as a successor must.
    uint32_t writer;      // In kWrite: as `last_writer`.
  };
  Version version;
  union {
    uint64_t born = 0;  // In a request: that of the volume.
    uint64_t quiet_ms;  // In a reply with a version: its last write is at least this old.
  };
};

// An age, as a header has it.
inline uint32_t ms_since(std::chrono::steady_clock::time_point then) {
  return std::min<int64_t>((std::chrono::steady_clock::now() - then) / std::chrono::milliseconds(1),
                           UINT32_MAX);
}

struct Message {
  Header header;
  std::string data;
};

// One TCP connection. After any error it is broken for good, and receives nothing more.
//
// Each end begins with a random challenge, and answers the other's with an HMAC under `key`. No
// message leaves or is taken until the other's answer is right.
class Connection {
 public:
  Connection() = default;
  static Connection accepted(int socket, std::string key);
  // It does not wait. Whatever is sent meanwhile leaves once the peer has answered.
  static Connection dial(const sockaddr_in& address, std::string key);
  Connection(Connection&& other) noexcept { *this = std::move(other); }
  Connection& operator=(Connection&& other) noexcept;
  ~Connection() { close(); }

  bool broken() const { return socket_ < 0; }
  bool trusted() const { return stage_ == Stage::kTrusted; }
  // These two never wait. Nothing is received while anything is unsent, which bounds the queues.
  void send(const Message& message);
  std::optional<Message> try_receive();
  // Waits until a message comes or the connection breaks. `give_up` is asked every millisecond.
  std::optional<Message> receive(const std::function<bool()>& give_up = {});
  // Waits until try_receive() has work to do on one of them. -1: for any length of time.
  static void wait(const std::vector<Connection*>& connections, int timeout_ms);

 private:
  enum class Stage { kChallenged, kAnswered, kTrusted };

  Connection(int socket, std::string key, bool is_dialer);
  void shake_hands();
  std::optional<Message> take_message();
  void flush();
  void close();

  int socket_ = -1;
  std::string key_;
  bool is_dialer_ = false;
  Stage stage_ = Stage::kChallenged;
  std::string challenge_;  // This end's.
  std::string held_;       // Messages that wait for the handshake.
  std::string unsent_;
  std::string received_;
};

}  // namespace block
