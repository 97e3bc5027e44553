// A group's `trouble` in a status, where `tenure doctor` goes by the words.
#pragma once

#include <string_view>

namespace tenure {

// The group has no leader, and nothing is known to be in the way of one.
inline constexpr std::string_view kAboutToBeTakenOver = "a process is about to take it over";

// Part of it, if the group needs a recovery. Doctor gives that advice in its own words.
inline constexpr std::string_view kAwaitsRecovery =
    ". It stays unavailable until an operator runs `tenure recover`";

// Part of it, if no member has some of the log.
inline constexpr std::string_view kSomeHistoryIsLost = "some history is lost";

}  // namespace tenure
