#include "server/daemon/log_writer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>

#include "base/descriptor.h"

namespace tenure::server {
namespace {

class LogWriting : public testing::Test {
 protected:
  LogWriting() {
    int ends[2];
    EXPECT_EQ(::pipe(ends), 0);
    out_ = Descriptor(ends[0]);
    in_ = Descriptor(ends[1]);
  }

  std::string read_through(std::string_view ending) const {
    std::string text;
    char byte = 0;
    pollfd wanted{out_.get(), POLLIN};
    while (!text.ends_with(ending) && ::poll(&wanted, 1, 60'000) == 1 &&
           ::read(out_.get(), &byte, 1) == 1) {
      text += byte;
    }
    return text;
  }

  Descriptor out_;
  Descriptor in_;
};

TEST_F(LogWriting, LinesKeepTheirOrderWhileThreadsComeAndGo) {
  LogWriter writer(in_.get(), /*linger=*/0s);
  for (int i = 0; i < 200; ++i) {
    const std::string last = fmt::format("{}b\n", i);
    writer.write("a\n");
    writer.write(last);
    ASSERT_EQ(read_through(last), "a\n" + last);
  }
}

TEST_F(LogWriting, AFullPipeHoldsNobodyUpAndCostsTheOldestLines) {
  LogWriter writer(in_.get(), /*linger=*/1s);
  writer.write("<" + std::string(::fcntl(in_.get(), F_GETPIPE_SZ) * 2, '.') + ">");
  read_through("<");

  std::string kept;
  for (size_t i = 0; i < LogWriter::kMaxWaitingLines * 3; ++i) {
    writer.write(fmt::format("{}\n", i));
    if (i >= LogWriter::kMaxWaitingLines * 2) kept += fmt::format("{}\n", i);
  }
  writer.flush(/*patience=*/1ms);
  read_through(">");
  EXPECT_EQ(read_through(kept), kept);
}

}  // namespace
}  // namespace tenure::server
