// Running processes that lead groups, fed nonsense by every way in: messages, replies, calls, and
// beats, letters and records whose checksums are right. Lies may cost any promise, but must not
// crash a process, hang it, or make it allocate without limit.
#include "consensus/checkpoint.h"
#include "fuzz/small_pod.h"
#include "fuzz/target.h"
#include "ownership/table.h"
#include "pod/core/messages.h"
#include "pod/core/page.h"
#include "pod/liveness/beat.h"
#include "pod/liveness/mail.h"
#include "pod/liveness/slot.h"

namespace tenure::fuzz {
namespace {

using consensus::EntryKind;
using consensus::Position;
using memory::Region;

// A script starts on a pod of this age, whose processes were restarted kWarmUp ago.
constexpr Duration kAge = 2s;
constexpr Duration kWarmUp = 450ms;

struct Wait {
  uint16_t ms = 0;
  TENURE_FIELDS(ms)
};
struct Restart {
  uint8_t process = 0;
  TENURE_FIELDS(process)
};
struct Message {
  uint8_t process = 0;
  ServerId from;
  std::variant<pod::Item, Bytes> body;
  TENURE_FIELDS(process, from, body)
};
// A later response keeps its query's id, and says this instead.
struct FalseResponse {
  uint8_t skip = 0;
  pod::Reply reply;
  TENURE_FIELDS(skip, reply)
};
struct StrayReply {
  uint8_t process = 0;
  uint8_t memory = 0;
  memory::Reply reply;
  TENURE_FIELDS(process, memory, reply)
};
// Likewise for a later reply from a memory.
struct FalseReply {
  uint8_t skip = 0;
  Incarnation incarnation;  // 0: the true one.
  memory::Status status{};
  memory::Key highest_key;
  std::optional<std::variant<memory::HostInfo, Bytes>> data;
  TENURE_FIELDS(skip, incarnation, status, highest_key, data)
};
// With a letter that its next beat announces.
struct FalseBeat {
  uint8_t from = 0;
  uint8_t memory = 0;
  pod::Beat beat;
  std::optional<pod::Item> letter;
  TENURE_FIELDS(from, memory, beat, letter)
};
struct Checkpoint {
  consensus::Index index;
  Bytes state;
  TENURE_FIELDS(index, state)
};
// Into every memory of the group's cell: a buffer, or the log.
struct FalseRecord {
  uint8_t group = 0;
  Region region{};
  consensus::Ballot ballot;
  consensus::Record record;
  consensus::Range gap;
  EntryKind kind{};
  std::variant<ownership::Change, Checkpoint, Bytes> payload;
  TENURE_FIELDS(group, region, ballot, record.position, record.checkpoint, record.mark,
                record.before, record.after, record.forks, gap, kind, payload)
};
struct Call {
  enum class Kind : uint8_t { kPropose, kRead, kWatch, kStatus, kRecover };
  uint8_t process = 0;
  Kind kind{};
  Epoch epoch;
  std::vector<uint32_t> shards;  // Or groups.
  int32_t primary = 0;
  bool flag = false;
  TENURE_FIELDS(process, kind, epoch, shards, primary, flag)
};
using Step = std::variant<Wait, Restart, Message, FalseResponse, StrayReply, FalseReply, FalseBeat,
                          FalseRecord, Call>;

ServerId server_at(uint8_t number) { return ServerId(number % SmallPod::kServers); }

// The encoding of what the variant holds, without saying which case that is.
template <typename... Cases>
Bytes bytes_of(const std::variant<Cases...>& variant) {
  const auto bytes = []<typename Case>(const Case& value) -> Bytes {
    if constexpr (std::is_same_v<Case, Bytes>) {
      return value;
    } else if constexpr (std::is_same_v<Case, Checkpoint>) {
      return consensus::make_checkpoint({value.index, value.state});
    } else {
      return encode(value);
    }
  };
  return std::visit(bytes, variant);
}

void make_call(pod::Node& node, const Call& call) {
  const auto ignore = [](const auto&) {};
  const size_t size = call.shards.size();
  std::vector<GroupId> groups(call.shards.begin(), call.shards.end());
  switch (call.kind) {
    case Call::Kind::kPropose:
      node.propose(
          {call.epoch, call.shards, std::vector(size, call.primary), call.shards, call.flag},
          ignore);
      break;
    case Call::Kind::kRead:
      node.read({call.epoch, call.shards}, ignore);
      break;
    case Call::Kind::kWatch:
      // Like a real watcher's, its queue fills.
      node.watch({call.epoch, std::move(groups),
                  call.primary < 0 ? std::nullopt : std::optional(call.primary),
                  std::vector(call.flag ? size : 0, call.epoch)},
                 {[room = 50](const auto&) mutable { return --room > 0; }, [](GroupId, Epoch) {}});
      break;
    case Call::Kind::kStatus:
      node.status(ignore);
      break;
    case Call::Kind::kRecover:
      node.recover({GroupId(call.primary), call.flag}, ignore);
      break;
  }
}

class Liar {
 public:
  explicit Liar(SmallPod& pod) : pod_(pod) {}

