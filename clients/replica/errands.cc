#include "errands.h"

#include <functional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "tenure/serve.h"

namespace tenure::replica {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;
using Field = protozero::pbf_tag_type;

// The numbers of the fields and values, as in tenure.proto.
namespace of_ping {
enum : Field { kServersFromMap = 1, kDaemonOf, kDaemonProcess };
}
namespace of_pong {
enum : Field { kReady = 2, kEpochMs = 5, kServers = 10, kMapVersion, kFirstPod, kMachines };
enum : Field { kDaemonMachine = 14 };
enum : Field { kServer = 1, kMachine };
}  // namespace of_pong
namespace of_read {
enum : Field { kShards = 2, kEarly };
}
namespace of_answers {
enum : Field { kOutcomes = 1, kEpochs, kPrimaries };
constexpr uint64_t kDecided = 1;
}  // namespace of_answers
namespace of_get_candidates {
enum : Field { kShards = 1, kPartial = 50 };
}
namespace of_candidates {
enum : Field { kEach = 1 };
enum : Field { kServers = 1, kVersion = 50, kUnavailable, kLostThrough, kInDoubt, kBorn };
enum : Field { kIsNew = 55, kVacant, kHomes, kMayBeReset = 70 };
}  // namespace of_candidates
namespace of_status {
enum : Field { kServers = 5 };
enum : Field { kId = 1, kStanding = 10, kDiskLostThrough = 250 };
constexpr uint64_t kRemoved = 4;
}  // namespace of_status
namespace of_set_candidates {
enum : Field { kPrimary = 1, kEntries, kLife = 4, kInterim, kMachine };
enum : Field { kShard = 1, kEpoch, kVersion, kServers, kUnchanged = 161 };
enum : Field { kVerdicts = 1 };
}  // namespace of_set_candidates
namespace of_propose {
enum : Field { kEpoch = 1, kShards, kPrimaries, kTags, kLostThrough = 6 };
}

// A proposal must reach its leader before the tick, and may be at most 64 ticks early.
constexpr uint32_t kTimeToProposeMs = 100;
constexpr uint32_t kMostEpochsToPropose = 50;

constexpr auto kVarint = protozero::pbf_wire_type::varint;
constexpr auto kDelimited = protozero::pbf_wire_type::length_delimited;

void expect(bool is_sound) {
  if (!is_sound) throw protozero::invalid_length_exception();
}

uint64_t number_in(pbf_reader message, Field field) {
  return message.next(field, kVarint) ? message.get_uint64() : 0;
}

template <typename List = std::vector<uint64_t>>
List column_in(pbf_reader message, Field field) {
  List list;
  while (message.next(field, kDelimited)) {
    for (const uint64_t number : message.get_packed_uint64()) list.emplace_back(number);
  }
  return list;
}

Servers servers_in(pbf_reader message, Field field) {
  auto servers = column_in<Servers>(message, field);
  expect(servers.size() <= TENURE_MAX_SERVERS &&
         std::ranges::all_of(servers, [](ServerId id) { return id.value < kMaxServers; }));
  return servers;
}

void add_column(pbf_writer& out, Field field, const auto& rows, auto number_of) {
  protozero::packed_field_uint64 column(out, field);
  for (const auto& row : rows) column.add_element(std::invoke(number_of, row));
}

pbf_reader reader_of(std::string_view bytes) { return {bytes.data(), bytes.size()}; }

// The set is read after the primary, and the servers after both, as Lookup demands.
class LookingUp : public Errand {
 public:
  explicit LookingUp(Lookup lookup) : lookup_(std::move(lookup)), answer_{lookup_.id} {}

  std::optional<Request> begin(const Pong&) override {
    if (lookup_.shards.empty()) return std::nullopt;
    return about_shards("Read", of_read::kShards, of_read::kEarly);
  }

  std::optional<Request> take(std::string_view response, Findings& findings) override {
    if (++responses_ == 1) {
      read_ = response;
      return about_shards("GetCandidates", of_get_candidates::kShards, of_get_candidates::kPartial);
    }
    responses_ == 2 ? take_sets(reader_of(response)) : take_servers(reader_of(response));
    if (responses_ == 2 && lookup_.wants_servers) return Request{"Status"};
    findings.found.push_back(std::move(answer_));
    return std::nullopt;
  }

 private:
  Request about_shards(const char* method, Field shards, Field flag) const {
    Request request{method};
    pbf_writer out(request.bytes);
    add_column(out, shards, lookup_.shards, std::identity());
    out.add_bool(flag, true);
    return request;
  }

  void take_sets(pbf_reader sets) {
    using namespace of_candidates;
    const auto outcomes = column_in(reader_of(read_), of_answers::kOutcomes);
    const auto epochs = column_in(reader_of(read_), of_answers::kEpochs);
    const auto primaries = column_in(reader_of(read_), of_answers::kPrimaries);
    const size_t count = lookup_.shards.size();
    expect(outcomes.size() == count && epochs.size() == count && primaries.size() == count);
    for (size_t place = 0; place < count; ++place) {
      expect(sets.next(kEach, kDelimited));
      const pbf_reader in = sets.get_message();
      if (outcomes[place] != of_answers::kDecided || number_in(in, kUnavailable) != 0) continue;
      const int64_t primary = protozero::decode_zigzag64(primaries[place]);
      expect(primary < kMaxServers);
      const uint64_t version = number_in(in, kVersion);
      answer_.entries.push_back(
          {lookup_.shards[place],
           Epoch(epochs[place]),
           primary < 0 ? std::nullopt : std::optional(ServerId(primary)),
           {version, servers_in(in, kServers), servers_in(in, kHomes),
            Epoch(number_in(in, kLostThrough)), Epoch(number_in(in, kBorn)),
            number_in(in, kIsNew) != 0 || version == 0, number_in(in, kInDoubt) != 0},
           number_in(in, kVacant) != 0,
           number_in(in, kMayBeReset) != 0});
    }
  }

