#pragma once

#include <functional>
#include <span>
#include <vector>

#include "consensus/record.h"
#include "memory/verbs.h"
#include "pod/layout.h"

namespace tenure::pod {

// The last record in the log of a restored group, without members.
using LastRecord = std::function<consensus::Record(const consensus::LogId&)>;

// What must be written into one blank memory to format it for a new pod, given the incarnation of
// every server's memory. Nothing else ever makes a pod out of blank memories.
std::vector<memory::Write> format_memory(const Layout& layout, ServerId memory,
                                         std::span<const Incarnation> incarnations,
                                         const LastRecord& last_record = {});

}  // namespace tenure::pod
