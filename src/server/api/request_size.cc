#include "server/api/request_size.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/bytes.h"
#include "ownership/candidates.h"

namespace tenure::server {
namespace {

using MessageType = google::protobuf::Descriptor;
using Field = google::protobuf::FieldDescriptor;
using FieldCounts = absl::flat_hash_map<const Field*, size_t>;

enum class WireType : uint8_t { kVarint = 0, kFixed64 = 1, kBytes = 2, kFixed32 = 5 };

// Empty unless the value has a length before it.
std::string_view take_value(Reader& in, WireType wire) {
  switch (wire) {
    case WireType::kBytes:
      return in.take(in.varint());
    case WireType::kVarint:
      in.varint();
      return {};
    case WireType::kFixed64:
    case WireType::kFixed32:
      in.take(wire == WireType::kFixed64 ? sizeof(uint64_t) : sizeof(uint32_t));
      return {};
  }
  in.fail();
  return {};
}

// A parser keeps a value of the wrong wire type as a field that it does not know.
bool suits(const Field& field, WireType wire) {
  if (field.cpp_type() >= Field::CPPTYPE_STRING) return wire == WireType::kBytes;
  if (wire == WireType::kBytes) return field.is_repeated();
  return wire == (field.type() == Field::TYPE_FIXED64 ? WireType::kFixed64 : WireType::kVarint);
}

// No message of the API holds one of its own type, so this goes only a few levels deep.
RequestSize count_fields(const MessageType& type, std::string_view bytes, bool is_part,
                         FieldCounts& counts) {
  for (Reader in(bytes); !in.rest().empty();) {
    const uint64_t tag = in.varint();
    const auto wire = static_cast<WireType>(tag & 7);
    const std::string_view value = take_value(in, wire);
    if (!in.ok() || tag > UINT32_MAX) return RequestSize::kMalformed;
    const Field* field = type.FindFieldByNumber(static_cast<int>(tag >> 3));
    if (field && !suits(*field, wire)) field = nullptr;

    const bool is_numbers = field && field->is_packable();
    const auto ends_number = [](char byte) { return (byte & 0x80) == 0; };
    const size_t numbers = is_numbers ? std::ranges::count_if(value, ends_number) : 0;
    // Each entry may have a list of servers.
    const size_t most =
        kMaxRequestEntries * (is_part && is_numbers ? ownership::kMaxCandidates : 1);
    if ((counts[field] += std::max<size_t>(numbers, 1)) > most) return RequestSize::kTooManyEntries;
    if (!field || !field->message_type()) continue;
    const RequestSize part = count_fields(*field->message_type(), value, true, counts);
    if (part != RequestSize::kFits) return part;
  }
  return RequestSize::kFits;
}

}  // namespace

bool carries_bulk(const MessageType& type) {
  for (int i = 0; i < type.field_count(); ++i) {
    if (type.field(i)->is_repeated() || type.field(i)->message_type()) return true;
  }
  return false;
}

RequestSize measure(const MessageType& type, std::string_view bytes) {
  if (bytes.size() <= kMaxRequestEntries) return RequestSize::kFits;
  FieldCounts counts;
  return count_fields(type, bytes, false, counts);
}

Result<> parse(std::string_view bytes, google::protobuf::Message& request) {
  const RequestSize measured = measure(*request.GetDescriptor(), bytes);
  if (measured == RequestSize::kTooManyEntries)
    return fail("a request has at most {} entries; split it", kMaxRequestEntries);
  if (measured == RequestSize::kMalformed ||
      !request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return fail("the request is not a {}", request.GetTypeName());
  }
  request.DiscardUnknownFields();
  return {};
}

}  // namespace tenure::server