  void operator()(const Wait& step) { pod_.wait(step.ms % 512 * 1ms); }
  void operator()(const Restart& step) { pod_.restart(step.process); }
  void operator()(const Call& step) {
    pod_.step(step.process, [&](pod::Node& node) { make_call(node, step); });
  }
  void operator()(const Message& step) {
    pod_.step(step.process,
              [&](pod::Node& node) { node.on_message(step.from, bytes_of(step.body)); });
  }
  void operator()(const StrayReply& step) {
    pod_.step(step.process,
              [&](pod::Node& node) { node.on_reply(server_at(step.memory), step.reply); });
  }

  void operator()(const FalseResponse& step) {
    pod_.on_message = [step, seen = 0](Bytes& message) mutable {
      Reader in(message);
      pod::Item item;
      get(in, item);
      const auto* response = std::get_if<pod::Response>(&item);
      if (response == nullptr || seen++ != step.skip) return;
      message = encode(pod::Item(pod::Response{response->id, step.reply})).append(in.rest());
    };
  }

  void operator()(const FalseReply& step) {
    pod_.on_reply = [step, seen = 0](memory::Reply& reply) mutable {
      if (seen++ != step.skip) return;
      if (step.incarnation != Incarnation()) reply.incarnation = step.incarnation;
      for (memory::Completion& completion : reply.completions) {
        completion = {completion.id, step.status, step.highest_key,
                      step.data ? bytes_of(*step.data) : completion.data};
      }
    };
  }

  void operator()(FalseBeat step) {
    const auto write = [&](memory::Write what) {
      pod_.post(server_at(step.from), server_at(step.memory), std::move(what));
    };
    write(pod::write_of_pulse({step.beat.sign.stamp, step.beat.skew},
                              encode_beat(step.beat, SmallPod::kPod)));
    if (!step.letter) return;
    pod_.wait(50ms);
    Bytes letter = encode(encode(*step.letter));
    put_fixed(letter, checksum(encode(*step.letter), step.beat.sign.incarnation));
    write({{{}, Region::kMail}, letter});
    write(pod::write_of_mail_word(
        pod::Mail::word_of(step.beat.sign.incarnation, step.beat.stalled + letter.size())));
  }

  void operator()(FalseRecord step) {
    constexpr Position kEndOfSmallLog(1 << 16);
    const pod::Layout& layout = SmallPod::layout();
    const GroupId group(step.group % layout.groups());
    consensus::Record& record = step.record;
    const consensus::LogId log{SmallPod::kPod, group, record.forks};
    record.entry = make_entry(log, record.position, step.kind, bytes_of(step.payload));
    const memory::Space space(group.value);
    for (const ServerId memory : layout.servers_in(layout.cell_of(group))) {
      if (step.region < Region::kLog) {
        pod_.store(memory).write(
            {space, step.region},
            make_buffer(log, step.ballot, record, SmallPod::incarnation_of(memory), step.gap));
      } else if (record.position < kEndOfSmallLog) {
        pod_.store(memory).write({space, Region::kLog, record.position.value}, record.entry);
      }
    }
  }

