// The Change call, between its messages and the Node's plain structs.
#pragma once

#include "server/api/backend.h"
#include "tenure.pb.h"

namespace tenure::server {

// Fails if the caller could not finish the addition or the replacement that it asks for.
Result<> check_reads_map(const v1::ChangeRequest& request, bool may_be_cpp);
Result<pod::ChangeCall> to_call(const v1::ChangeRequest& request, const Backend& backend);
v1::ChangeResponse to_message(const pod::Changed& changed);

}  // namespace tenure::server
