#include "consensus/watermark.h"

#include <algorithm>

namespace tenure::consensus {
namespace {

auto place_of(const Watermark& watermark) {
  return std::tuple(watermark.checksum != 0, watermark.branch, watermark.position);
}

}  // namespace

Watermark Watermark::at(const std::vector<Fork>& forks, Position position, ByteView entry) {
  return {forks.empty() ? Ballot() : forks.back().ballot, position, checksum_in(entry)};
}

Watermark Watermark::raised_to(const Watermark& other) const {
  Watermark higher = place_of(other) > place_of(*this) ? other : *this;
  higher.mark = std::max(mark, other.mark);
  return higher;
}

bool Watermark::names(const Record& record) const {
  const Watermark found = at(record.forks, record.position, record.entry);
  return checksum != 0 && place_of(found) == place_of(*this) && found.checksum == checksum;
}

bool Watermark::is_above(const Record& newest, uint64_t mark_after) const {
  const Watermark found = at(newest.forks, newest.position, newest.entry);
  // A record in the very place of the decided one may be a rival that lost to it.
  const bool has_lost = place_of(found) == place_of(*this) && found.checksum != checksum;
  return mark_after < mark || place_of(found) < place_of(*this) || has_lost;
}

}  // namespace tenure::consensus