 private:
  SmallPod& pod_;
};

size_t groups_settled(SmallPod& pod) {
  size_t settled = 0;
  for (uint8_t process = 0; process < SmallPod::kProcesses; ++process) {
    pod.step(process, [&](pod::Node& node) {
      for (const pod::GroupStatus& group : node.led_groups()) {
        settled += group.settled_epoch > Epoch(0) ? 1 : 0;
      }
    });
  }
  return settled;
}

FalseRecord false_record(Region region, uint64_t position, EntryKind kind,
                         decltype(FalseRecord::payload) payload) {
  consensus::Members members;
  for (const ServerId memory : SmallPod::layout().first_memories(GroupId(0))) {
    members.push_back({memory, SmallPod::incarnation_of(memory)});
  }
  const Position checkpoint(kind == EntryKind::kCheckpoint ? position : 0);
  return {.region = region,
          .ballot = consensus::make_ballot(9, ServerId(3)),
          .record = {Position(position), checkpoint, 2, members, members},
          .kind = kind,
          .payload = std::move(payload)};
}

std::vector<Bytes> message_seeds() {
  const ServerId stranger = SmallPod::layout().servers_in(CellId(1))[0];
  const ServerId mate = SmallPod::layout().servers_in(CellId(0))[2];
  const auto query = [](pod::Request request) {
    return pod::Item(pod::Query{pod::QueryId(1), GroupId(0), std::move(request)});
  };
  const auto ask = [&](pod::Request request) {
    return Message{0, stranger, query(std::move(request))};
  };
  const pod::Sign sign{WallTime(kAge), 9};
  const pod::CellRow row{
      .cell = CellId(1),
      .judge = stranger,
      .time = static_cast<uint64_t>(std::chrono::floor<pod::Jiffies>(kAge).count()),
      .has_sight = true,
      .members = {{0, 0}, {2, 600}},
      .claims = {{GroupId(1), 8, consensus::make_ballot(3, stranger)}},
      .details = {{stranger, 9}, {mate, 9}}};
  const pod::Round round{
      .kind = pod::Round::Kind::kCheck, .is_from_partner = true, .sign = sign, .rows = {row}};
  const pod::Item relayed =
      pod::Forwarded{stranger, mate, SmallPod::server_of(0), encode(query(pod::StatusRequest{}))};
  const size_t groups = SmallPod::layout().groups_in(CellId(0)).size();
  const pod::Beat beat{.process = mate, .sign = sign, .rounds = std::vector<uint64_t>(groups, 2)};
  const pod::Topic first = pod::Topic::whole(Epoch(1));
  const pod::Subscription subscription{{{pod::Channel::Kind::kShares, {1}}},
                                       {{first, pod::GroupSet::of(GroupId(0))}}};
  return {
      script<Step>({ask(pod::ProposeRequest{Epoch(22), true, {{0, {1, 5}}}}),
                    ask(pod::ProposeRequest{Epoch(21), false, {{1, {2, 5}}}})}),
      script<Step>({ask(pod::ReadRequest{Epoch(2), {0, 1}}), ask(pod::ReadRequest{{}, {1}}),
                    ask(pod::WatchRequest{{pod::Channel::Kind::kShares, {1}}, first}),
                    ask(pod::WatchRequest{{pod::Channel::Kind::kRecords}, first}),
                    Message{0, mate, pod::Item(subscription)}}),
      script<Step>({ask(pod::ChangeSetsRequest{{}, {{0, {}, 0, {ServerId(1), ServerId(99)}}}}),
                    ask(pod::GetSetsRequest{{0, 1}}), ask(pod::RebalanceRequest{true})}),
      script<Step>({ask(pod::RecoverRequest{{.confirmed = true}}),
                    ask(pod::CellStatusRequest{CellId(1)}), Message{0, mate, relayed}}),
      script<Step>({Message{0, stranger, pod::Item(round)}}),
      script<Step>({FalseBeat{uint8_t(mate.value), 0, beat, relayed}}),
  };
}

std::vector<Bytes> answer_seeds() {
  using Kind = Call::Kind;
  pod::PageWriter page(false);
  page.begin_listing(Epoch(1));
  page.add(1, 0, {1, 7});
  const pod::WatchReply settled{pod::Topic::changes(Epoch(2)), page.finish()};
  const memory::HostInfo heir{Incarnation(77), {Incarnation(1)}, {}, false, {ServerId(2)}};
  return {
      script<Step>({FalseResponse{0, pod::Values{Epoch(2), {{1, 1}}, {0}}},
                    Call{1, Kind::kRead, Epoch(2), {0}}, Call{1, Kind::kPropose, Epoch(21), {3}}}),
      script<Step>({FalseResponse{0, settled}, Call{1, Kind::kWatch, Epoch(1), {0}}}),
      script<Step>({FalseResponse{0, std::vector{pod::ServerStatus{ServerId(1)}}},
                    Call{1, Kind::kStatus}, Call{1, Kind::kRecover}}),
      script<Step>({StrayReply{0, 1, {Incarnation(2), {{memory::OpId(40)}}}},
                    FalseReply{3, {}, memory::Status::kRefused, {1 << 20, 0}}}),
      script<Step>({Restart{0}, FalseReply{0, Incarnation(77), {}, {}, heir}}),
  };
}

std::vector<Bytes> record_seeds() {
  ownership::Table table(SmallPod::layout().shards_in(GroupId(0)));
  const ownership::Change seal = ownership::Seal{Epoch(3), {{0, {1, 0}}}};
  table.apply(seal);
  const Checkpoint checkpoint{{{0, 0, Position(0)}, {1, 3, Position(900)}}, table.snapshot()};
  const uint64_t second = consensus::first_record({}, {}).entry.size();
  const Call old_read{0, Call::Kind::kRead, Epoch(1), {0}};
  std::vector<Bytes> seeds;
  for (const FalseRecord& record :
       {false_record(Region::kBuffer1, 900, EntryKind::kCheckpoint, checkpoint),
        false_record(Region::kBuffer0, 900, EntryKind::kChange, seal),
        false_record(Region::kLog, second, EntryKind::kChange, seal)}) {
    seeds.push_back(script<Step>(
        {Restart{0}, record, Wait{250}, old_read, Call{0, Call::Kind::kRecover, {}, {}, 0, true}}));
  }
  return seeds;
}

}  // namespace

void run(ByteView input) {
  static const auto kEarlier = [] {
    auto pod = std::make_unique<SmallPod>();
    pod->wait(kAge - kWarmUp);
    return pod;
  }();
  SmallPod pod(kEarlier.get());
  pod.wait(kWarmUp);
  TENURE_CHECK(groups_settled(pod) == SmallPod::layout().groups());
  Liar liar(pod);
  for (const Step& step : steps_of<Step>(input, 12)) std::visit(liar, step);
  pod.wait(250ms);
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (const auto& some : {message_seeds(), answer_seeds(), record_seeds()}) {
    all.insert(all.end(), some.begin(), some.end());
  }
  return all;
}

}  // namespace tenure::fuzz
