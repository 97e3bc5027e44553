// Answers to requests, given the table of the epoch that they ask about.
#pragma once

#include "base/planted.h"
#include "ownership/table.h"
#include "pod/core/messages.h"

namespace tenure::pod {

inline bool is_watch(const Incoming& incoming) {
  return std::holds_alternative<WatchRequest>(incoming.query.request);
}

// So that beats stay on time, each queue is served only so far before other groups have a turn.
inline uint64_t end_of_slice(uint64_t effort) {
  constexpr uint64_t kEffortInSlice = 1 << 13;
  return planted(Bug::kAnswerAllAtOnce) ? UINT64_MAX : effort + kEffortInSlice;
}

// So many of a table's moves are undone in the time that it takes to list one entry.
inline constexpr uint64_t kMovesUndonePerEffort = 8;

// The epoch that a proposal, read or watch is about.
Epoch epoch_of(const Request& request);
// How many shards a request names.
size_t entries_of(const Request& request);
// What it costs to keep, and to answer: a few more than it names.
size_t weight_of(const Request& request);
// Of one pass over its entries, each of which is compared with the values of all coming epochs.
uint64_t effort_to_judge(const ownership::Table& table, const ChangeSetsRequest& change);
// Whether a peer in good order could have sent it to a group of so many shards.
bool is_valid(const Request& request, uint32_t shards);
// Whether it names a shard that its caller's map has added, and the log has not.
bool awaits_growth(const ownership::Table& table, const Request& request);

// For a proposal or read about an epoch that has not settled.
Values early_values(const ownership::Table& table, const Request& request);
// For a proposal or read about this epoch, which is the table's last or one that it knows.
Values settled_values(const ownership::Table& table, Epoch epoch, const Request& request);
// For an early read of epoch 0.
Values values_in_force(const ownership::Table& table, const ReadRequest& read);
// This is the `in_doubt` of a CandidatesAnswer.
inline bool is_told_of_doubt(const Layout& layout, const ownership::Table& table, uint32_t index) {
  return table.is_in_doubt(index) && (layout.shape().keeps_sets || table.withholds_all());
}
CandidatesAnswer set_of(const Layout& layout, const ownership::Table& table, uint32_t index);
CandidateSets sets_of(const Layout& layout, const ownership::Table& table,
                      const GetSetsRequest& get);
GroupListing listing_of(const Layout& layout, const ownership::CopyCount& copies,
                        const ListShardsRequest& list, uint32_t min_copies);
// A word about a server holds only for the machine that it had when the word was formed. This finds
// a server for which the shard's new candidates vouch, and which a later map has made blank.
std::optional<ServerId> blank_machine_in(const PodMap& map, const ownership::Table& table,
                                         uint32_t index, std::span<const ServerId> servers,
                                         uint64_t formed_on);
// On one of its requests. `lives` are by server.
std::optional<ownership::SetVerdict> verdict_on(const PodMap& map, const ownership::Table& table,
                                                const ChangeSetsRequest& change, size_t place,
                                                std::span<const Life> lives);
// Empty while some request could go into a record.
std::optional<SetAnswers> verdicts_on(const PodMap& map, const ownership::Table& table,
                                      const ChangeSetsRequest& change, std::span<const Life> lives);
// A primary that had to read the set afterwards might read one that its successor has made.
void add_sets_to_conflicts(const Layout& layout, const ownership::Table& table,
                           const ChangeSetsRequest& change, SetAnswers& answers);

// Fills in its holdings, and its shards without a primary.
void count_primaries(const Layout& layout, const ownership::Table& table, GroupStatus& status);
std::vector<ServerId> drained_named_ahead(const Layout& layout, const ownership::Table& table);

}  // namespace tenure::pod
