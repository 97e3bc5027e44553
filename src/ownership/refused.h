#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "ownership/records.h"

namespace tenure::ownership {

// The proposals that a group's log has refused. They are a part of its history, as its values are,
// so that a repeat hears the same however late it comes.
class Refused {
 public:
  bool has_any_in(Epoch epoch) const { return by_epoch_.contains(epoch); }
  bool has(Epoch epoch, Assignment proposal) const;
  // Whether it is refused for this epoch or a later one, into which a win would carry it.
  bool bars(Epoch epoch, Assignment proposal) const;
  size_t count_from(Epoch epoch) const;
  Refusals from(Epoch epoch) const;

  void add(const Refusals& refusals);
  void forget_before(Epoch epoch);

 private:
  using Key = std::tuple<uint32_t, int32_t, uint32_t>;

  static Key key_of(Assignment proposal) {
    return {proposal.index, proposal.value.primary, proposal.value.tag};
  }

  std::map<Epoch, absl::btree_set<Key>> by_epoch_;
};

}  // namespace tenure::ownership
