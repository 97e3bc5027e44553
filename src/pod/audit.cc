#include "pod/audit.h"

#include "consensus/checkpoint.h"
#include "ownership/table.h"

namespace tenure::pod {
namespace {

using consensus::Position;

class Auditor {
 public:
  Auditor(ownership::Table blank, const AuditVisitor& visitor)
      : table_(std::move(blank)), visitor_(visitor) {}

  // After a gap, nothing can be understood until the next checkpoint.
  void skip() { in_step_ = false; }

  void take(const consensus::Entry& entry) {
    if (const auto checkpoint = consensus::parse_checkpoint(entry)) {
      const bool was_in_step = std::exchange(in_step_, table_.restore(checkpoint->state));
      if (in_step_ && !was_in_step) visit_checkpoint();
    } else if (in_step_ && entry.kind == consensus::EntryKind::kChange) {
      const auto change = table_.parse(entry.payload);
      change ? visit(*change) : skip();
    }
  }

 private:
  void visit_checkpoint() {
    visit_settled();
    table_.for_each_early(Epoch(UINT64_MAX),
                          [&](Epoch epoch, uint32_t index, auto) { visit_early(epoch, index); });
  }

  void visit(const ownership::Change& change) {
    if (const auto* seal = std::get_if<ownership::Seal>(&change)) {
      visit(seal->earlies);
      ownership::Seal rest = *seal;
      rest.earlies.clear();
      while (table_.settled() + 1 < seal->epoch) {
        table_.apply(ownership::Seal{table_.settled() + 1});
        visit_settled();
      }
      table_.apply(rest);
      return visit_settled();
    }
    uint32_t number = table_.failovers().size();
    table_.apply(change);
    for (; number < table_.failovers().size(); ++number) {
      const Epoch epoch = table_.failovers()[number];
      table_.for_each_in_failover(number, [&](uint32_t index, auto) { visit_early(epoch, index); });
    }
    const auto* earlies = std::get_if<std::vector<ownership::Early>>(&change);
    if (!earlies) return;
    for (const ownership::Early& early : *earlies) {
      for (const ownership::Assignment& value : early.values) visit_early(early.epoch, value.index);
    }
  }

  void visit_settled() {
    if (visitor_.settled && table_.is_decision())
      visitor_.settled(table_.settled(),
                       std::vector(table_.values().begin(), table_.values().end()));
  }

  void visit_early(Epoch epoch, uint32_t index) {
    const auto value = table_.early_value(epoch, index);
    if (visitor_.early && value) visitor_.early(epoch, index, *value);
  }

  ownership::Table table_;
  const AuditVisitor& visitor_;
  bool in_step_ = false;
};

}  // namespace

void audit(const Layout& layout, GroupId group, GroupRegions regions, bool accepted,
           const AuditVisitor& visitor) {
  const PodId pod = layout.shape().pod;
  auto newest = consensus::parse_buffer(pod, group, regions.buffer0);
  if (auto other = consensus::parse_buffer(pod, group, regions.buffer1);
      other && (!newest || outranks(*other, *newest))) {
    newest = std::move(other);
  }
  consensus::LogId log{pod, group};
  if (newest) log.forks = newest->record.forks;

  Auditor auditor(ownership::Table(layout.first_shards_in(group), layout.draw_of(group)), visitor);
  Position reached;
  for (uint64_t offset = 0; offset < regions.log.size();) {
    const ByteView rest = regions.log.substr(offset);
    ByteView entries = rest.substr(0, sound_prefix(log, Position(offset), rest));
    if (entries.empty()) {
      ++offset;
      continue;
    }
    if (reached.value != offset) auditor.skip();
    reached = Position(offset += entries.size());
    while (!entries.empty()) auditor.take(consensus::pop_entry(entries));
  }
  if (accepted && newest && newest->record.position >= reached) {
    if (newest->record.position != reached) auditor.skip();
    ByteView entry = newest->record.entry;
    auditor.take(consensus::pop_entry(entry));
  }
}

}  // namespace tenure::pod
