#include "asking.h"

#include <thread>

#include "packing.h"
#include "wire.h"

namespace block {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kLongestWait{60};
constexpr std::chrono::seconds kLongestSilence{2};
constexpr std::chrono::milliseconds kBetweenTries{10};

// Empty unless that daemon answers as the primary.
std::optional<Source> ask(const Config& config, const Volume& volume, uint32_t server) {
  Connection connection = Connection::dial(config.daemons[server], config.key_of(server));
  connection.send({.kind = Kind::kLabel, .volume = volume.id, .born = volume.born}, {});
  const std::optional<Message> reply = connection.receive(Clock::now() + kLongestSilence);
  if (!reply || reply->header.kind != Kind::kDone) return std::nullopt;
  std::string_view data = reply->data;
  return Source{.label = take<Label>(data), .inherited = reply->header.inherited};
}

}  // namespace

std::optional<Source> ask_primary(const Config& config, const Volume& volume, uint32_t server) {
  for (const auto deadline = Clock::now() + kLongestWait; Clock::now() < deadline; ++server) {
    if (auto source = ask(config, volume, server % config.daemons.size())) return source;
    std::this_thread::sleep_for(kBetweenTries);
  }
  return std::nullopt;
}

}  // namespace block
