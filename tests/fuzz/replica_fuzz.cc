// Four replicas and a pod that decides whatever it is asked. Some of their messages are altered, as
// a peer with a bug might before it seals them. Answers may then be wrong, but nothing may abort.
#include <array>
#include <functional>
#include <utility>

#include "fuzz/mutate.h"
#include "fuzz/target.h"
#include "replica/replica.h"

namespace tenure::fuzz {
namespace {

using namespace replica;

constexpr uint32_t kServers = 4;

struct Step {
  enum class Kind : uint8_t { kWrite, kRead, kWait, kAlter, kLose, kRestart, kGive, kMove };

  Kind kind{};
  uint64_t number = 0;
  TENURE_FIELDS(kind, number)
};

class Pod {
 public:
  Pod() {
    for (ServerId server; server.value < kServers; ++server) restart(server);
    give_to(ServerId(0));
  }

  void take(const Step& step) {
    using enum Step::Kind;
    const ServerId server(step.number % kServers);
    if (step.kind == kWrite) post(primary_, [this](Replica& to) { to.write(1, 0, data_); });
    if (step.kind == kRead) post(primary_, [this](Replica& to) { to.read(1, 0, data_); });
    if (step.kind == kAlter) altered_ = 1 + step.number % 4;
    if (step.kind == kLose) lost_ = step.number % 8;
    if (step.kind == kRestart) restart(server);
    if (step.kind == kGive) give_to(set_.members[step.number % set_.members.size()]);
    if (step.kind == kMove) move_off(server);
    random_ = Random(step.number);
    for (uint64_t left = step.kind == kWait ? step.number % 64 : 1; left > 0; --left) hop();
  }

 private:
  struct Daemon {
    std::unique_ptr<Replica> replica;
    Stamp stamp;
    std::vector<std::function<void(Replica&)>> inbox;
  };

  void post(ServerId to, std::function<void(Replica&)> input) {
    daemons_.at(to.value).inbox.push_back(std::move(input));
  }

  void tell(Event::Kind kind) {
    post(primary_, [event = Event{kind, 0, token_, set_}](Replica& to) { to.take(event); });
  }

  void restart(ServerId server) {
    Daemon& daemon = daemons_[server.value];
    daemon.inbox.clear();
    daemon.replica =
        std::make_unique<Replica>(Options{.self = server, .seed = ++runs_, .patience = 100ms});
    if (!daemon.stamp.is_blank()) (void)daemon.replica->load(0, daemon.stamp);
    if (server == primary_) give_to(server);
  }

  void give_to(ServerId server) {
    primary_ = server;
    token_ = ++epoch_;
    tell(Event::Kind::kGained);
  }

  void move_off(ServerId former) {
    set_.homes.clear();
    for (ServerId server; server.value < kServers; ++server) {
      if (server != former) set_.homes.push_back(server);
    }
    tell(Event::Kind::kChanged);
  }

  void carry(ServerId from, Message message) {
    if (lost_ > 0) return void(--lost_);
    if (altered_ > 0 && --altered_ == 0) message.header = mutate(message.header, random_);
    post(message.to, [=](Replica& to) { (void)to.receive(from, message.header, message.data); });
  }

  void answer(ServerId server, const Output& output) {
    for (const SetChange& change : output.stream.changes) {
      if (change.token != token_ || change.version != set_.version) continue;
      TENURE_CHECK(!change.members.empty());
      set_.members = change.members;
      set_.is_new = false;
      ++set_.version;
      tell(Event::Kind::kDecided);
    }
    if (std::ranges::count(output.lookup.shards, 0) == 0) return;
    LookupAnswer found{output.lookup.id, {{0, ++epoch_, primary_, set_}}};
    for (ServerId each; each.value < kServers; ++each) found.servers.push_back(each);
    post(server, [found](Replica& to) { to.take(found); });
  }

  void hop() {
    now_ += 5ms;
    for (ServerId server; server.value < kServers; ++server) {
      Daemon& daemon = daemons_[server.value];
      daemon.replica->begin_step(now_);
      for (const auto& input : std::exchange(daemon.inbox, {})) input(*daemon.replica);
      const Output& output = daemon.replica->end_step();
      for (const Message& message : output.messages) carry(server, message);
      for (const Job& job : output.jobs) {
        if (job.stamp && job.shard == 0) daemon.stamp = *job.stamp;
        post(server, [this, job](Replica& to) { to.finish(job.id, data_, job.piece >= 3); });
      }
      for (const Notice& notice : output.notices) explain(notice);
      answer(server, output);
    }
  }

  const Data data_ = std::make_shared<const Bytes>("x");
  std::array<Daemon, kServers> daemons_;
  Set set_{.members = {ServerId(0), ServerId(1), ServerId(2)},
           .homes = {ServerId(0), ServerId(1), ServerId(2)},
           .is_new = true};
  ServerId primary_{kServers};
  Epoch epoch_{10};
  Epoch token_;
  Instant now_{};
  Random random_{0};
  uint64_t runs_ = 0;
  uint64_t altered_ = 0;  // The message to alter is so many from now.
  uint64_t lost_ = 0;
};

}  // namespace

void run(ByteView input) {
  Pod pod;
  for (const Step& step : steps_of<Step>(input)) pod.take(step);
}

std::vector<Bytes> seeds() {
  using enum Step::Kind;
  constexpr std::array kKinds{kWrite, kWrite, kWrite, kWrite, kRead,    kWait, kWait,
                              kAlter, kAlter, kAlter, kLose,  kRestart, kGive, kMove};
  std::vector<Bytes> all;
  Random random(1);
  while (all.size() < 4'000) {
    std::vector<Step> steps;
    while (steps.size() < 64) {
      steps.push_back({kKinds[random.below(kKinds.size())], random.below(1 << 20)});
    }
    all.push_back(script(steps));
  }
  return all;
}

}  // namespace tenure::fuzz
