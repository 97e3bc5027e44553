// A cell of real memory hosts, and processes that each run one group's consensus, for tests that
// read as short scripts. Nothing moves until a test calls run().
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "consensus/campaign.h"
#include "memory/host.h"
#include "memory/ram_store.h"

namespace tenure::consensus {

inline constexpr PodId kPod(7);
inline constexpr memory::Space kSpace(0);

// A state machine that keeps every word it is told.
class Words : public Machine {
 public:
  bool restore(ByteView state) override {
    words = decode<std::vector<Bytes>>(state).value_or(std::vector<Bytes>{});
    return true;
  }
  bool apply(ByteView change) override {
    words.emplace_back(change);
    return true;
  }
  uint64_t mark() const override { return words.size(); }
  Bytes snapshot() const override { return encode(words); }
  void write_off() override { words.emplace_back("(lost)"); }

  std::vector<Bytes> words;
};

class Cell;

class Process : public Environment {
 public:
  Process(Cell& cell, Settings settings) : cell_(cell), settings_(std::move(settings)) {}

  // Holds a pre-vote, and takes over if that is allowed. Returns whether it then leads.
  bool take_over(Trust trust = {});
  // Campaigns for at most this long. Returns whether it then leads.
  bool campaign_for(Duration length);
  bool recover();
  bool lead(TakeoverPlan plan);
  // Returns whether the word was decided.
  bool append(ByteView word);
  // Gives every background task the time to finish.
  void keep_house();

  // What it sends to these is held back, and it does not know.
  std::set<uint32_t> delayed;
  // These join `delayed` when it first writes to them.
  std::set<uint32_t> delayed_from_first_write;
  // What it next sends to each of these is lost, and times out.
  std::set<uint32_t> losing;
  // Its writes to these land, and their acknowledgements never arrive.
  std::set<uint32_t> unacknowledged;
  // What it next sends to each of these is flushed, as by a broken connection.
  std::set<uint32_t> flushing;
  // It knows that it cannot reach these.
  std::set<uint32_t> unreachable;
  // These answer its heartbeats, and peeks, and all else times out.
  std::set<uint32_t> stuck;
  // Once it has made this many large writes to the last memory's log, the rest are never answered.
  int large_writes_left = INT32_MAX;
  int writes_posted = 0;

  std::unique_ptr<PreVote> pre_vote;
  Random random{1};
  Campaign campaign{*this, random};
  Words machine;
  std::unique_ptr<Leader> leader;
  std::multiset<Event> events;
  Ballot remembered_branch;

  void allow_rollbacks(uint32_t rollbacks) { settings_.rollbacks = rollbacks; }
  void hear_of_removal(uint32_t memory) { settings_.cell[memory].leaving = true; }
  const Settings& settings() const override { return settings_; }
  Instant now() const override;
  void post(ServerId memory, memory::Verb verb, Lifetime::Watch caller, OnAnswer done) override;
  void peek(ServerId memory, memory::Read read, Lifetime::Watch caller, OnAnswer done) override;
  Contact contact(ServerId memory) const override;
  const memory::HostInfo& last_info(ServerId memory) const override;
  Waits& waits() override { return waits_; }
  // It keeps none, so that each script holds for a process that has just started.
  Watermark watermark() const override { return {.branch = remembered_branch}; }
  void raise_watermark(const Watermark&) override {}
  void ask_peers(Lifetime::Watch, std::function<void()> done) override { done(); }
  Ballots ballots_of_fork(ByteView state) const override {
    return {0, 200, state.ends_with("(lost)") ? static_cast<uint32_t>(settings_.cell.size()) : 0};
  }
  void note(Event event, std::string_view) override { events.insert(event); }

 private:
  friend class Cell;
  struct Posted {
    ServerId memory;
    memory::Verb verb;
    Lifetime::Watch caller;
    OnAnswer done;
    Contact times_out_from = Contact::kStuck;
  };

  void look();
  bool step();

  Cell& cell_;
  Settings settings_;
  Waits waits_;
  std::list<Posted> posted_;
};

class Cell {
 public:
  // The group starts on the first `replicas` memories. Memory i stands in rack i % racks.
  explicit Cell(uint32_t memories = 3, uint32_t replicas = 3, uint32_t racks = 8);

  Process& process(uint32_t id) { return processes_[id]; }
  memory::RamStore& store(uint32_t id) { return memories_[id].store; }
  // Lets every process know what that memory's host now says of itself.
  void refresh_info(uint32_t id) { memories_[id].info = memories_[id].host->info(); }
  void run();
  void pass(Duration time) { now_ += time; }

  void stop(uint32_t id) { memories_[id].host.reset(); }
  void restart(uint32_t id);
  void restart_as(uint32_t id, memory::Origin origin) {
    memories_[id].identity = {++last_incarnation_, {}, origin};
    restart(id);
  }
  void wipe(uint32_t id);
  void lose_witness(uint32_t id);
  // Copies its disk. The result starts it on that copy, with no witness to tell.
  std::function<void()> copy_disk(uint32_t id);
  Member member(uint32_t id) const { return {ServerId(id), memories_[id].identity.incarnation}; }
  // Starts it empty, as if its disk had failed to mount. The result starts it on that disk again.
  std::function<void()> unmount(uint32_t id);

 private:
  friend class Process;
  struct Memory {
    memory::RamStore store;
    memory::Identity identity;
    std::optional<memory::Host> host;
    memory::HostInfo info;
  };

  Answer perform(ServerId process, ServerId memory, memory::Verb verb);

  Instant now_;
  Incarnation last_incarnation_;
  std::deque<Memory> memories_;
  std::deque<Process> processes_;
  memory::Reply reply_;
};

}  // namespace tenure::consensus
