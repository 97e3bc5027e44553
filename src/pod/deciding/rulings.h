// A leader's part in operators' changes of homes and of servers. It judges each request by its log,
// while no record is in flight, and so in order with every change of a set.
#pragma once

#include "ownership/table.h"
#include "pod/core/messages.h"
#include "pod/layout.h"
#include "pod/settings.h"

namespace tenure::pod {

// The answer, or else the record that must be decided before the request is judged again.
using Judgement = std::variant<Ruling, ownership::Change>;

class Rulings {
 public:
  Rulings(const Layout& layout, const Tuning& tuning, GroupId group, const ownership::Table& table)
      : layout_(layout), tuning_(tuning), group_(group), table_(table) {}

  // For both, the log must have followed the map that the request names. `lives` are by server.
  Judgement judge(const ListsRequest& request, std::span<const Life> lives = {}) const;
  Judgement judge(const DepartureRequest& request, ownership::CopyEvidence evidence) const;

  // Tells what would stand in the way of a change of servers, before it begins or ends.
  void report(const StatusRequest& request, ownership::CopyEvidence evidence,
              GroupStatus& status) const;
  // Tells which shards lack copies, and which have all that are left in one zone.
  void count_copies(const ownership::CopyEvidence& evidence, WallTime now,
                    GroupStatus& status) const;

 private:
  // Empty unless something keeps these servers from becoming the shard's set.
  std::optional<Ruling> bar_to_set(uint32_t index, std::span<const ServerId> servers,
                                   uint64_t ticket) const;
  Ruling judge_drain(const DepartureRequest& request, ownership::CopyCount copies) const;
  Judgement judge_removal(const DepartureRequest& request, ownership::CopyCount copies) const;
  Judgement judge_replacement(const DepartureRequest& request, ownership::CopyCount copies) const;
  std::vector<ownership::Going> leavers(std::span<const ServerId> servers) const;
  // The same lives, in which every server that the roster has out of service is dead.
  std::vector<Life> in_service(std::span<const Life> lives) const;
  std::optional<Listing> highest_listed() const;

  const Layout& layout_;
  const Tuning& tuning_;
  const GroupId group_;
  const ownership::Table& table_;
};

}  // namespace tenure::pod
