#include "lab/etcd/member.h"

#include <grpcpp/grpcpp.h>

#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "etcd.grpc.pb.h"

namespace tenure::etcd {
namespace {

namespace pb = etcdserverpb;

constexpr char kHeadKey[] = "seal/head";
constexpr char kFirstSealKey[] = "seal/";
constexpr char kBeyondSealKeys[] = "seal0";
constexpr char kCheckpointKey[] = "checkpoint";
constexpr auto kReconnectPause = 20ms;

struct Head {
  Epoch epoch;
  ServerId controller;
  bool early = false;
  TENURE_FIELDS(epoch, controller, early)
};

// Only controllers write these keys.
template <typename T>
T value_of(const pb::Pair& pair) {
  auto value = decode<T>(pair.value());
  TENURE_CHECK(value.has_value());
  return std::move(*value);
}

std::shared_ptr<grpc::Channel> open_channel(const std::string& address) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);  // The least that gRPC allows.
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 100);
  return grpc::CreateCustomChannel(address, grpc::InsecureChannelCredentials(), arguments);
}

template <typename Stub, typename Request, typename Response>
std::optional<Response> call(Stub& stub,
                             grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                          Response*),
                             const Request& request, Duration patience) {
  grpc::ClientContext context;
  context.set_deadline(wall_now() + patience);
  // A channel connects only while a call waits on it, or else once in five seconds.
  context.set_wait_for_ready(true);
  Response response;
  if (!(stub.*method)(&context, request, &response).ok()) return std::nullopt;
  return response;
}

void add_put(pb::TxnRequest& transaction, std::string key, Bytes value) {
  pb::PutRequest& put = *transaction.add_steps()->mutable_put();
  put.set_key(std::move(key));
  put.set_value(std::move(value));
}

pb::TxnRequest transaction_of(const Plan& plan, const Seal& seal, int64_t after) {
  pb::TxnRequest transaction;
  auto& fence = *transaction.add_conditions();
  fence.set_key(kHeadKey);
  fence.set_target(pb::TxnRequest::Condition::MOD_REVISION);
  fence.set_mod_revision(after);

  const uint32_t keys = plan.packing == Packing::kPacked ? plan.groups : plan.shards;
  std::vector<std::vector<Choice>> contents(keys);
  for (const Choice& choice : seal.choices) contents[choice.shard % keys].push_back(choice);
  for (uint32_t key = 0; key < keys; ++key) {
    if (contents[key].empty()) continue;
    const std::string name = fmt::format("seal/{:08}/{:07}", seal.epoch, key);
    add_put(transaction, seal.early ? fmt::format("{}/{}", name, after) : name,
            encode(contents[key]));
  }
  add_put(transaction, kHeadKey, encode(Head{seal.epoch, seal.controller, seal.early}));
  return transaction;
}

}  // namespace

struct Member::Stubs {
  explicit Stubs(const std::shared_ptr<grpc::Channel>& channel)
      : keys(channel), watch(channel), maintenance(channel) {}

  pb::KV::Stub keys;
  pb::Watch::Stub watch;
  pb::Maintenance::Stub maintenance;
};

Member::Member(const Plan& plan, ServerId server)
    : plan_(plan), stubs_(std::make_unique<Stubs>(open_channel(plan.client_address(server)))) {}

Member::~Member() = default;

bool Member::leads(Duration patience) {
  const auto status = call(stubs_->maintenance, &pb::Maintenance::Stub::Status, {}, patience);
  return status && status->leader() == status->header().member();
}

std::optional<int64_t> Member::newest_revision(Duration patience) {
  pb::RangeRequest request;
  request.set_key(kHeadKey);
  const auto found = call(stubs_->keys, &pb::KV::Stub::Range, request, patience);
  if (!found) return std::nullopt;
  return found->pairs().empty() ? 0 : found->pairs(0).mod_revision();
}

bool Member::commit(const Seal& seal, int64_t after, Duration patience) {
  const auto outcome =
      call(stubs_->keys, &pb::KV::Stub::Txn, transaction_of(plan_, seal, after), patience);
  return outcome && outcome->succeeded();
}

void Member::save_checkpoint(const Table& table, Duration patience) {
  pb::PutRequest request;
  request.set_key(kCheckpointKey);
  request.set_value(encode(table));
  call(stubs_->keys, &pb::KV::Stub::Put, request, patience);
}

std::optional<Table> Member::load_checkpoint(Duration patience) {
  pb::RangeRequest request;
  request.set_key(kCheckpointKey);
  request.set_serializable(true);  // Any checkpoint will do, and this needs no leader.
  const auto found = call(stubs_->keys, &pb::KV::Stub::Range, request, patience);
  if (!found) return std::nullopt;
  if (found->pairs().empty()) return Table{.values = std::vector<ownership::Value>(plan_.shards)};
  return value_of<Table>(found->pairs(0));
}

void Member::follow(std::stop_token stop, const std::function<int64_t()>& resume_after,
                    const std::function<void(Seal)>& deliver) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kReconnectPause)) {
    grpc::ClientContext context;
    context.set_wait_for_ready(true);
    const std::stop_callback cancel(stop, [&] { context.TryCancel(); });
    const auto stream = stubs_->watch.Watch(&context);

    pb::WatchRequest request;
    request.mutable_create()->set_from_key(kFirstSealKey);
    request.mutable_create()->set_to_key(kBeyondSealKeys);
    request.mutable_create()->set_start_revision(resume_after() + 1);
    stream->Write(request);

    std::vector<Choice> choices;
    for (pb::WatchResponse response; stream->Read(&response);) {
      for (const auto& event : response.events()) {
        const pb::Pair& pair = event.pair();
        if (pair.key() == kHeadKey) {
          const auto head = value_of<Head>(pair);
          deliver({head.epoch, head.controller, pair.mod_revision(), std::exchange(choices, {}),
                   head.early});
        } else {
          std::ranges::copy(value_of<std::vector<Choice>>(pair), std::back_inserter(choices));
        }
      }
    }
    stream->Finish();
  }
}

}  // namespace tenure::etcd
