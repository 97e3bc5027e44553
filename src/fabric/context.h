#pragma once

#include <memory>
#include <set>

#include "base/clock.h"
#include "fabric/address_book.h"
#include "fabric/config.h"
#include "fabric/faults.h"
#include "fabric/gauges/gauges.h"
#include "fabric/link/identity.h"
#include "fabric/loop/loop.h"
#include "fabric/secret_key.h"
#include "fabric/socket.h"

namespace tenure::fabric {

// What all the parts of one program's fabric share.
struct Context {
  static Result<std::unique_ptr<Context>> open(const Config& config, Half half);

  uint32_t servers() const { return static_cast<uint32_t>(config.servers.size()); }
  // A memory host is not told of servers that are added, and goes by the pod's key alone.
  uint32_t ids_admitted() const { return half == Half::kMemory ? kMaxServers : servers(); }
  const Endpoint& endpoint() const { return config.servers[config.self.value].of(half); }
  uint16_t protocol_with(Half listener) const {
    return listener == Half::kMemory ? kHostProtocol : config.protocol;
  }
  // Datagrams have no handshake, so those of another protocol fail their signatures instead.
  SecretKey datagram_key() const { return key.derive(fmt::format("protocol {}", config.protocol)); }
  bool on_this_machine(const SocketAddress& peer) const;

  // Logs a warning, but not often. Says whether it did.
  bool complain(std::string_view complaint);
  // Likewise, and counts a stranger. It may cause as many as it likes, and hides no complaint.
  void refuse(const SocketAddress& peer, std::string_view why);

  Config config;  // Only its list of servers and its directory change.
  const Half half;
  const SecretKey key;
  const SocketAddress own_address;
  SocketAddress listen_address;
  const GaugeFile gauges;
  Faults faults;
  Loop loop;
  AddressBook addresses;
  // As it was at the start. The map that retires this process gives its id another.
  const std::string introduced_as = endpoint().text();
  Start start{random_number(), wall_now()};
  bool is_for_pulses = false;          // It is the second context of a process: see PulseThread.
  std::optional<Dismissal> dismissal;  // From a peer. The program must stop.
  StartsSeen starts_seen;
  std::set<uint64_t> dialled_links;  // By name, until they close.
  uint32_t links = 0;                // Open now.
  uint32_t ring_links = 0;
  // Of a process: the servers whose link has closed, or whose host has told of an exit, since its
  // last step.
  std::set<ServerId> closed;
  Instant next_redial = kLongAgo;  // The first turn that no Dialer of this thread has yet.
  Instant next_complaint = kLongAgo;
  Instant next_refusal = kLongAgo;  // That is logged.
};

Result<> watch_for_input(const Descriptor& socket, Poller::Watch& watch);

}  // namespace tenure::fabric
