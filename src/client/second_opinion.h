// UNAVAILABLE may be the group's trouble, or only that of a server that is cut off from it. These
// put the entries in question to another server.
#pragma once

#include <vector>

#include "tenure.pb.h"

namespace tenure::client {

// The places of the entries that are UNAVAILABLE.
std::vector<int> unavailable(const v1::Answers& answers);

// Whether `answers` has exactly this many entries.
bool has_entries(const v1::Answers& answers, size_t entries);

// The same request for only the entries at `places`.
v1::ProposeRequest narrow(const v1::ProposeRequest& request, const std::vector<int>& places);
v1::ReadRequest narrow(const v1::ReadRequest& request, const std::vector<int>& places);

// Copies into `first` what `second` knows of the entries at `places`. Returns how many that is.
size_t merge(v1::Answers& first, const v1::Answers& second, const std::vector<int>& places);

}  // namespace tenure::client
