#pragma once

#include <deque>

#include "consensus/campaign.h"
#include "pod/delivery/relays.h"
#include "pod/map/map_cache.h"

namespace tenure::pod {

// Of the map, once that record of its log is decided.
uint64_t version_after(const consensus::Record& record);

// The pod map's log: the consensus of any group, over memories from across the pod, which are
// reached through relays. It has no standing leader. Whoever has something to decide takes it over,
// decides that, mends its memories if they need it, and lets go.
class MapLog : consensus::Environment, consensus::Machine {
 public:
  struct MapProposal {
    // What to make of the newest map, given this log's own health. It may be asked again after its
    // first answer has been decided.
    std::function<Result<PodMap>(const Layout&, const consensus::Health&)> amend;
    std::function<void(Changed)> done;
    // If this is given and the log has lost a majority of its votes, it starts again from the
    // newest map known. It is the operator's word, as in ChangeCall::servers_in_newest_map.
    std::optional<uint32_t> word_for_restart;
    // Optional. Once this is true, the proposal is given up as unavailable.
    std::function<bool()> is_abandoned;
    std::optional<consensus::Waited> waited;  // As in TakeoverPlan.
    // Optional. While this is true of the log's health, the log stays led and `amend` is not asked.
    std::function<bool(const Layout&, const consensus::Health&)> awaits_members;
  };

  MapLog(const Context& context, Relays& relays, MapCache& map_cache, Watermarks& watermarks);

  bool is_busy() const { return !proposals_.empty() || leader_; }
  void propose(MapProposal proposal);
  void vouch_for(const consensus::Members& heirs);
  const std::vector<ServerId>& awaiting_vouch() const { return campaign_.awaiting_vouch(); }
  consensus::Absences& absences() { return waits_.absences; }
  // Counts the heirs' wait as a campaign would. Returns whether it is over.
  bool note_wait(const consensus::Missing& missing);
  // Keeps ways to the map replicas open for a few beats.
  void want_map_replicas();
  size_t map_replicas_in_reach() const;
  // Whether all that are up should be in reach by now.
  bool is_time_for_pre_vote(Instant wanted_since) const;
  // Of those in reach.
  std::unique_ptr<consensus::PreVote> pre_vote();
  std::string_view why_absent(ServerId memory) const {
    return consensus::why_absent(*this, memory);
  }
  // Follows the context's layout.
  void rearrange();
  void advance();

 private:
  void campaign();
  bool may_restart(const consensus::PreVote& refusal);
  void read_decided_maps(const consensus::PreVote& pre_vote);
  void offer_maps_in(ByteView entries);
  void serve();
  void consider();
  void conclude(Changed::Verdict verdict, std::string detail = {});
  void allow_time_to_mend() { mend_until_ = now() + context_.tuning.patience * 2 + for_disks_; }
  void allow_for_disks();
  bool needs_mending() const;
  const Layout& newest() const;

  const consensus::Settings& settings() const override { return settings_; }
  Instant now() const override { return context_.now(); }
  Instant unslowed() const override { return context_.clock.unslowed(); }
  void post(ServerId memory, memory::Verb verb, Lifetime::Watch caller, OnAnswer done) override;
  Contact contact(ServerId memory) const override { return relays_.contact(memory); }
  const memory::HostInfo& last_info(ServerId memory) const override {
    return relays_.last_info(memory);
  }
  bool is_kept(ServerId memory) const override {
    return newest().map().keeps_memory_of(memory, context_.clock.time());
  }
  consensus::Waits& waits() override { return waits_; }
  consensus::Watermark watermark() const override;
  void raise_watermark(const consensus::Watermark& to) override;
  void ask_peers(Lifetime::Watch caller, std::function<void()> done) override {
    watermarks_.ask_peers(kMapGroup, std::move(caller), std::move(done));
  }
  void note(Event, std::string_view) override {}

  // Each record holds a whole map.
  bool restore(ByteView state) override { return state.empty() || apply(state); }
  bool apply(ByteView change) override;
  uint64_t mark() const override { return newest().map().version; }
  Bytes snapshot() const override { return encode(newest().map()); }
  void write_off() override;

  const Context& context_;
  Relays& relays_;
  MapCache& map_cache_;
  Watermarks& watermarks_;
  consensus::Settings settings_;

  std::deque<std::pair<MapProposal, Instant>> proposals_;  // With their deadlines.
  std::optional<PodMap> appended_;                         // For the first of them.
  std::optional<uint64_t> read_index_;
  Instant mend_until_ = kLongAgo;
  Duration for_disks_{};  // What slow disks add to each wait, since the log was last at rest.
  std::string trouble_;
  std::optional<Layout> logged_;
  Random random_ = context_.random_for(kMapGroup.value);
  consensus::Waits waits_;
  consensus::Campaign campaign_;
  std::unique_ptr<consensus::Leader> leader_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
