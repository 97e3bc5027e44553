// What the commands that change a pod have in common.
#pragma once

#include <span>

#include "base/clock.h"
#include "base/ids.h"
#include "base/time.h"
#include "cli/target.h"

namespace tenure::cli {

// Empty if no shard or group does.
std::string what_holds_removals(const v1::StatusResponse& status);
// Empty unless a server is joining or leaving, or a group is moving.
std::string what_is_in_flux(const v1::StatusResponse& status);

// Declares --map-is-newest, which takes the number of servers.
CLI::Option* add_word_about_map(CLI::App& command, uint32_t& servers);

// Declares --for, which takes a time such as 30m.
CLI::Option* add_length_of_time(CLI::App& command, std::optional<uint64_t>& ms, Duration longest,
                                const std::string& help);

// One run of such a command. Each step yields an error that is fit to print.
class Changing {
 public:
  using Status = v1::StatusResponse;

  struct Flags {
    double wait_s = 600;
    bool restart_map = false;
    uint32_t servers_in_newest_map = 0;
  };

  // Declares the flags of all of them, and returns a command that runs `run`, which says what it
  // did.
  static Command::Run define(CLI::App& command, std::function<Result<std::string>(Changing&)> run);

  // Takes these steps with another client of the same pod.
  Result<std::string> through(client::Client& other,
                              const std::function<Result<std::string>(Changing&)>& steps);

  Result<v1::ChangeResponse> decide(v1::ChangeRequest request);
  // That these files, which have this id, are of the pod that is to be changed.
  Result<> check_pod(PodId id, std::string_view files);
  Result<Status> status();
  // One in which every group's leader has answered, for a step that goes by what they report.
  Result<Status> full_status(std::span<const uint32_t> shards = {});
  // Waits until `lacking` is empty for a status in which this version of the map is in force.
  Result<Status> await(uint64_t version, const std::function<std::string(const Status&)>& lacking);
  // Waits until no server is joining or leaving, and no group is moving.
  Result<Status> await_rest(uint64_t version);
  Duration longest_wait() const { return std::chrono::duration_cast<Duration>(flags_.wait_s * 1s); }
  // From now on all waits together last no longer than --wait.
  void share_one_wait();
  bool is_out_of_time() const { return clock_now() >= waits_end_; }
  // For a call that only looks at the pod, so that it does not outlast that wait by much.
  Duration timeout_for_look() const;

  const Target target;
  // Set before an error that is the fault of the input.
  bool bad_input = false;

 private:
  Changing(Target aimed_at, Flags flags) : target(aimed_at), flags_(flags) {}

  Flags flags_;
  uint64_t version_ = 0;
  Instant waits_end_ = kNever;
};

}  // namespace tenure::cli
