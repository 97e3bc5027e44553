#pragma once

#include <optional>
#include <vector>

#include "client/folding.h"
#include "client/group_table.h"
#include "ownership/follower.h"

namespace tenure::client {

// Empty if nothing can be drawn from that.
std::optional<ownership::Candidates> candidates_by(const v1::Draw& draw);

// One group's values, worked out from its records by the code that its leader runs. Bytes that it
// cannot read leave it with the answers that it had by then.
class FoldedTable final : public GroupTable {
 public:
  struct Wishes {
    bool is_early = true;        // Otherwise a failover shows only once its epoch has settled.
    bool tells_tenures = false;  // Whether take_new_tenures() will be called.
  };

  FoldedTable(ownership::GroupDraw draw, Wishes wishes)
      : follower_(ownership::Table(0, std::move(draw))), wishes_(wishes) {}

  Folding::Verdict take(const ownership::Records& records);
  const ownership::Cursor& cursor() const { return follower_.cursor(); }

  // These two change no answer, so other threads may look shards up meanwhile.
  //
  // Drawing a shard's candidates takes ten times as long as the rest of its failover.
  void draw_ahead() const;
  // The shards whose tenures have begun since the last call.
  std::vector<uint32_t> take_new_tenures();

  uint64_t settled() const override { return table().settled().value; }
  std::optional<Owner> owner(uint32_t shard) const override;
  void for_each(const VisitOwner& visit) const override;

 private:
  const ownership::Table& table() const { return follower_.table(); }
  ownership::Follower::Verdict fold(const ownership::Records& records);
  void note_record(const ownership::Change& change, Epoch settled_before, size_t failovers_before);
  Epoch began(uint32_t index) const;
  Owner owner_at(uint32_t index) const;

  ownership::Follower follower_;
  Wishes wishes_;
  // The indexes that seals, births and deaths have touched since take_new_tenures(). After a
  // failover or new rows, it may be any.
  std::vector<uint32_t> touched_;
  bool may_be_any_ = false;
  std::vector<Epoch> told_;  // By index: began(), as of take_new_tenures().
};

}  // namespace tenure::client
