// Searches the configurations of checks.toml. See README.md.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <toml++/toml.h>
#include <CLI/CLI.hpp>
#include <map>
#include <stdexcept>

#include "search.h"

namespace copies {
namespace {

template <typename Value>
using Names = std::map<std::string_view, Value>;

const Names<Guard> kGuards = {
    {"first_homes_become_set", Guard::kFirstHomesBecomeSet},
    {"homes_change_no_set", Guard::kHomesChangeNoSet},
    {"reset_is_marked", Guard::kResetIsMarked},
    {"reset_stops_daemons", Guard::kResetStopsDaemons},
    {"excuse_raises_version", Guard::kExcuseRaisesVersion},
    {"excuse_needs_bit", Guard::kExcuseNeedsBit},
    {"all_that_stay_have_bit", Guard::kAllThatStayHaveBit},
    {"excuse_keeps_new", Guard::kExcuseKeepsNew},
    {"events_give_sets", Guard::kEventsGiveSets},
    {"gain_has_recent_set", Guard::kGainHasRecentSet},
    {"removed_are_refused", Guard::kRemovedAreRefused},
    {"resigned_are_passed_over", Guard::kResignedArePassedOver},
    {"resignations_lapse", Guard::kResignationsLapse},
    {"equal_last_writes", Guard::kEqualLastWrites},
    {"compares_only_last_writes", Guard::kComparesOnlyLastWrites},
    {"writes_name_their_token", Guard::kWritesNameTheirToken},
    {"all_have_run_all_along", Guard::kAllHaveRunAllAlong},
    {"doubt_needs_record", Guard::kDoubtNeedsRecord},
    {"stamp_before_answer", Guard::kStampBeforeAnswer},
    {"rejoins_by_filling", Guard::kRejoinsByFilling},
    {"fill_reads_set", Guard::kFillReadsSet},
    {"writes_reach_added", Guard::kWritesReachAdded},
    {"reads_ask_added", Guard::kReadsAskAdded},
    {"waits_for_all_members", Guard::kWaitsForAllMembers},
    {"looks_at_stamps", Guard::kLooksAtStamps},
    {"asks_every_server", Guard::kAsksEveryServer},
    {"doubt_asks_every_server", Guard::kDoubtAsksEveryServer},
    {"stamp_is_since_loss", Guard::kStampIsSinceLoss},
    {"waits_for_blank_disks", Guard::kWaitsForBlankDisks},
    {"reset_asks_every_server", Guard::kResetAsksEveryServer},
    {"takes_newest_anywhere", Guard::kTakesNewestAnywhere},
    {"stamps_blank_first", Guard::kStampsBlankFirst},
    {"erases_on_primarys_word", Guard::kErasesOnPrimarysWord},
    {"vouches_after_comparing", Guard::kVouchesAfterComparing},
};

const Names<Promise> kPromises = {{"safety", Promise::kSafety}, {"progress", Promise::kProgress}};

const Names<Start> kStarts = {{"serving", Start::kServing},
                              {"new", Start::kNew},
                              {"unset", Start::kUnset},
                              {"empty", Start::kEmpty}};

Names<uint8_t*> numbers_of(Bounds& bounds) {
  Budget& budget = bounds.budget;
  return {
      {"writes", &budget.writes},
      {"moves", &budget.moves},
      {"excuses", &budget.excuses},
      {"drops", &budget.drops},
      {"restarts", &budget.restarts},
      {"bad_disks", &budget.bad_disks},
      {"unmounts", &budget.unmounts},
      {"snapshots", &budget.snapshots},
      {"deaths", &budget.deaths},
      {"failures", &budget.failures},
      {"late_reads", &budget.late_reads},
      {"claims", &budget.claims},
      {"erasures", &budget.erasures},
      {"shrinks", &budget.shrinks},
      {"resets", &budget.resets},
      {"rehomings", &budget.rehomings},
      {"replacements", &budget.replacements},
      {"recoveries", &budget.recoveries},
      {"backups", &budget.backups},
      {"downgrades", &budget.downgrades},
      {"servers", &bounds.servers},
      {"homes", &bounds.homes},
      {"missing", &bounds.missing},
      {"fills_members", &bounds.fills_members},
      {"min_copies", &bounds.min_copies},
      {"tenures", &bounds.tenures},
      {"fixed_homes", &bounds.fixed_homes},
      {"old_daemons", &bounds.old_daemons},
      {"vouches", &bounds.vouches},
      {"old_ask_only_members", &bounds.old_ask_only_members},
      {"old_never_add", &bounds.old_never_add},
      {"ignores_bits", &bounds.ignores_bits},
      {"bad_disks_first", &bounds.bad_disks_first},
  };
}

template <typename Value>
Value named(const Names<Value>& names, std::string_view name) {
  const auto found = names.find(name);
  if (found == names.end()) throw std::invalid_argument(fmt::format("unknown name '{}'", name));
  return found->second;
}

Bounds bounds_of(const toml::table& table) {
  Bounds bounds;
  for (const auto& [key, value] : table) {
    if (key == "start") {
      bounds.start = named(kStarts, value.value_or(""));
    } else {
      *named(numbers_of(bounds), key) = value.value<uint8_t>().value();
    }
  }
  const Budget& budget = bounds.budget;
  if (bounds.servers + budget.replacements > kMostServers || bounds.homes > bounds.servers ||
      bounds.tenures == 0 || bounds.tenures > kMostTenures || budget.replacements > 1 ||
      budget.unmounts > 1 || budget.writes > 6) {
    throw std::invalid_argument("the bounds are beyond what state.h has room for");
  }
  return bounds;
}

struct Options {
  std::vector<std::string> names;
  std::string file = TENURE_COPIES_CHECKS;
  std::string trail;
  bool is_long = false;
};

struct Claim {
  std::string text;
  std::vector<Promise> promises;
  bool is_broken = false;  // Some run must break them. Otherwise none may.
};

bool check(const Options& options, std::string_view name, const Bounds& bounds,
           const Claim& claim) {
  const Finding finding = search(bounds, claim.promises);
  const bool has_passed = finding.run.empty() != claim.is_broken;
  fmt::print("{:6} {:20} {:11} states  {}\n", has_passed ? "ok" : "FAILED", name, finding.states,
             claim.text);
  if (!finding.run.empty() && (!has_passed || !options.trail.empty())) {
    fmt::print("         {}\n", fmt::join(finding.run, "\n         "));
  }
  std::fflush(stdout);
  return has_passed;
}

Claim claim_of(const toml::table& configuration) {
  if (const auto promise = configuration["breaks"].value<std::string>()) {
    return {*promise + " breaks", {named(kPromises, *promise)}, true};
  }
  if (const auto promise = configuration["only"].value<std::string>()) {
    return {*promise + " holds", {named(kPromises, *promise)}};
  }
  return {"safety and progress hold", {Promise::kSafety, Promise::kProgress}};
}

// Returns whether each of its searches has passed.
std::vector<bool> check_all_of(const Options& options, std::string_view name,
                               const toml::table& configuration) {
  const auto is_asked_for = [&](std::string_view what) {
    return options.trail.empty() || options.trail == what || options.trail == "all";
  };
  std::vector<bool> results;
  Bounds bounds = bounds_of(configuration.at("bounds").ref<toml::table>());
  if (is_asked_for(name) && !configuration["too_large"].value_or(false)) {
    results.push_back(check(options, name, bounds, claim_of(configuration)));
  }
  const toml::table* guards = configuration["without"].as_table();
  if (guards == nullptr) return results;
  for (const auto& [guard, value] : *guards) {
    if (!is_asked_for(guard)) continue;
    const auto& promise = value.ref<std::string>();
    bounds.without = named(kGuards, guard);
    const std::string text = fmt::format("without {}, {} breaks", guard.str(), promise);
    results.push_back(check(options, name, bounds, {text, {named(kPromises, promise)}, true}));
  }
  return results;
}

int run(const Options& options) {
  const toml::table configurations = toml::parse_file(options.file);
  std::vector<std::string> names = options.names;
  for (const auto& [name, unused] : configurations) {
    const bool is_long = name.str().starts_with("long-");
    if (options.names.empty() && is_long == options.is_long) names.emplace_back(name);
  }
  int passed = 0;
  int failed = 0;
  for (const std::string& name : names) {
    const toml::table* configuration = configurations[name].as_table();
    if (configuration == nullptr) throw std::invalid_argument("no configuration " + name);
    for (const bool has_passed : check_all_of(options, name, *configuration)) {
      ++(has_passed ? passed : failed);
    }
  }
  fmt::print("{} passed, {} failed\n", passed, failed);
  return failed == 0 && passed > 0 ? 0 : 1;
}

}  // namespace
}  // namespace copies

int main(int argc, char** argv) try {
  copies::Options options;
  CLI::App app("Searches the model of a shard's copies.");
  app.add_option("names", options.names, "Configurations (default: all but the long ones)");
  app.add_flag("--long", options.is_long, "The long configurations instead");
  app.add_option("--trail", options.trail,
                 "Only print the run that is found for this guard or configuration, or for 'all'");
  app.add_option("--file", options.file, "Another file of configurations");
  CLI11_PARSE(app, argc, argv);
  return copies::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
