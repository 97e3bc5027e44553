#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <vector>

#include "lab/sim/harness.h"
#include "lab/sim/packet_count.h"

namespace tenure::sim {

enum class Traffic : uint8_t { kMessage, kSignal, kRequest, kReply };

// The picked servers lose contact with the rest. A process keeps in touch with its own memory.
struct Cut {
  std::vector<bool> picked;  // By server.
  bool messages = true;
  bool memory = true;
  bool one_way = false;             // Only what the picked ones send is lost.
  std::vector<ServerId> only_from;  // Not empty: they lose contact with these, and no others.
  bool spares_signals = false;      // Of the messages, only those over connections are lost.
  bool spares_connections = false;  // Of the messages, only datagrams are lost.
};

// What happens to everything that one server sends or serves.
struct Link {
  Duration delay{};
  Duration jitter{};  // A further delay, of up to this much.
  double loss = 0;
  friend bool operator==(const Link&, const Link&) = default;
};

// Decides whether and when whatever travels between servers arrives.
class Wire {
 public:
  using CutId = std::list<Cut>::iterator;

  explicit Wire(Harness& harness) : harness_(harness), links_(harness.layout.servers()) {}

  // Runs `deliver` later: usually once, but in bad conditions never or twice.
  template <typename Deliver>
  void carry(Traffic traffic, ServerId from, ServerId to, Deliver deliver) {
    const Fate fate = decide(traffic, from, to);
    if (packets && from != to) count(traffic, from, to, fate.arrives.has_value());
    clear_at_ =
        std::max({clear_at_, fate.arrives.value_or(clear_at_), fate.again.value_or(clear_at_)});
    if (fate.again) harness_.scheduler.at(*fate.again, deliver);
    if (fate.arrives) harness_.scheduler.at(*fate.arrives, std::move(deliver));
  }

  // When the last of what is on its way will arrive.
  Instant clear_at() const { return clear_at_; }

  void add_server() { links_.emplace_back(); }
  void set_stormy(bool stormy) { stormy_ = stormy; }
  bool is_stormy() const { return stormy_; }
  CutId cut(Cut cut);
  void heal(CutId cut);
  bool is_parted(ServerId process, ServerId memory) const {
    return severed(Traffic::kRequest, process, memory) || severed(Traffic::kReply, memory, process);
  }
  void degrade(ServerId server, Link link);
  void slow(ServerId server, Duration by) { degrade(server, {.delay = by}); }
  // Whether a fault of the links has picked the server. A cut of half the pod picks both halves.
  bool afflicts(ServerId server) const;

  std::optional<PacketCount> packets;  // Counted only if a test has set it.

 private:
  struct Fate {
    std::optional<Instant> arrives;
    std::optional<Instant> again;
  };

  Fate decide(Traffic traffic, ServerId from, ServerId to);
  void count(Traffic traffic, ServerId from, ServerId to, bool arrives);
  bool severed(Traffic traffic, ServerId from, ServerId to) const;

  Harness& harness_;
  bool stormy_ = false;
  Instant clear_at_{};
  std::list<Cut> cuts_;
  std::vector<Link> links_;
  // For each kind of traffic between two servers, the last arrival that the next must follow.
  absl::flat_hash_map<uint64_t, Instant> last_arrival_;
};

}  // namespace tenure::sim
