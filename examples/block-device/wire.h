// What gateways and storage daemons say to each other over TCP, once both ends have shown that they
// hold the key.
#pragma once

#include <netinet/in.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "label.h"

namespace block {

inline constexpr uint32_t kMostBytes = 256 << 10;  // In one read or write.

// Raise it when writes or the pieces of a fill change their form or their effect. The library's own
// version does not cover those, since a daemon may run with a newer library than it was built with.
inline constexpr uint32_t kProtocol = 1;

enum class Kind : uint32_t {
  // From a gateway to a primary.
  kRead,     // Of no bytes, it is an opening: its connection notes the writer in the reply.
  kWrite,    // It is done only if it names the present `writer` and `ticket`.
  kPreempt,  // Raise the writer number, if `writer.key` is the present key.
  // Replies.
  kDone,
  kRefused,  // Ask again, here or elsewhere. A write may have been done.
  // Nothing was written, since the request did not name the present writer. Gives the bytes that
  // the write would have replaced.
  kOtherWriter,
  kDeleted,    // The volume's number now belongs to one that was born later.
  kBeyondEnd,  // The request goes beyond the end of the volume, as that daemon has it.
  // From one daemon to another, with no reply. The data is a message of the replica library.
  kOfLibrary,
  kLabel,  // From a daemon that is to delete its file, to the primary. The reply has the Label.
  kStale,  // A reply. Nothing was written, since the request did not name the present ticket.
};

// It changes with each opening and each primary, so a try that was sent before an opening is never
// written after it. Only a gateway that still runs can send the write again with the new one.
struct Ticket {
  uint64_t token;     // The primary's. 0: the write names no ticket.
  uint64_t openings;  // As the primary's daemon counts them.
};

// It travels as it lies in memory, so all machines must have one byte order.
struct Header {
  Kind kind = Kind::kRefused;
  union {
    uint32_t volume = 0;  // In a request.
    uint32_t sender;      // In kOfLibrary.
  };
  union {
    uint64_t offset = 0;
    uint64_t inherited;  // In a reply: the count of writes that the primary's tenure began with.
  };
  union {
    uint32_t length = 0;
    uint32_t protocol;  // In kOfLibrary: the sender's kProtocol.
  };
  // A primary fills these two in before it hands a write to the copies.
  uint16_t follows_opening = 0;  // 1: a connection may have noted the writer that it replaces.
  uint16_t unanswered = 0;       // How many earlier writes have yet to be answered.
  union {
    Version version{};  // In a reply.
    Ticket ticket;      // In kWrite.
  };
  union {
    uint64_t born = 0;  // In a request: that of the volume.
    uint64_t openings;  // In a reply. With the version's epoch, it makes the present ticket.
  };
  Writer writer;  // In a reply the present one, and in a request the one to follow.
  union {
    uint64_t connection = 0;  // In kWrite: the id of the client's connection.
    uint64_t new_key;         // In kPreempt.
    uint64_t opened_us_ago;   // In a reply: the age of the last opening at that daemon.
  };

  bool is_opening() const { return kind == Kind::kRead && length == 0; }
  bool is_for_writing() const { return kind == Kind::kWrite || kind == Kind::kPreempt; }
  bool has_ticket() const { return kind == Kind::kWrite && ticket.token != 0; }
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
  int descriptor() const { return socket_; }
  size_t unsent_bytes() const { return held_.size() + unsent_.size(); }
  bool trusted() const { return stage_ == Stage::kTrusted; }
  // The other end has answered the challenge wrongly: it has another secret, or another `Header`.
  bool met_stranger() const { return stage_ == Stage::kRejected; }
  // These two never wait. Nothing is received while anything is unsent, which bounds the queues.
  void send(const Header& header, std::string_view data);
  // Once it has emptied the socket, it reads that again only after note_event().
  std::optional<Message> try_receive();
  void note_event(bool has_hung_up);
  bool may_have_more() const { return !is_drained_ || !received_.empty(); }
  // Waits until a message comes, the connection breaks, or the descriptor `alarm` is readable.
  std::optional<Message> receive(std::chrono::steady_clock::time_point deadline, int alarm = -1);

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
  bool is_drained_ = false;
  bool has_hung_up_ = false;  // No further event will tell of the end that follows its last bytes.
  Stage stage_ = Stage::kChallenged;
  std::string challenge_;  // This end's.
  std::string held_;       // Messages that wait for the handshake.
  std::string unsent_;
  std::string received_;
};

// For the log, once a connection to that server's daemon has met a stranger.
std::string about_stranger(uint32_t server);

}  // namespace block
