// What the daemons do when they dismiss another machine's program, or are dismissed themselves.
#pragma once

#include "fabric/directory.h"
#include "server/config/server_file.h"

namespace tenure::server {

// Logs it, and notes it in `ram_dir` for `tenure doctor`.
void report_dismissing(const ServerFile& server, const fabric::Dismissal& dismissal);

// Logs why this daemon stops, and yields its exit status. A clone's is one at which the shipped
// units do not start it again.
int accept_dismissal(const fabric::Dismissal& dismissal);

}  // namespace tenure::server
