// A group's log as it travels to those who keep a copy of its table: the rows once, and then each
// decided record. A view is thus expanded where its moves are used, and nowhere on the way.
#pragma once

#include <functional>

#include "ownership/table.h"

namespace tenure::ownership {

// Client libraries outlive a pod's release, and are sent records only if they name this format. It
// is that of the stored records, and the structs below may change only together with it.
inline constexpr uint32_t kRecordsFormat = 6;

// How far a follower has come in one group's log. It means the same to every leader, so a follower
// may resume at any server. The default stands for one that has nothing yet.
struct Cursor {
  Epoch epoch;            // The first that has yet to settle.
  uint64_t position = 0;  // In the log, of the first record that it lacks.
  uint64_t branch = 0;    // A recovery, or a restore from a backup, begins another.
  friend auto operator<=>(const Cursor&, const Cursor&) = default;
  TENURE_FIELDS(epoch, position, branch)
};

// What takes a follower from one cursor to a later one.
struct Records {
  struct Record {
    uint64_t position = 0;
    Bytes change;
    TENURE_FIELDS(position, change)
  };

  GroupId group;
  Cursor from;
  Cursor to;
  Bytes rows;  // If not empty: a snapshot of the table at `to`, which needs nothing before it.
  std::vector<Record> records;
  TENURE_FIELDS(group, from, to, rows, records)
};

// Folds one group's records into a table, as its leader does. It passes over what it already has,
// so streams from several servers may feed it at once. Its cursor only rises, unless it meets bytes
// that it cannot read.
class Follower {
 public:
  enum class Verdict {
    kNext,        // It has applied the records that it lacked.
    kReplaced,    // It has a new table, and may have passed over some epochs.
    kRepeat,      // It had all of that.
    kGap,         // It lacks what comes before. Follow again from cursor().
    kUnreadable,  // It needs rows again. Its table has the records before the unreadable one.
  };
  // Called once the table has the record. After a seal the table knows each epoch that it settled.
  using OnRecord = std::function<void(const Change&)>;

  // The table as the pod was formatted.
  explicit Follower(Table blank) : table_(std::move(blank)) {}

  Verdict take(const Records& records, const OnRecord& on_record = {});

  const Cursor& cursor() const { return cursor_; }
  bool has_rows() const { return cursor_ != Cursor(); }
  // Only once it has had rows.
  const Table& table() const { return table_; }

 private:
  Verdict drop();

  Table table_;
  Cursor cursor_;
};

}  // namespace tenure::ownership
