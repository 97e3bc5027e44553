// The steps that a state allows, and the promises that they must keep.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>
#include <vector>

#include "state.h"

namespace copies {

// Each guard is a part of a rule. checks.toml takes each one away, and a promise must then break.
enum class Guard {
  kNone,
  kFirstHomesBecomeSet,     // Rule 2.
  kHomesChangeNoSet,        // Rule 2.
  kResetIsMarked,           // Rule 3.
  kResetStopsDaemons,       // Rule 3.
  kExcuseRaisesVersion,     // Rule 4.
  kExcuseNeedsBit,          // Rule 4.
  kAllThatStayHaveBit,      // Rule 4.
  kExcuseKeepsNew,          // Rule 4.
  kEventsGiveSets,          // Rule 5.
  kGainHasRecentSet,        // Rule 5.
  kRemovedAreRefused,       // Rule 7.
  kResignedArePassedOver,   // Rule 8.
  kResignationsLapse,       // Rule 8.
  kEqualLastWrites,         // Rule 9.
  kComparesOnlyLastWrites,  // Rule 9.
  kWritesNameTheirToken,    // Rule 9.
  kAllHaveRunAllAlong,      // Rule 9.
  kDoubtNeedsRecord,        // Rule 9.
  kStampBeforeAnswer,       // Rule 9.
  kRejoinsByFilling,        // Rule 10.
  kFillReadsSet,            // Rule 10.
  kWritesReachAdded,        // Rule 10.
  kReadsAskAdded,           // Rule 10.
  kWaitsForAllMembers,      // Rule 11.
  kLooksAtStamps,           // Rule 11.
  kAsksEveryServer,         // Rule 11.
  kDoubtAsksEveryServer,    // Rule 11.
  kStampIsSinceLoss,        // Rule 11.
  kWaitsForBlankDisks,      // Rule 11.
  kResetAsksEveryServer,    // Rule 11.
  kTakesNewestAnywhere,     // Rule 11.
  kStampsBlankFirst,        // Rule 11.
  kErasesOnPrimarysWord,    // Rule 12.
  kVouchesAfterComparing,   // See Bounds::vouches.
};

enum class Start {
  kServing,  // A serves the homes, and has acknowledged one write.
  kNew,      // The homes are the set, their disks are blank, and no daemon has begun.
  kUnset,    // As kServing, but no primary has ever changed the set.
  kEmpty,    // The shard has neither homes nor a set.
};

struct Bounds {
  Budget budget;
  Start start = Start::kServing;
  uint8_t servers = 3;  // In service at the start. A replacement brings one more.
  uint8_t homes = 3;
  uint8_t missing = 0;  // So many homes begin blank, and outside the set.
  uint8_t min_copies = 2;
  uint8_t tenures = 2;  // How many daemons may believe at once that they are the primary.

  // Against rule 10, a primary fills a member that has restarted without dropping it first.
  uint8_t fills_members = 0;

  // The pod knows no homes. They never change, and rule 11 asks them and not every server.
  uint8_t fixed_homes = 0;
  // So many daemons follow the guide of 0.5.0. They have no bit, and change the set in every
  // takeover. The next four bounds say more about them.
  uint8_t old_daemons = 0;
  // They mark a restarted copy whose stamp has the set's version, as 0.5.0's block device did, and
  // then ask nobody outside the set for as long as that copy runs and is a member. Today's block
  // device no longer vouches.
  uint8_t vouches = 0;
  uint8_t old_ask_only_members = 0;  // They leave out half of step 7.
  uint8_t old_never_add = 0;
  uint8_t ignores_bits = 0;  // Views excuse whoever the daemons are, as if every bit were stale.
  // Disks go bad only before the first failover or change of the set.
  uint8_t bad_disks_first = 0;

  Guard without = Guard::kNone;

  bool has(Guard guard) const { return guard != without; }
};

struct Step {
  enum Kind {
    kDuty,    // The pod or a daemon takes it sooner or later, unless something else happens.
    kChance,  // A fault, a timeout, an operator or a client. It may never come.
  };
  Kind kind;
  std::string_view text;  // A format, which may use the two arguments below.
  Servers first = 0;
  Servers second = 0;
};

using Emit = absl::FunctionRef<void(const Step&, State&)>;

// The disk of every home before the first write.
constexpr Disk kOldestSnapshot{.stamp = {.token = 1, .version = 1}};

std::vector<State> first_states(const Bounds& bounds);

// Each calls `emit` with every step of its kind and the state after it, which `emit` may change.
void pod_steps(const Bounds& bounds, const State& state, Emit emit);
void operator_steps(const Bounds& bounds, const State& state, Emit emit);
void fault_steps(const Bounds& bounds, const State& state, Emit emit);
void takeover_steps(const Bounds& bounds, const State& state, int slot, Emit emit);
void serving_steps(const Bounds& bounds, const State& state, int slot, Emit emit);

// What the log does for several kinds of steps.
void change_members(State& state, Servers members);
void decide_request(State& state, Servers members);
void end_tenure(State& state);

// What a copy does for several kinds of steps.
void fence(State& state, int slot, Servers copy);
void erase(const State& state, Servers copy, const Step& step, Emit emit);

// Whether the promise of progress holds for `state`, should no more faults come.
bool has_its_copies(const State& state);
// Whether the shard serves from all of its homes that answer.
bool is_mended(const State& state);

}  // namespace copies
