// Keeps datagrams from being forged or replayed, without a connection or a clock. No I/O.
//
// A process draws a random cookie for each sender, and takes only signed signals that bear it, each
// numbered above the sender's last. It answers a signed signal that lacks the cookie with the
// cookie and that last number, and the sender sends again. The format is in ../README.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <variant>

#include "fabric/directory.h"
#include "fabric/inbox.h"
#include "fabric/secret_key.h"
#include "pod/world.h"

namespace tenure::fabric {

class SignalGuard {
 public:
  static constexpr size_t kMaxDatagramBytes = 40 + pod::kMaxSignalBytes + kTagBytes;

  // What a datagram turns out to be.
  struct Forged {};
  struct Useless {};  // Repeated, overtaken, stale, or from a machine that has no place.
  struct Answer {
    ServerId to;
    std::vector<Bytes> datagrams;
  };
  using Verdict = std::variant<Forged, Useless, Answer, Arrival>;

  SignalGuard(const SecretKey& pod_key, ServerId self, uint32_t servers, Instant now,
              uint64_t machine = 0);
  void admit(uint32_t servers) { servers_ = servers; }

  Bytes wrap(ServerId to, Frame signal);
  Verdict unwrap(ByteView datagram, Instant now, const Directory& directory = {});

 private:
  struct Header;
  struct Sending {
    uint64_t cookie = 0;
    uint64_t number = 0;
    Instant cookie_as_of = kLongAgo;
    std::vector<Frame> recent;  // To send again if the cookie turns out to be wrong.
  };
  struct Receiving {
    uint64_t cookie = random_number() | 1;
    uint64_t number = 0;
    Freshness freshness;
  };

  Bytes sign(const Header& header, ByteView payload) const;
  Bytes wrap_next(ServerId to, Sending& sending, const Frame& signal) const;
  Verdict on_signal(const Header& header, ByteView payload, Instant now);
  Verdict on_cookie(const Header& header, Instant now);

  const SecretKey key_;
  const uint16_t self_;
  const uint64_t machine_;
  uint32_t servers_;
  const Instant started_;
  absl::flat_hash_map<ServerId, Sending> sending_;
  absl::flat_hash_map<ServerId, Receiving> receiving_;
};

}  // namespace tenure::fabric
