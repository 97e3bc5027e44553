#pragma once

#include "consensus/survey.h"
#include "ownership/ledger.h"
#include "pod/desk.h"

namespace tenure::pod {

// For a group's log, or the map's.
consensus::Settings settings_for(const Context& context, GroupId group);
// For a log that is restarted: the memories that knew the highest ballots may be the ones that were
// lost. No log goes through a round in every millisecond, so this is above them all the same.
Ballot ballot_above_all(const Context& context);

// One process's part in one group. It is vacant until the succession tells it to stand. Then it
// surveys the memories, takes over if they allow, and leads until it is deposed.
class Office : public consensus::Environment {
 public:
  Office(Context& context, Courier& courier, GroupId group);

  GroupId group() const { return settings_.group; }
  std::optional<Ballot> claim() const;
  GroupStatus status() const;
  bool awaits_roll_call() const { return term_ && term_->desk.awaits_roll_call(); }

  // Follows the context's layout.
  void rearrange();
  // Once a beat: keeps ways open to the cell that the group is moving to, if it is moving.
  void reach_out();
  void stand(bool standing);
  void resign(std::string_view reason);
  void take(Inquiry inquiry);

  // Makes the next advance() look at everything, as an answer from a memory does.
  void wake() { due_ = kLongAgo; }
  // Returns when to call again.
  Instant advance();

 private:
  // All that lives and dies with one ballot.
  struct Term {
    Term(Office& office, consensus::Mandate mandate);

    ownership::Ledger ledger;
    consensus::Leader leader;
    Desk desk;
    std::optional<Inquiry> recoverer;  // Waits for the takeover to end.
  };

  // A takeover found the log missing from all these memories, and another would find the same.
  struct DeadEnd {
    Ballot ballot;  // A record under a higher one shows that another process has found a way.
    std::vector<Incarnation> reach;
    bool log_lost;
  };

  void campaign();
  void remember(consensus::Findings findings);
  void serve();
  void recover(Inquiry inquiry);
  Recovery recovery_under_leader(bool confirmed) const;
  bool is_far(ServerId memory) const {
    return goal_ && std::ranges::count(context_.layout.servers_in(*goal_), memory);
  }
  std::string bar_to_recovery() const;
  Epoch horizon(Epoch sealed = {}) const;
  bool is_at_dead_end() const { return dead_end_ && dead_end_->reach == reach_of(*this); }
  bool is_log_lost() const { return is_at_dead_end() && dead_end_->log_lost; }

  const consensus::Settings& settings() const override { return settings_; }
  Instant now() const override { return context_.now(); }
  void post(ServerId memory, memory::Verb verb, Lifetime::Watch asker, OnAnswer done) override;
  Contact contact(ServerId memory) const override {
    return is_far(memory) ? courier_.relays().contact(memory) : context_.memories.contact(memory);
  }
  const memory::HostInfo& last_info(ServerId memory) const override {
    return is_far(memory) ? courier_.relays().last_info(memory)
                          : context_.memories.last_info(memory);
  }
  void note(Event event, std::string_view detail) override {
    context_.observer.on_event(event, group(), detail);
  }

  Context& context_;
  Courier& courier_;
  consensus::Settings settings_;
  std::optional<CellId> goal_;  // While the group is moving.
  Instant due_ = kNever;

  bool standing_ = false;
  Instant survey_after_ = kLongAgo;
  Ballot highest_;
  std::vector<ServerId> shunned_;
  bool has_shunned_ = false;  // Since it last led.
  std::optional<DeadEnd> dead_end_;
  std::unique_ptr<consensus::Survey> survey_;
  std::unique_ptr<consensus::Survey> refusal_;  // The last survey, if it allowed no takeover.
  GroupStatus surveyed_;  // What the survey behind the refusal or the term found.
  std::string trouble_;
  Instant complain_at_ = kLongAgo;
  std::unique_ptr<Term> term_;
};

}  // namespace tenure::pod
