#pragma once

#include <list>

#include "lab/bench/system.h"
#include "lab/etcd/history.h"
#include "lab/etcd/mirror.h"

namespace tenure::etcd {

// Answers the calls of all clients from one mirror. A decided value never changes, so etcd is asked
// only for its newest revision, and one such question serves all reads that were waiting for it.
class Frontend {
 public:
  struct Call {
    const void* owner = nullptr;
    Epoch epoch;  // 0: the newest.
    std::vector<uint32_t> shards;
    bool until_decided = false;  // A proposal waits for its epoch. A read may say "undecided".
    bool early = false;
    Instant deadline = kNever;
    bench::Client::Done done;
  };

  explicit Frontend(const Plan& plan);

  const Mirror& mirror() const { return mirror_; }

  void submit(Call call);
  // Ends the owner's calls without an answer. None of them runs afterwards.
  void abandon(const void* owner);

 private:
  struct Mark {
    Epoch settled;
    int64_t revision = 0;
  };
  struct Waiting {
    Call call;
    uint64_t number = 0;
    std::optional<Mark> needs;  // How far the mirror must have come. Empty: etcd has yet to say.
  };

  void wake();
  void keep_asking(std::stop_token stop);
  void keep_answering(std::stop_token stop);
  void catch_up();
  std::list<Waiting> take_if(const std::function<bool(const Waiting&)>& wanted);

  std::mutex mutex_;
  std::condition_variable_any to_ask_;
  std::condition_variable_any to_answer_;
  std::list<Waiting> waiting_;
  uint64_t submitted_ = 0;
  uint64_t unasked_through_ = 0;  // The number of the last call that needed to ask etcd.
  bool news_ = false;
  Mark newest_;  // Written by the answering thread.

  std::mutex answering_;  // Held while callbacks run. It guards the next two.
  size_t seals_taken_ = 0;
  History history_;

  Mirror mirror_;
  std::jthread caller_;
  std::jthread answerer_;
};

}  // namespace tenure::etcd
