#pragma once

namespace tenure::server {

// The two programs of a server.
enum class Half { kProcess, kMemory };

}  // namespace tenure::server
