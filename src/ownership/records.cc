#include "ownership/records.h"

#include "ownership/packed.h"

namespace tenure {
namespace {

using ownership::Assignment;
using ownership::Seal;

void put_assignments(Bytes& out, std::span<const Assignment> all) {
  put_varint(out, all.size());
  ownership::put_indexes(out, all.size(), [=](size_t place) { return all[place].index; });
  ownership::put_packed(out, all.size(), [=](size_t place) {
    return static_cast<uint32_t>(all[place].value.primary) + 1;
  });
  ownership::put_packed(out, all.size(), [=](size_t place) { return all[place].value.tag; });
}

std::vector<Assignment> get_assignments(Reader& in) {
  std::vector<Assignment> assignments(ownership::get_packed_count(in));
  const std::span all(assignments);
  ownership::get_indexes(in, all.size(),
                         [=](size_t place, uint32_t index) { all[place].index = index; });
  ownership::get_packed(in, all.size(), [=](size_t place, uint32_t number) {
    all[place].value.primary = static_cast<int32_t>(number - 1);
  });
  ownership::get_packed(in, all.size(),
                        [=](size_t place, uint32_t tag) { all[place].value.tag = tag; });
  return assignments;
}

// It may end after any field from the second on.
void get_old_seal(Reader& in, Seal& seal) {
  get(in, seal.changes);
  if (!in.rest().empty()) get(in, seal.incarnations);
  if (!in.rest().empty()) get(in, seal.untagged);
  if (!in.rest().empty()) get(in, seal.new_runs);
}

}  // namespace

void Codec<Seal>::put(Bytes& out, const Seal& seal) {
  tenure::put(out, Epoch(0));
  tenure::put(out, seal.epoch);
  put_assignments(out, seal.changes);
  const bool goes_on = !seal.renewed.empty() || !seal.earlies.empty() || !seal.resigned.empty();
  if (seal.untagged.empty() && seal.incarnations.empty() && seal.new_runs.empty() && !seal.view &&
      seal.refusals.proposals.empty() && !goes_on)
    return;
  ownership::put_index_list(out, seal.untagged);
  tenure::put(out, seal.incarnations);
  tenure::put(out, seal.new_runs);
  tenure::put(out, seal.view);
  if (!seal.refusals.proposals.empty() || goes_on) tenure::put(out, seal.refusals);
  if (goes_on) ownership::put_index_list(out, seal.renewed);
  if (!seal.earlies.empty() || !seal.resigned.empty()) tenure::put(out, seal.earlies);
  if (!seal.resigned.empty()) ownership::put_index_list(out, seal.resigned);
}

void Codec<Seal>::get(Reader& in, Seal& seal) {
  seal = {};
  tenure::get(in, seal.epoch);
  if (seal.epoch != Epoch(0)) return get_old_seal(in, seal);
  tenure::get(in, seal.epoch);
  seal.changes = get_assignments(in);
  if (in.rest().empty()) return;
  seal.untagged = ownership::get_index_list(in);
  tenure::get(in, seal.incarnations);
  tenure::get(in, seal.new_runs);
  tenure::get(in, seal.view);
  if (!in.rest().empty()) tenure::get(in, seal.refusals);
  if (!in.rest().empty()) seal.renewed = ownership::get_index_list(in);
  if (!in.rest().empty()) tenure::get(in, seal.earlies);
  if (!in.rest().empty()) seal.resigned = ownership::get_index_list(in);
}

}  // namespace tenure
