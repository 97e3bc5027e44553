#include "cli/remote/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/chrono.h>

#include <atomic>

#include "base/check.h"
#include "cli/remote/text.h"

namespace tenure::cli {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::atomic<bool> has_printed = false;

// Protobuf's own JSON has 64-bit numbers as strings, which scripts would have to convert.
Json value_of(const Message& message, const FieldDescriptor* field, int index) {
  const auto& in = *message.GetReflection();
  const bool one = !field->is_repeated();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return one ? in.GetInt32(message, field) : in.GetRepeatedInt32(message, field, index);
    case FieldDescriptor::CPPTYPE_INT64:
      return one ? in.GetInt64(message, field) : in.GetRepeatedInt64(message, field, index);
    case FieldDescriptor::CPPTYPE_UINT32:
      return one ? in.GetUInt32(message, field) : in.GetRepeatedUInt32(message, field, index);
    case FieldDescriptor::CPPTYPE_UINT64:
      return one ? in.GetUInt64(message, field) : in.GetRepeatedUInt64(message, field, index);
    case FieldDescriptor::CPPTYPE_BOOL:
      return one ? in.GetBool(message, field) : in.GetRepeatedBool(message, field, index);
    case FieldDescriptor::CPPTYPE_STRING:
      return one ? in.GetString(message, field) : in.GetRepeatedString(message, field, index);
    case FieldDescriptor::CPPTYPE_ENUM:
      return (one ? in.GetEnum(message, field) : in.GetRepeatedEnum(message, field, index))->name();
    default:
      TENURE_CHECK(field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE);
      return to_json(one ? in.GetMessage(message, field)
                         : in.GetRepeatedMessage(message, field, index));
  }
}

}  // namespace

Json to_json(const Message& message) {
  Json object = Json::object();
  for (int place = 0; place < message.GetDescriptor()->field_count(); ++place) {
    const FieldDescriptor* field = message.GetDescriptor()->field(place);
    if (!field->is_repeated()) {
      object[field->name()] = value_of(message, field, 0);
      continue;
    }
    Json& values = object[field->name()] = Json::array();
    for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
      values.push_back(value_of(message, field, index));
    }
  }
  return object;
}

bool has_printed_json() { return has_printed; }

void print_json(const Json& json) {
  has_printed = true;
  fmt::print("{}\n", json.dump(-1, ' ', false, Json::error_handler_t::replace));
  std::fflush(stdout);
}

std::string outcome_text(v1::Outcome outcome) {
  switch (outcome) {
    case v1::OUTCOME_DECIDED:
      return "decided";
    case v1::OUTCOME_UNDECIDED:
      return "undecided";
    case v1::OUTCOME_REFUSED:
      return "refused";
    default:
      return "unavailable";
  }
}

void print_answers(std::span<const uint32_t> shards, const v1::Answers& answers, bool json) {
  Json objects = Json::array();
  std::vector<Row> rows = {{"SHARD", "EPOCH", "OUTCOME", "PRIMARY", "TAG"}};
  for (int entry = 0; entry < answers.outcomes_size(); ++entry) {
    const bool decided = answers.outcomes(entry) == v1::OUTCOME_DECIDED;
    const std::string outcome = outcome_text(answers.outcomes(entry));
    const uint64_t epoch = answers.epochs(entry);
    objects.push_back({{"shard", shards[entry]},
                       {"epoch", epoch},
                       {"outcome", outcome},
                       {"primary", decided ? Json(answers.primaries(entry)) : Json()},
                       {"tag", decided ? Json(answers.tags(entry)) : Json()}});
    rows.push_back({std::to_string(shards[entry]), epoch == 0 ? "-" : std::to_string(epoch),
                    outcome, decided ? primary_text(answers.primaries(entry)) : "-",
                    decided ? std::to_string(answers.tags(entry)) : "-"});
  }
  if (json) return print_json(objects);
  fmt::print("{}", table(rows));
}

std::string tick_text(const v1::PingResponse& pod, uint64_t epoch) {
  return time_text(pod.genesis_unix_ns() + epoch * pod.epoch_ms() * 1'000'000);
}

std::string time_text(int64_t unix_ns) {
  const int64_t unix_ms = unix_ns / 1'000'000;
  const auto seconds = static_cast<std::time_t>(unix_ms / 1000);
  return fmt::format("{:%F %T}.{:03}", fmt::gmtime(seconds), unix_ms % 1000);
}

}  // namespace tenure::cli
