#include "lab/sim/replica_store.h"

#include "base/check.h"

namespace tenure::sim {
namespace {

using JobKind = replica::Job::Kind;

struct ListsPiece {
  uint32_t first = 0;
  std::vector<WriteList> lists;
  TENURE_FIELDS(first, lists)
};

replica::Data as_data(const auto& value) { return std::make_shared<const Bytes>(encode(value)); }

}  // namespace

// The result of a piece is the first list that the copy still lacks.
StoredCopy::Done StoredCopy::do_job(const replica::Job& job, bool fills_in_pieces) {
  if (job.stamp) stamp = *job.stamp;
  switch (job.kind) {
    case JobKind::kWrite:
    case JobKind::kRead: {
      const ListCall call = decode<ListCall>(*job.data).value();
      WriteList& list = (job.kind == JobKind::kWrite && !job.stamp ? filling : lists)[call.list];
      if (job.kind == JobKind::kWrite) list.push_back(call.write);
      return {as_data(list)};
    }
    case JobKind::kStamp:
      break;
    case JobKind::kErase:
      lists = {};
      break;
    case JobKind::kReadPiece: {
      const uint32_t first = job.piece == 1 ? 0 : decode<uint32_t>(*job.data).value();
      TENURE_CHECK(first == job.piece - 1);
      const uint32_t end = fills_in_pieces ? first + 1 : kListsInShard;
      return {as_data(ListsPiece{first, {lists.begin() + first, lists.begin() + end}}),
              end == kListsInShard};
    }
    case JobKind::kApplyPiece: {
      const ListsPiece piece = decode<ListsPiece>(*job.data).value();
      if (job.piece == 1) filling = {};
      std::ranges::copy(piece.lists, filling.begin() + piece.first);
      if (job.stamp) lists = filling;
      return {as_data(static_cast<uint32_t>(piece.first + piece.lists.size()))};
    }
  }
  return {};
}

void StoredCopy::tear(const replica::Job& job, bool keeps_stamp) {
  if (job.kind != JobKind::kWrite || !job.stamp) return;
  const replica::Stamp before = stamp;
  if (!keeps_stamp) do_job(job, false);
  stamp = keeps_stamp ? *job.stamp : before;
}

bool begins_with(const WriteList& list, const WriteList& start) {
  return list.size() >= start.size() && std::equal(start.begin(), start.end(), list.begin());
}

}  // namespace tenure::sim
