#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "server/diagnosis/states.h"
#include "tenure.pb.h"

namespace tenure::cli {

using Json = nlohmann::ordered_json;

// With the .proto's names, every field present, and all numbers as numbers.
Json to_json(const google::protobuf::Message& message);
// On one line, at once.
void print_json(const Json& json);
bool has_printed_json();

// As "decided", "undecided", "unavailable" or "refused".
std::string outcome_text(v1::Outcome outcome);
// One row or JSON object for each shard.
void print_answers(std::span<const uint32_t> shards, const v1::Answers& answers, bool json);

// In UTC, to the millisecond.
std::string time_text(int64_t unix_ns);
// When the epoch ticks, in UTC.
std::string tick_text(const v1::PingResponse& pod, uint64_t epoch);

}  // namespace tenure::cli
