#pragma once

#include <map>
#include <variant>

#include "consensus/campaign.h"
#include "ownership/ledger.h"
#include "pod/deciding/former_memories.h"
#include "pod/deciding/log_exporter.h"
#include "pod/deciding/previews.h"
#include "pod/deciding/request_queue.h"
#include "pod/deciding/services.h"

namespace tenure::pod {

// One process's part in one group. It follows until its turn comes to campaign.
// Then it holds a pre-vote, takes over if the memories allow, and leads until it is deposed.
class GroupState : public consensus::Environment {
 public:
  GroupState(const Context& context, const LeaderServices& services, GroupId group);

  GroupId group() const { return settings_.group; }
  std::optional<Ballot> claim() const;
  bool is_leading() const { return term() && term()->leader.leading(); }
  bool is_refusing() const { return !term() && campaign_.refusal(); }
  bool is_candidate() const { return std::holds_alternative<Candidate>(role_); }
  bool is_trying() const { return is_candidate() && !is_refusing() && !campaign_.is_no_better(); }
  GroupStatus status(bool counts_primaries = false) const;
  // When it will have tried for too long to decide something. Never, unless it is trying now.
  Instant stalls_at() const { return term() ? term()->stalls_at : kNever; }
  // Whether it has a ballot, and under that has neither sealed an epoch nor found that none is due.
  bool is_unproven() const { return term() && !term()->is_proven; }

  // The version of the pod map that its log names. 0 unless it has a ballot.
  uint64_t logged_map() const { return term() ? term()->ledger.table().map_version() : 0; }

  // Follows the context's layout.
  void rearrange();
  // Once a beat: draws candidates ahead, and keeps ways open to the cell that the group is moving
  // to, and to former ones.
  void reach_out();
  // `worth` is as in Campaign::advance.
  void set_campaigning(bool wanted, std::optional<Duration> worth = {});
  void resign(std::string reason);
  void take(Incoming incoming);

  // As in Environment::defer.
  struct Deferred {
    Lifetime::Watch caller;
    std::function<void()> work;
    std::function<void()> then;
  };
  // The oldest that has a caller. It is up to whoever takes it to do it, before the next advance().
  std::optional<Deferred> take_deferred();
  // Whether it will have such work once the memories have sent its log, or taken its change.
  bool expects_deferred() const {
    return term() && (term()->leader.awaits_log() || term()->leader.awaits_heavy_change());
  }
  bool has_deferred() const { return !deferred_.empty(); }

  // Makes the next advance() look at everything, as an answer from a memory does.
  void wake() { due_ = kLongAgo; }
  // Returns when to call again.
  Instant advance();
  // Roughly, how many values it has handled since this was last asked.
  uint64_t take_effort();

 private:
  // All that lives and dies with one ballot.
  struct Term {
    Term(GroupState& group_state, consensus::TakeoverPlan plan);

    ownership::Ledger ledger;
    consensus::Leader leader;
    Assigner assigner;
    RequestQueue request_queue;
    LogExporter log_exporter;
    Clocks recover_by = Clocks::kOfEveryMemory;
    Epoch recover_after;                          // As in RecoverCall.
    std::optional<consensus::Preview> confirmed;  // If it began with a recovery.
    std::optional<Incoming> recoverer;            // Waits for the takeover to end.
    Instant stalls_at = kNever;
    bool is_proven = false;
  };

  struct Follower {};
  struct Candidate {
    Instant complain_at;  // If it is still refused then.
    std::optional<Duration> worth;
  };
  struct Leading {
    std::unique_ptr<Term> term;
    bool campaigns_again = false;  // Once it is deposed.
  };

  // Null unless it has a ballot.
  Term* term() const {
    const auto* leading = std::get_if<Leading>(&role_);
    return leading ? leading->term.get() : nullptr;
  }
  Candidate new_candidate() const;
  void begin_term(consensus::TakeoverPlan plan);
  bool has_slow_disk() const;
  void campaign(Candidate& candidate);
  void serve();
  void end_term(const consensus::Leader::Ending& ending);
  void answer_status_requests();
  std::vector<ServerId> copies_from() const;
  GroupStatus status_as_leader() const;
  GroupStatus status_by_pre_vote() const;
  void recover(Incoming incoming);
  void begin_recovery(Previews::Confirmation confirmation);
  void fork_again(consensus::TakeoverPlan plan);
  OnAnswer waking(OnAnswer done);
  bool is_far(ServerId memory) const {
    return (goal_ && std::ranges::count(context_.layout.servers_in(*goal_), memory)) ||
           std::ranges::count(settings_.former, memory);
  }

  const consensus::Settings& settings() const override { return settings_; }
  Instant now() const override { return context_.now(); }
  Instant unslowed() const override { return context_.clock.unslowed(); }
  Instant stopwatch() const override { return context_.stopwatch(); }
  void post(ServerId memory, memory::Verb verb, Lifetime::Watch caller, OnAnswer done) override;
  void peek(ServerId memory, memory::Read read, Lifetime::Watch caller, OnAnswer done) override;
  void defer(Lifetime::Watch caller, std::function<void()> work,
             std::function<void()> then) override;
  Contact contact(ServerId memory) const override {
    return is_far(memory) ? services_.relays.contact(memory)
                          : services_.memories.contact_for_groups(memory);
  }
  const memory::HostInfo& last_info(ServerId memory) const override {
    return is_far(memory) ? services_.relays.last_info(memory)
                          : services_.memories.last_info(memory);
  }
  Instant ailing_since(ServerId memory) const override {
    return is_far(memory) ? former_.ailing_since(memory) : services_.memories.ailing_since(memory);
  }
  bool is_kept(ServerId memory) const override {
    return context_.layout.map().keeps_memory_of(memory, context_.clock.time());
  }
  consensus::Waits& waits() override { return services_.waits[group()]; }
  consensus::Watermark watermark() const override { return services_.watermarks.highest(group()); }
  void raise_watermark(const consensus::Watermark& to) override {
    services_.watermarks.raise(group(), to);
  }
  void ask_peers(Lifetime::Watch caller, std::function<void()> done) override;
  consensus::Ballots ballots_of_fork(ByteView state) const override;
  void note(Event event, std::string_view detail) override;

  const Context& context_;
  const LeaderServices& services_;
  consensus::Settings settings_;
  const ownership::GroupDraw draw_ = context_.layout.draw_of(settings_.group);
  std::optional<CellId> goal_;  // While the group is moving.
  Instant due_ = kNever;

  std::vector<Incoming> status_requests_;
  // Of its term and of its previews, one piece each at most.
  std::deque<Deferred> deferred_;
  uint64_t effort_ = 0;
  Random random_ = context_.random_for(settings_.group.value);
  consensus::Campaign campaign_{*this, random_};
  FormerMemories former_{context_, services_.relays, settings_};
  Previews previews_{context_, services_, *this, former_};
  std::map<ServerId, Instant> missed_at_;  // When each leaving memory was last found silent.
  Instant trust_alarm_until_ = kLongAgo;
  std::variant<Follower, Candidate, Leading> role_;
};

}  // namespace tenure::pod
