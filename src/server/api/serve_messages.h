// Between the messages of Serve and the Node's structs.
#pragma once

#include "pod/asking/rejection.h"
#include "pod/serve_calls.h"
#include "tenure.pb.h"

namespace tenure::server {

struct ServeParts {
  std::optional<pod::ServeCall> hello;
  // None if the request only says that the daemon is well. Each is little work for the Node.
  std::vector<pod::ServeRequest> requests;
  uint64_t id = 0;
  size_t entries = 0;          // Of all kinds. A request that has any needs an id.
  bool wants_columns = false;  // By its hello.
  pod::Accepted sets;          // Whether every one is well formed.
};

ServeParts to_parts(const v1::ServeRequest& request);

// The bytes of a v1::ServeResponse.
std::string encode_response(const pod::ServeNews& news, bool has_columns);
// For those of a stream's first.
void add_place(std::string& response, PodId first_pod, uint64_t machine);

}  // namespace tenure::server
