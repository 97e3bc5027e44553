#pragma once

#include "pod/core/daemon_monitor.h"
#include "pod/serving/served_run.h"

namespace tenure::pod {

// The Serve stream of this server's storage daemon. At most one is open, and it is of the newest
// run.
//
// A run outlasts its stream, but it
// goes on with the next only if the two ends agree on all that each has sent. Otherwise it begins
// again with new tokens. So no event, and no token, is ever sent twice.
class DaemonStream {
 public:
  DaemonStream(ServedRun::Services services, const Membership& membership, DaemonMonitor& daemons)
      : services_(services), membership_(membership), daemons_(daemons) {}

  Accepted open(CallId id, const ServeCall& call, ServeSink sink);
  void take(CallId id, ServeRequest request);
  void resume(CallId id);
  void cancel(CallId id);
  // The run whose stream is open.
  ownership::RunName run_on_stream() const {
    return stream_ ? std::max(place_.first_stamp, ownership::kAbsentRun + 1) : ownership::kNoRun;
  }
  Unserved unserved() const { return run_ ? run_->unserved() : Unserved(); }

  void begin_step();
  // Returns when to call again.
  Instant advance();

 private:
  // What the daemon gives back after a break.
  struct Place {
    uint64_t life = 0;
    uint64_t first_stamp = 0;
    uint64_t process = 0;  // It differs with each start of the process.
    uint64_t events = 0;   // That have been sent to the run.
    Epoch settled;         // The newest epoch that the run has had of any group.
    friend bool operator==(const Place&, const Place&) = default;
    TENURE_FIELDS(life, first_stamp, process, events, settled)
  };
  struct Stream {
    CallId id;
    ServeSink sink;
    bool has_room = true;
    bool has_asked_for_room = false;
    bool is_answered = false;
  };

  bool is_open(CallId id) const { return stream_ && stream_->id == id; }
  void place_among_watches(const Place& place);
  Accepted begin_run();
  // When the last of these servers died, if a view may excuse them all. Otherwise long ago.
  Instant death_to_excuse(std::span<const ServerId> servers) const;
  void end(std::optional<Rejection> why);
  bool may_have_news() const;
  void tell();
  void tell_of_servers(ServeEvents& events);
  bool may_be_in_restart() const;
  bool is_dead(ServerId server) const;

  const ServedRun::Services services_;
  const Context& context_ = services_.of_sets.context;
  const Membership& membership_;
  DaemonMonitor& daemons_;
  const Instant has_map_by_ = context_.now() + context_.pace.boarding();

  std::optional<Stream> stream_;
  std::optional<ServedRun> run_;
  Place place_;
  Epoch last_mark_;
  Duration ttl_{};
  bool keeps_sets_ = false;
  uint64_t last_id_ = 0;
  Instant abandon_at_ = kNever;   // Of a run that has no stream.
  bool has_old_tenures_ = false;  // The daemon has some from before this beginning.
  std::vector<std::optional<bool>>
      told_dead_;                       // By server. Empty: it is not known what it was told.
  std::optional<uint64_t> told_under_;  // A version of the membership view.
};

}  // namespace tenure::pod
