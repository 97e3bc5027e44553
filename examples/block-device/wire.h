// What gateways and storage daemons say to each other: requests and replies over TCP, one at a
// time, between two ends that have shown each other that they hold the key.
#pragma once

#include <netinet/in.h>

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "writer.h"

namespace block {

inline constexpr uint32_t kMostBytes = 256 << 10;  // In one read or write.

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
// or a primary has found writes in its file that the volume lacks. A file that is cut short is
// spared too, and its version is given as zero.
inline constexpr char kFileIsSpared[] = "spared";

enum class Kind : uint32_t {
  // From a gateway to a primary. A write is done only if it names the present `writer`.
  kClientRead,  // Of no bytes, it is an opening: its connection notes the writer in the reply.
  kClientWrite,
  // From a primary to a copy.
  // Obey only this connection, whose primary has `version.epoch`. Gives the version, and the place
  // of the last write that it counts, if the copy knows that.
  kFence,
  kRead,    // Of no bytes, it only shows that the primary has not been fenced out.
  kDigest,  // Gives a hash of the bytes.
  kWrite,   // Store the bytes, if any, and the version and writer, unless the version is 0.
  // Replies.
  kDone,
  kRefused,
  // Nothing was written, since the request did not name the present writer. Gives the bytes that
  // the write would have replaced.
  kOtherWriter,
  // A reply: the volume's number now belongs to one that was born later.
  kDeleted,
  // From a primary to a copy: mark its file as one that must not be refilled.
  kSpare,
  // From block-preempt to a primary: raise the writer number, if `writer.key` is the present key.
  kPreempt,
  // A reply: the request goes beyond the end of the volume, as that daemon has it.
  kBeyondEnd,
};

// It travels as it lies in memory, so all machines must have one byte order.
struct Header {
  Kind kind = Kind::kRefused;
  uint32_t volume = 0;  // In a request.
  union {
    uint64_t offset = 0;
    uint64_t inherited;  // In a primary's reply: the count of writes that its tenure began with.
  };
  uint32_t length = 0;  // To read, or to digest.
  union {
    uint32_t restarted = 0;  // In the reply to kFence: 1 if its files may be old. See copy.h.
    uint32_t label_first;    // In kWrite: 1 if the version and writer must be durable first.
  };
  Version version;
  uint64_t born = 0;  // In a request: that of the volume.
  Writer writer;      // It goes with `version`. A request to a primary has the one to be followed.
  union {
    uint64_t connection = 0;  // In kClientWrite: the id of the client's connection.
    uint64_t new_key;         // In kPreempt.
  };
};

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
  // The other end has answered the challenge wrongly: it has another secret, or another `Header`.
  bool met_stranger() const { return stage_ == Stage::kRejected; }
  // These two never wait. Nothing is received while anything is unsent, which bounds the queues.
  void send(const Message& message);
  std::optional<Message> try_receive();
  // Waits until a message comes or the connection breaks. `give_up` is asked every millisecond.
  std::optional<Message> receive(const std::function<bool()>& give_up = {});
  // Waits until try_receive() has work to do on one of them. -1: for any length of time.
  static void wait(const std::vector<Connection*>& connections, int timeout_ms);

 private:
  enum class Stage { kChallenged, kAnswered, kTrusted, kRejected };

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
