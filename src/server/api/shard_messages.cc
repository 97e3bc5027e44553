// The messages of CreateShard, DeleteShard and GetShard.

#include "server/api/messages.h"

namespace tenure::server {

pod::ShardCall to_call(const v1::CreateShardRequest& request) {
  pod::ShardCall call{.kind = ownership::ShardRequest::Kind::kCreate,
                      .request = ownership::RequestId(request.request_id()),
                      .lost_through = Epoch(request.lost_through()),
                      .allows_one_zone = request.one_zone()};
  call.not_before = Epoch(request.not_before());
  if (request.has_shard()) call.shard = request.shard();
  for (const uint32_t server : request.servers()) call.servers.emplace_back(server);
  return call;
}

pod::ShardCall to_call(const v1::DeleteShardRequest& request) {
  pod::ShardCall call{ownership::ShardRequest::Kind::kDelete};
  if (request.has_shard()) call.shard = request.shard();
  if (request.has_born()) call.born = Epoch(request.born());
  return call;
}

pod::ShardCall to_call(const v1::GetShardRequest& request) {
  return {ownership::ShardRequest::Kind::kShow, request.shard()};
}

v1::ShardResponse to_message(const pod::ShardAnswer& answer) {
  v1::ShardResponse out;
  out.set_verdict(static_cast<v1::ShardResponse::Verdict>(answer.verdict.kind));
  out.set_reason(answer.verdict.reason);
  out.set_not_before(answer.verdict.not_before.value);
  out.set_primary(answer.value.primary);
  if (!answer.verdict.index) return out;
  out.set_shard(answer.shard);
  out.set_exists(answer.exists);
  out.set_born(answer.set.born.value);
  out.set_tag(answer.value.tag);
  out.set_token(answer.token.value);
  fill_set(*out.mutable_set(), answer.set);
  return out;
}

}  // namespace tenure::server
