// Prints how many records of each kind a backup holds, and how many have each optional part.
//
//     list-records BACKUP

#include <fmt/format.h>

#include <map>

#include "ownership/records.h"
#include "server/backup/file.h"

namespace tenure::ownership {
namespace {

class Census {
 public:
  Result<> add(const backup::Stretch& stretch) {
    for (ByteView entries = stretch.entries; !entries.empty();) {
      const consensus::Entry entry = consensus::pop_entry(entries);
      count("checkpoint", entry.kind == consensus::EntryKind::kCheckpoint);
      count("members", entry.kind == consensus::EntryKind::kMembers);
      if (entry.kind != consensus::EntryKind::kChange) continue;
      const auto change = decode<Change>(entry.payload);
      if (!change) return fail("a record of group {} cannot be decoded", stretch.group);
      count(fmt::format("case {}", change->index()));
      std::visit([&](const auto& record) { count_parts(record); }, *change);
    }
    count("fork", !stretch.forks.empty());
    return {};
  }

  void print() const {
    for (const auto& [name, records] : counts_) fmt::print("{}: {}\n", name, records);
  }

 private:
  void count(const std::string& name, bool is_there = true) {
    if (is_there) ++counts_[name];
  }

  void count_parts(const auto&) {}
  void count_parts(const Seal& seal) {
    count("seal with moves", !seal.changes.empty());
    count("seal with incarnations", !seal.incarnations.empty());
    count("seal with untagged values", !seal.untagged.empty());
    count("seal with new runs", !seal.new_runs.empty());
    count("seal with a view", seal.view.has_value());
    count("view that leaves vacancies", seal.view && !seal.view->fills_vacancies);
    count("seal with refusals", !seal.refusals.proposals.empty());
    count("seal with renewals", !seal.renewed.empty());
    count("seal with early values", !seal.earlies.empty());
  }
  void count_parts(const View& view) {
    count(fmt::format("view by rule {}", view.rule));
    count("view with runs", !view.runs.empty());
    count("view with pins", !view.pins.empty());
    count("view with an excusal", view.excusal.has_value());
    count("view that keeps primaries", view.keeps_primaries);
    count("view that leaves vacancies", !view.fills_vacancies);
  }
  void count_parts(const Growth& growth) {
    count(growth.is_beyond_doubt ? "growth beyond doubt" : "growth in doubt");
  }
  void count_parts(const Roster& roster) {
    count("roster with a restart", roster.restart.has_value());
    count("roster with a swap",
          std::ranges::any_of(roster.exceptions, &Roster::Entry::awaits_swap));
  }
  void count_parts(const NewLists& lists) { count("lists that overrule", lists.binds_primaries); }
  void count_parts(const Deaths& deaths) {
    count("deaths of shards", !deaths.indexes.empty());
    for (const RefusedRequest& request : deaths.refused)
      count(request.elsewhere ? "request for another group" : "refused request");
  }
  void count_parts(const ForcedSets& sets) {
    count("forced sets of primaries", !sets.of_primaries.empty());
    count("forced sets of operators", !sets.of_operators.empty());
    count("forced sets that lose a copy", !sets.losing.empty());
  }
  void count_parts(const HandOver& hand_over) {
    count("hand-over with resignations", !hand_over.resigned.empty());
  }
  void count_parts(const OperatorSets& sets) {
    count("shrinks", !sets.shrinks.empty());
    count("resets", !sets.resets.empty());
  }
  void count_parts(const Evictions& evictions) {
    count("evictions from sets", evictions.kind == Evictions::Kind::kLeave);
    count("evictions that raise versions", evictions.kind == Evictions::Kind::kKeepOut);
  }

  std::map<std::string, uint64_t> counts_;
};

}  // namespace
}  // namespace tenure::ownership

int main(int count, char** words) {
  using namespace tenure;
  ownership::Census census;
  const auto visit = [&](backup::Part& part) {
    const auto* stretch = std::get_if<backup::Stretch>(&part);
    return stretch ? census.add(*stretch) : Result<>();
  };
  const Result<> read =
      count == 2 ? backup::read_parts(words[1], visit) : fail("usage: list-records BACKUP");
  if (!read) {
    fmt::print(stderr, "{}\n", read.error());
    return 1;
  }
  census.print();
}
