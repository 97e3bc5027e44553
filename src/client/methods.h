// The calls of proto/tenure.proto that the library and the commands make.
#pragma once

#include "client/wire/channel.h"
#include "tenure.pb.h"

namespace tenure::client::method {

inline constexpr Method<v1::ProposeRequest, v1::Answers> kPropose{"/tenure.v1.Tenure/Propose"};
inline constexpr Method<v1::ReadRequest, v1::Answers> kRead{"/tenure.v1.Tenure/Read"};
inline constexpr Method<v1::WatchRequest, v1::WatchResponse> kWatch{"/tenure.v1.Tenure/Watch"};
inline constexpr Method<v1::KeepAliveRequest, v1::KeepAliveResponse> kKeepAlive{
    "/tenure.v1.Tenure/KeepAlive"};
inline constexpr Method<v1::GetCandidatesRequest, v1::GetCandidatesResponse> kGetCandidates{
    "/tenure.v1.Tenure/GetCandidates"};
inline constexpr Method<v1::SetCandidatesRequest, v1::SetCandidatesResponse> kSetCandidates{
    "/tenure.v1.Tenure/SetCandidates"};
inline constexpr Method<v1::StatusRequest, v1::StatusResponse> kStatus{"/tenure.v1.Tenure/Status"};
inline constexpr Method<v1::PingRequest, v1::PingResponse> kPing{"/tenure.v1.Tenure/Ping"};
inline constexpr Method<v1::BeginRequest, v1::BeginResponse> kBegin{"/tenure.v1.Tenure/Begin"};
inline constexpr Method<v1::RecoverRequest, v1::RecoverResponse> kRecover{
    "/tenure.v1.Tenure/Recover"};
inline constexpr Method<v1::VouchRequest, v1::VouchResponse> kVouch{"/tenure.v1.Tenure/Vouch"};
inline constexpr Method<v1::ChangeRequest, v1::ChangeResponse> kChange{"/tenure.v1.Tenure/Change"};
inline constexpr Method<v1::RebalanceRequest, v1::RebalanceResponse> kRebalance{
    "/tenure.v1.Tenure/Rebalance"};
inline constexpr Method<v1::DescribeRequest, v1::DescribeResponse> kDescribe{
    "/tenure.v1.Tenure/Describe"};
inline constexpr Method<v1::ReadLogRequest, v1::ReadLogResponse> kReadLog{
    "/tenure.v1.Tenure/ReadLog"};
inline constexpr Method<v1::TryPathsRequest, v1::TryPathsResponse> kTryPaths{
    "/tenure.v1.Tenure/TryPaths"};
inline constexpr Method<v1::CreateShardRequest, v1::ShardResponse> kCreateShard{
    "/tenure.v1.Tenure/CreateShard"};
inline constexpr Method<v1::DeleteShardRequest, v1::ShardResponse> kDeleteShard{
    "/tenure.v1.Tenure/DeleteShard"};
inline constexpr Method<v1::GetShardRequest, v1::ShardResponse> kGetShard{
    "/tenure.v1.Tenure/GetShard"};
inline constexpr Method<v1::ListShardsRequest, v1::ListShardsResponse> kListShards{
    "/tenure.v1.Tenure/ListShards"};

}  // namespace tenure::client::method
