// For each kind of call: what of it a second server may do better, and what to take from its
// answer.
#pragma once

#include <optional>
#include <vector>

#include "tenure.pb.h"

namespace tenure::client {

using Places = std::vector<int>;

template <typename Request>
struct Hedge {
  Request request;
  Places places;                 // Of its entries in the first request.
  std::vector<uint32_t> shards;  // Likewise.
  size_t entries = 1;            // Of the first request.
};

// Whether the response has an entry for each of the request's.
bool fits(const v1::ProposeRequest& request, const v1::Answers& answers);
bool fits(const v1::ReadRequest& request, const v1::Answers& answers);
bool fits(const v1::GetCandidatesRequest& request, const v1::GetCandidatesResponse& response);
bool fits(const v1::SetCandidatesRequest& request, const v1::SetCandidatesResponse& response);
bool fits(const v1::ListShardsRequest& request, const v1::ListShardsResponse& page);
bool fits(const google::protobuf::Message& request, const google::protobuf::Message& response);

// Empty if the first answer leaves nothing open.
std::optional<Hedge<v1::ProposeRequest>> hedge_for(const v1::ProposeRequest& request,
                                                   const v1::Answers& first);
std::optional<Hedge<v1::ReadRequest>> hedge_for(const v1::ReadRequest& request,
                                                const v1::Answers& first);
std::optional<Hedge<v1::GetCandidatesRequest>> hedge_for(const v1::GetCandidatesRequest& request,
                                                         const v1::GetCandidatesResponse& first);
std::optional<Hedge<v1::SetCandidatesRequest>> hedge_for(const v1::SetCandidatesRequest& request,
                                                         const v1::SetCandidatesResponse& first);
std::optional<Hedge<v1::RecoverRequest>> hedge_for(const v1::RecoverRequest& request,
                                                   const v1::RecoverResponse& first);

// Copies into `first` what `second` knows of the entries at `places`. Returns how many that is.
size_t merge(v1::Answers& first, const v1::Answers& second, const Places& places);
size_t merge(v1::GetCandidatesResponse& first, const v1::GetCandidatesResponse& second,
             const Places& places);
size_t merge(v1::SetCandidatesResponse& first, const v1::SetCandidatesResponse& second,
             const Places& places);

// An operator's call has no entries. It is repeated whole, and the answer that lacks less is taken.
int lacks(const v1::ChangeResponse& response);
int lacks(const v1::ShardResponse& response);
int lacks(const v1::ListShardsResponse& response);
int lacks(const v1::VouchResponse& response);
int lacks(const v1::RebalanceResponse& response);
int lacks(const v1::ReadLogResponse& response);

template <typename Response>
concept Whole = requires(const Response& response) {
  lacks(response);
};

template <typename Request, Whole Response>
std::optional<Hedge<Request>> hedge_for(const Request& request, const Response& first) {
  if (lacks(first) == 0) return std::nullopt;
  return Hedge<Request>{.request = request};
}

// Only DECIDED: the second server cannot refuse for the first, and may have been overtaken by it.
size_t merge(v1::ChangeResponse& first, const v1::ChangeResponse& second, const Places& places);
// Likewise no refusal, for the first server's copy may yet be carried out.
size_t merge(v1::RecoverResponse& first, const v1::RecoverResponse& second, const Places& places);

template <Whole Response>
size_t merge(Response& first, const Response& second, const Places& /*places*/) {
  if (lacks(second) >= lacks(first)) return 0;
  first = second;
  return 1;
}

template <typename Request, typename Response>
concept Hedged = requires(const Request& request, const Response& first) {
  hedge_for(request, first);
};

}  // namespace tenure::client
