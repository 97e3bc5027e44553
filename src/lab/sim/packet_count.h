#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace tenure::sim {

// The packets that each server's machine would send for what the wire carries, with the
// acknowledgements and dials that connections add. It errs upwards: no two frames share a packet,
// and each frame for a peer without a link counts as a dial. It changes nothing in a run.
class PacketCount {
 public:
  struct Packets {
    uint64_t datagrams = 0;
    uint64_t frames = 0;
    uint64_t acks = 0;
    uint64_t dials = 0;  // With their handshakes.
    uint64_t all() const { return datagrams + frames + acks + dials; }
  };

  void note_datagram(ServerId from) { ++of(from).datagrams; }
  // `link` tells the connections of a pod apart. A reply goes back on one that is open.
  void note_frame(ServerId from, ServerId to, uint64_t link, bool is_reply, bool arrives,
                  Instant now);

  Packets& of(ServerId server);
  Packets sum() const;

 private:
  struct Connection {
    bool is_open = false;
    Instant silent_since = kNever;
  };

  std::vector<Packets> sent_;
  absl::flat_hash_map<uint64_t, Connection> connections_;
};

}  // namespace tenure::sim
