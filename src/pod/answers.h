// Answers to questions, given the table of the epoch that they ask about.
#pragma once

#include "ownership/table.h"
#include "pod/messages.h"

namespace tenure::pod {

// The epoch that a proposal, read or watch is about.
Epoch epoch_of(const Question& question);
// How many instances a proposal or read names, and whether all of them exist.
size_t entries_of(const Question& question);
bool is_within(const Question& question, uint32_t shards);

// For a proposal or read about the table's settled epoch, or about a later one.
Values settled_values(const ownership::Table& table, const Question& question);
Values early_values(const ownership::Table& table, const Question& question);

// What a watcher is told of the table's settled epoch. Unless `whole`, its moves must be known.
Settled settled_for(const Layout& layout, GroupId group, const ownership::Table& table, bool whole,
                    std::optional<int32_t> primary);

}  // namespace tenure::pod
