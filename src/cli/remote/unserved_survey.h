// Only a server's own process knows which shards its storage daemon holds and does not serve.
#pragma once

#include "server/diagnosis/diagnosis.h"
#include "tenure.pb.h"

namespace tenure::cli {

class UnservedSurvey {
 public:
  void add(uint32_t server, const v1::PingResponse& reply);
  std::vector<Finding> findings() const;

 private:
  struct Tally {
    void add(uint32_t server, const v1::PingResponse::Unserved& told);
    // As "3 shards, such as shard 17 on server 2".
    std::string text() const;

    std::vector<uint32_t> servers;
    uint64_t shards = 0;
    uint32_t example = 0;  // Of the first server.
  };

  Tally not_taken_over_;
  Tally resigned_;
};

}  // namespace tenure::cli
