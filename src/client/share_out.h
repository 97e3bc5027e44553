#pragma once

#include <cstddef>
#include <functional>

namespace tenure::client {

// Runs job(0) to job(count - 1), and returns when all have run. It does them on this thread, unless
// one takes so long that starting a few more threads pays.
void share_out(size_t count, const std::function<void(size_t)>& job);

}  // namespace tenure::client
