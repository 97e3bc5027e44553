#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "fabric/link/call_back.h"

namespace tenure::fabric {

// Takes links from the pod's processes: one from each at most, the newest. Those who have not yet
// proved themselves are few and cost little, and a newcomer pushes out one of the largest crowd.
//
// A process that has been replaced or removed is dismissed, and so is a clone. A link is admitted
// at once if it comes from the server's address and no other start of that process is known.
// Otherwise the listener calls that address back, and asks whose link it is.
//
// A memory host also takes one quiet link from each process, for its pulses. That is admitted only
// beside an admitted link of the same start of the process.
class Listener {
 public:
  // Beyond one for each server.
  static constexpr size_t kMaxGreeting = 128;

  Listener(Context& context, std::function<void(Arrival, Instant now)> arrived);

  Result<> listen();
  // Takes the frames that were left without waking this program.
  void glance();
  // Tells every process that has a link here that this server's process has exited.
  void tell_of_exit();
  // Dismisses those to whom the context's directory no longer gives a place.
  void review();
  // Goes only over the link on which the request came. A later link may be from a later life of
  // that process, which could take it for the reply to a request of its own.
  void reply(ServerId process, uint64_t route, Bytes payload, Instant now);

 private:
  struct Accepted {
    std::unique_ptr<Link> link;
    uint16_t number = 0;  // Counts the links from one process.
    Instant last_stamp;
  };
  struct Doubt {
    ServerId server;
    uint64_t link;  // Its name.
    Instant since;
    std::unique_ptr<CallBack> call_back;
  };
  struct Port {
    Port(Listener& listener, Carrier carrier);

    const Carrier carrier;
    Descriptor socket;
    Poller::Watch watch;
    Loop::Timer pause;
  };

  void accept_at(Port& port);
  void on_arrival(Arrival arrival, Instant now);
  static Result<> listen_at(const SocketAddress& address, Port& port);
  void pause(Port& port);
  void resume(Port& port);
  void on_introduction(Link& link, Directory directory);
  Endpoint home_of(const Claimant& claimant) const;
  Link* link_of(const Doubt& doubt) const;
  bool settle(Doubt& doubt, Instant now);
  void settle_doubts();
  void adopt(Link& opened);
  void adopt_quiet_link_of(ServerId process);
  bool is_beside_admitted_link(const Link& quiet) const;

  Context& context_;
  const std::function<void(Arrival, Instant now)> arrived_;
  const Link::Handlers handlers_;
  Port tcp_{*this, Carrier::kTcp};
  Port unix_{*this, Carrier::kRings};
  std::vector<std::unique_ptr<Link>> greeting_;  // Oldest first.
  absl::flat_hash_map<ServerId, Accepted> accepted_;
  absl::flat_hash_map<ServerId, Accepted> quiet_;
  std::list<Doubt> doubts_;
  Loop::Timer doubts_timer_{context_.loop, [this] { settle_doubts(); }};
};

}  // namespace tenure::fabric
