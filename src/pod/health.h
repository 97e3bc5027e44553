// What is said about whether a process lives. docs/failover.md explains how it comes to be said.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/codec.h"
#include "base/ids.h"
#include "ownership/copy_count.h"

namespace tenure::pod {

// How well a process reaches a cell's memories.
enum class Fitness : uint8_t {
  kPrompt,
  kSlow,   // It could lead, but a prompt one should.
  kUnfit,  // It reaches no majority within the timeout.
  kStuck,  // Its loop does not step, whatever it reaches.
};

// What a process says of its server's storage daemon, in a pod with `keepalive`.
struct DaemonSign {
  enum class State : uint8_t {
    kAwaited,  // It has not called this run of the process.
    kOnTime,
    kSuspect,  // Half of its time has passed, and it usually calls sooner.
    kLate,
    kLeft,
  };
  enum class Stream : uint8_t {
    kNone,
    kOpen,    // It is on Serve, and wants to be asked before a planned move.
    kBroken,  // Likewise, but it can hear nothing until it calls again.
  };
  State state{};
  uint32_t runs = 0;                // How many runs of the daemon this run of the process has seen.
  bool is_past_cold_start = false;  // Of the pod. See DaemonMonitor.
  Stream stream{};
  bool keeps_sets = false;  // It has said that views may take dead servers out of its sets.
  // Its present run, with or without `keepalive`.
  ownership::RunName run = ownership::kNoRun;
  // Counts the changes of the above. A stamp cannot order them, since the pulse thread repeats the
  // former state until the loop's step has handed it the new one.
  uint32_t edition = 0;

  bool is_calling() const { return state == State::kOnTime || state == State::kSuspect; }
  friend bool operator==(const DaemonSign&, const DaemonSign&) = default;
  TENURE_FIELDS(state, runs, is_past_cold_start, stream, keeps_sets, run, edition)
};

constexpr std::string_view name(DaemonSign::State state) {
  constexpr std::array kNames = {"awaited", "on_time", "suspect", "late", "left"};
  return kNames[static_cast<size_t>(state)];
}

// A sign of life. Only the process itself issues one.
struct Sign {
  WallTime stamp;            // The time, or just above every earlier stamp of this server.
  uint32_t incarnation = 0;  // Differs from run to run of the process. 0: it has never been seen.
  Fitness fitness{};
  bool leads = false;  // Its cell.
  DaemonSign daemon;
  uint64_t machine = 0;  // That the process runs on. See PodMap::Machine.
  friend bool operator==(const Sign&, const Sign&) = default;
  TENURE_FIELDS(stamp, incarnation, fitness, leads, daemon, machine)
};

// What has become of a process since a sign of life. The last three are verdicts of death.
enum class Health : uint8_t {
  kAlive,
  kSuspect,
  kSilent,       // Neither on its cell's board nor by message, for the timeout.
  kUnreachable,  // Likewise by message, and its cell's memories do not answer either.
  kExited,       // Its own kernel says so.
};

constexpr bool is_death(Health health) { return health >= Health::kSilent; }

constexpr std::string_view name(Health health) {
  constexpr std::array kNames = {"alive", "suspect", "silent", "unreachable", "exited"};
  return kNames[static_cast<size_t>(health)];
}

struct Report {
  ServerId server;
  Sign sign;
  Health health{};
  ServerId judge;  // Unless it is alive.
  TENURE_FIELDS(server, sign, health, judge)
};

// The death of a process or of a storage daemon, as one process remembers it for operators.
struct Death {
  // Numbered as in the client API, less one.
  enum class Cause : uint8_t {
    kSilent,
    kUnreachable,
    kExited,
    kDaemonLate,
    kDaemonLeft,
    kDaemonRestarted
  };
  static constexpr std::array<std::string_view, 6> kCauseNames = {
      "silent", "unreachable", "exited", "daemon_late", "daemon_left", "daemon_restarted"};

  ServerId server;
  ServerId judge;
  Cause cause{};
  uint32_t run = 0;               // Differs from run to run of the victim. 0: it was never seen.
  WallTime last_sign;             // For a daemon, the sign that told of its death.
  WallTime time;                  // When this process gave the verdict, or heard of it.
  std::optional<WallTime> ended;  // When the victim, or its successor, next showed life.
  bool was_undone = false;        // That was the same run: it had only stalled, or been cut off.
  // Its server was being removed. A process stops when it hears that its removal is over, and may
  // hear so before its judges, so this is no death if the server has since been removed.
  bool was_leaving = false;

  bool is_daemons() const { return cause >= Cause::kDaemonLate; }
  std::string_view reason() const { return kCauseNames[static_cast<size_t>(cause)]; }
};

}  // namespace tenure::pod
