#include "lab/bench/pod/remote_system.h"

#include <algorithm>

#include "base/clock.h"
#include "client/client.h"
#include "lab/bench/pod/kept_table.h"
#include "lab/bench/pod/pod_client.h"
#include "lab/bench/pod/reshard.h"

namespace tenure::bench {
namespace {

constexpr Duration kPatience = 20s;
constexpr uint32_t kShardsPerQuestion = 65'536;

// Its placement is as it was when the bench joined.
class RemoteSystem : public System, private Placement {
 public:
  RemoteSystem(client::Options options, Geometry geometry, v1::StatusResponse status)
      : options_(std::move(options)), geometry_(std::move(geometry)), status_(std::move(status)) {}

  const Geometry& geometry() const override { return geometry_; }
  Result<std::unique_ptr<Client>> connect(ServerId first_choice) override {
    return connect_to_pod(options_, first_choice);
  }

  Result<std::shared_ptr<void>> keep_table(ServerId first_choice,
                                           const TableSink& changed) override {
    return keep_table_of_pod(options_, first_choice, geometry_, changed);
  }

  Result<> begin_runs() override { return begin_runs_of_pod(options_); }

  Result<Epoch> reshard(uint32_t total, const Reshard& change,
                        const std::stop_token& stop) override {
    return reshard_pod(options_, total, change, stop);
  }

  Placement* placement() override { return this; }

 private:
  std::optional<ServerId> leader(GroupId) override { return std::nullopt; }
  std::vector<ServerId> memories(GroupId group) override {
    const auto& ids = status_.groups(static_cast<int>(group.value)).memories();
    return std::vector<ServerId>(ids.begin(), ids.end());
  }
  std::vector<ServerId> neighbors(GroupId group) override { return memories(group); }

  client::Options options_;
  Geometry geometry_;
  v1::StatusResponse status_;
};

Result<> learn_candidates(client::Client& client, Geometry& geometry) {
  if (geometry.candidates_per_shard == 0) return {};
  for (uint32_t shard = 0; shard < geometry.shards;) {
    v1::GetCandidatesRequest request;
    const uint32_t end = std::min(geometry.shards, shard + kShardsPerQuestion);
    for (; shard < end; ++shard) request.add_shards(shard);
    const auto reply = client.candidates(request, kPatience);
    if (!reply) return fail("cannot learn the candidates: {}", reply.error().error_message());
    for (const auto& list : reply->candidates()) {
      std::ranges::copy(list.homes(), std::back_inserter(geometry.candidates));
    }
  }
  if (geometry.candidates.size() != size_t{geometry.shards} * geometry.candidates_per_shard ||
      std::ranges::max(geometry.candidates) >= geometry.servers()) {
    return fail("the bench needs {} candidates for every shard, all of them servers of the pod",
                geometry.candidates_per_shard);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<System>> join_pod(client::Options options, Duration clock_error) {
  const auto client = client::Client::open(options);
  if (!client) return tl::unexpected(client.error());
  const auto status = (*client)->status(kPatience);
  if (!status) return fail("the pod does not answer: {}", status.error().error_message());
  if (status->groups().empty() || status->servers().empty() || status->epoch_ms() == 0) {
    return fail("that is no Tenure pod: its status names no groups, servers or epoch");
  }

  Geometry geometry{.shards = status->shards(),
                    .groups = static_cast<uint32_t>(status->groups_size()),
                    .genesis = instant_of(WallTime(Duration(status->genesis_unix_ns()))),
                    .epoch = status->epoch_ms() * 1ms,
                    .heartbeat = status->heartbeat_us() * 1us,
                    .timeout = status->timeout_us() * 1us,
                    .failback_after = status->failback_after_ms() * 1ms,
                    .clock_error = clock_error,
                    .candidates_per_shard = status->candidates(),
                    .has_table = true};
  for (const auto& server : status->servers()) {
    geometry.racks.emplace_back(server.rack());
    geometry.labels.set(ServerId(server.id()), {ZoneId(server.zone()), server.weight()});
  }
  if (const auto learnt = learn_candidates(**client, geometry); !learnt) {
    return tl::unexpected(learnt.error());
  }
  geometry.first_epoch = std::max(geometry.epoch_at(clock_now()), Epoch(1));
  return std::make_unique<RemoteSystem>(std::move(options), std::move(geometry), *status);
}

}  // namespace tenure::bench
