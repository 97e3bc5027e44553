#include "replica/stage/scripts.h"

#include <gtest/gtest.h>

namespace tenure::replica {
namespace {

class ReplicaScript : public testing::TestWithParam<Script> {};

TEST_P(ReplicaScript, KeepsItsPromise) { EXPECT_TRUE(GetParam().keeps_promise()); }

INSTANTIATE_TEST_SUITE_P(Every, ReplicaScript,
                         testing::ValuesIn(scripts().begin(), scripts().end()),
                         [](const auto& instance) { return instance.param.name; });

}  // namespace
}  // namespace tenure::replica
