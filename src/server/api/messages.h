// Between the messages of proto/tenure.proto and the Node's plain structs.
#pragma once

#include "server/api/backend.h"
#include "tenure.pb.h"

namespace tenure::server {

pod::ProposeCall to_call(const v1::ProposeRequest& request);
pod::ReadCall to_call(const v1::ReadRequest& request);
pod::KeepAliveCall to_call(const v1::KeepAliveRequest& request);
pod::WatchCall to_call(const v1::WatchRequest& request);
bool wants_records(const v1::WatchRequest& request);
Result<pod::FollowCall> to_follow_call(const v1::WatchRequest& request);

v1::Answers to_message(const pod::Answers& answers);
pod::GetCandidatesCall to_call(const v1::GetCandidatesRequest& request);
v1::GetCandidatesResponse to_message(const pod::CandidateSets& sets);
pod::SetCandidatesCall to_call(const v1::SetCandidatesRequest& request);
v1::SetCandidatesResponse to_message(const pod::SetAnswers& answers);
void fill_set(v1::GetCandidatesResponse::Candidates& out, const pod::CandidatesAnswer& set);
// In shard_messages.cc.
pod::ShardCall to_call(const v1::CreateShardRequest& request);
pod::ShardCall to_call(const v1::DeleteShardRequest& request);
pod::ShardCall to_call(const v1::GetShardRequest& request);
v1::ShardResponse to_message(const pod::ShardAnswer& answer);

pod::ListShardsCall to_call(const v1::ListShardsRequest& request);
v1::ListShardsResponse to_message(const pod::ShardListing& listing);
v1::RebalanceResponse to_message(const pod::Imbalance& imbalance);
pod::VouchCall to_call(const v1::VouchRequest& request);
v1::VouchResponse to_message(const std::vector<GroupId>& unheard);
v1::RecoverResponse to_message(const pod::Recovery& recovery);
v1::ReadLogResponse to_message(const std::optional<pod::LogPiece>& piece);
std::vector<uint32_t> primaries_by_server(const pod::PodStatus& status);
v1::StatusResponse to_message(const pod::PodStatus& status, const Backend& backend);
// To an encoded WatchResponse.
void append(std::string& response, const pod::Settled& settled);
void append(std::string& response, const pod::Failover& failover);
void append(std::string& response, const Bytes& records);
void append(std::string& response, const ownership::Candidates& drawn);

v1::DescribeResponse describe_response(const Backend& backend);
// It runs another program, so it must keep off the loop's thread.
v1::DescribeResponse installed_response(const Config& config);
v1::PingResponse ping_response(const v1::PingRequest& request, const pod::Readiness& readiness,
                               const Backend& backend);

}  // namespace tenure::server
