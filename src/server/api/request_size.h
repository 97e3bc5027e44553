// A request is measured before it is parsed, since two bytes on the wire can take a hundred in
// memory.
#pragma once

#include <google/protobuf/message.h>

#include <string_view>

#include "base/result.h"

namespace tenure::server {

// The API promises 65,536. This many lets one request cover a pod of the usual size.
inline constexpr size_t kMaxRequestEntries = 1 << 18;

// Whether it has lists, or parts that may have them. Any other needs only a few bytes.
bool carries_bulk(const google::protobuf::Descriptor& type);

enum class RequestSize { kFits, kTooManyEntries, kMalformed };

// Counts each field's entries throughout the request. Fields that this release does not know count
// together, as one.
RequestSize measure(const google::protobuf::Descriptor& type, std::string_view bytes);

// Measures it first. The error is for the caller.
Result<> parse(std::string_view bytes, google::protobuf::Message& request);

}  // namespace tenure::server
