// The `data` of a TENURE_DO_SEND: a list of the message's header, each piece of its data, and a
// checksum. That covers all the bytes before it, and the ids of the sender and the receiver.
#pragma once

#include <optional>

#include "replica/output.h"

namespace tenure::replica {

Bytes frame_of(ServerId from, const Message& message);
// Empty if the frame is damaged, or was not sent from the one to the other.
std::optional<Message> message_in(ByteView frame, ServerId from, ServerId to);

}  // namespace tenure::replica
