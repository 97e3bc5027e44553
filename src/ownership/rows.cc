#include "ownership/rows.h"

#include "base/check.h"

namespace tenure::ownership {

void Rows::grow(uint32_t size) {
  TENURE_CHECK(size >= this->size());
  held_[0] += size - this->size();
  primaries_.resize(size, kNone);
  tags_.resize(size);
  began_.resize(size);
  if (!began_high_.empty()) began_high_.resize(size);
  untagged_.resize(size);
}

}  // namespace tenure::ownership
