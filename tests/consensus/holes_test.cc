#include "consensus/holes.h"

#include <gmock/gmock.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

// Serves one log from RAM, until the search has reached its start. Its host then falls silent.
class DyingHost : public Process {
 public:
  DyingHost(Cell& cell, Bytes log)
      : Process(cell, cell.process(0).settings()), log_(std::move(log)) {}

  Contact contact(ServerId) const override {
    return is_dead_ ? Contact::kSilent : Contact::kPrompt;
  }
  void post(ServerId, memory::Verb verb, Lifetime::Watch, OnAnswer done) override {
    reads_.emplace_back(std::get<memory::Read>(verb), std::move(done));
  }
  void answer_all() {
    for (; !reads_.empty(); reads_.pop_front()) {
      const memory::Read& read = reads_.front().first;
      is_dead_ |= read.from.offset == 0;
      Answer answer{.status = memory::Status::kOk,
                    .data = log_.substr(read.from.offset, read.length)};
      reads_.front().second(answer);
    }
  }

 private:
  Bytes log_;
  std::deque<std::pair<memory::Read, OnAnswer>> reads_;
  bool is_dead_ = false;
};

TEST(ReadBeyond, NamesAHostThatDiesBeforeAnyNumberOfEntries) {
  const LogId id{kPod};
  Bytes log(64, '\0');
  for (int entry = 0; entry < 50'000; ++entry) {
    log += make_entry(id, Position(log.size()), EntryKind::kChange, "word");
  }
  Cell cell;
  DyingHost host(cell, log);
  const Lifetime caller;
  std::vector<ServerId> silent;
  read_beyond(host, {id, Position(0), {{ServerId(2), Position(log.size())}}}, caller.watch(),
              [&](const auto&, const Fetched& shortfall) { silent = shortfall.silent; });
  host.answer_all();
  EXPECT_THAT(silent, testing::ElementsAre(ServerId(2)));
}

}  // namespace
}  // namespace tenure::consensus
