#pragma once

#include <string>
#include <vector>

namespace tenure::server {

// All in PEM.
struct Certificates {
  struct Leaf {
    std::string certificate;
    std::string key;
  };
  std::string authority;  // What clients must trust. Its key is not kept, so it signs no more.
  std::vector<Leaf> leaves;
};

// A new authority, and one certificate from it for each host name or address.
Certificates issue_certificates(const std::string& pod, const std::vector<std::string>& hosts);

}  // namespace tenure::server
