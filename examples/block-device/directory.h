#pragma once

#include <tenure/client.h>
#include <tenure/primaries.h>

#include <chrono>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "config.h"

namespace block {

// What a gateway knows from the pod about where volumes are. Any thread may ask, and none waits.
class Directory {
 public:
  // Its descriptor becomes readable once the volume's last primary is another than `primary`.
  class Alarm {
   public:
    Alarm(Directory& directory, uint32_t volume, int32_t primary);
    Alarm(const Alarm&) = delete;
    ~Alarm();
    int descriptor() const { return bell_; }

   private:
    friend class Directory;
    void ring_if_due();

    Directory& directory_;
    const uint32_t volume_;
    const int32_t primary_;
    const int bell_;
    bool has_rung_ = false;
  };

  // Throws if no process of the pod answers.
  explicit Directory(const Config& config);

  // However old the table is, since a primary that has been replaced can only refuse. -1: nobody.
  int32_t last_primary(uint32_t volume) const;
  bool is_current(uint32_t volume) const { return table_->owner(volume).has_value(); }
  // The volume's homes and members in order of their ids, as the pod has last given them. Until it
  // has, that is every daemon. A call also has the pod asked again, if the answer is not recent.
  std::vector<int32_t> homes(uint32_t volume);

 private:
  using Clock = std::chrono::steady_clock;
  struct Homes {
    std::vector<int32_t> servers;
    Clock::time_point ask_at;
  };

  void ask_for_homes(uint32_t volume);

  const size_t daemons_;
  std::mutex mutex_;          // It guards the next two, which the client's callbacks use.
  std::vector<Homes> homes_;  // By volume.
  std::set<Alarm*> alarms_;
  std::unique_ptr<tenure::client::Client> pod_;
  std::unique_ptr<tenure::client::Primaries> table_;
};

}  // namespace block
