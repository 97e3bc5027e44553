#include "lab/sim/map_auditor.h"

#include "consensus/checkpoint.h"

namespace tenure::sim {

void MapAuditor::asked(const memory::Grant& grant) {
  const consensus::Ballot ballot(grant.key.major);
  if (ballots_.insert(ballot).second) log_oracle_.ballot_begun(consensus::proposer_of(ballot));
}

const Proposal* MapAuditor::posted(const memory::Write& write) {
  if (const Proposal* decided = log_oracle_.kept_by_recovery(write)) interpret(*decided);
  return log_oracle_.posted(write);
}

void MapAuditor::acknowledged(ServerId memory, const memory::Write& write) {
  if (const Proposal* decided = log_oracle_.acknowledged(memory, write)) interpret(*decided);
}

void MapAuditor::interpret(const Proposal& decided) {
  ByteView bytes = decided.record.entry;
  const consensus::Entry entry = consensus::pop_entry(bytes);
  if (entry.kind == consensus::EntryKind::kMembers) return;
  const auto checkpoint = consensus::parse_checkpoint(entry);
  const auto map = decode<pod::PodMap>(checkpoint ? checkpoint->state : entry.payload);
  if (!map) return harness_.fail("format", "a pod map was decided that makes no sense");

  if (decided.record.starts_branch()) {
    harness_.map_was_restarted = true;
    harness_.count("pod map restarted");
  }
  const auto [known, is_new] = decided_.try_emplace(map->version, *map);
  if (is_new) harness_.count("pod maps decided");
  const bool is_switch = generations_.insert(map->last_switch.generation).second &&
                         !pod_.taken_back.contains(map->last_switch.generation);
  if (is_switch) harness_.count("switches decided");
  if (is_switch && (map->is_in_flux() || !map->swaps.empty()))
    harness_.fail("switch", "pod map {} switches releases during a change", map->version);
  harness_.zones.decided(*map);
  if (known->second != *map) {
    harness_.fail("agreement", "two pod maps were decided as version {}", map->version);
  }
}

void MapAuditor::check_generation(ServerId process, const memory::Grant& grant) {
  const pod::Generation generation(grant.key.generation);
  const uint16_t protocol = pod_.process(process).launcher().protocol();
  if ((generations_.contains(generation) || pod_.taken_back.contains(generation)) &&
      pod::protocol_of(generation, harness_.plan.shape.protocol) == protocol) {
    return;
  }
  harness_.fail("switch", "p{}, of protocol {}, asks for a grant in generation {:x}", process,
                protocol, generation);
}

void MapAuditor::check_adopted(ServerId process, const pod::PodMap& map) {
  const auto decided = decided_.find(map.version);
  if (decided != decided_.end() && decided->second == map) return;
  harness_.fail("promise 2", "p{} goes by a pod map {} that was not decided", process, map.version);
}

}  // namespace tenure::sim
