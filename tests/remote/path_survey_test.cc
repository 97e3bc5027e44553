#include "cli/remote/path_survey.h"

#include <gmock/gmock.h>

namespace tenure::cli {
namespace {

Paths paths_among(uint32_t servers) {
  v1::StatusResponse status;
  std::vector<uint32_t> running;
  for (uint32_t id = 0; id < servers; ++id) {
    status.add_servers()->set_cell(id / 8);
    running.push_back(id);
  }
  return paths_to_try(status, running);
}

TEST(PathSurvey, TriesEveryPairOfASmallPod) {
  const Paths paths = paths_among(128);
  EXPECT_THAT(paths, testing::AllOf(testing::SizeIs(128), testing::Each(testing::Pair(
                                                              testing::_, testing::SizeIs(128)))));
}

TEST(PathSurvey, TriesEveryPairOfALargePodSoonerOrLater) {
  std::set<uint32_t> ends;
  for (int run = 0; run < 100; ++run) ends.merge(paths_among(200)[0]);
  EXPECT_EQ(ends.size(), 200);
}

TEST(PathSurvey, TriesEveryServerOfALargePodFromItsCellAndFromOthers) {
  std::vector<int> from_cell(1000), from_others(1000);
  for (const auto& [from, ends] : paths_among(1000)) {
    for (const uint32_t to : ends) ++(from / 8 == to / 8 ? from_cell : from_others)[to];
  }
  EXPECT_THAT(from_cell, testing::Each(8));
  EXPECT_THAT(from_others, testing::Each(testing::AnyOf(15, 16)));
}

}  // namespace
}  // namespace tenure::cli
