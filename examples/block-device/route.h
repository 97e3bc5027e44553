#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "config.h"
#include "directory.h"
#include "wire.h"

namespace block {

// The way from a gateway to a volume's primary. It goes by the local table, and gives a try up as
// soon as that changes. So nobody's reconnect loop comes into play.
class Route {
 public:
  using Clock = std::chrono::steady_clock;

  using Log = std::function<void(const std::string&)>;

  Route(const Config& config, const Volume& volume, Directory& directory, Log log)
      : config_(config), volume_(volume), directory_(directory), log_(std::move(log)) {}

  // Repeats the request until a primary answers. Between two tries it calls `wait`, which sleeps
  // for that long or returns false to give up. A write may then have been done, or may yet be.
  std::optional<Message> call(const Message& request,
                              const std::function<bool(Clock::duration)>& wait);

 private:
  // Empty: there was a refusal or no answer.
  std::optional<Message> try_once(Message request);
  int32_t guess();

  const Config& config_;
  const Volume& volume_;
  Directory& directory_;
  const Log log_;
  bool has_complained_ = false;
  int32_t named_ = -1;   // By the table, at the last try.
  int32_t server_ = -1;  // Of the last try.
  bool has_answered_ = false;
  Connection connection_;
  Clock::duration patience_{};  // With a guess. It grows until one answers in time.
};

// If a reply of this kind says that no repeat can succeed: why, as it follows the volume's name.
// Otherwise null.
const char* lasting_refusal(Kind kind);

}  // namespace block
