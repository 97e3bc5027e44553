#pragma once

#include "ownership/placer.h"
#include "ownership/table.h"
#include "pod/layout.h"

namespace tenure::pod {

// Who may be the primaries of one group's shards, as far as its leader can know: by their sets, or
// else by the pod map. A leader whose map is older than the log's only takes proposals and replaces
// primaries that are dead, by the log's extract of the newer one.
class Candidacy {
 public:
  Candidacy(const Layout& layout, GroupId group, const ownership::Table& table)
      : layout_(layout), group_(group), table_(table) {}

  // Whether an earlier leader went by a map that this one lacks.
  bool is_behind() const;
  // For shards from this index on it cannot know the candidates, nor which of them are drained.
  uint32_t known_shards() const;
  // For those, there is at most the primary that is in force, or in format 1 the set.
  ownership::Candidates::List of(uint32_t index) const;
  // The same, or else those that the newer map would let succeed a primary that is dead.
  ownership::Candidates::List of(uint32_t index, std::span<const ownership::Life> lives) const;
  // Whether the proposal's server is known to be a candidate, and by an extract, to be serving.
  bool allows(ownership::Assignment proposal) const;
  // Whether the shard has the candidates that it was born with.
  bool is_as_born(uint32_t index) const;
  // The record that names this leader's map.
  ownership::MapVersion map_record() const;

 private:
  ownership::Candidates::List heirs_by_extract(uint32_t index,
                                               std::span<const ownership::Life> lives) const;
  // For these the log must have an extract.
  ownership::Candidates::List listed_by_extract(uint32_t index) const;
  bool serves_by_extract(ServerId server) const;

  const Layout& layout_;
  GroupId group_;
  const ownership::Table& table_;
};

}  // namespace tenure::pod
