// The Change call, between its messages and the Node's plain structs.
#pragma once

#include "server/api/backend.h"
#include "tenure.pb.h"

namespace tenure::server {

Result<pod::ChangeCall> to_call(const v1::ChangeRequest& request, const Backend& backend);
v1::ChangeResponse to_message(const pod::Changed& changed);

}  // namespace tenure::server
