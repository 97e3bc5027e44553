// The words for the state of each part of a pod, as `tenure status` and the live page show them.
#pragma once

#include <string>

#include "tenure.pb.h"

namespace tenure {

// "serving", "drained", "joining", "leaving" or "removed".
std::string standing_text(v1::Standing standing);
// "up", "down", "restarting" or "not started". Only a joining server is not started.
std::string process_state(const v1::StatusResponse::Server& server);
// "up", "down", "hangs", "disk failing" or "not started".
std::string memory_state(const v1::StatusResponse::Server& server);
// "on time", "starting", "awaited", "late" or "left", and "-" if it is not known.
std::string daemon_text(v1::DaemonState state);

bool has_daemons(const v1::StatusResponse& status);
bool daemon_calls(const v1::StatusResponse::Server& server);
// A joining server that has yet to start is not down. Nothing is known of a dead process's daemon.
bool is_process_down(const v1::StatusResponse::Server& server);
bool is_memory_down(const v1::StatusResponse::Server& server);
bool is_daemon_down(const v1::StatusResponse::Server& server);

// "ok", or what ails it.
std::string group_state(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);
std::string map_state(const v1::StatusResponse& status);

// The shards of groups for which no leader answers.
uint64_t shards_unanswered(const v1::StatusResponse& status);

// Whether the server that answered hears neither most of its cell's memories nor most
// processes.
// It cannot tell whether they are down or it is cut off.
bool may_be_cut_off(const v1::StatusResponse& status);

// As "silent for 57 ms".
std::string reason_text(const v1::StatusResponse::Verdict& verdict);
// What became of its victim, as "started 0.412 s later".
std::string sequel_text(const v1::StatusResponse::Verdict& verdict);
bool is_daemons(const v1::StatusResponse::Verdict& verdict);

}  // namespace tenure
