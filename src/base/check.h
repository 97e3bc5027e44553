#pragma once

namespace tenure {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

// While one exists, a failed check on its thread throws std::logic_error instead, so that the
// simulator can name the seed and go on to the next.
class ThrowOnFailedCheck {
 public:
  ThrowOnFailedCheck();
  ThrowOnFailedCheck(const ThrowOnFailedCheck&) = delete;
  ~ThrowOnFailedCheck();
};

}  // namespace tenure

// Stops the program on a programmer's error, in every build. Never use it on a peer's bytes.
#define TENURE_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::tenure::check_failed(#condition, __FILE__, __LINE__))
