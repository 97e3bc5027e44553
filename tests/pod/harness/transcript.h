#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace tenure::pod::script {

using Numbers = std::set<uint32_t>;

// As in "0-3,7".
std::string ranges_of(const Numbers& numbers);

// What has happened during one command of a script. The same thing happens to many groups, servers
// and shards, in an order that nobody cares for, so it gets one line, where it first happened.
class Transcript {
 public:
  // A line that stands alone, unless it is empty.
  void say(std::string line);
  // The numbers go where the line has "{}". Its "(s)", "(es)" and "(ies)" agree with them.
  void list(const std::string& line, uint32_t number);
  // Likewise shards with their primaries: "3:1", or "3:none". A long run is "0-9:7" or "0-9:0-9".
  void list(const std::string& line, uint32_t shard, int32_t primary);

  std::vector<std::string> take();

 private:
  struct Line {
    std::string text;
    Numbers numbers;
    std::map<uint32_t, int32_t> primaries;
  };

  std::vector<Line> lines_;
};

}  // namespace tenure::pod::script
