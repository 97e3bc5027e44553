#pragma once

#include <functional>
#include <map>

#include "pod/liveness/indirect_probes.h"
#include "pod/liveness/partners.h"
#include "pod/liveness/vector.h"
#include "pod/world.h"

namespace tenure::pod {

// Exchanges the liveness vector with other processes, in rounds.
//
// A round sends each partner the rows that have become news since its last. The first after a calm
// leaves at once, and the others keep their distance, so any number of deaths cost a round no more
// than one does. What is lost is made good by a check, which compares the two vectors' hashes and
// is repeated until they agree. A leader's followers are its partners too, but hear less and later.
class Rounds {
 public:
  // A cell that this process judges.
  struct Post {
    CellId cell;
    bool has_sight = false;     // It has just read the board.
    bool is_in_charge = false;  // It leads there, or rescues the cell.
  };
  using Mailer = std::function<void(ServerId cell_mate, ByteView message)>;

  Rounds(const Context& context, Membership& membership, Routes& routes, Network& network,
         PacketScheduler& scheduler, Prober& prober, Ring& ring, Mailer mailer);

  // Follows the layout.
  void rearrange();
  void beat() { has_beaten_ = true; }
  // Any bytes may have been decoded into it.
  void take(ServerId from, Round round);
  // To one that has asked this process about a group which another leads.
  void tell_of(CellId cell, ServerId process);
  // Its daemon's state has changed, or it has found a death. The cell's row must soon say so.
  void note_finding() { has_finding_ = true; }
  // `leads`: its own cell. Returns when to call again.
  Instant advance(std::vector<Post> posts, bool leads);
  // With how many other cells it exchanges the vector by its own choice.
  uint32_t partners() const { return partner_count_; }

 private:
  using Edition = LivenessVector::Edition;

  struct Link {
    bool is_chosen = false;           // By this process.
    Instant wanted_until = kLongAgo;  // By the other.
    uint32_t incarnation = 0;         // Of the other.
    bool is_by_mail = false;
    bool wants_connection = false;        // This process does.
    bool other_wants_connection = false;  // By its last round.
    Edition news_sent = 0;
    Instant news_since = kNever;  // Of what has yet to be sent.
    Edition rows_sent = 0;        // Including those that were only written again.
    Instant check_at = kNever;    // Unless the two vectors turn out to agree before.
    Duration check_wait{};        // It doubles with each check.
    Instant probe_at = kNever;    // Unless an answer comes before.
    Instant refresh_at = kNever;
    std::optional<Round::Kind> asked;  // What the other has asked for.
    std::map<CellId, bool> owed;       // Rows that the other lacks, and whether with details.
  };

  Link& link_to(ServerId process);
  bool is_mate(ServerId process) const { return context_.layout.cell_of(process) == context_.home; }
  bool is_follower(ServerId process) const;
  bool is_open(const Link& link) const {
    return link.is_chosen || context_.now() < link.wanted_until;
  }
  bool is_surprised() const;
  bool follows_death() const;
  bool has_sight_of(CellId cell) const;
  Duration refresh_period(ServerId process) const;
  void expect_check(ServerId process, Link& link) const;

  void choose_partners();
  void write_rows();
  void call_suspects();
  void call_condemned(ServerId process, bool by_connection);
  void report_refutations();
  Instant call_roll();
  Instant tend_links();
  void tend(ServerId process, Link& link, bool has_turn);
  bool has_rows_for(ServerId process, const Link& link) const;
  bool may_send(ServerId process, PacketScheduler::Urgency urgency);
  bool may_send_aside(PacketScheduler::Urgency urgency);
  void greet();
  Round head(Round::Kind kind) const;
  void send(ServerId process, Link& link, Round::Kind kind, bool with_all_rows);
  void send(ServerId process, Round round, std::span<const Bytes> rows, bool may_connect);

  const Context& context_;
  Membership& membership_;
  Routes& routes_;
  Network& network_;
  PacketScheduler& scheduler_;
  Prober& prober_;
  const Ring& ring_;
  const Mailer mailer_;
  LivenessVector vector_{context_, membership_, routes_};
  Partners partners_;
  IndirectProbes indirect_probes_{context_, membership_, prober_};
  std::vector<Post> posts_;
  std::map<ServerId, Link> links_;
  std::map<ServerId, WallTime> called_;  // Cell-mates, by the sign after which they were suspected.
  std::map<ServerId, Instant> condemned_called_at_;
  std::vector<CellId> greeted_;
  std::vector<CellId> to_greet_;
  uint64_t chosen_under_ = 0;   // A sum of versions.
  uint64_t written_under_ = 0;  // Likewise.
  Instant last_round_ = kLongAgo;
  Instant last_round_to_followers_ = kLongAgo;
  Instant last_roll_call_ = kLongAgo;
  Instant last_greeting_ = kLongAgo;
  WallTime roll_called_for_;
  uint32_t partner_count_ = 0;
  bool leads_ = false;
  bool has_beaten_ = false;
  bool has_finding_ = false;
};

}  // namespace tenure::pod
