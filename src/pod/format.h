#pragma once

#include <span>
#include <vector>

#include "memory/verbs.h"
#include "pod/layout.h"

namespace tenure::pod {

// What must be written into one blank memory to format it for a new pod, given the incarnation of
// every server's memory. Nothing else ever makes a pod out of blank memories.
std::vector<memory::Write> format_memory(const Layout& layout, ServerId memory,
                                         std::span<const Incarnation> incarnations);

}  // namespace tenure::pod
