// What the processes say of the tokens that callers show them.
#pragma once

#include <map>

#include "server/diagnosis/diagnosis.h"

namespace tenure::cli {

struct TokenSurvey {
  void add(uint32_t server, const v1::PingResponse& reply);
  // Of the tokens that are refused.
  std::vector<Finding> findings() const;
  // A table of them all. Empty unless some role has several, as while one is being changed.
  std::string text() const;

  // By role and fingerprint, the servers at which each token is in use.
  std::map<std::pair<std::string, std::string>, std::vector<uint32_t>> in_use;
  std::map<std::string, std::vector<uint32_t>> refused;
};

}  // namespace tenure::cli
