#include "lab/bench/faults/fault_clock.h"

#include <sys/prctl.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <condition_variable>

#include "base/clock.h"
#include "lab/bench/faults/schedule.h"

namespace tenure::bench {
namespace {

// An old disk is a copy that was finished a second before the fault. The rest is time to copy.
constexpr Duration kCopyAhead = 2500ms;
constexpr Duration kBusyPause = 1ms;
constexpr Duration kIdlePause = 20ms;
constexpr size_t kProgramsPerLook = 64;
constexpr size_t kRestarters = 16;
constexpr size_t kCopiers = 4;

}  // namespace

class FaultClock::Loop {
 public:
  Loop(const scenario::Scenario& scenario, System& system, Instant start, Publish publish)
      : system_(system),
        injector_(scenario.pod, system.geometry(), *system.machines(), *system.placement(),
                  std::bind_front(&Loop::in_background, this), std::move(publish)) {
    for (const Occurrence& next : schedule(scenario)) {
      const Instant due = start + next.at;
      plan_.emplace(due, [=, this] { strike(next, due); });
      awaiting_repairs_ += next.fault->after_repairs;
      if (next.fault->back == scenario::Back::kOld && next.fault->lasts) {
        plan_.emplace(due - kCopyAhead, [=, this] { copy_disks(*next.fault); });
      }
    }
    thread_ = std::thread(&Loop::run, this);
  }

  FaultLog log() {
    const std::lock_guard lock(mutex_);
    return injector_.log();
  }

  bool finished() {
    const std::lock_guard lock(mutex_);
    return plan_.empty() && undoings_.empty() && background_jobs_ == 0;
  }

  bool owes_a_fault() {
    const std::lock_guard lock(mutex_);
    return awaiting_repairs_ >
           std::ranges::count_if(injector_.log().strikes, [](const Strike& one) {
             return one.fault.after_repairs && (one.undone || !one.fault.lasts);
           });
  }

  void note(Mended mended) {
    const std::lock_guard lock(mutex_);
    mended_ = std::move(mended);
  }

  void hurry() {
    const std::lock_guard lock(mutex_);
    plan_.clear();
    for (const auto& [due, undo] : std::exchange(undoings_, {}))
      undoings_.emplace(clock_now(), undo);
  }

  void stop() {
    if (!thread_.joinable()) return;
    {
      const std::lock_guard lock(mutex_);
      plan_.clear();
      undoings_.clear();
      stopping_ = true;
    }
    thread_.join();
    copiers_.stop();
    copiers_.join();
    injector_.check_alive(SIZE_MAX);
  }

 private:
  using Agenda = std::multimap<Instant, std::function<void()>>;

  static Instant next_in(const Agenda& agenda) {
    return agenda.empty() ? kNever : agenda.begin()->first;
  }

  void run() {
    ::prctl(PR_SET_TIMERSLACK, 1);
    std::unique_lock lock(mutex_);
    while (!stopping_ || background_jobs_ > 0) {
      // Of two things that are due together, the undoing comes first.
      Agenda& agenda = next_in(undoings_) <= next_in(plan_) ? undoings_ : plan_;
      if (next_in(agenda) <= clock_now()) {
        agenda.extract(agenda.begin()).mapped()();
      } else if (!returns_.empty()) {
        for (const auto& then : std::exchange(returns_, {})) then();
      } else {
        const bool busy = injector_.poll();
        if (!busy) injector_.check_alive(kProgramsPerLook);
        wake_.wait_until(lock,
                         std::min(next_in(agenda), clock_now() + (busy ? kBusyPause : kIdlePause)));
      }
    }
  }

  void strike(const Occurrence& occurrence, Instant due) {
    const scenario::Fault& fault = *occurrence.fault;
    if (fault.after_repairs && mended_ && !still_lacking(injector_.log(), *mended_).empty()) {
      const Instant later = clock_now() + kIdlePause;
      plan_.emplace(later, [=, this] { strike(occurrence, later); });
      return;
    }
    const size_t number = injector_.strike(fault, occurrence.seed, due);
    if (fault.lasts) undoings_.emplace(due + *fault.lasts, [=, this] { injector_.undo(number); });
  }

  void in_background(std::function<void()> work, std::function<void()> then) {
    ++background_jobs_;
    asio::post(restarters_, [this, work = std::move(work), then = std::move(then)] {
      work();
      const std::lock_guard lock(mutex_);
      returns_.push_back([this, then] {
        --background_jobs_;
        then();
      });
      wake_.notify_one();
    });
  }

  void copy_disks(const scenario::Fault& fault) {
    // Most picks are not known before their time, and then every server is copied.
    using enum scenario::Pick::Kind;
    const bool known = fault.pick.kind == kIds || fault.pick.kind == kRacks;
    const Geometry& geometry = system_.geometry();
    for (const ServerId server :
         pick_servers(known ? fault.pick : scenario::Pick{}, geometry, *system_.placement(),
                      std::vector(geometry.servers(), true), 0)) {
      if (fault.hits_process()) copy_disk({server, Half::kProcess});
      if (fault.hits_memory()) copy_disk({server, Half::kMemory});
    }
  }

  void copy_disk(Target target) {
    asio::post(copiers_, [=, this] {
      const Result<> copied = system_.machines()->copy_disk(target);
      const std::lock_guard lock(mutex_);
      if (!copied) injector_.complain(copied.error());
    });
  }

  System& system_;
  std::mutex mutex_;  // Guards all below. The clock's thread holds it whenever it is awake.
  std::condition_variable wake_;
  Injector injector_;
  Agenda plan_;
  Agenda undoings_;
  std::vector<std::function<void()>> returns_;
  std::optional<Mended> mended_;  // Empty if nobody watches repairs.
  int awaiting_repairs_ = 0;      // Such faults in all, also those that have struck.
  size_t background_jobs_ = 0;
  bool stopping_ = false;
  asio::thread_pool restarters_{kRestarters};
  asio::thread_pool copiers_{kCopiers};
  std::thread thread_;
};

Duration FaultClock::lead_time(const scenario::Scenario& scenario) {
  Duration lead{};
  for (const scenario::Fault& fault : scenario.faults) {
    if (fault.back == scenario::Back::kOld) lead = std::max(lead, kCopyAhead - fault.at);
  }
  return lead;
}

FaultClock::FaultClock(const scenario::Scenario& scenario, System& system, Instant start,
                       Publish publish)
    : loop_(std::make_unique<Loop>(scenario, system, start, std::move(publish))) {}

FaultClock::~FaultClock() { loop_->stop(); }

FaultLog FaultClock::log() { return loop_->log(); }
bool FaultClock::finished() { return loop_->finished(); }
bool FaultClock::owes_a_fault() { return loop_->owes_a_fault(); }
void FaultClock::note(Mended mended) { loop_->note(std::move(mended)); }
void FaultClock::hurry() { loop_->hurry(); }
void FaultClock::stop() { loop_->stop(); }

}  // namespace tenure::bench