  void take_servers(pbf_reader status) {
    while (status.next(of_status::kServers, kDelimited)) {
      const pbf_reader server = status.get_message();
      const uint64_t id = number_in(server, of_status::kId);
      expect(id < kMaxServers);
      answer_.server_ids = std::max<uint32_t>(answer_.server_ids, id + 1);
      if (number_in(server, of_status::kStanding) != of_status::kRemoved)
        answer_.servers.emplace_back(id);
      if (const uint64_t through = number_in(server, of_status::kDiskLostThrough); through != 0)
        answer_.lost_disks.push_back({ServerId(id), Epoch(through)});
    }
  }

  const Lookup lookup_;
  LookupAnswer answer_;
  std::string read_;
  int responses_ = 0;
};

class CallingAsInterim : public Errand {
 public:
  CallingAsInterim(ServerId self, uint64_t machine, uint64_t life, std::vector<InterimCall> calls)
      : self_(self), machine_(machine), life_(life), calls_(std::move(calls)) {}

  std::optional<Request> begin(const Pong&) override {
    using namespace of_set_candidates;
    Request request{"SetCandidates"};
    pbf_writer out(request.bytes);
    out.add_uint32(kPrimary, self_.value);
    out.add_uint64(kLife, life_);
    out.add_bool(kInterim, true);
    out.add_uint64(kMachine, machine_);
    for (const InterimCall& call : calls_) {
      pbf_writer entry(out, kEntries);
      entry.add_uint32(kShard, call.shard);
      entry.add_uint64(kEpoch, call.token.value);
      entry.add_uint64(kVersion, call.set.version);
      add_column(entry, kServers, call.members, &ServerId::value);
      entry.add_bool(kUnchanged, call.members.empty());
    }
    return request;
  }

  std::optional<Request> take(std::string_view response, Findings& findings) override {
    const auto verdicts = column_in(reader_of(response), of_set_candidates::kVerdicts);
    expect(verdicts.size() == calls_.size());
    for (size_t place = 0; place < calls_.size(); ++place)
      findings.judged.emplace_back(calls_[place], static_cast<Verdict>(verdicts[place]));
    return std::nullopt;
  }

 private:
  const ServerId self_;
  const uint64_t machine_;
  const uint64_t life_;
  const std::vector<InterimCall> calls_;
};

// The epoch is counted from the one that the shards' own logs had settled, so no clock matters.
class Proposing : public Errand {
 public:
  explicit Proposing(std::vector<Nomination> nominations) : nominations_(std::move(nominations)) {}

  std::optional<Request> begin(const Pong& pod) override {
    using namespace of_propose;
    const uint32_t margin =
        std::min(kTimeToProposeMs / std::max(pod.epoch_ms, 1U), kMostEpochsToPropose);
    Request request{"Propose"};
    pbf_writer out(request.bytes);
    out.add_uint64(kEpoch, nominations_.front().read_at.value + 1 + margin);
    add_column(out, kShards, nominations_, &Nomination::shard);
    add_column(out, kPrimaries, nominations_,
               [](const Nomination& one) { return protozero::encode_zigzag64(one.primary.value); });
    add_column(out, kTags, nominations_, [](const Nomination&) { return 0U; });
    add_column(out, kLostThrough, nominations_,
               [](const Nomination& one) { return one.lost_through.value; });
    return request;
  }

  // The winner hears of it on its Serve stream.
  std::optional<Request> take(std::string_view, Findings&) override { return std::nullopt; }

 private:
  const std::vector<Nomination> nominations_;
};

}  // namespace

Request ping(uint64_t least_map_version, ServerId self, const std::string& own_process) {
  Request request{"Ping"};
  pbf_writer out(request.bytes);
  out.add_uint64(of_ping::kServersFromMap, least_map_version);
  if (!own_process.empty()) {
    out.add_uint32(of_ping::kDaemonOf, self.value);
    out.add_string(of_ping::kDaemonProcess, own_process);
  }
  return request;
}

Pong read_pong(std::string_view response) {
  pbf_reader in = reader_of(response);
  Pong pong{number_in(in, of_pong::kReady) != 0,
            static_cast<uint32_t>(number_in(in, of_pong::kEpochMs)),
            number_in(in, of_pong::kMapVersion)};
  pong.first_pod = number_in(in, of_pong::kFirstPod);
  pong.daemon_machine = number_in(in, of_pong::kDaemonMachine);
  for (pbf_reader list = in; list.next(of_pong::kMachines, kDelimited);) {
    const pbf_reader entry = list.get_message();
    const uint64_t server = number_in(entry, of_pong::kServer);
    expect(server < kMaxServers);
    pong.machines[ServerId(server)] = number_in(entry, of_pong::kMachine);
  }
  while (in.next(of_pong::kServers, kDelimited)) pong.addresses.push_back(in.get_string());
  return pong;
}

std::unique_ptr<Errand> errand_to_look_up(Lookup lookup) {
  return std::make_unique<LookingUp>(std::move(lookup));
}

std::unique_ptr<Errand> errand_as_interim(ServerId self, uint64_t machine, uint64_t life,
                                          std::vector<InterimCall> calls) {
  return std::make_unique<CallingAsInterim>(self, machine, life, std::move(calls));
}

std::unique_ptr<Errand> errand_to_propose(std::vector<Nomination> nominations) {
  return std::make_unique<Proposing>(std::move(nominations));
}

}  // namespace tenure::replica
