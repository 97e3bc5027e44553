#pragma once

#include <tenure/primaries.h>

#include <chrono>
#include <optional>

#include "config.h"
#include "wire.h"

namespace block {

// The way from a gateway to a volume's primary. It goes by the local table, and gives a try up as
// soon as that changes. So nobody's reconnect loop comes into play.
class Route {
 public:
  using Clock = std::chrono::steady_clock;

  Route(const Config& config, const Volume& volume, const tenure::client::Primaries& table)
      : config_(config), volume_(volume), table_(table) {}

  // Empty: there was a refusal or no answer. A write may have been done, or may yet be.
  std::optional<Message> try_once(Message request, Clock::time_point deadline);
  int32_t primary() const;

 private:
  const Config& config_;
  const Volume& volume_;
  const tenure::client::Primaries& table_;
  int32_t named_ = -1;  // By the table, at the last try.
  int32_t server_ = -1;
  Connection connection_;
  size_t guess_ = 0;            // Among the homes: the last that served, or the next to try.
  Clock::duration patience_{};  // With a guess. It grows until one answers in time.
};

}  // namespace block
