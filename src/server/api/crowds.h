#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>

namespace tenure::server {

// Some connections, by their sources. They are too many to count for each that comes.
class Crowds {
 public:
  using Crowd = std::set<uint64_t>;  // The oldest first.

  void add(uint64_t source, uint64_t connection) {
    change(source, [&](Crowd& crowd) { size_ += crowd.insert(connection).second ? 1 : 0; });
  }
  // It need not be there.
  void remove(uint64_t source, uint64_t connection) {
    change(source, [&](Crowd& crowd) { size_ -= crowd.erase(connection); });
  }

  size_t size() const { return size_; }
  // Of several that are as large, the one with the oldest connection.
  const Crowd& largest() const {
    static const Crowd kNobody;
    return by_rank_.empty() ? kNobody : by_source_.at(by_rank_.rbegin()->second);
  }

 private:
  using Rank = std::pair<size_t, uint64_t>;

  static Rank rank_of(const Crowd& crowd) { return {crowd.size(), ~*crowd.begin()}; }

  void change(uint64_t source, auto how) {
    Crowd& crowd = by_source_[source];
    if (!crowd.empty()) by_rank_.erase(rank_of(crowd));
    how(crowd);
    if (crowd.empty()) {
      by_source_.erase(source);
    } else {
      by_rank_.emplace(rank_of(crowd), source);
    }
  }

  std::map<uint64_t, Crowd> by_source_;
  std::map<Rank, uint64_t> by_rank_;
  size_t size_ = 0;
};

}  // namespace tenure::server
