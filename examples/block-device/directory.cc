#include "directory.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <numeric>
#include <stdexcept>

namespace block {
namespace {

using tenure::client::Client;
using tenure::client::Primaries;

constexpr std::chrono::seconds kBetweenAskings{1};  // For one volume.

}  // namespace

Directory::Alarm::Alarm(Directory& directory, uint32_t volume, int32_t primary)
    : directory_(directory), volume_(volume), primary_(primary), bell_(eventfd(0, EFD_CLOEXEC)) {
  const std::lock_guard lock(directory_.mutex_);
  directory_.alarms_.insert(this);
  ring_if_due();
}

Directory::Alarm::~Alarm() {
  std::unique_lock lock(directory_.mutex_);
  directory_.alarms_.erase(this);
  lock.unlock();
  close(bell_);
}

void Directory::Alarm::ring_if_due() {
  if (has_rung_ || directory_.last_primary(volume_) == primary_) return;
  has_rung_ = true;
  eventfd_write(bell_, 1);
}

Directory::Directory(const Config& config)
    : daemons_(config.daemons.size()), homes_(config.volumes.size()) {
  auto pod = Client::open(config.pod);
  if (!pod) throw std::runtime_error(pod.error());
  pod_ = std::move(*pod);
  const auto on_news = [this](uint32_t group) {
    const std::lock_guard lock(mutex_);
    for (Alarm* alarm : alarms_) {
      if (alarm->volume_ % table_->groups() == group) alarm->ring_if_due();
    }
  };
  auto table = Primaries::follow(*pod_, {.on_news = on_news});
  if (!table) throw std::runtime_error("cannot reach the pod: " + table.error().error_message());
  table_ = std::move(*table);
}

int32_t Directory::last_primary(uint32_t volume) const {
  return table_->last_known(volume).value_or(Primaries::Owner{}).primary;
}

std::vector<int32_t> Directory::homes(uint32_t volume) {
  const auto now = Clock::now();
  std::unique_lock lock(mutex_);
  Homes& known = homes_[volume];
  std::vector<int32_t> servers = known.servers;
  const bool is_due = now >= known.ask_at;
  if (is_due) known.ask_at = now + kBetweenAskings;
  lock.unlock();
  if (is_due) ask_for_homes(volume);
  if (servers.empty()) {
    servers.resize(daemons_);
    std::iota(servers.begin(), servers.end(), 0);
  }
  return servers;
}

// If the pod does not say, what it said before may be out of date. Every daemon is then tried.
void Directory::ask_for_homes(uint32_t volume) {
  tenure::v1::GetCandidatesRequest request;
  request.add_shards(volume);
  const auto note = [this, volume](auto answer) {
    std::set<int32_t> servers;
    if (answer) {
      const auto& found = answer->candidates(0);
      servers.insert(found.servers().begin(), found.servers().end());
      servers.insert(found.homes().begin(), found.homes().end());
    }
    const std::lock_guard lock(mutex_);
    homes_[volume].servers.assign(servers.begin(), servers.end());
  };
  pod_->candidates(request, note);
}

}  // namespace block
