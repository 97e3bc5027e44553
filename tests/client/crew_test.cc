#include "client/crew.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/time.h"

namespace tenure::client {
namespace {

TEST(Crew, RunsEachJobOnceWhicheverIsTheFirstLongOne) {
  Crew crew;
  for (const size_t count : {0, 1, 2, 30}) {
    for (size_t first_long = 0; first_long <= count; ++first_long) {
      std::vector<int> runs(count);
      crew.share_out(count, [&](size_t job) {
        if (job >= first_long) std::this_thread::sleep_for(300us);
        ++runs.at(job);
      });
      EXPECT_THAT(runs, testing::Each(1));
    }
  }
}

}  // namespace
}  // namespace tenure::client
