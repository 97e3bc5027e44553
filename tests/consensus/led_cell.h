#pragma once

#include <gtest/gtest.h>

#include "consensus/cell.h"

namespace tenure::consensus {

// A group of three members, which process `a` leads.
class LedCell : public testing::Test {
 protected:
  explicit LedCell(uint32_t memories = 3) : cell(memories) {}
  void SetUp() override { ASSERT_TRUE(a.take_over()); }

  void append_many(int count) {
    for (int i = 0; i < count; ++i) {
      ASSERT_TRUE(a.append("word " + std::to_string(i)));
      a.leader->keep_house();
      cell.run();
    }
  }
  ByteView log_of(uint32_t memory) { return cell.store(memory).view(kSpace, memory::Region::kLog); }

  Cell cell;
  Process& a = cell.process(0);
};

}  // namespace tenure::consensus
