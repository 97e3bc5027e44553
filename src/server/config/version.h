#pragma once

namespace tenure::server {

// The release and, if it was built in a git repository, the commit: such as 1.2.3+1a2b3c4.
const char* program_version();

}  // namespace tenure::server
