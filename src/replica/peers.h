#pragma once

#include "replica/identity.h"
#include "replica/output.h"
#include "replica/shard.h"

namespace tenure::replica {

struct Peer {
  uint64_t run = 0;
  Tick pinged_at = 0;
  Tick dead_at = 0;  // When the pod last called it dead.
  // Of the pings that a primary sends when a copy is silent, and of the last reply to any ping.
  std::optional<Tick> probed_at;
  std::optional<Tick> replied_at;
  std::optional<Tick> refused_at;  // When the user was last told why its messages are refused.
  bool is_pinged = false;          // These two are for this step's greeting.
  bool is_owed_reply = false;
  uint32_t message = 0;  // 1 more than the place of this step's message to it. 0: there is none.
  // It rises when the peer restarts, dies, returns or falls silent. Its idle copies are then
  // checked.
  uint8_t changes = 0;
  uint8_t unanswered_pings = 0;
  bool is_dead = false;    // By the pod's word, until it is heard from well after that.
  bool is_needed = false;  // Some tenure has named it since the last pings.

  bool seems_away() const { return unanswered_pings >= 2; }
};

// The other servers, and this step's message to each.
class Peers {
 public:
  Peers(uint64_t run, std::vector<Message>& messages)
      : greeting_{.run = run}, messages_(messages) {}

  // The reference lasts until a peer with a higher id is named.
  Peer& operator[](ServerId server) {
    if (server.value >= peers_.size()) peers_.resize(server.value + 1);
    return peers_[server.value];
  }

  void send(ServerId to, const Ask& ask, const Data& data);
  void send(ServerId to, const Report& report, const Data& data);
  void hear(ServerId from, const Greeting& greeting, Tick now);
  // Only a reply shows that a peer whose copies are all idle has restarted, or is cut off.
  void ping_the_needed(Tick now, Tick period, ServerId self);
  // Pings it, unless that was done within the period.
  void probe(ServerId server, Tick now, Tick period);
  // Writes the greetings. The messages are then the user's.
  void end_step(const Identity& own);

 private:
  Message& message_to(ServerId to);
  void introduce(const Identity& own);

  Greeting greeting_;
  std::vector<Message>& messages_;
  std::vector<Peer> peers_;
};

}  // namespace tenure::replica
