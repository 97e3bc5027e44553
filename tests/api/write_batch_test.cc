#include "server/api/write_batch.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <atomic>
#include <set>
#include <thread>

#include "base/cores.h"

namespace tenure::server {
namespace {

struct SlowWriter final : WriteBatch::Writer {
  void write() override {
    std::this_thread::sleep_for(1ms);
    written_by = std::this_thread::get_id();
    ++writes;
  }
  void on_written() override {
    writes_when_told = writes;
    told_by = std::this_thread::get_id();
  }

  std::atomic<int> writes = 0;
  int writes_when_told = 0;
  std::thread::id written_by;
  std::thread::id told_by;
};

// The loop does not run, so it is a full batch that writes.
TEST(WriteBatch, EachWriterThatIsStillThereWritesOnceAndIsThenToldOnTheLoopsThread) {
  RpcLoop loop(Poller::open().value(), Descriptor(::eventfd(0, EFD_NONBLOCK)), [] { return 0ns; });
  WriteBatch batch(loop);
  batch.add(std::make_shared<SlowWriter>(), RpcLoop::Priority::kAtOnce);
  std::vector<std::shared_ptr<SlowWriter>> writers;
  while (writers.size() < 1000 && (writers.empty() || writers.front()->writes == 0)) {
    batch.add(writers.emplace_back(std::make_shared<SlowWriter>()), RpcLoop::Priority::kAtOnce);
  }

  std::set<std::thread::id> threads;
  for (const auto& writer : writers) {
    EXPECT_EQ(writer->writes, 1);
    EXPECT_EQ(writer->writes_when_told, 1);
    EXPECT_EQ(writer->told_by, std::this_thread::get_id());
    threads.insert(writer->written_by);
  }
  EXPECT_EQ(threads.size() > 1, available_cores() > 1);
}

}  // namespace
}  // namespace tenure::server
