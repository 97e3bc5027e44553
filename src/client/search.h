#pragma once

#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "client/servers.h"

namespace tenure::client {

// Whether that server leads the group for another cell. It is then ready for that, if for no other.
bool rescues(const v1::PingResponse& server, std::optional<uint32_t> group);

// Looks for a live server by pinging many at once, in waves that widen, and then again in rounds.
// Waiting out one server after another would cost a timeout for each that is dead.
class Search {
 public:
  struct Plan {
    std::optional<size_t> first;        // Asked alone, and given time to answer.
    std::optional<size_t> last_resort;  // Taken only if no other answers.
    std::optional<size_t> never;
    std::optional<uint32_t> near_group;  // A server that is near it is better than any other.
    bool prefers_given = false;  // The caller's own addresses get time before any that were learnt.
    bool is_thorough = false;    // It asks every server before it settles for a poor one.
    Instant start;
    Duration wave_gap;
  };

  Search(Servers& servers, Plan plan, uint64_t seed);

  // Returns when it is next due.
  Instant poll(Instant now);
  std::optional<size_t> found(Instant now) const;
  // Only a thorough search can be over with none found.
  bool is_over(Instant now) const { return now >= take_best_at_; }
  // Whether what it found is all that the plan asks for.
  bool is_good() const { return is_good_; }
  // Whether the best that it has found is ready.
  bool is_ready() const { return is_ready_; }
  const Plan& plan() const { return plan_; }
  // Why the last server that failed did so. Empty if none has. One server that is down does not
  // hide that TLS fails with the others.
  const std::string& last_error() const { return last_error_; }

 private:
  void begin_round();
  // Puts the connected ones first among those that are next to be asked, and counts them.
  size_t bring_connected_forward();
  size_t end_of_tier() const;
  void send_wave(Instant now);
  void on_reply(size_t server, const Reply<v1::PingResponse>& reply);

  Servers& servers_;
  Plan plan_;
  std::mt19937_64 random_;
  std::vector<size_t> order_;
  size_t standbys_ = 0;  // How many of them are at the front of order_.
  size_t next_ = 0;
  bool first_round_ = true;
  Instant wave_at_;
  std::map<size_t, Attempt> pings_;
  std::optional<size_t> best_;
  bool is_ready_ = false;
  bool is_good_ = false;
  Instant take_best_at_ = kNever;
  std::string last_error_;
  std::optional<size_t> erring_server_;  // Whose error that is.
};

}  // namespace tenure::client
