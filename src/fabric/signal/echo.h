// Probes and their replies, as datagrams. No I/O.
//
// Whoever answers a probe keeps no state, so the pulse thread can. A probe is signed, and bears the
// start of its sender and a stamp. The reply repeats both, and so cannot be replayed. It is no
// longer than the probe, so a probe that is replayed from a false address amplifies nothing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "fabric/directory.h"
#include "fabric/inbox.h"
#include "fabric/secret_key.h"

namespace tenure::fabric {

class Echo {
 public:
  // The first byte of a datagram. Those of a SignalGuard begin with a lower one.
  static constexpr uint8_t kProbe = 2;
  static constexpr uint8_t kReply = 3;
  static constexpr size_t kMaxAnswerBytes = 40;
  static constexpr size_t kProbeBytes = 32 + kMaxAnswerBytes + kTagBytes;

  struct Header {
    uint32_t kind;
    uint16_t from;
    uint16_t to;
    uint64_t machine;  // The sender's.
    uint64_t start;    // This and the stamp are the prober's.
    int64_t stamp_ns;
  };

  Echo(const SecretKey& pod_key, ServerId self, uint64_t machine, uint64_t start);

  static bool is_echo(ByteView datagram) {
    return !datagram.empty() && (datagram[0] == kProbe || datagram[0] == kReply);
  }
  // Nothing, unless it is signed for this server.
  std::optional<Header> verify(ByteView datagram) const;

  Bytes probe(ServerId to, Instant now) const;
  Bytes reply(const Header& probe, ByteView answer) const;
  // For a reply that has been verified. Nothing, if it is repeated, overtaken or stale, or is from
  // a machine that has no place.
  std::optional<Arrival> accept(const Header& header, ByteView datagram, Instant now,
                                const Directory& directory);

 private:
  Bytes sign(const Header& header, ByteView payload) const;

  const SecretKey key_;
  const uint16_t self_;
  const uint64_t machine_;
  const uint64_t start_;
  absl::flat_hash_map<uint16_t, int64_t> newest_answered_;  // The stamp, by server.
};

}  // namespace tenure::fabric
