// block-preempt CONFIG VOLUME: takes a volume from every connection that could write to it, and
// prints the export name under which its next writer must open it. It waits while writes do.
#include <iostream>
#include <stdexcept>
#include <thread>

#include "config.h"
#include "export_name.h"
#include "route.h"

namespace block {
namespace {

constexpr std::chrono::seconds kQuietWait{2};  // After this long it says what it is waiting for.

void say(const std::string& text) { std::cerr << "block-preempt: " << text << '\n'; }

// Returns the writer that the volume has after the request.
Writer ask(Route& route, const Header& request) {
  auto explain_at = Route::Clock::now() + kQuietWait;
  const auto reply = route.call({request}, [&](Route::Clock::duration pause) {
    if (Route::Clock::now() > explain_at) {
      say("waiting until the volume takes writes. Its daemons' logs say what it lacks");
      explain_at = Route::Clock::time_point::max();
    }
    std::this_thread::sleep_for(pause);
    return true;
  });
  const Header& answer = reply.value().header;  // NOLINT(bugprone-unchecked-optional-access)
  if (const char* refusal = lasting_refusal(answer.kind)) {
    throw std::runtime_error(std::string("the volume ") + refusal);
  }
  return answer.writer;
}

uint64_t preempt(const Config& config, const Volume& volume) {
  Directory directory(config);
  Route route(config, volume, directory, say);

  // It names the key that it replaces, so that a try which turns up late undoes no later preempt.
  const Writer before = ask(route, {.kind = Kind::kRead});
  const uint64_t key = draw_id();
  if (ask(route, {.kind = Kind::kPreempt, .writer = before, .new_key = key}).key != key) {
    throw std::runtime_error(
        "another block-preempt has taken the volume meanwhile. Run this again to take it from that "
        "one's writer");
  }
  return key;
}

}  // namespace
}  // namespace block

int main(int argc, char** argv) try {
  if (argc != 3) throw std::runtime_error("usage: block-preempt CONFIG VOLUME");
  const auto config = block::Config::read(argv[1]);
  auto name = block::ExportName::parse(argv[2]);
  if (!name || name->key != 0 || name->volume >= config.volumes.size()) {
    throw std::runtime_error("VOLUME must be the number of one of the configuration's volumes");
  }
  name->key = block::preempt(config, config.volumes[name->volume]);
  if (!(std::cout << name->text() << '\n' << std::flush)) {
    throw std::runtime_error("cannot print the new name. Run this again for another");
  }
} catch (const std::exception& error) {
  block::say(error.what());
  return 1;
}
