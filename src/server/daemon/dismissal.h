// What the daemons do when they dismiss another machine's program, or are dismissed themselves.
#pragma once

#include "fabric/directory.h"
#include "server/config/server_file.h"

namespace tenure::server {

// Logs it, and notes it in `ram_dir` for `tenure doctor`. One that keeps calling is reported only
// now and then. From any thread.
void report_dismissing(const ServerFile& server, const std::string& why);
// The last that either daemon has reported within a day, after its time. Empty if there is none.
std::string last_dismissal(const ServerFile& server);

// Likewise for a program that is not admitted. That note lapses soon after it has ceased to call.
void report_turning_away(const ServerFile& server, const std::string& why);
std::string just_turned_away(const ServerFile& server);

// Logs why this daemon stops, and yields its exit status. A clone's is one at which the shipped
// units do not start it again.
int accept_dismissal(const fabric::Dismissal& dismissal);

}  // namespace tenure::server
