#pragma once

#include <map>

#include "lab/sim/answer_checker.h"
#include "lab/sim/auditor.h"
#include "lab/sim/pod.h"

namespace tenure::sim {

// Proposes and reads through any process, and has every answer checked.
class Clients {
 public:
  using Done = std::function<void(const pod::Answers&)>;

  Clients(Pod& pod, Auditor& auditor)
      : pod_(pod), harness_(pod.harness), auditor_(auditor), answer_checker_(pod.harness) {}

  // Random calls, at the plan's rate.
  void start_load();
  void stop_load() { loading_ = false; }

  // Each shard gets a value of its own with a fresh tag, most often for one of its candidates.
  // `strays`: the share of proposals that name any server, candidate or not.
  void propose(Process& via, Epoch epoch, std::vector<uint32_t> shards, bool at_once,
               double strays = 0.1, std::optional<ServerId> primary = {});
  // `done` never runs if the process dies first.
  void read(Process& via, Epoch epoch, std::vector<uint32_t> shards, Done done = {});
  void read_in_force(Process& via, std::vector<uint32_t> shards, Done done = {});
  // As the API does, it first has the process find any of these shards that were created.
  void call_about(Process& via, const std::vector<uint32_t>& shards,
                  std::function<void(pod::Node&)> call);

  // Whatever any client learns passes through these.
  void told(Instance instance, ownership::Value value);
  void told_settled(GroupId group, Epoch epoch);
  // To a watch that has that epoch of the group, and those of its failovers before `next_number`.
  void told_failover(const pod::Failover& failover, Epoch reached, uint32_t next_number,
                     std::optional<int32_t> filter);
  // That the server holds just so many of the group's shards in that epoch, which has settled.
  void told_held(GroupId group, Epoch epoch, int32_t primary, size_t shards);

  // Fails the run if a process that is still running owes an answer since before that time.
  void check_answered(Instant asked_before);

  AnswerChecker& answer_checker() { return answer_checker_; }

 private:
  struct PendingCall {
    const Process* process;
    uint64_t life;
    Instant since;
  };

  void read(Process& via, pod::ReadCall call, Done done);
  void told_in_force(Instance instance, ownership::Value value, AnswerChecker::Moment began);
  void call_at_random();
  void move_a_batch();
  void propose_at_random();
  void read_at_random();
  void lose_interest();
  void read_again_elsewhere(Instance instance);
  std::vector<uint32_t> some_shards();
  int32_t some_primary(uint32_t shard, double strays);

  // `made` is the ShardOracle's moment at which the client made the call.
  void rejected(uint64_t pending_call, const pod::Rejection& rejection,
                std::span<const uint32_t> shards = {}, uint64_t made = 0);
  bool is_behind(const pod::Node& node) const;
  bool is_forgotten(const pod::Node& node, std::span<const uint32_t> shards,
                    std::span<const int32_t> primaries = {}) const;
  uint64_t open_pending_call(const Process& process);
  // False if the answers are too malformed to look at.
  bool close_pending_call(uint64_t pending_call, const pod::Answers& answers, size_t entries);
  void check_proposed(const pod::ProposeCall& call, const pod::Answers& answers);
  void check_read(const pod::ReadCall& call, AnswerChecker::Moment began,
                  const pod::Answers& answers);

  Pod& pod_;
  Harness& harness_;
  Auditor& auditor_;
  AnswerChecker answer_checker_;
  bool loading_ = false;
  uint32_t last_tag_ = 0;
  uint64_t last_pending_call_ = 0;
  std::map<uint64_t, PendingCall> pending_calls_;
};

}  // namespace tenure::sim
