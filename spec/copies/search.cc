#include "search.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <optional>

namespace copies {
namespace {

void for_each_step(const Bounds& bounds, const State& state, Emit emit) {
  const auto normalized = [&](const Step& step, State& next) {
    next.normalize();
    emit(step, next);
  };
  for (int slot = 0; slot < bounds.tenures; ++slot) {
    const Tenure& tenure = state.tenures[slot];
    if (tenure.token == 0 || (tenure.server & state.failed) != 0) continue;
    (tenure.is_serving ? serving_steps : takeover_steps)(bounds, state, slot, normalized);
  }
  pod_steps(bounds, state, normalized);
  operator_steps(bounds, state, normalized);
  fault_steps(bounds, state, normalized);
}

std::string names_of(Servers servers) {
  std::string names;
  for_each_of(servers, [&](Servers one) { names += static_cast<char>('A' + index_of(one)); });
  return names.size() == 1 ? names : "{" + names + "}";
}

std::string describe(const Step& step) {
  return fmt::format(fmt::runtime(step.text), names_of(step.first), names_of(step.second));
}

// Follows every order of duties from a state, depth first.
class ProgressCheck {
 public:
  explicit ProgressCheck(const Bounds& bounds) : bounds_(bounds) {}

  // Returns the duties that end badly or go round for ever, and then a line that says which.
  std::optional<std::vector<std::string>> bad_run_from(const State& state) {
    if (!has_its_copies(state)) return std::nullopt;
    std::vector<std::string> run;
    if (ends_well(state, run)) return std::nullopt;
    run.emplace_back("the faults stop");
    std::ranges::reverse(run);
    return run;
  }

 private:
  // Deposed primaries stay paused. What they can do meanwhile leads to other states of the search,
  // and each of those is checked too.
  static State without_faults(State state) {
    state.left = {};
    state.backup = {};
    state.backup_homes = state.keepers = state.answered = state.begun = 0;
    for (Disk& disk : state.disks) disk.data = 0;
    for (Tenure& tenure : state.tenures) {
      tenure.in_flight = tenure.spoiled = 0;
      if (!state.is_current(tenure)) tenure = {};
    }
    state.normalize();
    return state;
  }

  bool ends_well(const State& before, std::vector<std::string>& reversed_run) {
    const State state = without_faults(before);
    const uint64_t fingerprint = state.fingerprint();
    if (good_.contains(fingerprint)) return true;
    if (std::ranges::count(path_, fingerprint) > 0) {
      reversed_run.emplace_back("and so on, for ever");
      return false;
    }
    path_.push_back(fingerprint);
    bool has_duty = false;
    bool is_good = true;
    for_each_step(bounds_, state, [&](const Step& step, State& next) {
      if (step.kind != Step::kDuty || !is_good) return;
      has_duty = true;
      is_good = ends_well(next, reversed_run);
      if (!is_good) reversed_run.push_back(describe(step));
    });
    path_.pop_back();
    if (!has_duty && !is_mended(state)) {
      reversed_run.push_back("nothing more happens, with the set " + names_of(state.set.members));
      return false;
    }
    if (is_good) good_.insert(fingerprint);
    return is_good;
  }

  const Bounds& bounds_;
  absl::flat_hash_set<uint64_t> good_;
  std::vector<uint64_t> path_;
};

// Each state's fingerprint, and that of the state before it. A first state has its own.
using Parents = absl::flat_hash_map<uint64_t, uint64_t>;

// The states are not kept, so this takes the steps again.
std::vector<std::string> run_to(const Bounds& bounds, const Parents& parents, uint64_t last) {
  std::vector<uint64_t> path{last};
  while (parents.at(path.back()) != path.back()) path.push_back(parents.at(path.back()));
  const std::vector<State> firsts = first_states(bounds);
  State state = *std::ranges::find(firsts, path.back(), &State::fingerprint);
  std::vector<std::string> run;
  if (state.is_old != 0) run.push_back("old daemons run on " + names_of(state.is_old));
  for (path.pop_back(); !path.empty(); path.pop_back()) {
    bool is_found = false;
    for_each_step(bounds, State(state), [&](const Step& step, State& next) {
      if (is_found || next.fingerprint() != path.back()) return;
      is_found = true;
      run.push_back(describe(step));
      state = next;
    });
  }
  return run;
}

}  // namespace

Finding search(const Bounds& bounds, const std::vector<Promise>& promises) {
  const bool checks_safety = std::ranges::count(promises, Promise::kSafety) > 0;
  const bool checks_progress = std::ranges::count(promises, Promise::kProgress) > 0;
  ProgressCheck progress(bounds);
  Parents parents;
  std::deque<State> queue;
  for (const State& state : first_states(bounds)) {
    if (parents.emplace(state.fingerprint(), state.fingerprint()).second) queue.push_back(state);
  }
  for (; !queue.empty(); queue.pop_front()) {
    const State& state = queue.front();
    const uint64_t fingerprint = state.fingerprint();
    std::optional<std::vector<std::string>> ending;
    if (state.has_lost_write) {
      if (!checks_safety) continue;
      ending = {{"a write that was answered before is missing"}};
    } else if (checks_progress) {
      ending = progress.bad_run_from(state);
    }
    if (ending) {
      std::vector<std::string> run = run_to(bounds, parents, fingerprint);
      run.insert(run.end(), ending->begin(), ending->end());
      return {parents.size(), run};
    }
    for_each_step(bounds, state, [&](const Step&, State& next) {
      if (parents.emplace(next.fingerprint(), fingerprint).second) queue.push_back(next);
    });
  }
  return {parents.size(), {}};
}

}  // namespace copies
