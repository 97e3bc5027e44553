#pragma once

#include <optional>
#include <string>

#include "base/random.h"
#include "client/patience.h"
#include "client/scout.h"
#include "client/search.h"
#include "client/servers.h"

namespace tenure::client {

// The choice of one live server. A call's silence says nothing, since a proposal waits for its
// tick, so the link judges the server: anything that it sends shows life, and a quiet one is
// pinged.
//
// A silent server is left only when another has answered and it still has not. So a client that is
// itself starved, or a machine on which everything is slow, causes no move. A ping may also wait
// behind the client's own traffic, and would at any server, so each such move doubles the patience.
//
// A server that is not ready is left only for one that is. A move starts every call again, so among
// servers that are all alike none would ever end.
class Link {
 public:
  // It never picks the server that `apart_from` uses. `moved` runs inside poll, once there is a
  // server to use, which may be the same as before. What was sent earlier must be sent again.
  Link(Servers& servers, Scout& scout, const Options& options, const Link* apart_from,
       uint64_t seed, std::function<void()> moved);

  // Empty while it knows of none.
  std::optional<size_t> server() const { return server_; }
  // Why it has no server that answers, as far as it knows. OK if it has one.
  grpc::Status trouble() const;
  // Whether that has more to say than that no ping has been answered yet.
  bool knows_trouble() const;

  void heard_from(size_t server);
  // That server failed, or is of no use. Another is found, or the same one if no other answers.
  // With `near_group`, this one search looks first for a server that is near that.
  void leave(size_t server, std::optional<uint32_t> near_group = std::nullopt);
  // From now on it looks first for a server that is near this group.
  void seek(uint32_t group) { near_group_ = group; }
  // Whether it sends the scout when it has settled for a poor server.
  void set_scouts(bool scouts) { scouts_ = scouts; }
  // For one whose calls have little time.
  void limit_wave_gap(Duration most) { most_wave_gap_ = most; }
  // As in Patience.
  void set_watches(bool watches) { watches_ = watches; }
  // With nothing at stake it pings only for the pod's time, and for news of its servers.
  void set_stake(Stake stake) { stake_ = stake; }
  // Whether some call that a move has cut short is still open. Patience does not shrink meanwhile.
  void set_repeats(bool repeats) { repeats_ = repeats; }
  // The next poll moves there.
  void move_to(size_t server) { chosen_ = server; }
  // Forgets its server, and sends nothing until the next poll.
  void rest();

  // Returns when it is next due.
  Instant poll(Instant now);

 private:
  Patience patience() const;
  void note_calm(Instant now);
  Instant next_ping() const;
  Instant judge(Instant now);
  void on_ping(size_t server, const Reply<v1::PingResponse>& reply);
  void start(std::optional<Search>& search, Search::Plan plan);
  void take_found(const Search& search, Instant now);
  void take_if_ready(Instant now);
  void settle_on(size_t server, Instant now);

  Servers& servers_;
  Scout& scout_;
  const Options& options_;
  const Link* apart_from_;
  Random random_;
  std::function<void()> moved_;

  std::optional<size_t> server_;
  std::optional<size_t> chosen_;
  std::optional<uint32_t> near_group_;
  Instant moved_at_ = kLongAgo;
  Instant sought_ready_at_ = kLongAgo;
  Instant strained_at_ = kLongAgo;  // When it last moved, or a ping was late.
  Instant heard_at_ = kLongAgo;
  Instant pinged_at_ = kLongAgo;
  Attempt ping_;
  std::optional<Search> search_;
  std::optional<Search> search_for_ready_;  // While its server answers, and is not ready.
  Duration pause_{};  // Before a search, when servers fail as soon as they are found.
  Duration most_wave_gap_ = Duration::max();
  int lenience_ = 1;
  bool was_silent_ = false;  // The server that it last had.
  bool repeats_ = false;
  bool scouts_ = true;
  // While its server is a poor one: the scout's finds when it was chosen.
  std::optional<uint64_t> poor_since_;
  bool watches_ = false;
  Stake stake_ = Stake::kCalls;
};

}  // namespace tenure::client
