#include "lab/bench/pod/remote_system.h"

#include <algorithm>

#include "base/clock.h"
#include "client/client.h"
#include "lab/bench/pod/pod_client.h"
#include "lab/bench/pod/reshard.h"

namespace tenure::bench {
namespace {

constexpr Duration kPatience = 20s;
constexpr uint32_t kShardsPerQuestion = 65'536;

class RemoteSystem : public System {
 public:
  RemoteSystem(client::Options options, Geometry geometry)
      : options_(std::move(options)), geometry_(std::move(geometry)) {}

  const Geometry& geometry() const override { return geometry_; }
  Result<std::unique_ptr<Client>> connect(ServerId first_choice) override {
    return connect_to_pod(options_, first_choice);
  }

  Result<Epoch> reshard(uint32_t total, const Reshard& change,
                        const std::stop_token& stop) override {
    return reshard_pod(options_, total, change, stop);
  }

 private:
  client::Options options_;
  Geometry geometry_;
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
      std::ranges::copy(list.servers(), std::back_inserter(geometry.candidates));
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
                    .clock_error = clock_error,
                    .candidates_per_shard = status->candidates()};
  for (const auto& server : status->servers()) geometry.racks.emplace_back(server.rack());
  if (const auto learnt = learn_candidates(**client, geometry); !learnt) {
    return tl::unexpected(learnt.error());
  }
  geometry.first_epoch = std::max(geometry.epoch_at(clock_now()), Epoch(1));
  return std::make_unique<RemoteSystem>(std::move(options), std::move(geometry));
}

}  // namespace tenure::bench
