#pragma once

#include "ownership/candidate_store.h"
#include "ownership/drained_copies.h"
#include "ownership/operator_changes.h"
#include "ownership/records.h"
#include "ownership/rows.h"

namespace tenure::ownership {

// Epochs that a recovery has written off: those after the first, through the second.
struct Loss {
  Epoch known_through;
  Epoch lost_through;
  TENURE_FIELDS(known_through, lost_through)
};

// What a checkpoint holds. Only formats 1 and 2 fill in the old fields, but for the version.
struct Snapshot {
  static constexpr size_t kFirstFields = 5;

  Epoch settled;
  bool is_decision = false;
  std::vector<Value> old_values;
  std::vector<Early> earlies;
  std::optional<Loss> last_loss;
  Failovers failovers;  // Those that have not settled, in order, and every incarnation on record.
  std::vector<Epoch> old_tenures_began;  // By index.
  std::vector<uint32_t> old_untagged;    // As in a seal.
  std::vector<CandidateSet> old_sets;    // By index.
  // By index: whether the doubt that the last loss left has ended. Empty until one has.
  std::vector<uint8_t> doubt_ended;
  uint64_t old_map_version = 0;  // Of the last OldMapRecord, until a roster has followed.
  Refusals refusals;             // For epochs that have not settled.
  std::optional<OldMapRecord::Extract> old_extract;  // It is passed over.
  bool withholds_all = false;  // Otherwise the last loss withholds only shards that have sets.
  CandidateStore chosen;
  Roster roster;
  std::vector<uint32_t> ended;    // The shards whose tenures a restart has ended.
  bool old_has_set_news = false;  // Formats 3 and 4 have this in place of `set_news`.
  uint32_t unannounced = 0;       // So many of the last rows were added by births.
  Bytes registry;
  std::optional<Rows> rows;
  std::vector<uint32_t> old_overruled;              // Only format 4 fills it in. It is passed over.
  std::optional<std::vector<uint8_t>> daemon_runs;  // By server, unless they are unknown.
  std::vector<uint8_t> has_first_process;  // By server: its process has run since the first seal.
  Interims::Stored interims;
  std::optional<uint32_t> first_added;  // Of the rows that were announced since the last seal.
  Bytes authors;   // A packed column that says whose requests made the present sets.
  Bytes set_news;  // The candidates that have been changed since the last seal.
  std::vector<Resignation> resignations;  // Those that still count, rising.
  std::optional<Homes> homes;             // Before format 5 they follow from the candidates.
  std::vector<OperatorChanges::Change> operator_changes;
  std::optional<Bytes> first_maps;  // A part of the registry, from format 6 on.
  std::vector<DrainedCopies::Copy> drained_copies;
  TENURE_FIELDS(settled, is_decision, old_values, earlies, last_loss, failovers, old_tenures_began,
                old_untagged, old_sets, doubt_ended, old_map_version, refusals, old_extract,
                withholds_all, chosen, roster, ended, old_has_set_news, unannounced, registry, rows,
                old_overruled, daemon_runs, has_first_process, interims, first_added, authors,
                set_news, resignations, homes, operator_changes, first_maps, drained_copies)
};

}  // namespace tenure::ownership
