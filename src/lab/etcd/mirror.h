#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "lab/etcd/member.h"

namespace tenure::etcd {

// The clients' copy of every seal. It watches all members at once and takes each seal from the
// first to send it, so the death of one costs clients no time at all. Any thread may call it.
class Mirror {
 public:
  // `on_seal` runs on one of its threads, after each new seal.
  Mirror(const Plan& plan, std::function<void()> on_seal);

  // The seal with this index, from 0. Null if there is none yet.
  std::shared_ptr<const Seal> seal(size_t index) const;
  // Likewise, but null only once told to stop.
  std::shared_ptr<const Seal> await_seal(size_t index, std::stop_token stop) const;
  // Who wrote the newest seal.
  std::optional<ServerId> controller() const;

  // Asks etcd itself, linearizably. Empty if the member that it tried gave no answer in time; the
  // next call tries another. One thread at a time.
  std::optional<int64_t> ask_newest_revision();

 private:
  int64_t revision() const;
  void add(Seal seal);

  const Plan& plan_;
  std::function<void()> on_seal_;
  std::vector<std::unique_ptr<Member>> members_;
  uint32_t failures_ = 0;

  mutable std::mutex mutex_;
  mutable std::condition_variable_any grown_;
  std::vector<std::shared_ptr<const Seal>> seals_;

  std::vector<std::jthread> followers_;
};

}  // namespace tenure::etcd
