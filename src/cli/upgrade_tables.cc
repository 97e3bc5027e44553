#include "cli/upgrade_tables.h"

#include "cli/failure.h"
#include "consensus/checkpoint.h"
#include "ownership/table.h"
#include "pod/calls.h"
#include "pod/layout.h"

namespace tenure::cli {
namespace {

// Homes have no version, so a change of them between two calls looks like a difference.
constexpr int kTriesOfComparison = 3;
constexpr uint32_t kShardsToCompareAtOnce = 1 << 14;

class TableComparison {
 public:
  TableComparison(client::Client& client, const pod::Layout& layout, GroupId group)
      : client_(client),
        layout_(layout),
        group_(group),
        table_(layout.first_shards_in(group), layout.draw_of(group)) {}

  Result<uint32_t> run() {
    Result<> same = replay();
    for (uint32_t from = 0; same && from < table_.size(); from += kShardsToCompareAtOnce) {
      std::vector<uint32_t> shards;
      const uint32_t end = std::min(table_.size(), from + kShardsToCompareAtOnce);
      for (uint32_t index = from; index < end; ++index) {
        if (table_.has_shard(index)) shards.push_back(layout_.shard_at(group_, index));
      }
      if (!shards.empty())
        same = compare_values(shards).and_then([&] { return compare_sets(shards); });
    }
    return same.map([&] { return table_.shard_count(); });
  }

 private:
  Result<pod::LogPiece> read_piece(consensus::Position from) {
    v1::ReadLogRequest request;
    request.set_group(group_.value);
    request.set_position(from.value);
    const auto response = client_.read_log(request);
    if (!response) return fail("{}", explain(response.error()));
    if (!response->available()) return unavailable();
    auto piece = decode_known_fields<pod::LogPiece>(response->piece());
    if (!piece) return unreadable();
    return piece->may_end_early ? unavailable() : Result<pod::LogPiece>(*std::move(piece));
  }

  Result<> replay() {
    const Result<pod::LogPiece> bounds = read_piece(consensus::Position(memory::kMaxLogBytes));
    if (!bounds) return tl::unexpected(bounds.error());
    for (consensus::Position from = bounds->last_checkpoint; from < bounds->end;) {
      const Result<pod::LogPiece> piece = read_piece(from);
      if (!piece) return tl::unexpected(piece.error());
      ByteView entries = piece->entries;
      if (entries.empty() || piece->forks != bounds->forks) return unavailable();
      const consensus::LogId log{layout_.shape().pod, group_, piece->forks};
      if (consensus::sound_prefix(log, from, entries) != entries.size()) return unreadable();
      while (!entries.empty()) {
        if (!apply(consensus::pop_entry(entries))) return unreadable();
      }
      from = piece->next;
    }
    return {};
  }

  bool apply(const consensus::Entry& entry) {
    if (entry.kind == consensus::EntryKind::kMembers) return true;
    const auto checkpoint = consensus::parse_checkpoint(entry);
    return checkpoint ? table_.restore(checkpoint->state) : table_.apply(entry.payload);
  }

  Result<> compare_values(const std::vector<uint32_t>& shards) {
    if (!table_.is_decision()) return unavailable();
    v1::ReadRequest request;
    request.set_epoch(table_.settled().value);
    request.mutable_shards()->Add(shards.begin(), shards.end());
    const auto answers = client_.read(std::move(request));
    if (!answers) return fail("{}", explain(answers.error()));
    for (int i = 0; i < answers->outcomes_size(); ++i) {
      if (answers->outcomes(i) != v1::OUTCOME_DECIDED) return unavailable();
      const ownership::Value own = table_.values()[layout_.index_of_shard(shards[i])];
      if (own.primary != answers->primaries(i) || own.tag != answers->tags(i))
        return differs(shards[i], "value");
    }
    return {};
  }

  Result<> compare_sets(const std::vector<uint32_t>& shards) {
    v1::GetCandidatesRequest request;
    request.mutable_shards()->Add(shards.begin(), shards.end());
    const auto answers = client_.candidates(request);
    if (!answers) return fail("{}", explain(answers.error()));
    const auto are_same = [](const ownership::ServerList& own, const auto& pods) {
      return std::ranges::equal(own, pods, {}, &ServerId::value);
    };
    for (int i = 0; i < answers->candidates_size(); ++i) {
      const auto& pods = answers->candidates(i);
      const uint32_t index = layout_.index_of_shard(shards[i]);
      const ownership::CandidateSet own = table_.set_of(index);
      const bool has_changed_since =
          pods.version() > own.version || pods.vacant() || pods.born() > table_.born(index).value;
      if (has_changed_since) continue;
      if (pods.version() != own.version || !are_same(own.servers, pods.servers()) ||
          pods.in_doubt() != table_.is_in_doubt(index)) {
        return differs(shards[i], "set");
      }
      if (!are_same(table_.homes_of(index), pods.homes())) return differs(shards[i], "homes");
    }
    return {};
  }

  tl::unexpected<std::string> unavailable() const {
    return fail("group {} is not settling epochs. Do what `tenure doctor` says first", group_);
  }
  tl::unexpected<std::string> unreadable() const {
    return fail("this release cannot read the log of group {}. Stay on the pod's release", group_);
  }
  static tl::unexpected<std::string> differs(uint32_t shard, std::string_view what) {
    return fail(
        "this release and the pod's read the log differently: they differ on the {} of shard {}. "
        "Stay on the pod's release",
        what, shard);
  }

  client::Client& client_;
  const pod::Layout& layout_;
  const GroupId group_;
  ownership::Table table_;
};

}  // namespace

Result<uint64_t> compare_tables(client::Client& client, const pod::Shape& shape) {
  const Result<pod::Layout> layout = pod::Layout::make(shape);
  if (!layout) return tl::unexpected(layout.error());
  uint64_t shards = 0;
  for (GroupId group; group.value < layout->groups(); ++group) {
    Result<uint32_t> compared = TableComparison(client, *layout, group).run();
    for (int tries = 1; !compared && tries < kTriesOfComparison; ++tries)
      compared = TableComparison(client, *layout, group).run();
    if (!compared) return tl::unexpected(compared.error());
    shards += *compared;
  }
  return shards;
}

}  // namespace tenure::cli
