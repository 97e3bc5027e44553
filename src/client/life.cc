#include "client/life.h"

#include <pthread.h>

#include <map>
#include <mutex>
#include <random>
#include <utility>

namespace tenure::client {
namespace {

struct Lives {
  std::mutex mutex;
  std::map<uint32_t, std::weak_ptr<const Life>> unshared;
  std::map<std::pair<std::string, uint32_t>, Run> runs;  // By pod id and server.
};

// Each forked child is a run of its own, and lacks any thread that had the lock.
Lives& lives() {
  static Lives* of_this_program = [] {
    ::pthread_atfork(nullptr, nullptr, [] { of_this_program = new Lives(); });
    return new Lives();
  }();
  return *of_this_program;
}

}  // namespace

std::shared_ptr<const Life> Life::take(uint32_t server, User user) {
  auto& [mutex, unshared, runs] = lives();
  const std::lock_guard lock(mutex);
  std::shared_ptr<const Life> life = std::exchange(unshared[server], {}).lock();
  if (life && life->first_user != user) return life;
  std::random_device device;
  life = std::make_shared<Life>(Life{std::uniform_int_distribution<uint64_t>()(device), user});
  unshared[server] = life;
  return life;
}

std::shared_ptr<const Life> Life::take_from_new_table(uint32_t server) {
  auto& [mutex, unshared, runs] = lives();
  const std::lock_guard lock(mutex);
  const std::shared_ptr<const Life> life = unshared[server].lock();
  if (!life || life->first_user != User::kTable) return nullptr;
  return std::exchange(unshared[server], {}).lock();
}

void Run::begin_in_program(uint32_t server) const {
  auto& [mutex, unshared, runs] = lives();
  const std::lock_guard lock(mutex);
  runs[{pod_id, server}] = *this;
}

std::optional<Run> Run::of_program(const std::string& pod_id, uint32_t server) {
  auto& [mutex, unshared, runs] = lives();
  const std::lock_guard lock(mutex);
  const auto found = runs.find({pod_id, server});
  return found == runs.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tenure::client
