// The newest version of each pod's map that this user has seen decided. It is kept in their home,
// and so outlasts whatever becomes of the pod's servers. Without a home it is only unknown.
#pragma once

#include <cstdint>
#include <string>

namespace tenure::cli {

// 0: none.
uint64_t known_map(const std::string& pod_id);
void note_known_map(const std::string& pod_id, uint64_t version);

}  // namespace tenure::cli
