#include "base/check.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>
#include <stdexcept>

namespace tenure {
namespace {

thread_local int throwing_scopes = 0;

}  // namespace

ThrowOnFailedCheck::ThrowOnFailedCheck() { ++throwing_scopes; }
ThrowOnFailedCheck::~ThrowOnFailedCheck() { --throwing_scopes; }

void check_failed(const char* condition, const char* file, int line) {
  const std::string message = fmt::format("{}:{}: check failed: {}", file, line, condition);
  if (throwing_scopes > 0) throw std::logic_error(message);
  std::fprintf(stderr, "%s\n", message.c_str());
  std::abort();
}

}  // namespace tenure
