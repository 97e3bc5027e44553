#pragma once

namespace tenure {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace tenure

// Stops the program on a programmer's error, in every build. Never use it on a peer's bytes.
#define TENURE_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::tenure::check_failed(#condition, __FILE__, __LINE__))
