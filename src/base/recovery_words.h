// How a RecoverResponse's `detail` begins when another server may do better. Both clients go by
// that, so these words are a part of the API, and must never change.
#pragma once

#include <string_view>

namespace tenure {

inline constexpr std::string_view kRecoveryUnanswered =
    "no process that reaches its memories answered";
inline constexpr std::string_view kRecoveryLacksMemories = "too few of its cell's memories";

}  // namespace tenure
