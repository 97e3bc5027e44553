#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <vector>

#include "base/codec.h"

namespace tenure::ownership {

// A run of a storage daemon that has no process becomes the interim primary of a shard that has no
// primary. That ends the tenure of the last one.
struct Claim {
  uint32_t index = 0;
  Epoch token;  // A settled epoch in which the shard had no primary.
  ServerId server;
  uint64_t life = 0;
  friend bool operator==(const Claim&, const Claim&) = default;
  TENURE_FIELDS(index, token, server, life)
};

// The interim tenures of one group. A shard has at most one, and its tokens only rise.
//
// It also stands in for the dead processes, which knew the order of their daemons' runs. Here a run
// begins with its first claim, and that ends the run before it.
class Interims {
 public:
  // So that a checkpoint fits in one write.
  static constexpr size_t kMostTenures = 1 << 14;
  static constexpr size_t kMostRunsRemembered = 8;

  struct Runs {
    ServerId server;
    std::vector<uint64_t> lives;  // The present one is the last.
    Epoch since;                  // The epoch that had settled when that one began.
    TENURE_FIELDS(server, lives, since)
  };
  struct Stored {
    std::vector<Claim> tenures;
    std::vector<Runs> runs;
    TENURE_FIELDS(tenures, runs)
  };

  Interims() = default;
  explicit Interims(const Stored& stored);
  Stored stored() const;

  bool empty() const { return tenures_.empty(); }
  std::optional<Epoch> token_of(uint32_t index) const;  // Of the shard's last claim.
  // Whether it is the shard's last claim, and its run is the present one.
  bool holds(const Claim& claim) const;
  // Whether its token is above the shard's last, and no newer run has followed its own.
  bool is_newest(const Claim& claim) const;
  bool has_room_for(uint32_t index) const {
    return tenures_.size() < kMostTenures || tenures_.contains(index);
  }

  // Does nothing unless the last two hold, since an earlier claim of the record may have won.
  void take(const Claim& claim, Epoch settled);
  // Ends the shard's tenure if its token is below this epoch.
  void end_before(uint32_t index, Epoch epoch);
  void end_all() { tenures_.clear(); }

 private:
  bool is_of_present_run(const Claim& claim) const;

  absl::btree_map<uint32_t, Claim> tenures_;  // By index.
  std::map<ServerId, Runs> runs_;
};

}  // namespace tenure::ownership
