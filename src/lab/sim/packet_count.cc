#include "lab/sim/packet_count.h"

#include <algorithm>

namespace tenure::sim {
namespace {

// As in the fabric's Dialer.
constexpr Duration kSilenceThatClosesLink = 500ms;
// From each end: TCP's own, the hello, the proof, the introduction, and an acknowledgement.
constexpr uint64_t kPacketsInHandshake = 5;

}  // namespace

void PacketCount::note_frame(ServerId from, ServerId to, uint64_t link, bool is_reply, bool arrives,
                             Instant now) {
  if (!is_reply) {
    Connection& connection = connections_[link];
    if (connection.silent_since < now - kSilenceThatClosesLink) connection.is_open = false;
    connection.silent_since = arrives ? kNever : std::min(connection.silent_since, now);
    if (!connection.is_open) {
      of(from).dials += arrives ? kPacketsInHandshake : 1;
      if (!arrives) return;
      of(to).dials += kPacketsInHandshake;
      connection.is_open = true;
    }
  }
  ++of(from).frames;
  of(to).acks += arrives;
}

PacketCount::Packets& PacketCount::of(ServerId server) {
  if (server.value >= sent_.size()) sent_.resize(server.value + 1);
  return sent_[server.value];
}

PacketCount::Packets PacketCount::sum() const {
  Packets sum;
  for (const Packets& sent : sent_) {
    sum = {sum.datagrams + sent.datagrams, sum.frames + sent.frames, sum.acks + sent.acks,
           sum.dials + sent.dials};
  }
  return sum;
}

}  // namespace tenure::sim
