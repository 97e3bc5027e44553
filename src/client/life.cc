#include "client/life.h"

#include <pthread.h>

#include <map>
#include <mutex>
#include <random>
#include <utility>

namespace tenure::client {
namespace {

struct Unshared {
  std::weak_ptr<const Life> life;
  Life::User user{};  // The only one that has it.
};

struct Lives {
  std::mutex mutex;
  std::map<uint32_t, Unshared> unshared;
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
  const Unshared last = std::exchange(unshared[server], {});
  std::shared_ptr<const Life> life = last.life.lock();
  if (life && last.user != user) return life;
  std::random_device device;
  life = std::make_shared<Life>(Life{std::uniform_int_distribution<uint64_t>()(device)});
  unshared[server] = {life, user};
  return life;
}

std::shared_ptr<const Life> Life::take_from_new_table(uint32_t server) {
  auto& [mutex, unshared, runs] = lives();
  const std::lock_guard lock(mutex);
  if (unshared[server].user != User::kTable) return nullptr;
  return std::exchange(unshared[server], {}).life.lock();
}

void Life::give_back(uint32_t server, std::shared_ptr<const Life> life) {
  auto& [mutex, unshared, runs] = lives();
  const std::lock_guard lock(mutex);
  const std::weak_ptr<const Life> of_table = std::exchange(life, nullptr);
  if (unshared[server].life.expired()) unshared[server] = {of_table, User::kTable};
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
