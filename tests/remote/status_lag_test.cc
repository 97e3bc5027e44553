#include "cli/remote/status_lag.h"

#include <gtest/gtest.h>

namespace tenure::cli {
namespace {

class LaggingStatus : public testing::Test {
 protected:
  LaggingStatus() {
    status_.set_epoch_ms(200);
    server_.set_process_up(true);
    server_.set_memory_up(true);
    heard_.set_witness(1);
  }

  bool is_past_after(Duration time) {
    status_.set_memories_time_unix_ns(status_.memories_time_unix_ns() + time / 1ns);
    heard_.set_now_ns(heard_.now_ns() + time / 1ns);
    if (process_runs_) heard_.set_process_ns(heard_.now_ns());
    if (memory_runs_) heard_.set_memory_ns(heard_.now_ns());
    return lag_.is_past(status_, std::array{0U});
  }

  bool ever_passes() {
    return std::ranges::any_of(std::array{1s, 1s, 1000s, 1000s},
                               [&](Duration time) { return is_past_after(time); });
  }

  v1::StatusResponse status_;
  v1::StatusResponse::Server& server_ = *status_.add_servers();
  v1::StatusResponse::Hearing& heard_ = *server_.mutable_heard();
  bool process_runs_ = true;
  bool memory_runs_ = true;
  StatusLag lag_;
};

TEST_F(LaggingStatus, IsBelievedTwoEpochsAfterBothDaemonsWereHeard) {
  EXPECT_FALSE(is_past_after(1s));
  EXPECT_FALSE(is_past_after(1s));
  EXPECT_FALSE(is_past_after(200ms));
  EXPECT_TRUE(is_past_after(200ms));
}

TEST_F(LaggingStatus, IsNotBelievedUntilAStoppedMemoryShowsAsDown) {
  memory_runs_ = false;
  EXPECT_FALSE(ever_passes());
  server_.set_memory_up(false);
  EXPECT_TRUE(ever_passes());
}

TEST_F(LaggingStatus, IsNotBelievedWhileAStoppedProcessShowsAsUp) {
  process_runs_ = false;
  EXPECT_FALSE(ever_passes());
}

TEST_F(LaggingStatus, TakesNoOldSignForNewBecauseAnotherWitnessHasALaterClock) {
  memory_runs_ = false;
  EXPECT_FALSE(is_past_after(1s));
  heard_.set_witness(2);
  heard_.set_now_ns(1h / 1ns);
  heard_.set_memory_ns(1h / 1ns);
  EXPECT_FALSE(ever_passes());
}

}  // namespace
}  // namespace tenure::cli
