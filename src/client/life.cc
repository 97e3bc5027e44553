#include "client/life.h"

#include <map>
#include <mutex>
#include <random>
#include <utility>

namespace tenure::client {

std::shared_ptr<const Life> Life::take(uint32_t server, User user) {
  static std::mutex mutex;
  static std::map<uint32_t, std::weak_ptr<const Life>> unshared;
  const std::lock_guard lock(mutex);
  std::shared_ptr<const Life> life = std::exchange(unshared[server], {}).lock();
  if (life && life->first_user != user) return life;
  std::random_device device;
  life = std::make_shared<Life>(Life{std::uniform_int_distribution<uint64_t>()(device), user});
  unshared[server] = life;
  return life;
}

}  // namespace tenure::client
