#pragma once

#include <deque>
#include <functional>
#include <list>

#include "consensus/environment.h"
#include "ownership/table.h"

namespace tenure::ownership {

inline constexpr size_t kBytesPerValue = 6;  // In a seal, roughly.

// A group's table as the state machine of its log, whose mark is the last settled epoch; and the
// tables of a few earlier segments, so that a late request costs no more than a timely one.
class Ledger : public consensus::Machine {
 public:
  using WriteOff = std::function<void(Table&, Epoch through)>;

  // `horizon` gives the last epoch that anyone can have decided anything for. After a loss,
  // `write_off` is to give up on the epochs through that one, in place of Table::write_off alone.
  Ledger(uint32_t shards, std::function<Epoch()> horizon, WriteOff write_off = {},
         GroupDraw draw = {})
      : table_(Table::unrestored(shards, std::move(draw))),
        horizon_(std::move(horizon)),
        write_off_(std::move(write_off)) {}

  // It has no rows until it is given the first entry of its log.
  const Table& table() const { return table_; }
  // A table that knows this epoch, if one is at hand. Valid until the ledger changes.
  const Table* find(Epoch epoch);
  // An earlier table that has values for this epoch but not its seal. They outlive a recovery.
  const Table* find_early(Epoch epoch) const;
  // Keeps the table of these sound entries, which start with a checkpoint. It knows only the epochs
  // that they settle: history that is missing never passes for history in which nothing changed.
  // Of any entries `beyond` a hole it keeps the values that they prove, as if decided early.
  // False if it has stopped after `slice` bytes, or their worth of work, or once time was up.
  // It goes on if it is given the same entries next.
  bool recall(ByteView entries, ByteView beyond = {}, size_t slice = SIZE_MAX,
              const std::function<bool()>& is_time_up = {});

  void stay_ready_for_excusals() {
    table_.stay_ready_for_views();
    table_.stay_ready_for_excusals();
  }
  // Makes its work so great that the next checkpoint is overdue.
  void ask_for_checkpoint() { work_in_bytes_ = UINT64_MAX / 2; }
  // Its work since this was last asked, roughly in values.
  uint64_t take_effort() { return std::exchange(effort_, 0); }

  // The table may then forget the moves of all but the last few epochs before that one.
  void expect(uint64_t mark) override { expected_ = Epoch(mark); }
  bool restore(ByteView state) override;
  bool apply(ByteView change) override;
  bool go_on_from(ByteView state) override;
  void apply_after_hole(ByteView change) override;
  uint64_t mark() const override { return table_.settled().value; }
  bool mark_is_written_off() const override { return table_.last_loss() && !table_.is_decision(); }
  Bytes snapshot() const override;
  uint64_t work_in_bytes() const override { return work_in_bytes_; }
  void write_off() override;

 private:
  struct Recall {
    uint64_t segment;  // Known by its first checksum.
    Table table;
    size_t bytes_done = 0;
  };

  Table unrestored() const { return Table::unrestored(table_.first_shards(), table_.draw()); }
  void keep(Table table);
  void drop_old_tables();

  Table table_;
  std::list<Table> earlier_;  // The most recently used first.
  // The marks of the checkpoints that `table_` has gone on from, and whose segments it still knows.
  std::deque<Epoch> segment_ends_;
  std::optional<Recall> recall_;
  mutable uint64_t effort_ = 0;
  uint64_t work_in_bytes_ = 0;
  Epoch expected_;
  std::function<Epoch()> horizon_;
  WriteOff write_off_;
};

}  // namespace tenure::ownership
